#include "io/http/server.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "io/http/connection.h"
#include "io/http/handshake_thread.h"
#include "io/rpc/host_lookup.h"

namespace kestrel::http {
namespace {

using namespace std::chrono_literals;
using boost::asio::ip::tcp;

constexpr auto kAcceptRetryDelay = 50ms;
constexpr auto kAcceptPauseDuration = 1ms;
constexpr auto kSweepInterval = 100ms;
// A waiting read holds no work, and under overload there are thousands to poll.
constexpr std::uint64_t kSweepsPerWaitingReadCheck = 5;
constexpr auto kCertificateCheckInterval = 1s;
// Accepting pauses while about this many connections are on their way to a loop.
constexpr std::size_t kMaxUnstartedCount = 512;

// Enforces timeouts and drops the reads of clients that have disconnected. Reads that end within
// kSweepInterval therefore need no system call to watch their socket.
void sweep_connections(const ConnectionTable& table, bool checks_waiting_reads) {
  const Clock::time_point now = Clock::now();
  std::vector<std::shared_ptr<Connection>> watched;
  std::vector<pollfd> requests;
  for (std::shared_ptr<Connection>& connection : table.list_connections()) {
    connection->check_timeout(now);
    if (!connection->has_cancellable_read() ||
        (connection->is_waiting() && !checks_waiting_reads) ||
        now - connection->get_request().received_at < kSweepInterval) {
      continue;
    }
    requests.push_back({.fd = connection->get_descriptor(), .events = POLLRDHUP});
    watched.push_back(std::move(connection));
  }
  if (requests.empty() || ::poll(requests.data(), requests.size(), 0) <= 0) return;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    if (requests[index].revents != 0) watched[index]->close();
  }
}

}  // namespace

class Server::State : public std::enable_shared_from_this<State> {
 public:
  State(rpc::EventLoop& accept_loop, const Limits& limits, const std::vector<LoopHandler>& handlers)
      : accept_loop_(accept_loop),
        resources_{limits},
        max_overflow_count_(std::max(limits.max_connections, limits.min_overflow_count)) {
    for (const LoopHandler& handler : handlers) {
      shards_.emplace_back(handler, resources_, 1 + max_overflow_count_ / handlers.size());
    }
  }

  Status listen(const ServerOptions& options) {
    ASSIGN_OR_RETURN(endpoint, rpc::resolve_listen_address(options.address));
    try {
      const auto executor = accept_loop_.get_io_context().get_executor();
      acceptor_ = std::make_unique<tcp::acceptor>(executor, endpoint);
    } catch (const boost::system::system_error& error) {
      return make_error(StatusCode::kUnavailable, "cannot serve HTTP on address={}: {}",
                        options.address, error.code().message());
    }
    endpoint = acceptor_->local_endpoint();
    if (options.always_use_tls || !endpoint.address().is_loopback()) {
      RETURN_IF_ERROR(start_tls(options));
    }
    for (Shard& shard : shards_) schedule_sweep(shard);
    accept_loop_.post([self = shared_from_this()] { self->accept_connection(); });
    return {};
  }

  void close() {
    is_closed_ = true;
    accept_loop_.run_and_wait([this] {
      acceptor_.reset();
      handshake_threads_.clear();
    });
    for (Shard& shard : shards_) {
      shard.loop->run_and_wait([&shard] {
        for (const auto& connection : shard.connections.list_connections()) connection->close();
        shard.admission->close();
      });
    }
  }

  tcp::endpoint endpoint;
  std::optional<CertificateSource> certificate;

 private:
  Status start_tls(const ServerOptions& options) {
    CertificateSource& source =
        certificate.emplace(options.certificate_chain_path, options.private_key_path);
    RETURN_IF_ERROR(source.load_files().status());
    // One per two loops, so that handshakes cannot take most of the CPU time.
    const std::size_t thread_count = (shards_.size() + 1) / 2;
    while (handshake_threads_.size() < thread_count) {
      handshake_threads_.emplace_back(source, options.limits.header_timeout,
                                      1 + max_overflow_count_ / thread_count,
                                      std::bind_front(&State::start_connection<Socket>, this));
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

  void schedule_sweep(Shard& shard, std::uint64_t sweep_count = 0) {
    shard.loop->post_after(kSweepInterval, [self = shared_from_this(), &shard, sweep_count] {
      if (self->is_closed_) return;
      sweep_connections(shard.connections, sweep_count % kSweepsPerWaitingReadCheck == 0);
      self->schedule_sweep(shard, sweep_count + 1);
    });
  }

  void accept_connection() {
    if (is_closed_) return;
    const auto retry = [self = shared_from_this()] { self->accept_connection(); };
    if (unstarted_count_ >= kMaxUnstartedCount)
      return accept_loop_.post_after(kAcceptPauseDuration, retry);
    acceptor_->async_accept([this, retry](boost::system::error_code error, tcp::socket socket) {
      if (error || is_closed_) return accept_loop_.post_after(kAcceptRetryDelay, retry);
      socket.set_option(tcp::no_delay(true), error);
      if (handshake_threads_.empty()) {
        start_connection(std::move(socket), nullptr);
      } else {
        handshake_threads_[handshake_count_++ % handshake_threads_.size()].add_handshake(
            std::move(socket));
      }
      accept_connection();
    });
  }

  // Thread-safe.
  template <typename SourceSocket>
  void start_connection(SourceSocket socket, TlsSession session) {
    Shard& shard = *std::ranges::min_element(
        shards_, {}, [](const Shard& candidate) { return candidate.connection_count.load(); });
    ++shard.connection_count;
    ++unstarted_count_;
    auto connection = std::make_shared<Connection>(move_socket(std::move(socket), *shard.loop),
                                                   std::move(session), shard, resources_);
    shard.loop->post([self = shared_from_this(), connection = std::move(connection)] {
      --self->unstarted_count_;
      if (!self->is_closed_) connection->start();
    });
  }

  rpc::EventLoop& accept_loop_;
  SharedResources resources_;
  const std::size_t max_overflow_count_;
  std::deque<Shard> shards_;
  std::unique_ptr<tcp::acceptor> acceptor_;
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

std::uint16_t Server::get_port() const { return state_->endpoint.port(); }

bool Server::uses_tls() const { return state_->certificate.has_value(); }

}  // namespace kestrel::http
