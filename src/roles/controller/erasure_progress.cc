#include "roles/controller/erasure_progress.h"

#include "cluster/manifest/erasure.h"
#include "cluster/manifest/retention.h"

namespace kestrel::controller {
namespace {

// No read may precede an erasure whose records are redacted. Gateways lag by at most 4 s.
constexpr TimeMs kMinRedactionDelayMs = 5000;
// The erasure of a large merchant is a series of requests, which should share a batch. So a batch
// follows its first request by this part of the interval.
constexpr TimeMs kBatchDelayDivisor = 100;

void start_batch(const log_client::ErasureRequests& requests, TimeMs time_ms, pb::Manifest& next) {
  pb::ErasureProgress& progress = *next.mutable_erasure();
  const auto oldest = log_client::find_next_erasure(requests, progress.batch_position());
  const TimeMs interval_ms = manifest::compute_batch_interval_ms(next);
  if (oldest == requests.end() || progress.rebuilt_position() < progress.batch_position() ||
      time_ms < progress.batch_time_ms() + interval_ms) {
    return;
  }
  // After a restore, the times of records can be ahead of the log's clock.
  const TimeMs age_ms = time_ms - oldest->time_ms();
  if (age_ms >= 0 && age_ms < interval_ms / kBatchDelayDivisor) return;
  const LogPosition position = requests.rbegin()->position();
  progress.set_batch_position(position);
  progress.set_batch_time_ms(time_ms);
  next.set_refresh_position(std::max(next.refresh_position(), position));
}

// A restore from the store must not find redacted records without their erasure.
bool is_stored(const summary::ErasureView& view, LogPosition position) {
  const auto leader =
      std::ranges::find(view.nodes, view.cluster.leader_name(), &pb::NodeStatus::name);
  if (leader == view.nodes.end()) return false;
  const auto metric = leader->metrics().find("log_stored_position");
  return metric != leader->metrics().end() && metric->second >= static_cast<double>(position);
}

void finish_rebuilds(const summary::ErasureView& view, pb::Manifest& next) {
  pb::ErasureProgress& progress = *next.mutable_erasure();
  if (progress.rebuilt_position() == progress.batch_position() ||
      view.cluster.log_time_ms() < progress.batch_time_ms() + kMinRedactionDelayMs ||
      !is_stored(view, progress.batch_position()) ||
      !summary::list_unrebuilt_parts(next, progress.batch_position()).empty()) {
    return;
  }
  const std::set<std::uint64_t> build_ids = manifest::list_needed_build_ids(next);
  progress.set_rebuilt_position(progress.batch_position());
  progress.set_last_build_id(next.last_id());
  progress.mutable_clean_build_ids()->Assign(build_ids.begin(), build_ids.end());
}

void finish_purge(const summary::ErasureView& view, pb::ErasureProgress& progress) {
  if (const LogPosition position = progress.purged_position();
      position > progress.done_position()) {
    // A log replica may have repaired an entry from a peer that had not redacted it.
    if (summary::list_unpurged_nodes(view, position).empty() &&
        summary::list_unpurged_objects(view, position).empty()) {
      progress.set_done_position(position);
    }
  } else if (summary::list_unpurged_nodes(view, progress.rebuilt_position()).empty()) {
    progress.set_purged_position(progress.rebuilt_position());
  }
}

}  // namespace

bool advance_erasures(const log_client::ErasureRequests& requests, const summary::ErasureView& view,
                      pb::Manifest& next) {
  if (requests.empty()) return false;
  finish_purge(view, *next.mutable_erasure());
  finish_rebuilds(view, next);
  start_batch(requests, view.cluster.log_time_ms(), next);
  return next.erasure().SerializeAsString() != view.manifest.erasure().SerializeAsString();
}

}  // namespace kestrel::controller
