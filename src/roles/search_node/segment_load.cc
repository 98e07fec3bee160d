#include "roles/search_node/segment_load.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <spdlog/stopwatch.h>
#include <unistd.h>

namespace kestrel::search_node {
namespace {

// On Linux it applies to the calling thread and the threads that it creates.
constexpr int kNiceIncrement = 5;

}  // namespace

SegmentLoad::SegmentLoad(SegmentAssignment assignment, SegmentCache& cache, SegmentTable& table,
                         const MaskCheckpointer& checkpointer, std::function<void()> on_finished)
    : cache_(cache), table_(table), checkpointer_(checkpointer) {
  thread_ = std::jthread([this, assignment = std::move(assignment),
                          on_finished = std::move(on_finished)](const std::stop_token& stop_token) {
    ::pthread_setname_np(::pthread_self(), "segment-load");
    std::ignore = ::nice(kNiceIncrement);
    const Status status = load_segment(assignment, stop_token);
    {
      const std::lock_guard lock(mutex_);
      result_ = status;
    }
    on_finished();
  });
}

Status SegmentLoad::load_segment(const SegmentAssignment& assignment,
                                 const std::stop_token& stop_token) {
  const spdlog::stopwatch stopwatch;
  ASSIGN_OR_RETURN(const auto segment, cache_.open_segment(assignment));
  checkpointer_.restore_masks(*segment);
  const double open_s = stopwatch.elapsed().count();
  {
    const std::lock_guard lock(mutex_);
    segment_ = segment;
  }
  RETURN_IF_ERROR(table_.join_segment(segment, stop_token));
  spdlog::info("serving segment_id={} partition_id={} row_count={} open_s={:.2f} replay_s={:.2f}",
               assignment.segment.id(), assignment.partition_id, segment->get_usage().row_count,
               open_s, stopwatch.elapsed().count() - open_s);
  return {};
}

std::shared_ptr<ServedSegment> SegmentLoad::get_segment() const {
  const std::lock_guard lock(mutex_);
  return segment_;
}

std::optional<Status> SegmentLoad::get_result() const {
  const std::lock_guard lock(mutex_);
  return result_;
}

}  // namespace kestrel::search_node
