#include "io/http/server.h"

#include <deque>

#include "io/http/connection.h"
#include "io/http/handshake_thread.h"
#include "io/rpc/host_lookup.h"

namespace kestrel::http {
namespace {

namespace ssl = boost::asio::ssl;
using boost::asio::ip::tcp;

constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(50);
constexpr int kTimeoutChecksPerHeaderTimeout = 10;
// Beyond this many connections over the limit, a new one is closed without a response.
constexpr std::size_t kMaxRefusedConnections = 512;

Status load_certificate(const ServerOptions& options, ssl::context& context) {
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  boost::system::error_code error;
  context.use_certificate_chain_file(options.certificate_chain_path, error);
  if (!error) context.use_private_key_file(options.private_key_path, ssl::context::pem, error);
  if (!error && SSL_CTX_check_private_key(context.native_handle()) == 1) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "cannot load certificate={} with private_key={}: {}",
                    options.certificate_chain_path.string(), options.private_key_path.string(),
                    error ? error.message() : "the key does not match");
}

}  // namespace

class Server::State : public std::enable_shared_from_this<State> {
 public:
  State(rpc::EventLoop& accept_loop, const std::vector<LoopHandler>& handlers)
      : accept_loop_(accept_loop), shards_(handlers.begin(), handlers.end()) {}

  Status listen(const ServerOptions& options) {
    resources.limits = options.limits;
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
      ssl::context& context = resources.tls_context.emplace(ssl::context::tls_server);
      RETURN_IF_ERROR(load_certificate(options, context));
      // One per two loops, so that handshakes cannot take most of the CPU time.
      while (2 * handshake_threads_.size() < shards_.size()) {
        handshake_threads_.emplace_back(context.native_handle(), options.limits.header_timeout);
      }
    }
    for (Shard& shard : shards_) schedule_timeout_check(shard);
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
        for (const auto& connection : list_connections(shard)) connection->close();
      });
    }
  }

  SharedResources resources;
  tcp::endpoint endpoint;

 private:
  // Returns a copy, because closing a connection removes it from its shard.
  static std::vector<std::shared_ptr<Connection>> list_connections(const Shard& shard) {
    return {shard.connections.begin(), shard.connections.end()};
  }

  void schedule_timeout_check(Shard& shard) {
    const auto interval = resources.limits.header_timeout / kTimeoutChecksPerHeaderTimeout;
    shard.loop->post_after(interval, [self = shared_from_this(), &shard] {
      if (self->is_closed_) return;
      const Clock::time_point now = Clock::now();
      for (const auto& connection : list_connections(shard)) connection->check_timeout(now);
      self->schedule_timeout_check(shard);
    });
  }

  void accept_connection() {
    if (is_closed_) return;
    acceptor_->async_accept([this, self = shared_from_this()](auto error, tcp::socket socket) {
      if (!error) {
        assign_socket(std::move(socket));
        return accept_connection();
      }
      accept_loop_.post_after(kAcceptRetryDelay, [self] { self->accept_connection(); });
    });
  }

  void assign_socket(tcp::socket socket) {
    std::size_t total_count = 0;
    Shard* least_loaded = &shards_[0];
    for (Shard& shard : shards_) {
      total_count += shard.connection_count;
      if (shard.connection_count < least_loaded->connection_count) least_loaded = &shard;
    }
    const std::size_t max_count = resources.limits.max_connections;
    if (is_closed_ || total_count >= max_count + kMaxRefusedConnections) return;
    ++least_loaded->connection_count;
    boost::system::error_code ignored;
    socket.set_option(tcp::no_delay(true), ignored);
    const bool is_over_limit = total_count >= max_count;
    if (handshake_threads_.empty())
      return start_connection(std::move(socket), nullptr, *least_loaded, is_over_limit);
    const auto on_handshake = [this, least_loaded, is_over_limit](Socket established,
                                                                  TlsSession session) {
      if (session)
        return start_connection(std::move(established), std::move(session), *least_loaded,
                                is_over_limit);
      --least_loaded->connection_count;
    };
    handshake_threads_[handshake_count_++ % handshake_threads_.size()].add_handshake(
        std::move(socket), on_handshake);
  }

  template <typename SourceSocket>
  void start_connection(SourceSocket socket, TlsSession session, Shard& shard, bool is_over_limit) {
    auto connection = std::make_shared<Connection>(move_socket(std::move(socket), *shard.loop),
                                                   std::move(session), shard, resources);
    shard.loop->post(
        [self = shared_from_this(), connection = std::move(connection), is_over_limit] {
          if (!self->is_closed_) connection->start(is_over_limit);
        });
  }

  rpc::EventLoop& accept_loop_;
  std::deque<Shard> shards_;
  std::unique_ptr<tcp::acceptor> acceptor_;
  std::deque<HandshakeThread> handshake_threads_;  // Empty for plain HTTP.
  std::size_t handshake_count_ = 0;
  std::atomic<bool> is_closed_ = false;
};

Result<std::unique_ptr<Server>> Server::start(const ServerOptions& options,
                                              const std::vector<LoopHandler>& handlers) {
  std::unique_ptr<Server> server(new Server());
  server->state_ = std::make_shared<State>(server->accept_loop_, handlers);
  RETURN_IF_ERROR(server->state_->listen(options));
  return server;
}

Server::~Server() { state_->close(); }

std::uint16_t Server::get_port() const { return state_->endpoint.port(); }

bool Server::uses_tls() const { return state_->resources.tls_context.has_value(); }

}  // namespace kestrel::http
