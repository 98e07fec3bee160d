#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <span>
#include <string>

#include "roles/gateway/query/position_history.h"

namespace kestrel::query {

// A read lowers its position by at most this much to avoid waiting for a node.
inline constexpr auto kMaxToleratedLag = std::chrono::milliseconds(2000);

struct NodeEndpoint {
  std::size_t id;  // Dense, and constant for one name and address.
  std::string name;
  std::string address;
  bool is_local = false;  // It runs on the gateway's machine.
};

// A partition is read from a replica of the lowest rank that it has.
enum class NodeRank : std::uint8_t {
  kHealthy,
  kRecovering,  // Recently ejected, and outside the share of reads that it has regained.
  kSuspect,     // Silent for longer than the suspect delay.
  kLagging,
  kEjected,  // Unreachable, silent, too far behind, or without the segments.
  kFull,     // At its limit of outstanding attempts. Never selected.
};

// What one event loop knows about one search node. Not thread-safe.
class NodeHealth {
 public:
  // A responsive node may get a burst, for example after the gateway was descheduled. The limit
  // falls with silence, because a paused node executes its backlog when it resumes.
  static constexpr std::uint32_t kMaxOutstanding = 1024;
  static constexpr std::uint32_t kMaxOutstandingWhileSilent = 256;
  static constexpr std::uint32_t kMaxOutstandingWhileUnresponsive = 2;

  explicit NodeHealth(NodeEndpoint endpoint) : endpoint_(std::move(endpoint)) {}
  const NodeEndpoint& get_endpoint() const { return endpoint_; }
  // An empty zone equals no other.
  void set_zone(const std::string& zone, const std::string& gateway_zone);
  bool is_in_gateway_zone() const { return is_in_gateway_zone_; }
  bool is_in_zone_of(const NodeHealth& other) const {
    return !zone_.empty() && zone_ == other.zone_;
  }

  // An attempt is outstanding until the node or the transport answers, even if its read has ended.
  void start_attempt(Clock::time_point now);
  // `sample` is the latency, if it is typical of the node.
  void finish_attempt(bool has_response, std::optional<Clock::duration> sample,
                      Clock::time_point now);
  void observe_answer(Clock::time_point sent_at) {
    newest_answered_at_ = std::max(newest_answered_at_, sent_at);
  }
  // See pb::ReadResponse.
  void observe_cpu_share(double share, Clock::time_point now);
  // Whether the node has answered an attempt sent after `sent_at`, and has applied `read_position`.
  bool has_answered_since(Clock::time_point sent_at, LogPosition read_position) const {
    return newest_answered_at_ > sent_at && applied_position_ >= read_position;
  }
  bool has_finished_call() const { return last_call_finished_at_.has_value(); }
  // Makes a probe due, as for a new node.
  void forget_finished_calls() { last_call_finished_at_.reset(); }
  bool is_probe_due(Clock::time_point now) const;
  void start_probe(Clock::time_point now);
  void finish_probe(bool has_response, Clock::time_point now);

  void observe_position(LogPosition applied_position, const PositionHistory& history,
                        Clock::time_point now);
  void mark_segment_unready(SegmentId segment_id) { unready_segment_ids_.insert(segment_id); }
  void clear_unready_segments() { unready_segment_ids_.clear(); }

  // `random_fraction` is uniform in [0, 1).
  NodeRank get_rank(Clock::duration suspect_delay, double random_fraction,
                    Clock::time_point now) const;
  bool has_unready_segment(std::span<const SegmentId> segment_ids) const;
  // A relative estimate of the latency of one more attempt. A preferred node costs less, until it
  // is slower than the others or has many more outstanding attempts. A busier node costs more.
  double estimate_cost(bool is_preferred, Clock::duration suspect_delay,
                       Clock::time_point now) const;
  // Returns a position that the node has very probably applied.
  LogPosition estimate_position(const PositionHistory& history, LogPosition preferred_position,
                                Clock::time_point now) const;
  bool is_too_far_behind() const { return lag_ > kMaxToleratedLag; }
  bool is_unresponsive(Clock::time_point now) const;

 private:
  Clock::duration get_silence(Clock::time_point now) const;
  void finish_call(bool has_response, Clock::time_point now);

  NodeEndpoint endpoint_;
  std::string zone_;
  bool is_in_gateway_zone_ = false;
  std::uint32_t outstanding_count_ = 0;
  bool is_probing_ = false;
  bool has_failed_ = false;  // The last call ended without a response.
  std::optional<Clock::time_point> silent_since_;
  std::optional<Clock::time_point> last_call_finished_at_;
  Clock::time_point newest_answered_at_;  // When that attempt was sent.
  Clock::time_point recovering_until_;
  Clock::duration mean_latency_ = {};
  Clock::time_point latency_updated_at_;
  double cpu_share_ = 0;  // A moving average.
  Clock::time_point cpu_share_updated_at_;
  LogPosition applied_position_ = 0;
  Clock::time_point position_reported_at_;
  Clock::duration lag_ = {};  // Behind the gateway, when applied_position_ was reported.
  absl::flat_hash_set<SegmentId> unready_segment_ids_;
};

}  // namespace kestrel::query
