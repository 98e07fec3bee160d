#include "roles/log/admission/write_permissions.h"

#include <algorithm>

#include "base/secrets.h"
#include "cluster/config/access_policy.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/scopes.h"
#include "cluster/manifest/tasks.h"
#include "cluster/manifest/update.h"

namespace kestrel::log {
namespace {

using config::Role;

bool has_role(const rpc::Principal& caller, Role role) {
  return caller.role == config::get_role_name(role);
}

bool are_equal(const google::protobuf::MessageLite& left,
               const google::protobuf::MessageLite& right) {
  return left.SerializeAsString() == right.SerializeAsString();
}

// Reverts the changes that a gateway may make, and checks that no other remains.
bool is_gateway_change(const pb::Manifest& current, pb::Manifest next) {
  *next.mutable_api_keys() = current.api_keys();
  *next.mutable_handoff_requests() = current.handoff_requests();
  for (const Tier tier : kTiers) {
    const auto& partitions = manifest::get_layout(current, tier).partitions();
    if (partitions.size() != manifest::get_layout(next, tier).partitions_size()) return false;
    for (int index = 0; index < partitions.size(); ++index) {
      manifest::get_mutable_layout(next, tier)
          .mutable_partitions(index)
          ->set_needs_rebuild(partitions[index].needs_rebuild());
    }
  }
  return are_equal(current, next);
}

// The controller's part of a task.
pb::Task clear_attempt_outcome(pb::Task task) {
  task.clear_attempt_id();
  task.clear_builder_incarnation();
  task.clear_result();
  task.clear_failure_count();
  task.clear_last_error();
  task.clear_has_exceeded_memory();
  task.clear_needs_job_restart();
  return task;
}

// Reverts the attempts of `builder` that `next` ends, and checks that no other change remains.
bool is_builder_change(const std::string& builder, const pb::Manifest& current, pb::Manifest next) {
  for (pb::Job& job : *next.mutable_jobs()) {
    const pb::Job* current_job = manifest::find_by_id(current.jobs(), job.id());
    if (current_job == nullptr || current_job->tasks_size() != job.tasks_size()) return false;
    for (int index = 0; index < job.tasks_size(); ++index) {
      const pb::Task& task = current_job->tasks(index);
      if (task.builder() == builder && task.attempt_id() != 0 &&
          job.tasks(index).attempt_id() == 0 &&
          are_equal(clear_attempt_outcome(task), clear_attempt_outcome(job.tasks(index)))) {
        *job.mutable_tasks(index) = task;
      }
    }
  }
  return are_equal(current, next);
}

// Accepts the delta that a builder derives from extract_attempts, without copying the manifest.
bool is_attempt_delta(const std::string& builder, const pb::Manifest& current,
                      const pb::ManifestUpdate& update) {
  if (!update.has_delta()) return false;
  const pb::Manifest extract = manifest::extract_attempts(current, builder);
  const Result<manifest::SharedManifest> expanded = manifest::expand_update(extract, update);
  if (!expanded.ok()) return false;
  pb::Manifest next = **expanded;
  next.set_version(current.version());
  // Another delta could have the same effect on `extract`, and remove something from `current`.
  return is_builder_change(builder, extract, next) &&
         are_equal(manifest::make_update(extract, next), update);
}

bool is_controller_change(const pb::Manifest& current, const pb::Manifest& next,
                          const std::string& admin_key_sha256) {
  if (!std::ranges::equal(current.revoked_certificates(), next.revoked_certificates(), are_equal)) {
    return false;
  }
  if (current.version() > 0) {
    return std::ranges::equal(current.api_keys(), next.api_keys(), are_equal);
  }
  return std::ranges::all_of(
      next.api_keys(), [&](const pb::ApiKey& key) { return key.sha256() == admin_key_sha256; });
}

Result<bool> may_update_manifest(const rpc::Principal& caller, const pb::ManifestUpdate& update,
                                 const pb::Manifest& current, const std::string& admin_key_sha256) {
  const bool is_gateway = has_role(caller, Role::kGateway);
  const bool is_builder = has_role(caller, Role::kBuilder);
  if (!is_gateway && !is_builder && !has_role(caller, Role::kController)) return false;
  const bool is_controller = !is_gateway && !is_builder;
  if (update.reserved_position_count() > 0 && !(is_controller && update.expected_version() == 0))
    return false;
  // It cannot take effect. The log answers with a conflict, or with an earlier attempt's response.
  if (update.expected_version() < current.version()) return true;
  if (update.expected_version() > current.version()) {
    return make_error(StatusCode::kAborted, "expected_version={} is not applied yet: version={}",
                      update.expected_version(), current.version());
  }
  if (is_builder && is_attempt_delta(caller.name, current, update)) return true;
  const Result<manifest::SharedManifest> expanded = manifest::expand_update(current, update);
  // The leader rejects it with the reason.
  if (!expanded.ok()) return is_controller;
  if (is_controller) return is_controller_change(current, **expanded, admin_key_sha256);
  pb::Manifest next = **expanded;
  next.set_version(current.version());
  return is_gateway ? is_gateway_change(current, std::move(next))
                    : is_builder_change(caller.name, current, std::move(next));
}

}  // namespace

Status check_write_permission(const rpc::Principal& caller, const pb::Write& write,
                              const pb::Manifest& current, const std::string& admin_key_sha256) {
  if (caller.role == config::kOperatorName) return {};
  bool is_permitted = has_role(caller, Role::kGateway) && !write.has_import_origin();
  if (write.has_update_manifest()) {
    ASSIGN_OR_RETURN(is_permitted, may_update_manifest(caller, write.update_manifest(), current,
                                                       admin_key_sha256));
  }
  if (is_permitted) return {};
  return make_error(StatusCode::kPermissionDenied,
                    "the certificate of node {} with role={} does not permit this {}", caller.name,
                    caller.role, write.has_update_manifest() ? "manifest change" : "write");
}

Status check_api_key(const rpc::Principal& caller, const pb::AppendRequest& request,
                     const pb::Manifest& current) {
  const pb::Write& write = request.write();
  // An update of an earlier version cannot take effect, and may repeat one that revoked its key.
  if (!has_role(caller, Role::kGateway) || !write.has_update_manifest() ||
      write.update_manifest().expected_version() < current.version()) {
    return {};
  }
  const auto key =
      std::ranges::find(current.api_keys(), compute_sha256(request.api_key()), &pb::ApiKey::sha256);
  if (key != current.api_keys().end() && !key->is_disabled() &&
      manifest::contains_name(key->scopes(), std::string(manifest::kAdminScope))) {
    return {};
  }
  return make_error(StatusCode::kPermissionDenied,
                    "the certificate of node {} with role={} does not permit a manifest change "
                    "without an admin API key",
                    caller.name, caller.role);
}

}  // namespace kestrel::log
