#include "roles/builder/segment_writer.h"

#include <absl/cleanup/cleanup.h>
#include <malloc.h>
#include <spdlog/spdlog.h>
#include <spdlog/stopwatch.h>

#include "base/bytes.h"
#include "base/parallel.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/reservation.h"
#include "cluster/row_file/row_set.h"
#include "index/attributes/cold_attributes.h"
#include "index/attributes/hot_attributes.h"
#include "index/cold/segment_builder.h"
#include "index/columns/store_file.h"
#include "index/common/format_version.h"
#include "index/common/row_costs.h"
#include "index/hot/snapshot_builder.h"
#include "index/hot/snapshot_file.h"

namespace kestrel::builder {
namespace {

// Every later build would copy a repeated row, so it must never be committed.
Status check_positions(const TaskContext& context, std::span<const ImageRow> rows) {
  std::vector<LogPosition> positions(rows.size());
  std::ranges::transform(rows, positions.begin(), &ImageRow::position);
  sort_in_parallel(context.thread_count, std::span(positions), std::identity());
  const auto repeated = std::ranges::adjacent_find(positions);
  if (repeated == positions.end()) return {};
  return make_error(StatusCode::kInternal, "the input of partition_id={} repeats position={}",
                    context.task.build().partition_id(), *repeated);
}

std::uint32_t get_format_version(const TaskContext& context) {
  const Tier tier = manifest::get_tier(context.task.build());
  return tier == Tier::kCold ||
                 context.state.manifest->feature_level() >= manifest::kCellFormatLevel
             ? index::kFormatVersion[tier]
             : index::kPreviousHotFormatVersion;
}

struct BuiltIndex {
  index::IndexUsage usage;  // The row count that the file has and, if it is cold, its memory.
  std::unique_ptr<columns::AttributeStore> attributes;  // Null if no row has values.
};

// A hot build empties `loaded`.
Result<BuiltIndex> build_and_verify_index(const TaskContext& context, LoadedRows& loaded,
                                          const Path& path, const simd::ScratchSpace& scratch) {
  std::pmr::vector<ImageRow>& rows = loaded.rows;
  const bool has_attributes = std::ranges::any_of(rows, &ImageRow::attribute_id);
  BuiltIndex built;
  if (context.task.build().is_hot()) {
    if (has_attributes) {
      built.attributes = hot::create_attribute_store();
      hot::store_snapshot_attributes(rows, std::exchange(loaded.attributes, {}), *built.attributes);
    }
    RETURN_IF_ERROR(hot::build_snapshot(std::move(rows), path, context.thread_count, scratch,
                                        get_format_version(context)));
    ASSIGN_OR_RETURN(built.usage.row_count, hot::verify_snapshot_file(path));
    return built;
  }
  RETURN_IF_ERROR(cold::build_segment(rows, path, context.thread_count));
  ASSIGN_OR_RETURN(const auto segment, cold::ColdSegment::open(path));
  built.usage = segment->get_usage();
  if (has_attributes) {
    built.attributes = cold::create_attribute_store(*segment);
    RETURN_IF_ERROR(
        cold::store_segment_attributes(*segment, rows, loaded.attributes, *built.attributes));
  }
  return built;
}

Result<BuiltIndex> build_index_file(const TaskContext& context, LoadedRows& loaded,
                                    const Path& path, const simd::ScratchSpace& scratch) {
  const std::uint64_t expected_count = loaded.rows.size();
  const std::lock_guard lock(context.compute_mutex);
  // The next build's budget assumes that this one's memory has returned to the kernel.
  const absl::Cleanup release_memory = [] { ::malloc_trim(0); };
  RETURN_IF_ERROR(context.check_assignment());
  const spdlog::stopwatch stopwatch;
  Result<BuiltIndex> result = build_and_verify_index(context, loaded, path, scratch);
  // Callers take kDataLoss to mean a corrupt input.
  if (absl::IsDataLoss(result.status())) return absl::InternalError(result.status().message());
  RETURN_IF_ERROR(result.status());
  const index::IndexUsage& usage = result->usage;
  if (usage.row_count != expected_count) {
    return make_error(StatusCode::kInternal, "built index has row_count={}, expected {}",
                      usage.row_count, expected_count);
  }
  spdlog::info("built index: attempt_id={} row_count={} seconds={:.2f}", context.task.attempt_id(),
               usage.row_count, stopwatch);
  RETURN_IF_ERROR(context.check_assignment());
  return result;
}

Status write_attribute_file(const TaskContext& context, const columns::AttributeStore& attributes,
                            pb::Segment& segment) {
  const std::string bytes = columns::encode_store(attributes, segment.reflected_position());
  pb::ObjectReference& reference = *segment.mutable_attribute_file();
  reference.set_key(segment.index_file().key() + ".attributes");
  reference.set_size_bytes(bytes.size());
  reference.set_checksum(compute_checksum(bytes));
  segment.set_attribute_memory_bytes(attributes.get_memory_bytes() +
                                     attributes.estimate_summary_bytes());
  return context.store.put_object(reference.key(), bytes);
}

Status write_index_file(const TaskContext& context, const std::string& key, LoadedRows& loaded,
                        const simd::ScratchSpace& scratch, pb::Segment& segment) {
  const Path path = context.temporary_directory / Path(key).filename();
  const absl::Cleanup remove_file = [&] { ::unlink(path.c_str()); };
  RETURN_IF_ERROR(create_directories_durably(context.temporary_directory));
  ASSIGN_OR_RETURN(const BuiltIndex built, build_index_file(context, loaded, path, scratch));
  segment.set_memory_bytes(built.usage.memory_bytes);
  ASSIGN_OR_RETURN(const store::ObjectDigest digest, context.store.upload_file(key, path));
  pb::ObjectReference& reference = *segment.mutable_index_file();
  reference.set_key(key);
  reference.set_size_bytes(digest.size_bytes);
  reference.set_checksum(digest.checksum);
  return built.attributes ? write_attribute_file(context, *built.attributes, segment) : Status();
}

// Once the rows' records expire, these files are their only exact copy.
Status verify_written_rows(const TaskContext& context, const pb::RowSet& row_set) {
  for (std::uint64_t index = 0; index < row_set.file_count(); ++index) {
    const Status status = row_file::read_file_rows(context.store, row_set, index).status();
    // Callers take kDataLoss to mean a corrupt input.
    RETURN_IF_ERROR(absl::IsDataLoss(status) ? absl::InternalError(status.message()) : status);
  }
  return {};
}

Result<pb::RowSet> write_row_set(const TaskContext& context, const std::string& key_prefix,
                                 LogPosition through_position, const LoadedRows& loaded) {
  const std::span<const ImageRow> rows = loaded.rows;
  const pb::Task& task = context.task;
  const LogPosition after_position =
      task.build().keeps_row_sets() ? task.log_after_position() : task.after_position();
  row_file::RowSetWriter writer(context.store, key_prefix, context.get_rows_per_file());
  for (const ImageRow& row : rows) {
    if (row.position > after_position)
      RETURN_IF_ERROR(writer.add_row(row, 0, loaded.attributes.get_values(row)));
  }
  ASSIGN_OR_RETURN(pb::RowSet row_set, writer.finish_files());
  row_set.set_max_section_count(1);
  RETURN_IF_ERROR(verify_written_rows(context, row_set));
  row_set.set_is_sorted(std::ranges::is_sorted(rows, {}, &ImageRow::position));
  row_set.set_after_position(after_position);
  row_set.set_through_position(through_position);
  row_set.set_reflected_position(context.state.position);
  return row_set;
}

}  // namespace

std::uint64_t get_build_bytes_per_row(const pb::Task& task, bool uses_scratch_files) {
  return task.build().is_hot() && !uses_scratch_files
             ? index::kInMemoryHotBuildBytesPerRow
             : index::kBuildBytesPerRow[manifest::get_tier(task.build())];
}

bool needs_scratch_files(const pb::Task& task, std::uint64_t budget_bytes) {
  return task.build().is_hot() &&
         task.estimated_row_count() * index::kInMemoryHotBuildBytesPerRow > budget_bytes;
}

Result<pb::Segment> write_segment(const TaskContext& context, SegmentId segment_id,
                                  LogPosition through_position, LoadedRows loaded,
                                  const simd::ScratchSpace& scratch) {
  const pb::Task& task = context.task;
  const std::pmr::vector<ImageRow>& rows = loaded.rows;
  pb::Segment segment;
  segment.set_id(segment_id);
  segment.set_after_position(task.after_position());
  segment.set_through_position(through_position);
  segment.set_reflected_position(context.state.position);
  segment.set_uploaded_image_count(context.state.uploaded_image_count);
  segment.set_row_count(rows.size());
  segment.set_import_id(manifest::get_import_id(*context.state.manifest, task));
  if (rows.empty()) return segment;
  RETURN_IF_ERROR(check_positions(context, rows));

  const std::string key_prefix = fmt::format("{}{}", context.make_key_prefix(), segment_id);
  auto row_set = std::async(std::launch::async, [&] {
    return write_row_set(context, key_prefix, through_position, loaded);
  });
  if (task.build().is_hot()) row_set.wait();
  const std::string key = key_prefix + (task.build().is_hot() ? ".hot" : ".cold");
  RETURN_IF_ERROR(write_index_file(context, key, loaded, scratch, segment));
  segment.set_format_version(get_format_version(context));
  if (task.build().keeps_row_sets()) *segment.mutable_row_sets() = task.row_sets();
  ASSIGN_OR_RETURN(*segment.add_row_sets(), row_set.get());
  return segment;
}

}  // namespace kestrel::builder
