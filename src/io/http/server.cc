#include "io/http/server.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <thread>

#include "io/http/connection.h"
#include "io/http/connection_capacity.h"
#include "io/http/handshake_thread.h"
#include "io/rpc/acceptor.h"
#include "io/rpc/descriptor_limit.h"
#include "io/rpc/keepalive.h"

namespace kestrel::http {
namespace {

using namespace std::chrono_literals;

constexpr auto kAcceptPauseDuration = 1ms;
// A sweep has several cache misses for each connection.
constexpr auto kSweepInterval = 500ms;
constexpr auto kCertificateCheckInterval = 1s;
// For the first request of a connection that was accepted just before the listening sockets closed.
constexpr auto kFirstRequestTimeout = 200ms;
constexpr auto kFinishPollInterval = 20ms;
// Accepting pauses while about this many connections are on their way to a loop.
constexpr std::size_t kMaxUnstartedCount = 512;
// The kernel would otherwise buffer megabytes for each client that does not read.
constexpr int kMaxUnsentKernelBytes = 2 * kResponsePartBytes;

}  // namespace

class Server::State : public std::enable_shared_from_this<State> {
 public:
  State(rpc::EventLoop& accept_loop, const Limits& limits, const std::vector<LoopHandler>& handlers)
      : accept_loop_(accept_loop), limits_(limits), memory_(limits.buffer_memory_bytes) {
    for (const LoopHandler& handler : handlers) shards_.emplace_back(handler, limits_, memory_);
  }

  Status listen(const ServerOptions& options) {
    ASSIGN_OR_RETURN(endpoint, acceptor_.listen(options.address));
    if (options.always_use_tls || !endpoint.address().is_loopback()) {
      RETURN_IF_ERROR(start_tls(options));
    }
    if (const std::size_t count = compute_capacity().slot_count; count < limits_.max_connections) {
      spdlog::warn("address={} serves {} instead of {} connections, because {} is too low",
                   options.address, count, limits_.max_connections,
                   compute_capacity().is_limited_by_descriptors ? "RLIMIT_NOFILE" : "memory");
    }
    for (std::size_t index = 0; index < shards_.size(); ++index)
      shards_[index].loop->post_task(
          [self = shared_from_this(), index] { self->run_sweep(index); });
    accept_loop_.post_task([self = shared_from_this()] {
      self->acceptor_.start_accepting(std::bind_front(&State::handle_socket, self.get()));
    });
    return {};
  }

  void set_keep_alive(bool is_enabled) {
    for (Shard& shard : shards_) shard.allows_keep_alive = is_enabled;
  }

  bool finish_requests(Deadline deadline) {
    set_keep_alive(false);
    accept_loop_.run_and_wait([this] { acceptor_.close(); });
    for (std::this_thread::sleep_for(kFirstRequestTimeout); Clock::now() < deadline;
         std::this_thread::sleep_for(kFinishPollInterval)) {
      std::size_t connection_count = 0;
      for (Shard& shard : shards_) {
        shard.loop->run_and_wait([&shard] {
          for (const auto& connection : shard.connections.list_connections())
            connection->close_if_idle();
        });
        connection_count += shard.connection_count;
      }
      if (connection_count == 0) return true;
    }
    return false;
  }

  void close() {
    is_closed_ = true;
    accept_loop_.run_and_wait([this] {
      acceptor_.close();
      handshake_threads_.clear();
    });
    for (Shard& shard : shards_) {
      shard.loop->run_and_wait([&shard] {
        for (const auto& connection : shard.connections.list_connections()) connection->close();
        shard.admission->close();
      });
    }
  }

  rpc::Endpoint endpoint;
  std::optional<CertificateSource> certificate;

 private:
  Status start_tls(const ServerOptions& options) {
    CertificateSource& source =
        certificate.emplace(options.certificate_chain_path, options.private_key_path);
    RETURN_IF_ERROR(source.load_files().status());
    // One per loop: a backlog of handshakes can use every idle core, and half of a busy one.
    const std::size_t thread_count = shards_.size();
    while (handshake_threads_.size() < thread_count) {
      handshake_threads_.emplace_back(source, options.limits.header_timeout,
                                      1 + compute_capacity().handshake_count / thread_count,
                                      1 + compute_capacity().overflow_count / thread_count,
                                      std::bind_front(&State::add_stream, this));
    }
    schedule_certificate_check(source, {});
    return {};
  }

  void schedule_certificate_check(CertificateSource& source, const Status& last_status) {
    accept_loop_.post_after(
        kCertificateCheckInterval, [self = shared_from_this(), &source, last_status] {
          const Result<bool> is_reloaded = source.load_files();
          if (is_reloaded.value_or(false)) spdlog::info("loaded the changed HTTPS certificate");
          if (!is_reloaded.ok() && is_reloaded.status() != last_status) {
            spdlog::warn("keeping the previous certificate: {}", get_message(is_reloaded.status()));
          }
          self->schedule_certificate_check(source, is_reloaded.status());
        });
  }

  // Follows changes of the descriptor limit. Thread-safe.
  ConnectionCapacity compute_capacity() const {
    return compute_connection_capacity(limits_, rpc::get_descriptor_limit(),
                                       certificate.has_value());
  }

  void run_sweep(std::size_t shard_index) {
    if (is_closed_) return;
    Shard& shard = shards_[shard_index];
    const ConnectionCapacity capacity = compute_capacity();
    shard.connections.set_limits(
        (capacity.slot_count + shards_.size() - 1 - shard_index) / shards_.size(),
        1 + capacity.overflow_count / shards_.size());
    if (capacity.is_limited_by_descriptors && !shard.connections.has_free_slot())
      rpc::record_descriptor_shortage();
    const Clock::time_point now = Clock::now();
    shard.previous_sweep_at = std::exchange(shard.last_sweep_at, now);
    for (const auto& connection : shard.connections.list_connections())
      connection->check_timeout(now);
    shard.loop->post_after(
        kSweepInterval, [self = shared_from_this(), shard_index] { self->run_sweep(shard_index); });
  }

  void handle_socket(rpc::Descriptor socket) {
    ::setsockopt(socket.get_value(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentKernelBytes,
                 sizeof(kMaxUnsentKernelBytes));
    rpc::enable_keepalive(socket.get_value(), /*idle_s=*/30, /*interval_s=*/10);
    if (handshake_threads_.empty()) {
      add_stream(std::make_unique<rpc::Stream>(std::move(socket), nullptr));
    } else {
      handshake_threads_[handshake_count_++ % handshake_threads_.size()].add_handshake(
          std::move(socket));
    }
    // A loop must be able to read a connection's request before later ones displace it.
    if (unstarted_count_ >= std::min(kMaxUnstartedCount, 1 + compute_capacity().overflow_count / 2))
      acceptor_.pause_accepting(kAcceptPauseDuration);
  }

  // Thread-safe.
  void add_stream(std::unique_ptr<rpc::Stream> stream) {
    if (is_closed_) return;
    Shard& shard = *std::ranges::min_element(
        shards_, {}, [](const Shard& candidate) { return candidate.connection_count.load(); });
    ++shard.connection_count;
    ++unstarted_count_;
    auto connection = std::make_shared<Connection>(std::move(stream), shard);
    shard.loop->post_task([self = shared_from_this(), connection = std::move(connection)] {
      --self->unstarted_count_;
      if (!self->is_closed_) connection->start();
    });
  }

  rpc::EventLoop& accept_loop_;
  const Limits limits_;
  MemoryBudget memory_;
  std::deque<Shard> shards_;
  rpc::Acceptor acceptor_{accept_loop_};
  std::deque<HandshakeThread> handshake_threads_;  // Empty for plain HTTP.
  std::size_t handshake_count_ = 0;
  std::atomic<std::size_t> unstarted_count_ = 0;
  std::atomic<bool> is_closed_ = false;
};

Result<std::unique_ptr<Server>> Server::start(const ServerOptions& options,
                                              const std::vector<LoopHandler>& handlers) {
  std::unique_ptr<Server> server(new Server());
  server->state_ = std::make_shared<State>(server->accept_loop_, options.limits, handlers);
  RETURN_IF_ERROR(server->state_->listen(options));
  return server;
}

Server::~Server() { state_->close(); }

void Server::set_keep_alive(bool is_enabled) { state_->set_keep_alive(is_enabled); }

bool Server::finish_requests(Deadline deadline) { return state_->finish_requests(deadline); }

std::uint16_t Server::get_port() const { return state_->endpoint.port(); }

bool Server::uses_tls() const { return state_->certificate.has_value(); }

}  // namespace kestrel::http
