// Start-up, client operations and the processing of consensus output.
#include "roles/log/replica/driver.h"

#include <spdlog/spdlog.h>
#include <sys/random.h>

#include <thread>

#include "roles/log/raft/quorum.h"

namespace kestrel::replica {
namespace {

using namespace std::chrono_literals;

constexpr auto kTickInterval = 10ms;
constexpr auto kRetryDelay = 100ms;
// Bounds the entries that are not yet both committed and on the local disk.
constexpr std::size_t kMaxPendingBytes = 128 << 20;
constexpr std::size_t kMaxPendingReads = 100'000;
constexpr std::size_t kLoadBytes = 1 << 20;

raft::ClockReading read_clocks() {
  return {Clock::now().time_since_epoch() / 1ms, get_wall_time_ms()};
}

raft::Incarnation generate_incarnation() {
  raft::Incarnation incarnation = 0;
  KESTREL_CHECK(::getentropy(&incarnation, sizeof(incarnation)) == 0, "errno={}", errno);
  return incarnation | 1;
}

raft::wire::Configuration encode_configuration(const std::vector<Member>& members) {
  raft::wire::Configuration configuration;
  for (const Member& member : members) {
    raft::wire::Member& encoded_member = *configuration.add_members();
    encoded_member.set_name(member.name);
    encoded_member.set_address(member.address);
    encoded_member.set_is_voter(member.is_voter);
  }
  return configuration;
}

rpc::Callback<std::string> discard_result(Replica::StatusCallback done) {
  return [done = std::move(done)](const Result<std::string>& result) { done(result.status()); };
}

}  // namespace

Result<std::unique_ptr<Replica>> Replica::open(ReplicaOptions options, rpc::EventLoop& loop,
                                               rpc::Server& server, StateMachine& state_machine) {
  auto driver = std::make_unique<Driver>(std::move(options), loop, state_machine);
  RETURN_IF_ERROR(driver->start_replica(server));
  return driver;
}

Driver::Driver(ReplicaOptions options, rpc::EventLoop& loop, StateMachine& state_machine)
    : options_(std::move(options)),
      incarnation_(generate_incarnation()),
      loop_(loop),
      storage_(options_),
      applier_(state_machine, storage_),
      fetcher_(options_),
      transport_(std::make_unique<Transport>(options_, loop)) {}

Driver::~Driver() {
  loop_.run_and_wait([this] {
    *is_stopped_ = true;
    timer_.reset();
    transport_.reset();
  });
  fetcher_.cancel_transfers();
  for (auto* worker : {&transfer_worker_, &snapshot_worker_, &read_worker_, &write_worker_}) {
    worker->stop();
  }
}

Status Driver::start_replica(rpc::Server& server) {
  ASSIGN_OR_RETURN(LoadedState loaded, storage_.load_state());
  ASSIGN_OR_RETURN(free_disk_bytes_, storage_.check_disk_space(options_.low_disk_bytes));
  Status status;
  loop_.run_and_wait([&] {
    status = adopt_state(std::move(loaded));
    if (!status.ok()) return;
    timer_ = std::make_unique<rpc::Timer>(loop_);
    timer_->schedule(make_deadline(kTickInterval), [this] { handle_tick(); });
  });
  if (status.ok()) add_handlers(server);
  return status;
}

void Driver::propose(std::string command, rpc::Callback<std::string> done) {
  auto operation = [this, command = std::move(command)]() mutable -> Result<raft::EntryId> {
    if (command.empty() || command.size() > kMaxCommandBytes) {
      return make_error(StatusCode::kInvalidArgument, "command size={} is not in [1, {}]",
                        command.size(), kMaxCommandBytes);
    }
    if (is_disk_full_) return absl::ResourceExhaustedError("the log leader's disk is full");
    if (consensus_->get_log().get_cached_bytes() > kMaxPendingBytes) {
      return absl::ResourceExhaustedError("the log has too many uncommitted bytes");
    }
    return consensus_->propose_command(std::move(command));
  };
  submit_operation(std::move(operation), std::move(done));
}

void Driver::confirm_read(rpc::Callback<ReadConfirmation> done) {
  post_task([this, done = std::move(done)]() mutable {
    Status status = check_admission();
    if (status.ok()) status = consensus_->begin_read(next_read_id_);
    if (!status.ok()) return done(status);
    applier_.add_read(next_read_id_++, std::move(done));
  });
}

void Driver::add_member(std::string name, std::string address, StatusCallback done) {
  submit_operation([this, name, address] { return consensus_->add_member(name, address); },
                   discard_result(std::move(done)));
}

void Driver::remove_member(std::string name, StatusCallback done) {
  submit_operation([this, name] { return consensus_->remove_member(name); },
                   discard_result(std::move(done)));
}

void Driver::force_recovery() {
  post_task([this] {
    spdlog::warn("forced recovery: no longer waiting for log members that do not answer");
    is_recovery_forced_ = may_discard_gap_ = true;
    if (consensus_) consensus_->force_recovery();
  });
}

void Driver::trim_prefix(EntryIndex index) {
  post_task([this, index] { requested_trim_index_ = std::max(requested_trim_index_, index); });
}

Result<std::vector<CommittedEntry>> Driver::read_entries(EntryIndex first_index,
                                                         std::size_t max_bytes) {
  return applier_.read_entries(first_index, max_bytes);
}

ReplicaStatus Driver::get_status() const {
  const std::lock_guard lock(status_mutex_);
  ReplicaStatus status = status_;
  status.applied_index = applier_.get_applied_index();
  status.commit_index = std::max(status.commit_index, status.applied_index);
  return status;
}

void Driver::post_task(std::function<void()> task) {
  loop_.post([this, is_stopped = is_stopped_, task = std::move(task)] {
    if (*is_stopped) return;
    if (consensus_) consensus_->advance_clock(read_clocks());
    task();
    schedule_output();
  });
}

Status Driver::adopt_state(LoadedState loaded) {
  raft::Options consensus_options{options_.name, incarnation_,
                                  encode_configuration(options_.initial_members)};
  consensus_options.voter_timeout_ms = options_.voter_timeout_ms;
  const raft::Log log(loaded.state.summary, 1, consensus_options.initial_configuration);
  for (const auto& member : log.get_configuration().members()) transport_->observe_member(member);
  majority_size_ = log.get_configuration().members_size() / 2 + 1;
  snapshot_index_ = loaded.state.snapshot_index;
  snapshot_bytes_ = storage_.get_snapshots().get_size(snapshot_index_);
  gap_ = loaded.gap;
  if (gap_) return {};

  if (snapshot_index_ > 0) RETURN_IF_ERROR(applier_.restore_snapshot(snapshot_index_));
  consensus_ =
      std::make_unique<raft::Consensus>(consensus_options, std::move(loaded.state), read_clocks());
  if (is_recovery_forced_) consensus_->force_recovery();
  publish_status();
  return {};
}

void Driver::stop_with_error(const Status& status) {
  *is_stopped_ = true;
  timer_->cancel();
  {
    const std::lock_guard lock(status_mutex_);
    status_ = {};
  }
  applier_.abandon_operations(0);
  KESTREL_CHECK(options_.on_fatal_error, "log replica failed: {}", status.ToString());
  options_.on_fatal_error(status);
}

void Driver::handle_tick() {
  timer_->schedule(make_deadline(kTickInterval), [this] { handle_tick(); });
  post_task([this] { run_maintenance(); });
}

// Deferring output until the queued inputs have run lets them share messages and an fsync.
void Driver::schedule_output() {
  if (!consensus_ || std::exchange(is_output_scheduled_, true)) return;
  loop_.post([this, is_stopped = is_stopped_] {
    if (!*is_stopped) process_output();
  });
}

void Driver::process_output() {
  is_output_scheduled_ = false;
  raft::Output output = consensus_->take_output();
  if (output.has_diverged) {
    return stop_with_error(make_error(StatusCode::kDataLoss,
                                      "the leader's log contradicts entries committed here; if "
                                      "this follows a forced recovery, remove directory={}",
                                      options_.directory.string()));
  }
  if (output.write) write_batch(*std::move(output.write));
  const raft::Log& log = consensus_->get_log();
  for (const auto* replica : raft::list_replicas(log.get_configuration())) {
    transport_->observe_member(*replica);
  }
  for (const auto& member : log.get_configuration(1).members()) {
    if (transport_->get_address(member.name()).empty()) transport_->observe_member(member);
  }
  for (raft::wire::Message& message : output.messages) {
    transport_->send_message(std::move(message), is_own_disk_low());
  }
  for (const raft::LoadRequest& request : output.loads) load_entries(request);
  if (!output.snapshot_source.empty()) fetch_snapshot(output.snapshot_source);

  observe_leadership();
  for (const raft::ConfirmedRead& read : output.confirmed_reads) applier_.confirm_read(read);
  if (!is_installing_snapshot_ && applier_.apply_entries(*consensus_)) post_task([] {});
  consensus_->evict_entries(consensus_->get_commit_index(), kCachedEntryBytes);
  publish_status();
  applier_.complete_reads(consensus_->get_entry_time_ms());
}

void Driver::write_batch(raft::WriteBatch batch) {
  write_worker_.post([this, batch = std::move(batch)] {
    Status status = storage_.write_batch(batch);
    while (absl::IsResourceExhausted(status) && !*is_stopped_) {
      if (!is_disk_full_.exchange(true)) spdlog::error("log write waits: {}", get_message(status));
      std::this_thread::sleep_for(kRetryDelay);
      status = storage_.write_batch(batch);
    }
    is_disk_full_ = false;
    post_task([this, status, snapshot_index = batch.installed_snapshot_index]() mutable {
      if (status.ok() && snapshot_index > 0) {
        is_installing_snapshot_ = false;
        snapshot_index_ = snapshot_index;
        status = applier_.restore_snapshot(snapshot_index);
      }
      status.ok() ? consensus_->handle_write_completed() : stop_with_error(status);
    });
  });
}

void Driver::load_entries(const raft::LoadRequest& request) {
  read_worker_.post([this, request, last_index = consensus_->get_log().get_durable_index()] {
    auto entries =
        storage_.get_segments().read_entries(request.first_index, last_index, kLoadBytes);
    // Consensus repeats a failed request at once, so a failure is reported after a delay.
    read_worker_.post_after(entries.ok() ? 0ms : kRetryDelay, [this, request, entries] {
      post_task([this, request, entries] {
        consensus_->handle_loaded_entries(request, entries.value_or(raft::Entries()));
      });
    });
  });
}

Status Driver::check_admission() {
  if (!consensus_) return absl::FailedPreconditionError("the log replica is repairing its files");
  observe_leadership();
  RETURN_IF_ERROR(consensus_->check_leadership());
  if (applier_.get_read_count() < kMaxPendingReads) return {};
  return absl::ResourceExhaustedError("the log has too many unconfirmed reads");
}

void Driver::submit_operation(LeaderOperation operation, rpc::Callback<std::string> done) {
  post_task([this, operation = std::move(operation), done = std::move(done)]() mutable {
    if (const Status status = check_admission(); !status.ok()) return done(status);
    const Result<raft::EntryId> id = operation();
    if (!id.ok()) return done(id.status());
    applier_.add_proposal(*id, std::move(done));
  });
}

void Driver::observe_leadership() {
  const raft::Term term = consensus_->is_leader() ? consensus_->get_term() : 0;
  if (std::exchange(leading_term_, term) != term) {
    applier_.abandon_operations(consensus_->get_commit_index());
  }
}

void Driver::publish_status() {
  const raft::Log& log = consensus_->get_log();
  const raft::Index applied_index = applier_.get_applied_index();
  if (!catch_up_index_ && !consensus_->is_recovering() && consensus_->has_commit_in_term() &&
      !consensus_->get_leader_name().empty()) {
    catch_up_index_ = consensus_->get_commit_index();
  }
  ReplicaStatus status;
  status.is_recovering = !catch_up_index_ || applied_index < *catch_up_index_;
  status.term = consensus_->get_term();
  status.is_leader = consensus_->is_leader() && !status.is_recovering &&
                     log.get_id(applied_index).term == status.term;
  status.leader_name = consensus_->get_leader_name();
  status.leader_address = transport_->get_address(status.leader_name);
  for (const raft::wire::Member* member : raft::list_replicas(log.get_configuration())) {
    status.members.push_back({member->name(), transport_->get_address(member->name()),
                              member->is_voter(), member->is_demoted() && !member->is_voter()});
  }
  status.awaited_members = consensus_->get_awaited_peers();
  status.first_index = log.get_first_index();
  status.commit_index = consensus_->get_commit_index();
  status.snapshot_index = snapshot_index_;
  status.log_bytes = log_bytes_;
  status.free_disk_bytes = free_disk_bytes_;
  const auto has_space = [this](const std::string& name) { return !transport_->is_disk_low(name); };
  status.is_disk_low =
      is_own_disk_low() || !raft::get_majority_value(log.get_configuration(), has_space);

  if (status.leader_name != status_.leader_name || status.is_recovering != status_.is_recovering) {
    spdlog::info("log state: term={} leader={} is_recovering={} commit_index={}", status.term,
                 status.leader_name, status.is_recovering, status.commit_index);
  }
  const std::lock_guard lock(status_mutex_);
  status_ = std::move(status);
}

bool Driver::is_own_disk_low() const {
  return is_disk_full_ || free_disk_bytes_ < options_.low_disk_bytes;
}

}  // namespace kestrel::replica
