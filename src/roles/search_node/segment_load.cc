#include "roles/search_node/segment_load.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <spdlog/stopwatch.h>
#include <unistd.h>

namespace kestrel::search_node {

void enter_background_thread(const char* name) {
  constexpr int kNiceIncrement = 5;
  ::pthread_setname_np(::pthread_self(), name);
  std::ignore = ::nice(kNiceIncrement);
}

SegmentLoad::SegmentLoad(SegmentTable& table, OpenFunction open_segment,
                         std::function<void()> on_progress)
    : table_(table) {
  thread_ = std::jthread([this, open_segment = std::move(open_segment),
                          on_progress = std::move(on_progress)](const std::stop_token& stop_token) {
    enter_background_thread("segment-load");
    const Status status = load_segment(open_segment, stop_token);
    {
      const MutexLock lock(mutex_);
      result_ = status;
    }
    on_progress();
    if (!status.ok() || !get_segment()->has_link_backlog()) return;
    table_.link_backlog(*get_segment(), stop_token);
    on_progress();
  });
}

Status SegmentLoad::load_segment(const OpenFunction& open_segment,
                                 const std::stop_token& stop_token) {
  const spdlog::stopwatch stopwatch;
  RETURN_IF_ERROR(open_segment(*this, stop_token));
  const std::shared_ptr<ServedSegment> segment = get_segment();
  const double open_s = stopwatch.elapsed().count();
  RETURN_IF_ERROR(table_.join_segment(segment, stop_token));
  spdlog::info("serving segment_id={} after_position={} row_count={} open_s={:.2f} replay_s={:.2f}",
               segment->get_descriptor().id(), segment->get_after_position(),
               segment->get_usage().row_count, open_s, stopwatch.elapsed().count() - open_s);
  return {};
}

void SegmentLoad::set_segment(std::shared_ptr<ServedSegment> segment) {
  const MutexLock lock(mutex_);
  segment_ = std::move(segment);
}

std::shared_ptr<ServedSegment> SegmentLoad::get_segment() const {
  const MutexLock lock(mutex_);
  return segment_;
}

std::optional<Status> SegmentLoad::get_result() const {
  const MutexLock lock(mutex_);
  if (result_ && result_->ok() && thread_.get_stop_token().stop_requested() &&
      segment_->has_link_backlog()) {
    return absl::CancelledError("the load was cancelled");
  }
  return result_;
}

}  // namespace kestrel::search_node
