// Runs a Driver on real threads, clocks and sockets.
#include "roles/log/replica/replica.h"

#include <sys/random.h>

#include <array>
#include <utility>

#include "roles/log/replica/driver.h"
#include "roles/log/replica/transport.h"

namespace kestrel::replica {
namespace {

using namespace std::chrono_literals;

constexpr TimeMs kAcknowledgementDelayMs = 200;
constexpr auto kEntriesTimeout = 3s;
// The peer verifies its whole snapshot before it sends the first chunk.
constexpr auto kSnapshotTimeout = 15s;

using StopFlag = std::shared_ptr<std::atomic<bool>>;

class RpcPeerConnection final : public PeerConnection {
 public:
  RpcPeerConnection(rpc::EventLoop& loop, rpc::Credentials credentials, std::string address,
                    StopFlag is_stopped)
      : channel_(loop, std::move(credentials), std::move(address)),
        is_stopped_(std::move(is_stopped)) {}

  Result<wire::FetchEntriesResponse> fetch_entries(
      const wire::FetchEntriesRequest& request) override {
    return call_method(kFetchEntriesMethod, request, kEntriesTimeout);
  }
  Result<wire::FetchSnapshotResponse> fetch_snapshot(
      const wire::FetchSnapshotRequest& request) override {
    return call_method(kFetchSnapshotMethod, request, kSnapshotTimeout);
  }

 private:
  template <typename M>
  Result<typename M::Response> call_method(const M& method, const typename M::Request& request,
                                           Clock::duration timeout) {
    if (*is_stopped_) return absl::CancelledError("the replica is stopping");
    return channel_.call_and_wait(method, request, make_deadline(timeout));
  }

  rpc::Channel channel_;
  const StopFlag is_stopped_;
};

class ThreadedEnvironment final : public Environment {
 public:
  ThreadedEnvironment(const rpc::Credentials& credentials, rpc::EventLoop& loop)
      : credentials_(credentials),
        loop_(loop),
        transport_(std::make_unique<Transport>(credentials, loop)) {}

  TimeMs get_monotonic_time_ms() const override { return Clock::now().time_since_epoch() / 1ms; }
  TimeMs get_wall_time_ms() const override { return kestrel::get_wall_time_ms(); }

  std::uint64_t generate_random_bits() override {
    std::uint64_t bits = 0;
    KESTREL_CHECK(::getentropy(&bits, sizeof(bits)) == 0, "errno={}", errno);
    return bits;
  }

  void post_task(Thread thread, TimeMs delay_ms, Task task) override {
    rpc::EventLoop& loop = thread == Thread::kLoop ? loop_ : workers_[static_cast<int>(thread) - 1];
    Task guarded_task = [is_stopped = is_stopped_, task = std::move(task)] {
      if (!*is_stopped) task();
    };
    delay_ms == 0 ? loop.post_task(std::move(guarded_task))
                  : loop.post_after(delay_ms * 1ms, std::move(guarded_task));
  }

  void stop_tasks() override {
    loop_.run_and_wait([this] {
      *is_stopped_ = true;
      transport_.reset();
    });
    for (rpc::EventLoop& worker : workers_) worker.stop();
  }

  void send_request(const std::string& address, wire::DeliverRequest request) override {
    transport_->send_request(address, request);
  }

  std::unique_ptr<PeerConnection> connect_to_peer(const std::string& address) override {
    return std::make_unique<RpcPeerConnection>(transfer_loop_, credentials_, address, is_stopped_);
  }

  void add_handlers(rpc::Server& server, const std::string& cluster_id, Driver& driver) {
    const auto add_checked_handler = [&](const auto& method, auto handler) {
      server.add_handler(method, [cluster_id, handler](auto request, auto respond) {
        if (request.cluster_id() == cluster_id) return handler(std::move(request), respond);
        respond(make_error(StatusCode::kPermissionDenied, "wrong cluster_id: expected={} actual={}",
                           cluster_id, request.cluster_id()));
      });
    };
    add_checked_handler(kDeliverMethod, [this, &driver](wire::DeliverRequest request,
                                                        const auto& respond) {
      post_task(Thread::kLoop, 0, [this, &driver, request = std::move(request), respond]() mutable {
        transport_->observe_sender(request.message().sender(), request.sender_address());
        driver.handle_delivery(std::move(request));
        acknowledge_delivery(respond);
      });
    });
    add_checked_handler(
        kFetchEntriesMethod, [this, &driver](const auto& request, const auto& respond) {
          post_task(Thread::kRead, 0,
                    [&driver, request, respond] { respond(driver.serve_entries(request)); });
        });
    add_checked_handler(
        kFetchSnapshotMethod, [this, &driver](const auto& request, const auto& respond) {
          post_task(Thread::kRead, 0,
                    [&driver, request, respond] { respond(driver.serve_snapshot(request)); });
        });
  }

 private:
  // The sender uses the response only to detect a dead connection, so many share one packet.
  void acknowledge_delivery(rpc::Callback<wire::DeliverResponse> respond) {
    unacknowledged_deliveries_.push_back(std::move(respond));
    if (unacknowledged_deliveries_.size() > 1) return;
    post_task(Thread::kLoop, kAcknowledgementDelayMs, [this] {
      for (const auto& callback : std::exchange(unacknowledged_deliveries_, {})) {
        callback(wire::DeliverResponse());
      }
    });
  }

  const rpc::Credentials credentials_;
  rpc::EventLoop& loop_;
  std::vector<rpc::Callback<wire::DeliverResponse>> unacknowledged_deliveries_;  // Only on loop_.
  // Tasks on loop_ hold a copy, so they can test it after the environment is destroyed.
  const StopFlag is_stopped_ = std::make_shared<std::atomic<bool>>(false);
  std::unique_ptr<Transport> transport_;
  rpc::EventLoop transfer_loop_;
  std::array<rpc::EventLoop, kThreadCount - 1> workers_;
};

}  // namespace

Result<std::unique_ptr<Replica>> Replica::open(ReplicaOptions options, rpc::EventLoop& loop,
                                               rpc::Server& server, StateMachine& state_machine) {
  const std::string cluster_id = options.cluster_id;
  auto owned_environment = std::make_unique<ThreadedEnvironment>(options.credentials, loop);
  ThreadedEnvironment& environment = *owned_environment;
  auto driver =
      std::make_unique<Driver>(std::move(options), std::move(owned_environment), state_machine);
  ASSIGN_OR_RETURN(LoadedState loaded, driver->load_state());
  Status status;
  loop.run_and_wait([&] { status = driver->start_replica(std::move(loaded)); });
  RETURN_IF_ERROR(status);
  environment.add_handlers(server, cluster_id, *driver);
  return driver;
}

}  // namespace kestrel::replica
