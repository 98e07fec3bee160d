// A hot segment starts from its snapshot and deltas, grows with the log and shrinks by eviction.
#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "base/mutex.h"
#include "roles/search_node/delta_store.h"
#include "roles/search_node/disk_space.h"
#include "roles/search_node/memory_guard.h"
#include "roles/search_node/segment_evictor.h"

namespace kestrel::search_node {
namespace {

// A load replays up to about 150 MB of rows a second.
constexpr auto kLoadPollInterval = std::chrono::milliseconds(20);

// Segments with equal trees share a router, so that each upload is routed once. Thread-safe.
class RouterCache {
 public:
  Result<std::shared_ptr<const routing::Router>> get_router(const pb::RoutingTree& tree) {
    const MutexLock lock(mutex_);
    std::erase_if(routers_by_checksum_, [](const auto& entry) { return entry.second.expired(); });
    auto& cached_router = routers_by_checksum_[compute_checksum(tree.SerializeAsString())];
    std::shared_ptr<const routing::Router> router = cached_router.lock();
    if (!router) {
      ASSIGN_OR_RETURN(router, routing::Router::create(tree));
      cached_router = router;
    }
    return router;
  }

 private:
  Mutex mutex_;
  std::map<std::uint64_t, std::weak_ptr<const routing::Router>> routers_by_checksum_
      ABSL_GUARDED_BY(mutex_);
};

class HotPolicy final : public SegmentPolicy {
 public:
  explicit HotPolicy(Context context)
      : context_(std::move(context)),
        delta_store_(context_.options, context_.cache, context_.table),
        evictor_(context_) {}

  std::uint64_t estimate_memory_bytes(const pb::Segment& segment) const override {
    return segment.index_file().size_bytes() + segment.attribute_memory_bytes();
  }

  // A live segment may have grown into the margins before the node restarted.
  std::uint64_t get_load_limit_bytes(const SegmentAssignment& assignment) const override {
    return assignment.is_live ? context_.memory.get_index_limit_bytes(2)
                              : context_.memory.get_staging_limit_bytes();
  }

  SegmentLoad::OpenFunction make_open_function(const SegmentAssignment& assignment) override {
    return std::bind_front(&HotPolicy::open_segment, this, assignment);
  }

  void set_manifest(const pb::Manifest& manifest) override {
    watermark_ = manifest.watermark();
    disk_reserve_bytes_ =
        compute_disk_reserve_bytes(manifest, !context_.options.has_separate_disk());
  }

  Clock::duration maintain_segments() override {
    enforce_memory_limit(context_);
    release_disk_space();
    evictor_.advance_evictions(watermark_);
    const bool is_loading = std::ranges::any_of(context_.slots.get_slots(), [](const auto& entry) {
      return entry.second.load && !entry.second.is_served;
    });
    return is_loading ? kLoadPollInterval : Clock::duration::max();
  }

  void release_segment(const pb::Segment& segment) override { delta_store_.remove_deltas(segment); }

  void fill_metrics(pb::NodeStatus& status) const override { evictor_.fill_metrics(status); }

 private:
  Result<std::shared_ptr<hot::HotIndex>> load_index(const SegmentAssignment& assignment) {
    if (!assignment.segment.has_index_file()) return hot::HotIndex::create_empty();
    std::shared_ptr<hot::HotIndex> index;
    const auto open_file = [&](const Path& path) -> Status {
      ASSIGN_OR_RETURN(index, hot::HotIndex::load_snapshot(path, context_.options.thread_count));
      return {};
    };
    const auto read_object = [&](const ByteSource& source) -> Status {
      ASSIGN_OR_RETURN(index, hot::HotIndex::read_snapshot(source, context_.options.thread_count));
      return {};
    };
    RETURN_IF_ERROR(context_.cache.lacks_space_for(assignment.segment, disk_reserve_bytes_)
                        ? context_.cache.stream_file(assignment, read_object)
                        : context_.cache.open_file(assignment, open_file));
    return index;
  }

  Status open_segment(const SegmentAssignment& assignment, SegmentLoad& load,
                      const std::stop_token& stop_token) {
    ASSIGN_OR_RETURN(const auto router, routers_.get_router(*assignment.routing));
    if (std::ranges::count(router->get_partition_ids(), assignment.partition_id) == 0) {
      return make_error(StatusCode::kFailedPrecondition,
                        "partition_id={} is not a leaf of its routing tree",
                        assignment.partition_id);
    }
    ASSIGN_OR_RETURN(const auto index, load_index(assignment));
    const auto segment =
        std::make_shared<HotSegment>(assignment.segment, assignment.partition_id, router, index);
    RETURN_IF_ERROR(context_.cache.read_attribute_file(
        assignment, std::bind_front(&ServedSegment::load_attribute_file, segment)));
    load.set_segment(segment);
    RETURN_IF_ERROR(delta_store_.restore_deltas(*segment, stop_token));
    segment->summarize_attributes();
    return {};
  }

  void release_disk_space() const {
    for (const auto& [segment_id, slot] : context_.slots.get_slots()) {
      if (measure_free_bytes(context_.options.cache_directory) >= disk_reserve_bytes_) return;
      if (slot.get_segment()) context_.cache.remove_index_file(slot.assignment.segment);
    }
  }

  const Context context_;
  RouterCache routers_;
  DeltaStore delta_store_;
  SegmentEvictor evictor_;
  LogPosition watermark_ = 0;
  std::atomic<std::uint64_t> disk_reserve_bytes_ = 0;
};

}  // namespace

std::unique_ptr<SegmentPolicy> make_hot_policy(SegmentPolicy::Context context) {
  return std::make_unique<HotPolicy>(std::move(context));
}

}  // namespace kestrel::search_node
