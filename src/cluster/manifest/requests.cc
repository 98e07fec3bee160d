#include "cluster/manifest/requests.h"

#include <absl/strings/escaping.h>

#include <fmt/format.h>

#include <absl/strings/ascii.h>

#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/key_id.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/reservation.h"
#include "cluster/manifest/scopes.h"

namespace kestrel::manifest {
namespace {

constexpr int kMaxHandoffRequestCount = 256;
constexpr std::size_t kMaxKeyNameLength = 64;

Status add_handoff_request(pb::Manifest& manifest, const pb::HandoffRequest& request) {
  if (request.max_position() <= manifest.watermark()) return {};
  for (const auto& queued : manifest.handoff_requests()) {
    if (queued.SerializeAsString() == request.SerializeAsString()) return {};
  }
  if (manifest.handoff_requests_size() >= kMaxHandoffRequestCount) {
    return make_error(StatusCode::kResourceExhausted, "{} handoff requests are already queued",
                      kMaxHandoffRequestCount);
  }
  *manifest.add_handoff_requests() = request;
  return {};
}

bool is_valid_key_name(const std::string& name) {
  return !name.empty() && name.size() <= kMaxKeyNameLength &&
         std::ranges::all_of(name, [](char character) {
           return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
                  character == '.';
         });
}

// A rotation whose reply was lost leaves a secret that nobody has, so two are too few.
constexpr std::size_t kMaxSecretCount = 10;

Result<ListedKey> find_key(const pb::Manifest& manifest, const std::string& name) {
  for (const ListedKey& key : list_api_keys(manifest)) {
    if (key.newest_secret->name() == name) return key;
  }
  return make_error(StatusCode::kNotFound, "key \"{}\" does not exist", name);
}

}  // namespace

Status request_handoff_to_position(pb::Manifest& manifest, LogPosition position,
                                   LogPosition commit_position) {
  if (position > commit_position) {
    return make_error(StatusCode::kInvalidArgument, "up_to_position={} exceeds commit_position={}",
                      position, commit_position);
  }
  pb::HandoffRequest request;
  request.set_max_position(position);
  return add_handoff_request(manifest, request);
}

Status request_handoff_before_time(pb::Manifest& manifest, TimeMs before_time_ms,
                                   LogPosition commit_position) {
  if (before_time_ms <= manifest.watermark_time_ms()) return {};
  pb::HandoffRequest request;
  request.set_max_position(commit_position);
  request.set_before_time_ms(before_time_ms);
  return add_handoff_request(manifest, request);
}

void request_rebuild(pb::Manifest& manifest) {
  for (const Tier tier : kTiers) {
    for (auto& partition : *get_mutable_layout(manifest, tier).mutable_partitions()) {
      partition.set_needs_rebuild(!partition.segments().empty());
    }
  }
}

bool request_segment_rebuild(pb::Manifest& manifest, SegmentId segment_id) {
  for (const Tier tier : kTiers) {
    for (auto& partition : *get_mutable_layout(manifest, tier).mutable_partitions()) {
      if (find_by_id(partition.segments(), segment_id) == nullptr) continue;
      partition.set_needs_rebuild(true);
      return true;
    }
  }
  return false;
}

LogPosition get_evicted_position(const pb::Segment& snapshot) {
  return std::max(snapshot.after_position(), snapshot.evicted_position());
}

LogPosition get_evicted_position(const pb::Manifest& manifest) {
  LogPosition position = manifest.watermark();
  for (const auto& partition : manifest.hot().partitions()) {
    position = std::min(position, get_evicted_position(partition.segments(0)));
  }
  return position;
}

bool is_snapshot_outdated(const pb::Manifest& manifest, const pb::Segment& snapshot) {
  // A restarted replica needs memory for the handed-off rows until it has evicted them again.
  constexpr std::uint64_t kPositionsPerHandedOffPosition = 8;
  return count_used_positions(manifest, snapshot.after_position(), manifest.watermark()) *
             kPositionsPerHandedOffPosition >
         count_used_positions(manifest, snapshot.after_position(), snapshot.through_position());
}

std::uint64_t count_pending_builds(const pb::Manifest& manifest) {
  std::uint64_t build_count = manifest.jobs_size() + manifest.handoff_requests_size();
  // A request stays queued while its job runs.
  if (!manifest.handoff_requests().empty() && find_job(manifest, pb::JOB_KIND_HANDOFF)) {
    --build_count;
  }
  for (const auto& partition : manifest.cold().partitions()) {
    build_count += partition.needs_rebuild();
  }
  for (const auto& partition : manifest.hot().partitions()) {
    const pb::Segment& snapshot = partition.segments(0);
    const bool needs_eviction = (get_evicted_position(snapshot) < manifest.watermark() ||
                                 is_snapshot_outdated(manifest, snapshot)) &&
                                !find_partition_job(manifest, partition.id());
    build_count += partition.needs_rebuild() || needs_eviction;
  }
  return build_count;
}

void set_node_draining(pb::Manifest& manifest, const std::string& node_name, bool is_draining) {
  erase_matching(*manifest.mutable_draining_nodes(),
                 [&](const std::string& name) { return name == node_name; });
  if (is_draining) manifest.add_draining_nodes(node_name);
}

void install_admin_key(pb::Manifest& manifest, const std::string& sha256, TimeMs time_ms) {
  constexpr const char* kName = "admin";
  erase_matching(*manifest.mutable_api_keys(),
                 [&](const pb::ApiKey& key) { return key.name() == kName; });
  pb::ApiKey& key = *manifest.add_api_keys();
  key.set_name(kName);
  key.set_sha256(sha256);
  for (const std::string_view scope : {kSearchScope, kWriteScope, kAdminScope})
    key.add_scopes(std::string(scope));
  key.set_created_at_ms(time_ms);
}

Status add_api_key(pb::Manifest& manifest, const pb::ApiKey& key) {
  if (!is_valid_key_name(key.name())) {
    return make_error(StatusCode::kInvalidArgument,
                      "key name must be 1 to {} letters, digits, '-', '_' or '.'",
                      kMaxKeyNameLength);
  }
  if (key.scopes().empty()) return absl::InvalidArgumentError("a key needs at least one scope");
  for (const auto& scope : key.scopes()) {
    if (std::ranges::count(kScopes, scope) == 0) {
      return make_error(StatusCode::kInvalidArgument, "unknown scope \"{}\": expected one of {}",
                        scope, fmt::join(kScopes, ", "));
    }
    if (scope == kReadScope)
      RETURN_IF_ERROR(check_feature("the read scope", 2, manifest.feature_level()));
  }
  for (const auto& existing : manifest.api_keys()) {
    if (existing.name() != key.name()) continue;
    if (existing.sha256() == key.sha256()) return {};
    return make_error(StatusCode::kAlreadyExists, "key \"{}\" already exists", key.name());
  }
  *manifest.add_api_keys() = key;
  return {};
}

Status revoke_api_key(pb::Manifest& manifest, const std::string& name) {
  const auto has_name = [&](const pb::ApiKey& key) { return key.name() == name; };
  RETURN_IF_ERROR(find_key(manifest, name).status());
  if (std::ranges::none_of(manifest.api_keys(), [&](const pb::ApiKey& key) {
        return !has_name(key) && !key.is_disabled() &&
               contains_name(key.scopes(), std::string(kAdminScope));
      })) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "key \"{}\" is the last enabled one with the admin scope; create another first", name);
  }
  erase_matching(*manifest.mutable_api_keys(), has_name);
  return {};
}

Status rotate_api_key(pb::Manifest& manifest, const std::string& name, const std::string& sha256,
                      TimeMs time_ms) {
  RETURN_IF_ERROR(check_feature("key rotation", kKeyRotationLevel, manifest.feature_level()));
  ASSIGN_OR_RETURN(const ListedKey key, find_key(manifest, name));
  auto& secrets = *manifest.mutable_api_keys();
  if (std::ranges::count(secrets, sha256, &pb::ApiKey::sha256) > 0) return {};
  if (key.secret_ids.size() >= kMaxSecretCount) {
    return make_error(StatusCode::kFailedPrecondition,
                      "key \"{}\" has {} secrets; retire the old ones first", name,
                      key.secret_ids.size());
  }
  const auto index = std::ranges::find(secrets, key.newest_secret->sha256(), &pb::ApiKey::sha256) -
                     secrets.begin();
  pb::ApiKey secret = *key.newest_secret;
  secret.set_first_key_id(get_key_owner(secret));
  secret.set_sha256(sha256);
  secret.set_rotated_at_ms(time_ms);
  secrets.Add(std::move(secret));
  std::rotate(secrets.begin() + index + 1, secrets.end() - 1, secrets.end());
  return {};
}

Status retire_other_secrets(pb::Manifest& manifest, const std::string& name,
                            const std::string& kept_secret_id) {
  ASSIGN_OR_RETURN(const ListedKey key, find_key(manifest, name));
  if (std::ranges::count(key.secret_ids, kept_secret_id) == 0) {
    return make_error(StatusCode::kFailedPrecondition,
                      "keep: expected the ID of a secret of key \"{}\", one of {}", name,
                      fmt::join(key.secret_ids, ", "));
  }
  erase_matching(*manifest.mutable_api_keys(), [&](const pb::ApiKey& secret) {
    return secret.name() == name && get_secret_id(secret.sha256()) != kept_secret_id;
  });
  return {};
}

std::string get_secret_id(const std::string& sha256) {
  return absl::BytesToHexString(sha256.substr(0, 4));
}

Status enable_api_key(pb::Manifest& manifest, const std::string& name) {
  RETURN_IF_ERROR(find_key(manifest, name).status());
  for (pb::ApiKey& secret : *manifest.mutable_api_keys()) {
    if (secret.name() == name) secret.clear_is_disabled();
  }
  return {};
}

std::vector<ListedKey> list_api_keys(const pb::Manifest& manifest) {
  std::vector<ListedKey> keys;
  for (const pb::ApiKey& secret : manifest.api_keys()) {
    if (keys.empty() || keys.back().newest_secret->name() != secret.name()) keys.emplace_back();
    keys.back().newest_secret = &secret;
    keys.back().secret_ids.push_back(get_secret_id(secret.sha256()));
  }
  return keys;
}

}  // namespace kestrel::manifest
