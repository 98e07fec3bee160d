#include "roles/gateway/cluster_state.h"

#include <ctime>
#include <thread>

namespace kestrel::gateway {

query::Instant read_clocks() {
  timespec boot_time{};
  ::clock_gettime(CLOCK_BOOTTIME, &boot_time);
  return {Clock::now(), boot_time.tv_sec * 1000 + boot_time.tv_nsec / 1'000'000,
          get_wall_time_ms()};
}

void ClusterState::add_log_state(const log_client::LogState& state,
                                 std::span<const ImageRow> uploads) {
  std::shared_ptr<const query::Topology> topology;
  if (state.manifest != manifest_ && state.manifest->version() > 0) {
    manifest_ = state.manifest;
    // Only this thread writes topology_, so it reads it without the lock.
    auto created = query::Topology::create(manifest_, topology_.get());
    KESTREL_CHECK(created.ok(), "manifest version={}: {}", manifest_->version(),
                  get_message(created.status()));
    topology = *std::move(created);
  }
  id_directory.apply_record({topology ? topology : topology_, state.position}, uploads);
  rules_.add_version(state.position, state.rules, state.staged_rules);
  uploaded_image_count_ = state.uploaded_image_count;

  std::unique_lock lock(mutex_);
  if (topology) topology_.swap(topology);
  if (schema_ != state.schema) {
    schema_ = state.schema;
    schema_address_ = schema_.get();
  }
  merchant_values_ = state.merchant_values;
  erasures_ = state.erasures;
  freshness_.observe_log_time(state.time_ms);  // Readiness then follows the rule of reads.
  history_.add_record({state.position, state.time_ms, Clock::now()});
  const LogPosition oldest_position = history_.round_up(0).position;
  ++version_;
  lock.unlock();
  rules_.expire_versions(oldest_position);
}

void ClusterState::add_confirmation(const query::Confirmation& confirmation) {
  confirmation_time_ = Clock::now();
  const std::lock_guard lock(mutex_);
  freshness_.add_confirmation(confirmation);
  freshness_version_ = ++version_;
}

void ClusterState::synchronize_coordinator(query::ReadCoordinator& coordinator,
                                           std::uint64_t& version) const {
  if (version == version_) return;
  const std::lock_guard lock(mutex_);
  if (coordinator.get_topology() != topology_.get()) coordinator.set_topology(topology_);
  coordinator.get_history().add_newer_records(history_);
  if (version < freshness_version_) coordinator.get_freshness().add_newer_confirmations(freshness_);
  version = version_;
}

bool ClusterState::is_ready() const {
  const std::lock_guard lock(mutex_);
  return topology_ && freshness_.is_fresh(history_.get_newest().position, read_clocks());
}

Result<log_client::Authorization> ClusterState::authorize_write(ClientId client_id) const {
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(check_key_exists(topology_->manifest, client_id));
  const LogPosition position = history_.get_newest().position;
  const query::Instant now = read_clocks();
  if (!freshness_.is_fresh(position, now)) return query::make_stale_error();
  const std::chrono::milliseconds remaining_time(query::kFreshnessBoundMs -
                                                 freshness_.get_staleness_ms(position, now));
  return log_client::Authorization{freshness_.get_expiry_log_time_ms(position),
                                   now.steady + remaining_time};
}

LogPosition ClusterState::get_applied_position() const {
  const std::lock_guard lock(mutex_);
  return history_.is_empty() ? 0 : history_.get_newest().position;
}

bool ClusterState::wait_for_position(LogPosition position, Deadline deadline) const {
  poll_schedule->request_position(position);
  while (get_applied_position() < position) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kPositionPollInterval);
  }
  return true;
}

query::PositionHistory ClusterState::copy_history() const {
  const std::lock_guard lock(mutex_);
  return history_;
}

std::int64_t ClusterState::get_staleness_ms() const {
  const LogPosition position = get_applied_position();
  const std::lock_guard lock(mutex_);
  return freshness_.get_staleness_ms(position, read_clocks());
}

std::shared_ptr<const query::Topology> ClusterState::get_topology() const {
  const std::lock_guard lock(mutex_);
  return topology_;
}

void ClusterState::synchronize_schema(attributes::SharedSchema& schema) const {
  if (schema && schema.get() == schema_address_) return;
  const std::lock_guard lock(mutex_);
  schema = schema_;
}

attributes::SharedMerchantValues ClusterState::get_newest_merchant_values() const {
  const std::lock_guard lock(mutex_);
  return merchant_values_;
}

std::shared_ptr<const log_client::ErasureRequests> ClusterState::get_erasures() const {
  const std::lock_guard lock(mutex_);
  return erasures_;
}

Result<bool> ClusterState::check_visibility(LogPosition position, MerchantId merchant_id,
                                            BuyerId buyer_id, const std::string& region) const {
  if (const auto is_visible = rules_.find_visibility(position, merchant_id, buyer_id, region)) {
    return *is_visible;
  }
  return make_error(StatusCode::kUnavailable, "the rules at position={} have expired", position);
}

}  // namespace kestrel::gateway
