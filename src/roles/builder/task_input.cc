#include "roles/builder/task_input.h"

#include "cluster/manifest/reservation.h"
#include "cluster/manifest/time_bounds.h"
#include "cluster/record/decoding.h"

namespace kestrel::builder {
namespace {

// Applies an InputLimit. Because handoff times never decrease with position, the input ends just
// before the first position that is too late.
class InputSelector {
 public:
  InputSelector(const pb::Manifest& manifest, LogPosition after_position, const InputLimit& limit)
      : manifest_(manifest),
        after_position_(after_position),
        limit_(limit),
        end_{.position = limit.max_position} {}

  // Returns whether an item at this position and time is within the limit. Thread-safe.
  bool observe_item(LogPosition position, TimeMs time_ms) {
    if (position > limit_.max_position) return false;
    const TimeMs handoff_time_ms = manifest::get_handoff_time_ms(manifest_, position, time_ms);
    const std::lock_guard lock(mutex_);
    end_.time_ms = std::max(end_.time_ms, std::min(handoff_time_ms, limit_.before_time_ms));
    if (handoff_time_ms < limit_.before_time_ms) {
      if (position <= manifest_.earlier_uploads().last_position()) {
        end_.earlier_uploads_time_ms = std::max(end_.earlier_uploads_time_ms, time_ms);
      }
      return true;
    }
    end_.position = std::clamp(position - 1, after_position_, end_.position);
    return false;
  }

  // Skips the rows outside (after_position, through_position], which another source provides.
  Status visit_selected_rows(std::span<const ImageRow> rows, const AttributeTable& attributes,
                             LogPosition after_position, LogPosition through_position,
                             const row_file::RowVisitor& visit) {
    std::size_t run_begin = 0;
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const ImageRow& row = rows[index];
      if (row.position > after_position && row.position <= through_position &&
          observe_item(row.position, row.uploaded_at_ms))
        continue;
      if (index > run_begin)
        RETURN_IF_ERROR(visit(rows.subspan(run_begin, index - run_begin), attributes));
      run_begin = index + 1;
    }
    return visit(rows.subspan(run_begin), attributes);
  }

  InputEnd get_end() {
    const std::lock_guard lock(mutex_);
    return end_;
  }

 private:
  const pb::Manifest& manifest_;
  const LogPosition after_position_;
  const InputLimit limit_;
  std::mutex mutex_;
  InputEnd end_;  // Guarded by mutex_.
};

}  // namespace

Result<InputEnd> read_task_input(const TaskContext& context, const InputLimit& limit,
                                 const row_file::RowVisitor& visit_stored_rows,
                                 const row_file::RowVisitor& visit_logged_rows) {
  const pb::Task& task = context.task;
  InputSelector selector(*context.state.manifest, task.after_position(), limit);
  const auto select_section = [&](const row_file::Section& section) {
    if (section.max_position <= task.after_position()) return row_file::SectionChoice::kSkip;
    return section.min_position <= task.log_after_position() &&
                   selector.observe_item(section.min_position, section.min_time_ms)
               ? row_file::SectionChoice::kRead
               : row_file::SectionChoice::kSkipRest;
  };
  const auto visit_section = [&](std::span<const ImageRow> rows, const AttributeTable& attributes) {
    RETURN_IF_ERROR(context.check_assignment());
    return selector.visit_selected_rows(rows, attributes, task.after_position(),
                                        task.log_after_position(), visit_stored_rows);
  };
  RETURN_IF_ERROR(
      row_file::read_row_sets(context.store, task.row_sets(), visit_section, select_section));
  if (selector.get_end().position <= task.log_after_position() || task.shuffle().skips_log()) {
    return selector.get_end();
  }

  const std::uint64_t import_id = manifest::get_import_id(*context.state.manifest, task);
  bool has_reached_limit = false;
  const Status status = context.read_records(
      {.after_position = task.log_after_position(), .through_position = limit.max_position},
      [&](const pb::Record& record) -> Status {
        RETURN_IF_ERROR(context.check_assignment());
        // A record can start with reserved positions, which have other times.
        has_reached_limit = !selector.observe_item(
            std::max(record.first_position(), task.log_after_position() + 1), record.time_ms());
        if (has_reached_limit) return absl::CancelledError("reached before_time_ms");
        ASSIGN_OR_RETURN(RowBatch batch, record::decode_rows(record));
        record::apply_staged_delistings(record, import_id, batch.rows);
        return selector.visit_selected_rows(batch.rows, batch.attributes, task.log_after_position(),
                                            limit.max_position, visit_logged_rows);
      });
  if (!has_reached_limit) RETURN_IF_ERROR(status);
  return selector.get_end();
}

LogPosition get_input_reflected_position(const TaskContext& context, LogPosition end_position) {
  const pb::Task& task = context.task;
  const bool has_logged_rows =
      end_position > task.log_after_position() && !task.shuffle().skips_log();
  LogPosition position = has_logged_rows ? task.log_after_position() : context.state.position;
  for (const pb::RowSet& row_set : task.row_sets()) {
    position = std::min(position, row_set.reflected_position());
  }
  return position;
}

}  // namespace kestrel::builder
