#include "roles/controller/log_expirer.h"

#include "cluster/log_client/store_check.h"
#include "cluster/manifest/expiry.h"
#include "roles/controller/planner/expiry_policy.h"

namespace kestrel::controller {
namespace {

constexpr std::chrono::seconds kExpiryCallTimeout{10};
constexpr TimeMs kExpiriesPerRetention = 20;
constexpr TimeMs kMinExpiryIntervalMs = 500;
constexpr TimeMs kMaxExpiryIntervalMs = 600'000;

}  // namespace

Clock::duration LogExpirer::get_interval() const {
  return std::chrono::milliseconds(
      std::clamp(convert_days_to_ms(settings_.log_retention_days) / kExpiriesPerRetention,
                 kMinExpiryIntervalMs, kMaxExpiryIntervalMs));
}

Status LogExpirer::expire_records() {
  const auto get_deadline = [] { return make_deadline(kExpiryCallTimeout); };
  RETURN_IF_ERROR(log_client::check_store_not_outdated(client_, get_deadline()));
  ASSIGN_OR_RETURN(const pb::ManifestResponse latest, client_.get_manifest(get_deadline()));
  planner::ExpiryInput input{.checkpoint_replay_position =
                                 latest.checkpoint_needs().replay_position()};
  const TimeMs min_time_ms =
      latest.log_time_ms() - convert_days_to_ms(settings_.log_retention_days);
  ASSIGN_OR_RETURN(input.aged_position, client_.find_position_before(min_time_ms, get_deadline()));
  ASSIGN_OR_RETURN(
      input.has_aged_write,
      has_write(manifest::find_replay_position(latest.manifest()), input.aged_position));
  ASSIGN_OR_RETURN(const pb::ClusterStatus cluster, client_.get_cluster_status(get_deadline()));
  const std::vector<pb::NodeStatus> statuses(cluster.nodes().begin(), cluster.nodes().end());
  input.statuses = statuses;
  const auto edit_manifest = [&](pb::ManifestUpdate& update) {
    planner::plan_expiry(settings_, input, *update.mutable_manifest());
    return Status();
  };
  return client_.update_manifest(edit_manifest, get_deadline()).status();
}

Result<bool> LogExpirer::has_write(LogPosition after_position, LogPosition through_position) {
  const Status status = client_.read_records(
      {std::max(after_position, scanned_position_), through_position, /*with_vectors=*/false},
      [&](const pb::Record& record) {
        if (!record.write().has_update_manifest()) return absl::AlreadyExistsError("found a write");
        scanned_position_ = record.last_position();
        return Status();
      });
  if (absl::IsAlreadyExists(status)) return true;
  RETURN_IF_ERROR(status);
  return false;
}

}  // namespace kestrel::controller
