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

SegmentLoad::SegmentLoad(SegmentTable& table, Steps steps) : table_(table) {
  thread_ = std::jthread([this, steps = std::move(steps)](const std::stop_token& stop_token) {
    ::pthread_setname_np(::pthread_self(), "segment-load");
    std::ignore = ::nice(kNiceIncrement);
    const Status status = load_segment(steps, stop_token);
    {
      const std::lock_guard lock(mutex_);
      result_ = status;
    }
    steps.on_finished();
  });
}

Status SegmentLoad::load_segment(const Steps& steps, const std::stop_token& stop_token) {
  const spdlog::stopwatch stopwatch;
  ASSIGN_OR_RETURN(const auto segment, steps.open_segment(stop_token));
  {
    const std::lock_guard lock(mutex_);
    segment_ = segment;
  }
  if (steps.restore_segment) RETURN_IF_ERROR(steps.restore_segment(*segment, stop_token));
  const double open_s = stopwatch.elapsed().count();
  RETURN_IF_ERROR(table_.join_segment(segment, stop_token));
  spdlog::info("serving segment_id={} after_position={} row_count={} open_s={:.2f} replay_s={:.2f}",
               segment->get_descriptor().id(), segment->get_descriptor().after_position(),
               segment->get_usage().row_count, open_s, stopwatch.elapsed().count() - open_s);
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
