// Internal to log_client.
#pragma once

#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/file.h"
#include "cluster/proto/log_methods.h"
#include "io/rpc/channel.h"
#include "io/rpc/wait_for_result.h"

namespace kestrel::log_client {

// The pause after a failed attempt on one replica.
inline constexpr std::chrono::milliseconds kRetryDelay{20};

// The connections to the log's replicas, with discovery of the leader and the members.
// Thread-safe. Callbacks run on get_loop().
class ReplicaSet {
 public:
  // Starts a loop of its own if `loop` is null. The destructor stops the loop in either case.
  // While no leader answers, the seeds are read again from `config_path`, unless that is empty.
  ReplicaSet(rpc::Credentials credentials, std::vector<std::string> seed_addresses,
             rpc::EventLoop* loop, Path config_path = {});
  ~ReplicaSet();

  // Sends `request` to the leader, and again to each new leader, until a response, a permanent
  // error or the deadline. `on_attempt` runs on the loop before each send.
  template <typename M>
  void call_leader(const M& method, std::shared_ptr<const typename M::Request> request,
                   Deadline deadline, rpc::Callback<typename M::Response> done,
                   std::function<void()> on_attempt = {}) {
    auto call = std::make_shared<LeaderCall>();
    call->fail = done;
    call->send = [=, this](rpc::Channel& channel, AttemptId attempt) {
      if (on_attempt) on_attempt();
      channel.call(method, *request, deadline, [this, attempt, done](auto response) {
        if (finish_attempt(attempt, response.status())) done(std::move(response));
      });
    };
    // The call gets a timer, so only the loop may hold its last reference.
    loop_.post_task([this, call = std::move(call), deadline] { start_call(call, deadline); });
  }

  template <typename M>
  Result<typename M::Response> call_leader_and_wait(const M& method, typename M::Request request,
                                                    Deadline deadline) {
    return rpc::wait_for_result<typename M::Response>([&](auto done) {
      call_leader(method, std::make_shared<typename M::Request>(std::move(request)), deadline,
                  done);
    });
  }

  // Makes one attempt. A response that keeps arriving may outlast `deadline`.
  template <typename M>
  void start_replica_call(std::string address, const M& method, typename M::Request request,
                          Deadline deadline, rpc::Callback<typename M::Response> done) {
    loop_.post_task([=, this, address = std::move(address), request = std::move(request),
                     done = std::move(done)] {
      get_peer(address).channel.call(method, request, deadline, done, deadline - Clock::now());
    });
  }

  template <typename M>
  Result<typename M::Response> call_replica(const std::string& address, const M& method,
                                            const typename M::Request& request, Deadline deadline) {
    return rpc::wait_for_result<typename M::Response>(
        [&](auto done) { start_replica_call(address, method, request, deadline, done); });
  }

  // The replica that this process reads from. Processes start at random replicas.
  std::string get_read_address();
  std::vector<std::string> list_read_addresses();
  // Does nothing unless list_read_addresses contains `address`.
  void select_read_address(const std::string& address);
  // Moves on to the next replica, unless that has happened since `address` was returned.
  void skip_read_address(const std::string& address);

  rpc::EventLoop& get_loop() { return loop_; }
  const rpc::Credentials& get_credentials() const { return credentials_; }

 private:
  struct AttemptId {
    std::uint64_t call_id;
    std::uint64_t attempt_number;
  };
  struct LeaderCall {
    std::function<void(rpc::Channel&, AttemptId)> send;
    std::function<void(Status)> fail;
    std::unique_ptr<rpc::Timer> deadline_timer;
    std::uint64_t attempt_count = 0;
    std::string address;  // Of the outstanding attempt. Empty if there is none.
    Clock::time_point sent_at;
    Status last_error = absl::UnavailableError("no leader answered");
  };
  struct Peer {
    Peer(rpc::EventLoop& loop, const rpc::Credentials& credentials, const std::string& address)
        : channel(loop, credentials, address), spare_channel(loop, credentials, address) {}

    rpc::Channel channel;
    bool is_probe_pending = false;
    // Carries only probes, to tell a busy `channel` from an unreachable replica.
    rpc::Channel spare_channel;
    bool is_spare_probe_pending = false;
  };

  Peer& get_peer(const std::string& address);
  void start_call(const std::shared_ptr<LeaderCall>& call, Deadline deadline);
  void send_to_leader(std::uint64_t call_id, LeaderCall& call);
  void expire_call(std::uint64_t call_id);
  // Returns true if this result completes the call.
  bool finish_attempt(AttemptId attempt, const Status& status);
  void run_discovery_tick();
  // Runs the next tick no later than `time`.
  void schedule_discovery(Deadline time);
  void probe_replicas(bool has_waiting_call);
  void send_spare_probe(Peer& peer, const pb::DescribeRequest& request);
  void reload_seed_addresses();
  void handle_description(const std::string& address, const pb::ReplicaDescription& description);

  std::optional<rpc::EventLoop> own_loop_;
  rpc::EventLoop& loop_;
  const rpc::Credentials credentials_;
  const Path config_path_;
  std::vector<std::string> seed_addresses_;  // Used only on the loop's thread.

  std::mutex mutex_;
  std::vector<std::string> read_addresses_;  // Guarded by mutex_. The voters, or else the seeds.
  std::size_t read_index_;                   // Guarded by mutex_.

  // Used only on the loop's thread.
  std::map<std::string, Peer> peers_;
  std::map<std::uint64_t, std::shared_ptr<LeaderCall>> calls_;
  std::uint64_t next_call_id_ = 0;
  std::set<std::string> member_addresses_;
  std::string leader_address_;  // Empty if unknown.
  std::uint64_t leader_term_ = 0;
  Clock::time_point probed_at_;
  // When the oldest probes were sent that no leader's answer has followed.
  Clock::time_point leaderless_since_ = Clock::time_point::max();
  std::future<std::vector<std::string>> reloaded_addresses_;
  Clock::time_point reloaded_at_;
  rpc::Timer discovery_timer_{loop_};
  Deadline discovery_time_ = Deadline::max();
};

}  // namespace kestrel::log_client
