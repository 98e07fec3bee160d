#include "roles/log/log_node.h"

#include <spdlog/spdlog.h>

#include <future>

#include "base/progress_timer.h"
#include "base/sleep.h"
#include "cluster/archive/log_marker.h"
#include "cluster/log_client/heartbeat_reporter.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/proto/log_methods.h"
#include "io/rpc/wait_for_result.h"
#include "roles/log/archive/archiver.h"
#include "roles/log/archive/checkpoint_writer.h"
#include "roles/log/archive/commit_marker.h"
#include "roles/log/archive/store_redactor.h"
#include "roles/log/initialization.h"
#include "roles/log/service/access_guard.h"
#include "roles/log/service/leader_service.h"
#include "roles/log/service/read_service.h"

namespace kestrel::log {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kTailCacheBytes = 64 << 20;
constexpr auto kMarkerCheckInterval = 2s;

Result<replica::ReplicaOptions> make_replica_options(const config::NodeContext& context) {
  replica::ReplicaOptions options;
  options.cluster_id = context.cluster.cluster_id;
  options.name = context.node.name;
  options.feature_level = manifest::kFeatureLevel;
  options.min_peer_feature_level = kPreviousFeatureLevel;
  options.sealing_feature_level = manifest::kSealedConfigurationLevel;
  options.ordered_marker_feature_level = manifest::kOrderedMarkerLevel;
  options.address = context.node.address;
  for (const config::NodeConfig& node : context.cluster.nodes) {
    if (node.role == config::Role::kLog) options.configured_addresses[node.name] = node.address;
  }
  for (const std::string& name : context.cluster.initial_log_members) {
    // An initial member that was replaced has no address any more.
    const auto node = context.cluster.find_node(name);
    options.initial_members.push_back({name, node.ok() ? node->address : ""});
  }
  options.directory = context.node.data_directory / "replica";
  options.credentials = context.credentials;
  options.is_cluster_new = make_cluster_creation_check(context);
  const config::Settings& settings = context.node.settings;
  if (settings.log_chunk_kb == 0 || settings.log_chunk_kb > (1 << 20)) {
    return make_error(StatusCode::kInvalidArgument, "log.chunk_kb={} is outside [1, 1048576]",
                      settings.log_chunk_kb);
  }
  options.segment_bytes = 4 * (settings.log_chunk_kb << 10);
  options.snapshot_interval_bytes = 4 * options.segment_bytes;
  options.low_disk_bytes = settings.log_min_free_mb << 20;
  options.consensus.uses_commit_marker = true;
  options.consensus.voter_timeout_ms = static_cast<TimeMs>(
      1000 * std::clamp<std::uint64_t>(settings.log_voter_timeout_s, 1, UINT32_MAX));
  return options;
}

class RunningLogNode final : public LogNode {
 public:
  explicit RunningLogNode(config::NodeContext context) : context_(std::move(context)) {}

  ~RunningLogNode() override {
    heartbeat_reporter_.reset();
    maintenance_thread_ = {};
    marker_thread_ = {};
    tail_thread_ = {};
    checkpoint_thread_ = {};
    rule_thread_ = {};
    server_.reset();
    fan_out_loop_.stop();
    // Worker threads use the replica, and the replica's callbacks use the services.
    replica_loop_.stop();
    read_service_.reset();
    leader_service_.reset();
  }

  Status start_serving() {
    ASSIGN_OR_RETURN(replica::ReplicaOptions options, make_replica_options(context_));
    options.on_fatal_error = [this](Status error) { report_fatal_error(std::move(error)); };
    server_.emplace(std::vector{&network_loops_[0], &network_loops_[1]}, context_.credentials);
    ASSIGN_OR_RETURN(replica_, replica::Replica::open(std::move(options), replica_loop_, *server_,
                                                      state_machine_));
    const RecordReader reader(state_machine_.get_index(), *replica_, archive_);
    create_store_writers();
    leader_service_.emplace(*server_, context_.credentials, replica_loop_, context_.node.name,
                            *replica_, state_machine_, reader, *checkpoint_writer_,
                            *context_.store);
    read_service_.emplace(*server_, *replica_, state_machine_, tail_cache_, reader);
    server_->add_interceptor(log_methods::kDescribe, [this](const auto&, const auto& request) {
      if (request.is_waiting()) replica_->report_waiting_client();
      if (request.is_leader_unreachable()) replica_->report_unreachable_leader();
      return Status();
    });
    access_guard_.emplace(*server_, context_, state_machine_);
    RETURN_IF_ERROR(server_->listen(context_.node.get_listen_address()).status());
    rule_thread_ = std::jthread([this](const std::stop_token& token) {
      while (sleep_unless_stopped(token, 200ms)) state_machine_.compute_state();
    });
    maintenance_thread_ =
        std::jthread([this](const std::stop_token& token) { run_maintenance(token); });
    marker_thread_ =
        std::jthread([this](const std::stop_token& token) { update_commit_marker(token); });
    tail_thread_ = std::jthread([this](const std::stop_token& token) {
      run_store_writer(token, tail_timer_, [this] {
        tail_erasure_position_ = get_active_erasure_position();
        return tail_writer_->run_step(Clock::now());
      });
    });
    checkpoint_thread_ = std::jthread([this](const std::stop_token& token) {
      run_store_writer(token, checkpoint_timer_, [&]() -> Result<bool> {
        checkpoint_erasure_position_ = get_active_erasure_position();
        RETURN_IF_ERROR(checkpoint_writer_->run_step(Clock::now(), token));
        return false;
      });
    });
    heartbeat_reporter_.emplace(client_, context_, [this](auto& status) { fill_status(status); });
    return {};
  }

  Status wait_for_fatal_error() override { return fatal_error_.get_future().get(); }

 private:
  void create_store_writers() {
    const config::Settings& settings = context_.node.settings;
    archiver_.emplace(settings, state_machine_, *replica_, archive_);
    // A former leader writes nothing that would clear the error of its last write.
    const auto store = context_.store->make_unreported_handle();
    marker_updater_.emplace(store, *replica_);
    tail_writer_.emplace(settings, state_machine_, *replica_, store, archive_, *archiver_);
    const auto capture = [this] {
      CapturedCheckpoint captured;
      replica_loop_.run_and_wait([&] { captured = state_machine_.capture_checkpoint(); });
      return captured;
    };
    checkpoint_writer_.emplace(settings, state_machine_, capture, *replica_, store, *tail_writer_);
    store_redactor_.emplace(state_machine_, *replica_, store, archive_, *archiver_,
                            *checkpoint_writer_);
  }

  LogPosition get_active_erasure_position() const {
    return state_machine_.get_index().get_erasures().get_active_position();
  }

  // `run_step` returns true if more work is waiting.
  static void run_store_writer(const std::stop_token& stop_token, FailureTimer& timer,
                               const std::function<Result<bool>()>& run_step) {
    for (Deadline next_warning_time; !stop_token.stop_requested();) {
      timer.begin_attempt(Clock::now());
      const Result<bool> has_work = run_step();
      timer.record_result(has_work.status(), /*is_finished=*/!has_work.value_or(false));
      if (has_work.value_or(false)) continue;
      if (!has_work.ok() && Clock::now() >= next_warning_time) {
        next_warning_time = make_deadline(30s);
        spdlog::warn("cannot keep the object store restorable: {}", get_message(has_work.status()));
      }
      sleep_unless_stopped(stop_token, has_work.ok() ? TailWriter::kStepInterval : 1000ms);
    }
  }

  // Empty unless a leader has failed to write to the store for some time.
  std::string find_store_problem() const {
    const Clock::time_point now = Clock::now();
    if (std::string problem = marker_updater_->get_problem(now); !problem.empty()) return problem;
    if (!replica_->get_status().is_leader) return "";
    if (const auto cause = tail_timer_.find_cause(now))
      return "the object store lacks writes that are over 10 s old: " + *cause;
    if (const auto cause = checkpoint_timer_.find_cause(now))
      return "cannot store a checkpoint, which garbage collection waits for: " + *cause;
    return "";
  }

  void report_fatal_error(Status error) {
    if (!has_failed_.exchange(true)) fatal_error_.set_value(std::move(error));
  }

  // The process must end, because the controller and the builders change the store on behalf of any
  // log that answers.
  void check_log_marker(const replica::ReplicaStatus& status) {
    const bool is_open = !status.is_recovering && state_machine_.get_summary().is_open;
    if (status.log_id == 0 || (is_open == was_open_ && Clock::now() < next_marker_check_at_))
      return;
    was_open_ = is_open;
    next_marker_check_at_ = make_deadline(kMarkerCheckInterval);
    // The store reports its own errors.
    if (archive::match_log_marker(*context_.store, status.log_id, is_open, status.is_upgraded_log)
            .value_or(true))
      return;
    report_fatal_error(make_error(
        StatusCode::kFailedPrecondition,
        "the object store at url={} belongs to another log than the one in data_dir={}, or is an "
        "outdated copy: check store.url, and that both are mounted; after `kestrel restore` or "
        "`kestrel bootstrap`, start with empty data directories",
        context_.store->get_url(), context_.node.data_directory.string()));
  }

  // A backup may exceed the disks, so the records that are replayed from its chunks are trimmed.
  Status trim_replayed_records() {
    if (!context_.node.settings.log_trim || state_machine_.get_summary().state.position == 0)
      return {};
    // After an error, a later call resumes.
    while (archiver_->run_step(Clock::now()).value_or(false)) {
    }
    if (!replica_->get_status().is_disk_low) return {};
    return absl::ResourceExhaustedError("the restore waits for log.min_free_mb on every log disk");
  }

  // Returns true if more work is waiting.
  Result<bool> run_maintenance_step() {
    const replica::ReplicaStatus status = replica_->get_status();
    check_log_marker(status);
    if (status.is_recovering || has_failed_) return false;
    if (state_machine_.get_summary().is_open) {
      const LogPosition erasure_position = get_active_erasure_position();
      tail_cache_.evict_records_before(erasure_position);
      archive_erasure_position_ = erasure_position;
      store_redactor_->run_step(Clock::now());
      return archiver_->run_step(Clock::now());
    }
    const auto commit = [this](std::string command) {
      return rpc::wait_for_result<std::string>(
          [&](auto done) { replica_->propose(std::move(command), done); });
    };
    const auto trim = [this] { return trim_replayed_records(); };
    RETURN_IF_ERROR(status.is_leader ? initialize_log(context_, state_machine_, commit, trim)
                                     : trim());
    return false;
  }

  void run_maintenance(const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const Result<bool> has_work = run_maintenance_step();
      if (has_work.value_or(false)) continue;
      if (!has_work.ok())
        spdlog::warn("log maintenance failed: {}", get_message(has_work.status()));
      const auto idle_delay = state_machine_.get_summary().is_open ? 500ms : 10ms;
      sleep_unless_stopped(stop_token, has_work.ok() ? idle_delay : 2s);
    }
  }

  void update_commit_marker(const std::stop_token& stop_token) {
    for (Deadline next_warning_time;
         sleep_unless_stopped(stop_token, CommitMarkerUpdater::kStepInterval);) {
      const bool is_open = state_machine_.get_summary().is_open;
      const Status status = marker_updater_->run_step(Clock::now(), is_open);
      if (status.ok() || Clock::now() < next_warning_time) continue;
      next_warning_time = make_deadline(30s);
      spdlog::warn("cannot access the commit marker: {}", get_message(status));
    }
  }

  void fill_status(pb::NodeStatus& node) const {
    const replica::ReplicaStatus status = replica_->get_status();
    const StateSummary summary = state_machine_.get_summary();
    node.set_is_ready(!status.is_recovering && summary.is_open);
    if (status.pending_write_ms * 1ms > kStallTimeout) node.set_stalled_component("log disk");
    if (node.store_error().empty()) node.set_store_error(find_store_problem());
    node.set_applied_position(summary.state.position);
    node.mutable_file_erasure()->set_position(
        std::min<LogPosition>({status.redaction.id, archive_erasure_position_,
                               tail_erasure_position_, checkpoint_erasure_position_}));
    node.mutable_file_erasure()->set_remaining(status.redaction.problem);
    if (status.is_leader) *node.mutable_store_erasure() = store_redactor_->get_report();
    auto& metrics = *node.mutable_metrics();
    metrics["log_term"] = status.term;
    metrics["log_bytes"] = status.log_bytes;
    metrics["log_disk_low"] = status.is_own_disk_low;
    metrics["log_first_entry_index"] = status.first_index;
    metrics["log_unreadable_entry_index"] = status.unreadable_entry.index;
    metrics["log_idempotency_keys"] = summary.key_count;
    metrics["log_versions"] = summary.version_count;
    metrics["log_attribute_version_bytes"] = summary.attribute_version_bytes;
    metrics["log_attribute_version_age_seconds"] = summary.oldest_attribute_version_age_ms / 1e3;
    metrics["log_remembered_requests"] = summary.request_count;
    metrics["log_delisted_products"] = summary.delisted_products.get_size();
    metrics["log_archived_position"] = archiver_->get_archived_position();
    metrics["log_stored_position"] = tail_writer_->get_stored_position(status.term);
    metrics["log_checkpoint_position"] = checkpoint_writer_->get_position();
    metrics["log_expired_position"] = summary.state.manifest->expired_position();
    metrics["log_missing_positions"] = archiver_->get_missing_position_count();
    metrics["log_damaged_archive_chunks"] = archiver_->get_damaged_chunk_count();
  }

  const config::NodeContext context_;
  std::promise<Status> fatal_error_;
  std::atomic<bool> has_failed_ = false;
  // The next two belong to check_log_marker.
  Deadline next_marker_check_at_;
  bool was_open_ = false;
  rpc::EventLoop replica_loop_;
  std::array<rpc::EventLoop, 2> network_loops_;
  rpc::EventLoop fan_out_loop_;
  TailCache tail_cache_{fan_out_loop_, kTailCacheBytes};
  LogStateMachine state_machine_{
      [this](auto records, LogPosition position) { tail_cache_.add_records(records, position); }};
  archive::Archive archive_{context_.store};
  std::unique_ptr<replica::Replica> replica_;
  std::optional<Archiver> archiver_;
  std::optional<CommitMarkerUpdater> marker_updater_;
  std::optional<TailWriter> tail_writer_;
  std::optional<CheckpointWriter> checkpoint_writer_;
  std::optional<StoreRedactor> store_redactor_;
  // What each thread that writes to the store was told to redact before its current step.
  std::atomic<LogPosition> archive_erasure_position_ = 0;
  std::atomic<LogPosition> tail_erasure_position_ = 0;
  std::atomic<LogPosition> checkpoint_erasure_position_ = 0;
  FailureTimer tail_timer_{10s};
  FailureTimer checkpoint_timer_{10min};
  std::optional<LeaderService> leader_service_;
  std::optional<ReadService> read_service_;
  std::optional<AccessGuard> access_guard_;
  std::optional<rpc::Server> server_;
  std::jthread rule_thread_;
  std::jthread maintenance_thread_;
  std::jthread marker_thread_;
  std::jthread tail_thread_;
  std::jthread checkpoint_thread_;
  log_client::LogClient client_{context_};
  std::optional<log_client::HeartbeatReporter> heartbeat_reporter_;
};

}  // namespace

Result<std::unique_ptr<LogNode>> LogNode::start(const config::NodeContext& context) {
  auto node = std::make_unique<RunningLogNode>(context);
  RETURN_IF_ERROR(node->start_serving());
  return node;
}

Status run_log(const config::NodeContext& context) {
  ASSIGN_OR_RETURN(std::unique_ptr<LogNode> node, LogNode::start(context));
  // The process exits next. Destroying the node could wait forever for the stopped replica.
  return node.release()->wait_for_fatal_error();
}

}  // namespace kestrel::log
