#include "simulation/simulated_builder.h"

#include "cluster/manifest/append.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/tasks.h"
#include "cluster/routing/router.h"
#include "index/common/format_version.h"

namespace kestrel::simulation {
namespace {

LogPosition resolve_watermark(const RecordHistory& history, const pb::Task& task) {
  const pb::HandoffRequest& request = task.shuffle().request();
  LogPosition high = request.max_position();
  if (!request.has_before_time_ms()) return high;
  // A binary search, because the range can include the reserved positions.
  for (LogPosition low = task.after_position(); low < high;) {
    const LogPosition middle = high - (high - low) / 2;
    if (history.get_time_ms(middle) < request.before_time_ms()) {
      low = middle;
    } else {
      high = middle - 1;
    }
  }
  return high;
}

}  // namespace

void SimulatedBuilder::handle_tick() {
  Scheduler& scheduler = cluster_.scheduler;
  for (const pb::Job& job : get_state().manifest->jobs()) {
    for (const pb::Task& task : job.tasks()) {
      if (task.attempt_id() == 0 || task.builder_incarnation() != status_.incarnation()) continue;
      if (!results_.try_emplace(task.attempt_id()).second) continue;
      schedule_task(scheduler.draw_between(1, scheduler.draw_option({100, 100, 100, 3000})),
                    [this, &task, &state = get_state()] {
                      results_[task.attempt_id()] = run_task(task, state);
                    });
    }
  }
  if (is_connected()) report_results();
}

void SimulatedBuilder::report_results() {
  const pb::Manifest& current = *get_state().manifest;
  std::erase_if(results_,
                [&](const auto& entry) { return !manifest::find_attempt(current, entry.first); });
  std::optional<pb::Manifest> next;
  for (const auto& [attempt_id, result] : results_) {
    if (absl::IsUnknown(result.status())) continue;
    if (!next) next = current;
    const Status status = result.ok() ? manifest::complete_attempt(*next, attempt_id, *result)
                                      : manifest::fail_attempt(*next, attempt_id, result.status());
    check_property(status.ok(), "cannot report an attempt: {}", status.ToString());
  }
  if (next) cluster_.update_manifest(current, *next);
}

Result<pb::TaskResult> SimulatedBuilder::run_task(const pb::Task& task,
                                                  const log_client::LogState& state) {
  if (cluster_.scheduler.draw_percent(3)) return absl::UnavailableError("simulated store outage");
  const pb::BuildSpec& build = task.build();
  pb::TaskResult result;
  pb::Segment range;
  range.set_after_position(task.after_position());
  range.set_through_position(build.is_hot() ? state.position : build.through_position());
  range.set_reflected_position(state.position);
  range.set_uploaded_image_count(state.uploaded_image_count);
  pb::RoutingTree tree;
  tree.set_root_id(build.partition_id());
  if (task.has_shuffle()) {
    const pb::HandoffRequest& request = task.shuffle().request();
    result.set_watermark(resolve_watermark(cluster_.history, task));
    result.set_watermark_time_ms(result.watermark() < request.max_position()
                                     ? request.before_time_ms()
                                     : cluster_.history.get_time_ms(result.watermark()));
    if (result.watermark() == task.after_position()) return result;
    range.set_through_position(result.watermark());
    tree = state.manifest->cold().routing();
  }

  RETURN_IF_ERROR(check_records_retained(task, state));
  ASSIGN_OR_RETURN(Rows rows, read_rows(task, range));
  if (build.is_hot()) {
    // The log holds the rows of every partition.
    const auto router =
        routing::Router::create(manifest::get_build_routing(*state.manifest, build)).value();
    std::erase_if(rows, [&](LogPosition row) {
      return router->assign_partition(cluster_.history.get_row(row).vector) != build.partition_id();
    });
  }
  if (const pb::RoutingNode* split =
          manifest::find_appended_split(*state.manifest, build.partition_id())) {
    pb::RoutingTree subtree;
    subtree.set_root_id(split->id());
    *subtree.add_nodes() = *split;
    const auto router = routing::Router::create(subtree).value();
    std::erase_if(rows, [&](LogPosition row) {
      return router->assign_partition(cluster_.history.get_row(row).vector) != build.partition_id();
    });
  }
  if (build.max_child_count() > 0 && rows.size() > state.manifest->partition_max_rows()) {
    pb::RoutingNode& node = *result.mutable_routing_node();
    node.set_id(build.partition_id());
    for (std::size_t index = 0; index <= rows.size() / state.manifest->partition_max_rows();
         ++index) {
      if (index < build.max_child_count()) node.add_child_ids(build.first_child_id() + index);
    }
    *tree.add_nodes() = node;
  }
  write_outputs(task, range, rows, tree, result);
  return result;
}

Status SimulatedBuilder::check_records_retained(const pb::Task& task,
                                                const log_client::LogState& state) const {
  LogPosition position = state.position;
  for (const pb::RowSet& row_set : task.row_sets())
    position = std::min(position, row_set.reflected_position());
  if (task.build().is_hot() || task.shuffle().request().max_position() > task.log_after_position())
    position = std::min(position, task.log_after_position());
  // A shuffle may repair its input from the log, as far as its own manifest shows records.
  if (task.has_shuffle())
    position =
        std::min(position, std::max(task.after_position(), state.manifest->expired_position()));
  const pb::Manifest& latest = *cluster_.history.get_latest_state().manifest;
  if (position >= latest.expired_position()) return {};
  check_property(manifest::find_attempt(latest, task.attempt_id()) == nullptr,
                 "the records of a running build have expired: after_position={}", position);
  return absl::OutOfRangeError("the records have expired");
}

Result<Rows> SimulatedBuilder::read_rows(const pb::Task& task, const pb::Segment& range) const {
  Rows rows;
  const auto add_rows = [&](const Rows& input, LogPosition through_position,
                            LogPosition reflected_position) {
    std::ranges::copy_if(input, std::back_inserter(rows), [&](LogPosition row) {
      return row > range.after_position() && row <= through_position &&
             !cluster_.history.is_masked(row, reflected_position, range.reflected_position());
    });
  };
  for (const pb::RowSet& row_set : task.row_sets()) {
    const auto object = cluster_.objects.find(row_set.key_prefix());
    if (object == cluster_.objects.end()) {
      const pb::Manifest& latest = *cluster_.history.get_latest_state().manifest;
      check_property(manifest::find_attempt(latest, task.attempt_id()) == nullptr,
                     "the input of a running build was deleted: key={}", row_set.key_prefix());
      return absl::NotFoundError(row_set.key_prefix());
    }
    add_rows(object->second[row_set.section_id()],
             std::min(task.log_after_position(), range.through_position()),
             row_set.reflected_position());
  }
  if (task.shuffle().skips_log()) return rows;
  add_rows(cluster_.history.list_uploaded_rows(task.log_after_position(), range.through_position()),
           range.through_position(), 0);
  return rows;
}

void SimulatedBuilder::write_outputs(const pb::Task& task, const pb::Segment& range,
                                     const Rows& rows, const pb::RoutingTree& tree,
                                     pb::TaskResult& result) {
  const std::string key = fmt::format("builds/{}-rows", task.attempt_id());
  std::map<PartitionId, Rows>& sections = cluster_.objects[key];
  const auto router = routing::Router::create(tree).value();
  for (const LogPosition row : rows) {
    sections[router->assign_partition(cluster_.history.get_row(row).vector)].push_back(row);
  }
  for (const PartitionId partition_id : router->get_partition_ids()) {
    const SegmentId segment_id = task.build().first_segment_id() + result.partitions_size();
    pb::Partition& partition = *result.add_partitions();
    partition.set_id(partition_id);
    pb::Segment& segment = *partition.add_segments() = range;
    segment.set_row_count(sections[partition_id].size());
    if (task.has_build()) segment.set_id(segment_id);
    if (segment.row_count() == 0) continue;
    if (task.has_build()) {
      segment.mutable_index_file()->set_key(key);
      segment.set_format_version(
          index::kFormatVersion[task.build().is_hot() ? Tier::kHot : Tier::kCold]);
    }
    pb::RowSet& row_set = *segment.add_row_sets();
    row_set.set_key_prefix(key);
    row_set.set_file_count(1);
    row_set.set_section_id(partition_id);
    row_set.set_after_position(range.after_position());
    row_set.set_through_position(range.through_position());
    row_set.set_reflected_position(range.reflected_position());
  }
}

}  // namespace kestrel::simulation
