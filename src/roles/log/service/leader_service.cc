#include "roles/log/service/leader_service.h"

#include <spdlog/spdlog.h>

#include "cluster/proto/log_methods.h"
#include "roles/log/admission/table_admission.h"
#include "roles/log/admission/write_admission.h"
#include "roles/log/archive/commit_marker.h"
#include "roles/log/service/feature_support.h"

namespace kestrel::log {
namespace {

using replica::ReadConfirmation;

constexpr std::chrono::milliseconds kPacingInterval{10};
// Holds any urgent rule change, which must not wait for a worker behind bulk edits.
constexpr std::size_t kMaxInlineRuleBytes = 16 << 10;

Status make_initializing_error() { return absl::UnavailableError("the log is initializing"); }

pb::AppendResponse make_expired_rejection() {
  return make_rejection(pb::APPEND_OUTCOME_EXPIRED, "leader_deadline has passed");
}

// The staged rules include the live ones.
const DeferredRules& get_all_rules(const StateSummary& summary) {
  return summary.staged_rules ? *summary.staged_rules : summary.rules;
}

bool is_stale_rule_replacement(const StateSummary& summary, const pb::Write& write) {
  const auto& changes = write.change_visibility().changes();
  if (write.versions_size() != 1 || changes.size() != 1 || !changes[0].replace()) return false;
  const MerchantId merchant_id = changes[0].merchant_id();
  const pb::VersionList next =
      summary.versions.list_versions(pb::VERSION_KIND_RULES, merchant_id, /*limit=*/1);
  return next.ids_size() == 1 && next.ids(0) == merchant_id &&
         next.versions(0) >= write.versions(0);
}

replica::Replica::StatusCallback make_status_responder(rpc::Callback<pb::EmptyMessage> respond) {
  return [respond = std::move(respond)](const Status& status) {
    status.ok() ? respond(pb::EmptyMessage()) : respond(status);
  };
}

}  // namespace

LeaderService::LeaderService(rpc::Server& server, rpc::Credentials credentials,
                             rpc::EventLoop& replica_loop, std::string name,
                             replica::Replica& replica, const LogStateMachine& state_machine,
                             RecordReader reader, const CheckpointWriter& checkpoint_writer,
                             store::ObjectStore& store)
    : name_(std::move(name)),
      credentials_(std::move(credentials)),
      replica_loop_(replica_loop),
      replica_(replica),
      state_machine_(state_machine),
      reader_(reader),
      checkpoint_writer_(checkpoint_writer),
      batcher_(replica_loop, {}, std::bind_front(&replica::Replica::propose, &replica)),
      object_admission_(store,
                        [&] { return check_store_is_current(store, replica.get_status()); }) {
  server.add_handler(log_methods::kAppend, [this](auto request, auto respond) {
    append_write(std::move(request),
                 [this, respond = std::move(respond)](Result<pb::AppendResponse> response) {
                   if (response.ok()) *response->mutable_leader_time() = clock_.get_time();
                   respond(std::move(response));
                 });
  });
  server.add_handler(
      log_methods::kHeartbeat, [this](auto node, const auto& respond, auto connection) {
        make_status_responder(respond)(record_heartbeat(std::move(node), std::move(connection)));
      });
  add_confirmed_handlers(server);
  add_membership_handlers(server);
  schedule_idle_command();
}

Status LeaderService::record_heartbeat(pb::NodeStatus node, rpc::ConnectionHandle connection) {
  const replica::ReplicaStatus status = replica_.get_status();
  if (!status.is_leader) return absl::FailedPreconditionError("not the leader");
  const StateSummary summary = state_machine_.get_summary();
  const auto& manifest = summary.state.manifest;
  const std::uint32_t min_level = std::max(kPreviousFeatureLevel, manifest->feature_level());
  node.set_is_refused(node.feature_level() < min_level);
  if (!node.is_refused())
    pacer_.record_heartbeat(remove_unserved_segments(node, *manifest), Clock::now());
  rule_budget_.record_heartbeat(node, get_all_rules(summary), Clock::now());
  nodes_.record_heartbeat(status.term, std::move(node), std::move(connection), Clock::now());
  return {};
}

// Lets idempotency keys age while nothing is written. Opening an open log changes nothing.
void LeaderService::schedule_idle_command() {
  replica_loop_.post_after(KeyTable::kMaxIdleDuration, [this] {
    if (replica_.get_status().is_leader && state_machine_.get_summary().is_open) {
      pb::LogCommand command;
      command.mutable_open_log();
      batcher_.add_proposal(command.SerializeAsString(), [](const Result<std::string>&) {});
    }
    schedule_idle_command();
  });
}

template <typename M, typename Handler>
void LeaderService::add_confirmed_handler(rpc::Server& server, const M& method, Handler handler) {
  server.add_handler(method, [this, handler](const auto& request, const auto& respond) {
    auto finish_read = [=, this](const Result<ReadConfirmation>& confirmation) {
      if (!confirmation.ok()) return respond(confirmation.status());
      const StateSummary summary = state_machine_.get_summary();
      if (!summary.is_open) return respond(make_initializing_error());
      handler(request, *confirmation, summary.state, respond);
    };
    bool may_wait = false;
    if constexpr (requires { request.may_wait(); }) may_wait = request.may_wait();
    replica_.confirm_read(std::move(finish_read), may_wait);
  });
}

void LeaderService::add_confirmed_handlers(rpc::Server& server) {
  add_confirmed_handler(
      server, log_methods::kConfirm,
      [this](auto&, const ReadConfirmation& confirmation, const LogState& state, auto& respond) {
        pb::CommitConfirmation response;
        response.set_commit_position(state.position);
        response.set_log_time_ms(confirmation.time_ms);
        response.set_entry_index(confirmation.index);
        response.set_record_time_ms(state.time_ms);
        response.set_leader_name(name_);
        *response.mutable_leader_time() = clock_.get_time();
        response.set_feature_level(state.manifest->feature_level());
        respond(std::move(response));
      });
  add_confirmed_handler(
      server, log_methods::kGetManifest,
      [this](auto&, const ReadConfirmation& confirmation, const LogState& state, auto& respond) {
        manifest_workers_.submit_request(respond, [=, needs = checkpoint_writer_.get_needs()] {
          pb::ManifestResponse response;
          if (needs) *response.mutable_checkpoint_needs() = *needs;
          *response.mutable_manifest() = *state.manifest;
          *response.mutable_schema() = state.schema->get_message();
          response.set_commit_position(state.position);
          response.set_uploaded_image_count(state.uploaded_image_count);
          response.set_log_time_ms(confirmation.time_ms);
          return response;
        });
      });
  add_confirmed_handler(server, log_methods::kGetStatus,
                        [this](auto& request, const ReadConfirmation& confirmation,
                               const LogState& state, auto& respond) {
                          if (!request.role().empty())
                            return respond(nodes_.get_role_status(replica_.get_status().term,
                                                                  request.role(), Clock::now()));
                          pb::ClusterStatus response = collect_cluster_status(state);
                          response.set_log_time_ms(confirmation.time_ms);
                          respond(std::move(response));
                        });
  add_confirmed_handler(
      server, log_methods::kFindPosition,
      [this](auto& request, const ReadConfirmation&, const LogState& state, auto& respond) {
        workers_.submit_request(respond, [=, this]() -> Result<pb::FindPositionResponse> {
          ASSIGN_OR_RETURN(
              const LogPosition position,
              reader_.find_position_before(request.time_ms(),
                                           {state.position, state.manifest->expired_position()}));
          pb::FindPositionResponse response;
          response.set_position(position);
          return response;
        });
      });
}

void LeaderService::add_membership_handlers(rpc::Server& server) {
  server.add_handler(log_methods::kDescribe,
                     [this](const auto&, const auto& respond) { respond(describe_replica()); });
  server.add_handler(log_methods::kAddMember, [this](const pb::LogMember& member, auto respond) {
    replica_.add_member(member.name(), member.address(), make_status_responder(std::move(respond)));
  });
  server.add_handler(log_methods::kRemoveMember, [this](const pb::LogMember& member, auto respond) {
    replica_.remove_member(member.name(), make_status_responder(std::move(respond)));
  });
  server.add_handler(log_methods::kAcceptTime, [this](const auto&, auto respond) {
    spdlog::warn("an operator accepted the time of the log's clocks");
    replica_.accept_time(make_status_responder(std::move(respond)));
  });
  server.add_handler(log_methods::kForceRecovery, [this](const auto&, const auto& respond) {
    spdlog::warn("an operator requested a forced recovery");
    replica_.force_recovery();
    respond(pb::EmptyMessage());
  });
}

void LeaderService::append_write(pb::AppendRequest request,
                                 rpc::Callback<pb::AppendResponse> respond) {
  const StateSummary summary = state_machine_.get_summary();
  if (!summary.is_open) return respond(make_initializing_error());
  const auto get_supported_level = [&] {
    return collect_cluster_status(summary.state).supported_feature_level();
  };
  if (const auto rejection = check_admission(
          summary, request.write(), replica_.get_status().is_disk_low, get_supported_level)) {
    return refuse_write(request.identity(), *rejection, respond);
  }
  if (const auto rejection = check_erased_products(summary.state, request))
    return refuse_write(request.identity(), *rejection, respond);
  respond = pending_writes_.add_attempt(request.identity(), std::move(respond));
  if (!respond) return;
  if (const auto rejection = check_table_capacity(summary, request))
    return refuse_write(request.identity(), *rejection, respond);
  if (request.write().has_change_visibility())
    return reserve_rule_memory(std::move(request), std::move(respond));
  auto keys = object_admission_.list_unverified_keys(*summary.state.manifest, request.write());
  if (!keys.empty()) return verify_objects(std::move(keys), std::move(request), respond);
  submit_write(std::move(request), std::move(respond));
}

void LeaderService::verify_objects(ObjectAdmission::Keys keys, pb::AppendRequest request,
                                   const rpc::Callback<pb::AppendResponse>& respond) {
  const pb::AppendIdentity identity = request.identity();
  auto verify = [this, keys = std::move(keys), request = std::move(request), respond]() mutable {
    if (const auto rejection = object_admission_.verify_keys(keys))
      return refuse_write(request.identity(), *rejection, respond);
    submit_write(std::move(request), respond);
  };
  if (store_workers_.try_submit(std::move(verify))) return;
  refuse_write(identity,
               make_rejection(pb::APPEND_OUTCOME_UPLOAD_LIMIT,
                              "too many manifest updates wait for the object store"),
               respond);
}

void LeaderService::reserve_rule_memory(pb::AppendRequest request,
                                        rpc::Callback<pb::AppendResponse> respond,
                                        std::optional<std::int64_t> exact_growth_bytes) {
  const StateSummary summary = state_machine_.get_summary();
  const DeferredRules& rules = get_all_rules(summary);
  const auto reservation = RuleBudget::estimate_growth(rules, request.write().change_visibility());
  if (reservation.byte_count == 0 || is_stale_rule_replacement(summary, request.write()))
    return submit_write(std::move(request), std::move(respond));
  const Clock::time_point now = Clock::now();
  if (const replica::ReplicaStatus replica = replica_.get_status(); replica.is_leader) {
    rule_budget_.expect_heartbeats(*summary.state.manifest,
                                   nodes_.get_term_start(replica.term, now), now);
  }
  Status status = rule_budget_.reserve_bytes(
      rules, reservation, exact_growth_bytes.value_or(reservation.byte_count), now);
  if (status.ok()) {
    return submit_write(std::move(request), [=, this](Result<pb::AppendResponse> response) {
      const bool is_accepted = response.ok() && response->outcome() == pb::APPEND_OUTCOME_ACCEPTED;
      rule_budget_.finish_write(reservation, is_accepted ? response->last_position() : 0);
      respond(std::move(response));
    });
  }
  const pb::AppendIdentity identity = request.identity();
  // The estimate counts neither removals nor the items that are already stored.
  if (!exact_growth_bytes) {
    const bool is_small = request.write().ByteSizeLong() <= kMaxInlineRuleBytes;
    auto reserve_exactly = [this, rules, request = std::move(request), respond]() mutable {
      const auto growth = RuleBudget::compute_growth(rules, request.write().change_visibility());
      reserve_rule_memory(std::move(request), respond, growth);
    };
    if (is_small) return reserve_exactly();
    if (rule_workers_.try_submit(std::move(reserve_exactly))) return;
    status = absl::UnavailableError("too many visibility writes wait near the limit of the rules");
  }
  const auto outcome =
      absl::IsUnavailable(status) ? pb::APPEND_OUTCOME_UPLOAD_LIMIT : pb::APPEND_OUTCOME_NO_SPACE;
  refuse_write(identity, make_rejection(outcome, get_message(status)), respond);
}

rpc::Callback<pb::AppendResponse> LeaderService::track_upload(
    const pb::ImageUpload& upload, rpc::Callback<pb::AppendResponse> respond) {
  return [this, id = erasure_guard_.begin_upload(upload),
          respond = std::move(respond)](Result<pb::AppendResponse> response) {
    erasure_guard_.finish_upload(id, state_machine_.get_summary().state.position);
    respond(std::move(response));
  };
}

Status LeaderService::verify_erasure_check(const pb::ErasureCheck& check) const {
  if (erasure_guard_.is_current(check, replica_.get_status().term)) return {};
  return make_error(StatusCode::kAborted, "read_position={} is outdated", check.read_position());
}

void LeaderService::submit_write(pb::AppendRequest request,
                                 rpc::Callback<pb::AppendResponse> respond) {
  const Deadline deadline = clock_.get_deadline(request);
  if (Clock::now() > deadline) {
    return refuse_write(request.identity(), make_expired_rejection(), respond);
  }
  WriteCost cost = estimate_write_cost(request.write());
  const LogState state = state_machine_.get_summary().state;
  if (!pacer_.prioritize_write(cost, request.identity().key_owner(), *state.manifest,
                               state.uploaded_image_count, Clock::now())) {
    const pb::AppendResponse rejection = make_rejection(
        pb::APPEND_OUTCOME_UPLOAD_LIMIT,
        "the rest of the hot tier is reserved for other keys until a handoff completes");
    return refuse_write(request.identity(), rejection, respond);
  }
  if (request.write().has_upload_images())
    respond = track_upload(request.write().upload_images(), std::move(respond));
  pb::LogCommand message;
  *message.mutable_identity() = request.identity();
  *message.mutable_write() = std::move(*request.mutable_write());
  Command command{message.SerializeAsString()};
  if (request.has_erasure_check()) {
    command.precondition =
        std::bind_front(&LeaderService::verify_erasure_check, this, request.erasure_check());
  }
  if (pacer_.try_admit_write(cost, Clock::now()))
    return propose_write(std::move(command), request.identity(), cost, std::move(respond));
  replica_loop_.post_task([this, cost, deadline, identity = request.identity(),
                           command = std::move(command), respond = std::move(respond)]() mutable {
    queue_write(std::move(command), identity, cost, deadline, std::move(respond));
  });
}

void LeaderService::queue_write(Command command, const pb::AppendIdentity& identity,
                                const WriteCost& cost, Deadline deadline,
                                rpc::Callback<pb::AppendResponse> respond) {
  const pb::AppendResponse rejection = make_rejection(
      pb::APPEND_OUTCOME_UPLOAD_LIMIT, "the nodes are still applying earlier writes");
  // The retry of a decided write costs the nodes nothing, so it does not wait for them.
  if (state_machine_.find_earlier_response(identity))
    return respond_without_entry(identity, rejection, /*may_wait=*/false, respond);
  auto decide = [this, cost, deadline, identity, rejection, command = std::move(command),
                 respond = std::move(respond)](bool is_admitted) mutable {
    if (!is_admitted) return refuse_write(identity, rejection, respond);
    if (Clock::now() <= deadline)
      return propose_write(std::move(command), identity, cost, std::move(respond));
    pacer_.finish_write(cost, state_machine_.get_summary().state.position, Clock::now());
    refuse_write(identity, make_expired_rejection(), respond);
  };
  pacer_.submit_write(cost, std::move(decide), Clock::now());
  schedule_pacing();
}

void LeaderService::schedule_pacing() {
  if (!pacer_.has_waiting_writes() || std::exchange(is_pacing_scheduled_, true)) return;
  replica_loop_.post_after(kPacingInterval, [this] {
    pacer_.decide_waiting_writes(Clock::now());
    is_pacing_scheduled_ = false;
    schedule_pacing();
  });
}

void LeaderService::propose_write(Command command, const pb::AppendIdentity& identity,
                                  const WriteCost& cost,
                                  rpc::Callback<pb::AppendResponse> respond) {
  auto finish_append = [this, identity, cost,
                        respond = std::move(respond)](const Result<std::string>& result) {
    pacer_.finish_write(cost, state_machine_.get_summary().state.position, Clock::now());
    if (absl::IsResourceExhausted(result.status())) {
      const auto outcome = replica_.get_status().is_disk_low ? pb::APPEND_OUTCOME_NO_SPACE
                                                             : pb::APPEND_OUTCOME_UPLOAD_LIMIT;
      return refuse_write(identity, make_rejection(outcome, get_message(result.status())), respond);
    }
    if (absl::IsAborted(result.status()))
      return refuse_write(identity, make_products_unknown_rejection(), respond);
    if (!result.ok()) return respond(result.status());
    pb::AppendResponse response;
    response.ParseFromString(*result);
    respond(std::move(response));
  };
  // Manifest updates have no work. While one waits, the next would be based on an old version.
  batcher_.add_proposal(std::move(command.bytes), std::move(finish_append),
                        /*is_urgent=*/cost.work == 0, std::move(command.precondition));
}

pb::AppendResponse LeaderService::request_erasure_check() {
  pb::AppendResponse rejection = make_products_unknown_rejection();
  rejection.set_last_position(state_machine_.get_summary().state.position);
  erasure_guard_.observe_term(replica_.get_status().term, rejection.last_position());
  return rejection;
}

// Writes nothing, so retries cannot use up the space that deletes need.
void LeaderService::refuse_write(const pb::AppendIdentity& identity,
                                 const pb::AppendResponse& rejection,
                                 const rpc::Callback<pb::AppendResponse>& respond) {
  // These come in floods, which must not add rounds.
  const bool may_wait = rejection.outcome() == pb::APPEND_OUTCOME_UPLOAD_LIMIT;
  respond_without_entry(identity, rejection, may_wait, respond);
}

// The quorum round ensures that a repeat of an acknowledged write gets that write's response.
void LeaderService::respond_without_entry(const pb::AppendIdentity& identity,
                                          const pb::AppendResponse& fallback, bool may_wait,
                                          const rpc::Callback<pb::AppendResponse>& respond) {
  auto finish_read = [=, this](const Result<ReadConfirmation>& confirmation) {
    if (!confirmation.ok()) return respond(confirmation.status());
    std::optional<pb::AppendResponse> response = state_machine_.find_earlier_response(identity);
    if (!response && fallback.outcome() == pb::APPEND_OUTCOME_PRODUCTS_UNKNOWN)
      return respond(request_erasure_check());
    if (!response) return respond(fallback);
    response->set_log_time_ms(confirmation->time_ms);
    response->set_entry_index(confirmation->index);
    respond(*std::move(response));
  };
  replica_.confirm_read(std::move(finish_read), may_wait);
}

pb::ClusterStatus LeaderService::collect_cluster_status(const LogState& state) {
  const pb::ReplicaDescription description = describe_replica();
  pb::ClusterStatus status;
  status.set_leader_name(name_);
  status.set_commit_position(state.position);
  status.set_withheld_time_ms(replica_.get_status().withheld_time_ms);
  *status.mutable_members() = description.members();
  nodes_.fill_status(description.term(), Clock::now(), status);
  // An older replica whose disk holds the raised level refuses its peers, and sends no heartbeat.
  for (const pb::LogMember& member : description.members()) {
    if (credentials_->is_peer_outdated(member.name())) mark_replica_refused(member, status);
  }
  status.set_supported_feature_level(find_supported_feature_level(status, *state.manifest));
  return status;
}

pb::ReplicaDescription LeaderService::describe_replica() const {
  const replica::ReplicaStatus status = replica_.get_status();
  pb::ReplicaDescription description;
  description.set_name(name_);
  description.set_is_leader(status.is_leader);
  description.set_is_recovering(status.is_recovering);
  description.set_term(status.term);
  description.set_is_steady(slow_leader_monitor_.is_steady());
  description.set_recovery_problem(std::string(status.recovery_problem));
  description.set_is_store_outdated(status.is_store_outdated);
  description.set_last_entry_term(status.last_entry.term);
  description.set_last_entry_index(status.last_entry.index);
  description.set_last_entry_time_ms(status.last_entry_time_ms);
  if (status.holds_marked_entry) description.set_holds_marked_entry(*status.holds_marked_entry);
  description.set_unreadable_entry_index(status.unreadable_entry.index);
  description.set_applied_position(state_machine_.get_summary().state.position);
  for (const replica::Member& member : status.members) {
    pb::LogMember& described = *description.add_members();
    described.set_name(member.name);
    described.set_address(member.address);
    described.set_is_voter(member.is_voter);
    described.set_is_demoted(member.is_demoted);
    described.set_feature_level(member.feature_level);
  }
  for (const std::string& name : status.awaited_members) description.add_awaited_members(name);
  return description;
}

}  // namespace kestrel::log
