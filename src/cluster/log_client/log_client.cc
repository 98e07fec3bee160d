#include "cluster/log_client/log_client.h"

#include <thread>

#include "cluster/log_client/appender.h"
#include "cluster/log_client/record_fetcher.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/update.h"

namespace kestrel::log_client {
namespace {

constexpr std::chrono::seconds kBulkReadTimeout{1};
// After one replica has reported a record as lost, the others have this long to return it.
constexpr std::chrono::seconds kLostRecordTimeout{10};

Result<LogState> fetch_state(ReplicaSet& replicas, const std::string& address,
                             LogPosition min_position, Clock::duration page_timeout,
                             bool with_rules) {
  LogState state;
  pb::StatePageRequest request;
  request.set_min_position(min_position);
  request.set_feature_level(manifest::kFeatureLevel);
  do {
    ASSIGN_OR_RETURN(const pb::StatePage page,
                     replicas.call_replica(address, log_methods::kGetStatePage, request,
                                           make_deadline(page_timeout)));
    state.import_page(page);
    request.set_position(page.position());
    request.set_cursor(page.next_cursor());
  } while (with_rules && request.cursor() != 0);
  if (!with_rules) {
    state.rules = nullptr;
    state.merchant_values = nullptr;
  }
  return state;
}

template <typename M>
Result<typename M::Response> read_list_page(ReplicaSet& replicas, const M& method,
                                            pb::StatePageRequest request, std::uint64_t min_id,
                                            LogPosition min_position, Deadline deadline) {
  request.set_cursor(min_id);
  request.set_min_position(min_position);
  while (true) {
    const std::string address = replicas.get_read_address();
    auto page =
        replicas.call_replica(address, method, request, make_deadline(5 * kBulkReadTimeout));
    if (page.ok() || Clock::now() >= deadline) return page;
    replicas.skip_read_address(address);
    std::this_thread::sleep_for(kRetryDelay);
  }
}

}  // namespace

LogClient::LogClient(rpc::Credentials credentials, std::vector<std::string> seed_addresses,
                     rpc::EventLoop* loop, Path config_path)
    : replicas_(std::make_unique<ReplicaSet>(std::move(credentials), std::move(seed_addresses),
                                             loop, std::move(config_path))),
      appender_(std::make_unique<Appender>(*replicas_)) {}

LogClient::LogClient(const config::ClusterContext& context, rpc::EventLoop* loop)
    : LogClient(context.credentials, context.cluster.get_addresses(config::Role::kLog), loop,
                context.cluster.file_path) {}

LogClient::~LogClient() { replicas_->get_loop().stop(); }

void LogClient::append(pb::Write write, const AppendOptions& options,
                       rpc::Callback<pb::AppendResponse> done) {
  appender_->append(std::move(write), options, std::move(done));
}

Result<pb::AppendResponse> LogClient::append(pb::Write write, const AppendOptions& options) {
  return rpc::wait_for_result<pb::AppendResponse>(
      [&](auto done) { append(std::move(write), options, done); });
}

void LogClient::confirm_commit(Deadline deadline, rpc::Callback<pb::CommitConfirmation> done) {
  appender_->confirm_commit({}, deadline, std::move(done));
}

Result<pb::CommitConfirmation> LogClient::confirm_commit(Deadline deadline) {
  return rpc::wait_for_result<pb::CommitConfirmation>(
      [&](auto done) { confirm_commit(deadline, done); });
}

Result<pb::CommitConfirmation> LogClient::confirm_commit_with_heartbeat(Deadline deadline) {
  pb::ConfirmRequest request;
  request.set_may_wait(true);
  return rpc::wait_for_result<pb::CommitConfirmation>(
      [&](auto done) { appender_->confirm_commit(request, deadline, done); });
}

void LogClient::get_cluster_status(Deadline deadline, rpc::Callback<pb::ClusterStatus> done) {
  replicas_->call_leader(log_methods::kGetStatus, std::make_shared<pb::StatusRequest>(), deadline,
                         std::move(done));
}

Result<pb::ClusterStatus> LogClient::get_cluster_status(Deadline deadline) {
  return replicas_->call_leader_and_wait(log_methods::kGetStatus, {}, deadline);
}

void LogClient::get_role_status(config::Role role, Deadline deadline,
                                rpc::Callback<pb::ClusterStatus> done) {
  auto request = std::make_shared<pb::StatusRequest>();
  request->set_role(std::string(config::get_role_name(role)));
  replicas_->call_leader(log_methods::kGetStatus, std::move(request), deadline, std::move(done));
}

void LogClient::send_heartbeat(pb::NodeStatus status, Deadline deadline) {
  status.set_feature_level(manifest::kFeatureLevel);
  replicas_->call_leader(log_methods::kHeartbeat,
                         std::make_shared<pb::NodeStatus>(std::move(status)), deadline,
                         [](const auto&) {});
}

Result<pb::ManifestResponse> LogClient::get_manifest(Deadline deadline) {
  return replicas_->call_leader_and_wait(log_methods::kGetManifest, {}, deadline);
}

Result<LogState> LogClient::get_state(Deadline deadline, bool with_rules) {
  ASSIGN_OR_RETURN(const pb::CommitConfirmation confirmation, confirm_commit(deadline));
  for (Clock::duration page_timeout = kBulkReadTimeout;;) {
    const std::string address = replicas_->get_read_address();
    auto state =
        fetch_state(*replicas_, address, confirmation.commit_position(), page_timeout, with_rules);
    if (state.ok()) return state;
    replicas_->skip_read_address(address);
    if (Clock::now() >= deadline) return absl::UnavailableError(state.status().message());
    if (absl::IsDeadlineExceeded(state.status())) page_timeout *= 2;
    std::this_thread::sleep_for(kRetryDelay);
  }
}

Result<pb::IdList> LogClient::list_delisted_products(ProductId min_id, LogPosition min_position,
                                                     Deadline deadline) {
  return read_list_page(*replicas_, log_methods::kListDelisted, {}, min_id, min_position, deadline);
}

Result<pb::VersionList> LogClient::list_versions(pb::VersionKind kind, std::uint64_t min_id,
                                                 LogPosition min_position, Deadline deadline) {
  pb::StatePageRequest request;
  request.set_version_kind(kind);
  return read_list_page(*replicas_, log_methods::kListVersions, request, min_id, min_position,
                        deadline);
}

Result<pb::Manifest> LogClient::update_manifest(const ManifestEditor& edit, Deadline deadline,
                                                const std::string& api_key) {
  while (true) {
    ASSIGN_OR_RETURN(const pb::ManifestResponse latest, get_manifest(deadline));
    const pb::Manifest& current = latest.manifest();
    pb::ManifestUpdate update;
    *update.mutable_manifest() = current;
    RETURN_IF_ERROR(edit(update));
    if (update.manifest().SerializeAsString() == current.SerializeAsString()) return current;
    update = manifest::make_update(current, std::move(*update.mutable_manifest()));
    pb::Write write;
    *write.mutable_update_manifest() = update;
    ASSIGN_OR_RETURN(const pb::AppendResponse response,
                     append(std::move(write), {.deadline = deadline, .api_key = api_key}));
    if (response.outcome() == pb::APPEND_OUTCOME_ACCEPTED) {
      return manifest::apply_update(current, update,
                                    response.last_position() - update.reserved_position_count());
    }
    if (response.outcome() == pb::APPEND_OUTCOME_INVALID) {
      return absl::InvalidArgumentError(response.message());
    }
    if (response.outcome() == pb::APPEND_OUTCOME_UPGRADE_PENDING) {
      return absl::FailedPreconditionError(response.message());
    }
    if (response.outcome() != pb::APPEND_OUTCOME_MANIFEST_CONFLICT) {
      std::this_thread::sleep_for(kRetryDelay);
    }
  }
}

Status LogClient::read_records(const RecordRange& range, const RecordVisitor& visit) {
  RecordFetcher fetcher(*replicas_, kBulkReadTimeout);
  Deadline deadline = make_deadline(range.idle_timeout);
  for (RecordRange remaining = range; remaining.after_position < range.through_position;) {
    const Result<RecordBatch> batch = fetcher.fetch_records(remaining);
    if (batch.ok() && !batch->records.empty()) {
      for (const pb::Record* record : batch->records) RETURN_IF_ERROR(visit(*record));
      remaining.after_position = batch->records.back()->last_position();
      deadline = make_deadline(range.idle_timeout);
      continue;
    }
    if (absl::IsOutOfRange(batch.status())) return batch.status();
    fetcher.switch_replica();
    if (absl::IsDataLoss(batch.status())) {
      deadline = std::min(deadline, make_deadline(kLostRecordTimeout));
    }
    if (Clock::now() >= deadline) {
      return make_error(StatusCode::kUnavailable, "cannot read the log after position={}: {}",
                        remaining.after_position,
                        batch.ok() ? "no such record" : get_message(batch.status()));
    }
  }
  return {};
}

Result<pb::Record> LogClient::read_record(LogPosition position, Deadline deadline) {
  if (position == 0) return absl::InvalidArgumentError("no record contains position=0");
  pb::Record result;
  RETURN_IF_ERROR(read_records({position - 1, position, false, deadline - Clock::now()},
                               [&](const pb::Record& record) {
                                 result = record;
                                 return Status();
                               }));
  return result;
}

Result<LogPosition> LogClient::find_position_before(TimeMs time_ms, Deadline deadline) {
  pb::FindPositionRequest request;
  request.set_time_ms(time_ms);
  ASSIGN_OR_RETURN(const pb::FindPositionResponse response,
                   replicas_->call_leader_and_wait(log_methods::kFindPosition, request, deadline));
  return response.position();
}

Status LogClient::add_member(const std::string& name, const std::string& address,
                             Deadline deadline) {
  pb::LogMember member;
  member.set_name(name);
  member.set_address(address);
  return replicas_->call_leader_and_wait(log_methods::kAddMember, member, deadline).status();
}

Status LogClient::remove_member(const std::string& name, Deadline deadline) {
  pb::LogMember member;
  member.set_name(name);
  return replicas_->call_leader_and_wait(log_methods::kRemoveMember, member, deadline).status();
}

Status LogClient::accept_time(Deadline deadline) {
  return replicas_->call_leader_and_wait(log_methods::kAcceptTime, pb::EmptyMessage(), deadline)
      .status();
}

Result<pb::ReplicaDescription> LogClient::describe_replica(const std::string& address,
                                                           Deadline deadline) {
  return replicas_->call_replica(address, log_methods::kDescribe, {}, deadline);
}

Status LogClient::force_recovery(const std::string& address, Deadline deadline) {
  return replicas_->call_replica(address, log_methods::kForceRecovery, {}, deadline).status();
}

}  // namespace kestrel::log_client
