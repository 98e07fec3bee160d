#include "roles/builder/row_loader.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "base/bytes.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/reservation.h"
#include "cluster/routing/router.h"
#include "index/common/row_costs.h"
#include "roles/builder/segment_writer.h"
#include "roles/builder/task_input.h"

namespace kestrel::builder {
namespace {

// Bounds the memory of a replay, however long the log is.
constexpr std::size_t kMaxChangeSetEntries = 3'000'000;
constexpr std::uint64_t kMaxReservedRowCount = 1 << 28;
// The size of attributes depends on the values, so the controller's row limits cannot count it.
// They leave 3% of the budget, and a replay holds at most six arrays of this share.
constexpr std::uint64_t kAttributeMemoryDivisor = 256;

// Allocates up to a size on the heap, and larger arrays in scratch files.
class SpillingMemory final : public std::pmr::memory_resource {
 public:
  SpillingMemory(Path directory, std::size_t max_heap_bytes)
      : files_(std::move(directory)), max_heap_bytes_(max_heap_bytes) {}

 private:
  std::pmr::memory_resource& select_resource(std::size_t byte_count) {
    return byte_count > max_heap_bytes_ ? files_ : *std::pmr::new_delete_resource();
  }
  void* do_allocate(std::size_t byte_count, std::size_t alignment) override {
    return select_resource(byte_count).allocate(byte_count, alignment);
  }
  void do_deallocate(void* address, std::size_t byte_count, std::size_t alignment) override {
    select_resource(byte_count).deallocate(address, byte_count, alignment);
  }
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  simd::ScratchSpace files_;
  const std::size_t max_heap_bytes_;
};

// A Bloom filter of the image, product and merchant IDs of some rows. It passes under 2% of other
// IDs, so a replay costs little more than one memory access for each.
class RowIdFilter {
 public:
  explicit RowIdFilter(std::span<const ImageRow> rows)
      : words_(std::bit_ceil(rows.size() / 2 + 1)) {
    for (const ImageRow& row : rows) {
      for (const std::uint64_t id : {row.image_id, row.product_id, row.merchant_id}) {
        const std::uint64_t hash = mix_bits(id);
        words_[hash & (words_.size() - 1)] |= get_bits(hash);
      }
    }
  }

  bool may_contain(std::uint64_t id) const {
    const std::uint64_t hash = mix_bits(id);
    return (~words_[hash & (words_.size() - 1)] & get_bits(hash)) == 0;
  }

 private:
  static std::uint64_t get_bits(std::uint64_t hash) {
    return 1ULL << (hash >> 58) | 1ULL << (hash >> 52 & 63) | 1ULL << (hash >> 46 & 63);
  }

  std::vector<std::uint64_t> words_;
};

Status replay_changes(const TaskContext& context, LogPosition position, LoadedRows& loaded) {
  std::pmr::vector<ImageRow>& rows = loaded.rows;
  const LogPosition through_position = context.state.position;
  if (rows.empty() || position >= through_position) return {};
  const pb::Manifest& manifest = *context.state.manifest;
  const RowIdFilter filter(rows);
  const std::uint64_t import_id = manifest::get_import_id(manifest, context.task);
  ChangeSet changes(manifest);
  while (position < through_position) {
    RETURN_IF_ERROR(context.check_assignment());
    ASSIGN_OR_RETURN(const auto block, context.change_cache.get_block(position, through_position,
                                                                      context.read_records));
    block->visit_runs(through_position, import_id, [&](const ChangeRun& run) {
      for (std::size_t index = 0; index < run.ids.size(); ++index) {
        if (filter.may_contain(run.ids[index])) changes.add_change(run, index);
      }
    });
    block->visit_attribute_changes(
        through_position, [&](ProductId id, LogPosition change_position, AttributeSpan words) {
          if (filter.may_contain(id)) changes.add_attribute_change(id, change_position, words);
        });
    if (changes.get_entry_count() >= kMaxChangeSetEntries) {
      changes.apply_to_rows(loaded.rows, loaded.attributes);
      changes.clear();
    }
    position = block->through_position;
  }
  changes.apply_to_rows(loaded.rows, loaded.attributes);
  return {};
}

// Returns the snapshot whose deltas continue the task's row sets, or null.
const pb::Segment* find_continued_snapshot(const TaskContext& context) {
  const pb::Task& task = context.task;
  const pb::Partition* partition =
      manifest::find_by_id(context.state.manifest->hot().partitions(), task.build().partition_id());
  if (!task.build().is_hot() || partition == nullptr ||
      manifest::find_imported_layout(*context.state.manifest, task.build()) != nullptr) {
    return nullptr;
  }
  const pb::Segment& snapshot = partition->segments(0);
  return snapshot.through_position() <=
                 get_input_reflected_position(context, context.state.position)
             ? &snapshot
             : nullptr;
}

// Advances `loaded`, which `add_rows` appends to, by the snapshot's deltas. Returns their end.
Result<LogPosition> apply_deltas(const TaskContext& context, const pb::Segment& snapshot,
                                 const row_file::RowVisitor& add_rows, LoadedRows& loaded) {
  const delta::ChainSource source{
      .read_delta = [&](LogPosition after_position) -> Result<delta::HotDelta> {
        ASSIGN_OR_RETURN(const std::string bytes,
                         context.store.get_object(delta::make_delta_key(snapshot, after_position)));
        return delta::decode_delta(bytes);
      },
      .read_records = context.read_records,
      .max_position = context.state.position};
  LogPosition position = context.task.log_after_position();
  ChangeSet changes(*context.state.manifest);
  RETURN_IF_ERROR(delta::read_chain(snapshot, source, [&](const delta::HotDelta& delta) {
    RETURN_IF_ERROR(context.check_assignment());
    for (const delta::Change& change : delta.changes) changes.add_matched_change(change);
    for (const AttributeChange& change : delta.attribute_changes)
      changes.add_attribute_change(change.product_id, change.position, change.words);
    const auto begin = std::ranges::upper_bound(delta.rows, position, {}, &ImageRow::position);
    position = std::max(position, delta.through.position);
    return add_rows({begin, delta.rows.end()}, delta.attributes);
  }));
  changes.apply_to_rows(loaded.rows, loaded.attributes);
  if (position > context.task.log_after_position())
    spdlog::info("merged deltas: segment_id={} position={}", snapshot.id(), position);
  return position;
}

// The memory or the disk space that limits the rows of a build.
struct RowLimit {
  std::string_view resource_name;
  std::uint64_t available_bytes;
  std::uint64_t bytes_per_row;

  std::uint64_t get_max_row_count() const { return available_bytes / bytes_per_row; }
};

Result<RowLimit> find_row_limit(const TaskContext& context, bool uses_scratch_files) {
  const RowLimit memory{"budget", context.memory_budget_bytes,
                        get_build_bytes_per_row(context.task, uses_scratch_files)};
  if (!uses_scratch_files) return memory;
  std::error_code error;
  const RowLimit disk{"free disk space",
                      std::filesystem::space(context.temporary_directory, error).available,
                      index::kHotBuildDiskBytesPerRow};
  if (error) return make_file_error(error.value(), "statvfs", context.temporary_directory);
  return std::ranges::min(memory, disk, {}, &RowLimit::get_max_row_count);
}

}  // namespace

LogPosition get_through_position(const TaskContext& context) {
  const pb::BuildSpec& spec = context.task.build();
  return spec.is_hot() ? context.state.position : spec.through_position();
}

Result<LoadedRows> load_rows(const TaskContext& context, const RowFilter& filter,
                             simd::ScratchSpace& scratch) {
  ASSIGN_OR_RETURN(const auto router, routing::Router::create(manifest::get_build_routing(
                                          *context.state.manifest, context.task.build())));
  ASSIGN_OR_RETURN(const RowLimit limit, find_row_limit(context, scratch.uses_files()));
  const std::uint64_t max_row_count = limit.get_max_row_count();
  RETURN_IF_ERROR(create_directories_durably(context.temporary_directory));
  const auto attribute_memory = std::make_shared<SpillingMemory>(
      context.temporary_directory, context.memory_budget_bytes / kAttributeMemoryDivisor);
  LoadedRows loaded{std::pmr::vector<ImageRow>(&scratch), attribute_memory,
                    AttributeTable(attribute_memory.get())};
  std::pmr::vector<ImageRow>& rows = loaded.rows;
  // The margin bounds how often deleted rows are removed from a nearly full buffer.
  const std::uint64_t capacity = max_row_count + max_row_count / 16 + 1;
  // Untouched capacity costs no memory, whereas growing would hold the rows twice.
  rows.reserve(std::min(capacity, kMaxReservedRowCount));
  const LogPosition through_position = get_through_position(context);
  // Only the rows that remain count against the limit.
  const auto apply_changes = [&](const TaskContext& part) {
    RETURN_IF_ERROR(
        replay_changes(part, get_input_reflected_position(part, through_position), loaded));
    if (rows.size() <= max_row_count) return Status();
    return make_error(
        StatusCode::kResourceExhausted,
        "partition_id={} has more than the {} rows that fit the builder's {} of {} MB",
        context.task.build().partition_id(), max_row_count, limit.resource_name,
        limit.available_bytes >> 20);
  };
  const auto add_stored_rows = [&](std::span<const ImageRow> input,
                                   const AttributeTable& attributes) {
    for (const ImageRow& row : input) {
      if (!filter(row)) continue;
      if (rows.size() == capacity) RETURN_IF_ERROR(apply_changes(context));
      rows.push_back(loaded.attributes.adopt_row(row, attributes));
    }
    return Status();
  };
  const auto add_logged_rows = [&](std::span<const ImageRow> input,
                                   const AttributeTable& attributes) {
    for (const ImageRow& row : input) {
      if (router->assign_partition(row.vector) != context.task.build().partition_id()) continue;
      RETURN_IF_ERROR(add_stored_rows({&row, 1}, attributes));
    }
    return Status();
  };
  const auto read_input = [&](const TaskContext& part, LogPosition max_position) {
    return read_task_input(part, {max_position}, add_stored_rows, add_logged_rows).status();
  };
  TaskContext rest = context;
  if (const pb::Segment* snapshot = find_continued_snapshot(context)) {
    RETURN_IF_ERROR(read_input(context, context.task.log_after_position()));
    ASSIGN_OR_RETURN(const LogPosition position,
                     apply_deltas(context, *snapshot, add_stored_rows, loaded));
    rest.task.clear_row_sets();
    rest.task.set_log_after_position(position);
  }
  RETURN_IF_ERROR(read_input(rest, through_position));
  RETURN_IF_ERROR(apply_changes(rest));
  return loaded;
}

}  // namespace kestrel::builder
