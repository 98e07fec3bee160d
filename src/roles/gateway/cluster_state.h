#pragma once

#include <atomic>
#include <mutex>

#include "cluster/log_client/log_client.h"
#include "cluster/log_client/poll_schedule.h"
#include "cluster/visibility/rule_history.h"
#include "roles/gateway/key_identity.h"
#include "roles/gateway/query/id_directory.h"
#include "roles/gateway/query/read_coordinator.h"
#include "roles/gateway/reachability_table.h"

namespace kestrel::gateway {

inline constexpr auto kPositionPollInterval = std::chrono::milliseconds(2);

query::Instant read_clocks();

// The maximum of the positions given to it. Thread-safe.
class MaxPosition {
 public:
  LogPosition get_position() const { return position_.load(std::memory_order_relaxed); }
  void observe_position(LogPosition position) {
    LogPosition current = get_position();
    while (current < position && !position_.compare_exchange_weak(current, position)) {
    }
  }

 private:
  alignas(64) std::atomic<LogPosition> position_ = 0;
};

// What the gateway has learned from the log. The follower and confirmation threads write it. Each
// event loop keeps a copy, and locks only to update that copy after a change. Thread-safe.
class ClusterState {
 public:
  explicit ClusterState(std::size_t max_rule_history_bytes) : rules_(max_rule_history_bytes) {}

  // Call it for the bootstrap state and after each record, from one thread.
  void add_log_state(const log_client::LogState& state, std::span<const ImageRow> uploads = {});
  void add_confirmation(const query::Confirmation& confirmation);

  // Updates `coordinator` and `version` unless `version` is current.
  void synchronize_coordinator(query::ReadCoordinator& coordinator, std::uint64_t& version) const;
  bool is_ready() const;
  // When the last confirmation arrived.
  Clock::time_point get_confirmation_time() const { return confirmation_time_; }
  // Has the contract of log_client::AppendOptions::authorize: the log accepts the write only within
  // the freshness bound of a state that holds the key, however long this process pauses.
  Result<log_client::Authorization> authorize_write(ClientId client_id) const;
  LogPosition get_applied_position() const;
  // Blocks until `position` is applied. Returns false at `deadline`.
  bool wait_for_position(LogPosition position, Deadline deadline) const;
  query::PositionHistory copy_history() const;
  // See query::FreshnessTracker::get_staleness_ms.
  std::int64_t get_staleness_ms() const;
  // Null before the first manifest.
  std::shared_ptr<const query::Topology> get_topology() const;
  // Null before the first log state.
  std::shared_ptr<const visibility::RuleSet> get_newest_rules() const {
    return rules_.get_newest_rules();
  }
  // Both reflect every applied position. `schema` is the caller's copy, and is updated if needed.
  void synchronize_schema(attributes::SharedSchema& schema) const;
  attributes::SharedMerchantValues get_newest_merchant_values() const;
  std::shared_ptr<const log_client::ErasureRequests> get_erasures() const;
  // Decides at an applied `position`. Returns kUnavailable if it is no longer fresh.
  Result<bool> check_visibility(LogPosition position, MerchantId merchant_id, BuyerId buyer_id,
                                const std::string& region) const;
  std::uint64_t get_uploaded_image_count() const { return uploaded_image_count_; }

  MaxPosition acknowledged_writes;
  MaxPosition answered_reads;
  query::IdDirectory id_directory;
  const std::shared_ptr<log_client::PollSchedule> poll_schedule =
      std::make_shared<log_client::PollSchedule>();
  const std::unique_ptr<ReachabilityTable> reachability = std::make_unique<ReachabilityTable>();

 private:
  // Used only by the thread that calls add_log_state().
  std::shared_ptr<const pb::Manifest> manifest_;

  visibility::RuleHistory rules_;
  std::atomic<std::uint64_t> uploaded_image_count_ = 0;
  std::atomic<Clock::time_point> confirmation_time_ = Clock::now();
  alignas(64) std::atomic<const attributes::Schema*> schema_address_ = nullptr;  // Of schema_.

  alignas(64) std::atomic<std::uint64_t> version_ = 0;  // Changes under mutex_.
  alignas(64) mutable std::mutex mutex_;                // Guards the fields below.
  std::shared_ptr<const query::Topology> topology_;     // Null before the first manifest.
  attributes::SharedSchema schema_ = std::make_shared<attributes::Schema>();
  attributes::SharedMerchantValues merchant_values_;
  std::shared_ptr<const log_client::ErasureRequests> erasures_ = log_client::LogState().erasures;
  query::PositionHistory history_;
  query::FreshnessTracker freshness_;
  std::uint64_t freshness_version_ = 0;
};

}  // namespace kestrel::gateway
