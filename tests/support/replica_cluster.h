// Replicas of a list of strings, in one process, with real sockets and files.
#pragma once

#include <arpa/inet.h>
#include <netinet/in.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <mutex>
#include <thread>

#include "roles/log/replica/replica.h"
#include "support/loopback_host.h"
#include "support/temporary_directory.h"
#include "support/test_credentials.h"
#include "support/wait_until.h"

namespace kestrel::replica {

// Calls start(callback) and returns the callback's argument.
template <typename Value, typename Function>
Value wait_for_callback(Function start) {
  const auto promise = std::make_shared<std::promise<Value>>();
  start([promise](Value value) { promise->set_value(std::move(value)); });
  return promise->get_future().get();
}

class CommandList : public StateMachine {
 public:
  std::string apply_entry(const CommittedEntry& entry) override {
    const std::lock_guard lock(mutex_);
    if (!entry.command.empty()) commands_.push_back(entry.command);
    return std::to_string(commands_.size());
  }

  SnapshotWriter capture_snapshot() override {
    return [commands = get_commands()](const BlockSink& sink) {
      for (const std::string& command : commands) RETURN_IF_ERROR(sink(command));
      return Status();
    };
  }

  Status restore_snapshot(EntryIndex, const BlockSource& source) override {
    const std::lock_guard lock(mutex_);
    for (commands_.clear();;) {
      ASSIGN_OR_RETURN(const std::optional<std::string> block, source());
      if (!block) return {};
      commands_.push_back(*block);
    }
  }

  std::uint32_t get_required_feature_level() const override { return required_feature_level; }

  std::atomic<std::uint32_t> required_feature_level = 0;

  std::vector<std::string> get_commands() {
    const std::lock_guard lock(mutex_);
    return commands_;
  }

 private:
  std::mutex mutex_;
  std::vector<std::string> commands_;
};

struct ReplicaProcess {
  ~ReplicaProcess() { server.reset(); }

  rpc::EventLoop loop;
  CommandList state;
  std::unique_ptr<rpc::Server> server;
  std::unique_ptr<Replica> replica;
};

class ReplicaCluster {
 public:
  // Prepares `member_count` initial members and one spare replica, without starting any.
  explicit ReplicaCluster(int member_count = 3) : processes_(member_count + 1) {
    options.cluster_id = "test-cluster";
    options.credentials = make_test_credentials();
    options.low_disk_bytes = 0;
    for (int index = 0; index <= member_count; ++index) addresses_.push_back(reserve_address());
    for (int index = 0; index < member_count; ++index) {
      options.initial_members.push_back({get_name(index), addresses_[index]});
    }
  }
  ~ReplicaCluster() {
    processes_.clear();
    for (const int descriptor : reserved_sockets_) ::close(descriptor);
  }

  static std::string get_name(int index) { return fmt::format("log-{}", index); }
  const std::string& get_address(int index) const { return addresses_[index]; }
  Path get_directory(int index) const { return directory_.get_path() / get_name(index); }
  ReplicaProcess& get_process(int index) { return *processes_[index]; }
  Replica& get_replica(int index) { return *processes_[index]->replica; }

  void start_replicas(const std::vector<int>& indexes) {
    for (const int index : indexes) {
      ReplicaOptions replica_options = options;
      replica_options.name = get_name(index);
      replica_options.address = addresses_[index];
      replica_options.directory = get_directory(index);
      auto& process = *(processes_[index] = std::make_unique<ReplicaProcess>());
      process.server =
          std::make_unique<rpc::Server>(std::vector{&process.loop}, options.credentials);
      process.replica =
          Replica::open(replica_options, process.loop, *process.server, process.state).value();
      KESTREL_CHECK(process.server->listen(addresses_[index]).ok(), "{}", addresses_[index]);
    }
  }

  void stop_replicas(const std::vector<int>& indexes) {
    for (const int index : indexes) processes_[index].reset();
  }

  int wait_for_leader() {
    std::size_t index = 0;
    const bool has_leader = wait_until([&] {
      for (index = 0; index < processes_.size(); ++index) {
        if (processes_[index] && get_replica(index).get_status().is_leader) return true;
      }
      return false;
    });
    KESTREL_CHECK(has_leader, "no leader was elected");
    return index;
  }

  Result<std::string> propose_command(int index, const std::string& command) {
    return wait_for_callback<Result<std::string>>(
        [&](auto done) { get_replica(index).propose(command, done); });
  }

  // The template for replicas that start later.
  ReplicaOptions options;

 private:
  // A socket that is bound but does not listen keeps the port from the other replicas.
  std::string reserve_address() {
    const int descriptor = reserved_sockets_.emplace_back(::socket(AF_INET, SOCK_STREAM, 0));
    const int enabled = 1;
    ::setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
    sockaddr_in address{AF_INET, 0, {::inet_addr(get_loopback_host().c_str())}};
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof(address);
    KESTREL_CHECK(::bind(descriptor, generic_address, size) == 0, "errno={}", errno);
    ::getsockname(descriptor, generic_address, &size);
    return fmt::format("{}:{}", get_loopback_host(), ntohs(address.sin_port));
  }

  TemporaryDirectory directory_;
  std::vector<int> reserved_sockets_;
  std::vector<std::string> addresses_;
  std::vector<std::unique_ptr<ReplicaProcess>> processes_;
};

}  // namespace kestrel::replica
