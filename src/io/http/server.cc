#include "io/http/server.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "io/http/connection.h"
#include "io/http/handshake_thread.h"
#include "io/rpc/acceptor.h"
#include "io/rpc/loop_scaler.h"

namespace kestrel::http {
namespace {

using namespace std::chrono_literals;

constexpr auto kAcceptPauseDuration = 1ms;
constexpr auto kSweepInterval = 100ms;
constexpr auto kCertificateCheckInterval = 1s;
// Accepting pauses while about this many connections are on their way to a loop.
constexpr std::size_t kMaxUnstartedCount = 512;

std::vector<rpc::EventLoop*> list_loops(const std::vector<LoopHandler>& handlers) {
  std::vector<rpc::EventLoop*> loops(handlers.size());
  std::ranges::transform(handlers, loops.begin(), &LoopHandler::loop);
  return loops;
}

}  // namespace

class Server::State : public std::enable_shared_from_this<State> {
 public:
  State(rpc::EventLoop& accept_loop, const Limits& limits, const std::vector<LoopHandler>& handlers)
      : accept_loop_(accept_loop),
        resources_{limits},
        max_overflow_count_(std::max(limits.max_connections, limits.min_overflow_count)),
        busy_meter_(list_loops(handlers)) {
    for (const LoopHandler& handler : handlers) {
      shards_.emplace_back(handler, shards_.size(), resources_,
                           1 + max_overflow_count_ / handlers.size());
    }
  }

  Status listen(const ServerOptions& options) {
    ASSIGN_OR_RETURN(endpoint, acceptor_.listen(options.address));
    if (options.always_use_tls || !endpoint.address().is_loopback()) {
      RETURN_IF_ERROR(start_tls(options));
    }
    resources_.start_connection = [weak_self = weak_from_this()](DetachedConnection detached) {
      if (const auto self = weak_self.lock()) self->start_connection(std::move(detached));
    };
    for (Shard& shard : shards_) schedule_sweep(shard);
    accept_loop_.post([self = shared_from_this()] {
      self->acceptor_.start_accepting(std::bind_front(&State::handle_socket, self.get()));
    });
    return {};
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
    // One per two loops, so that handshakes cannot take most of the CPU time.
    const std::size_t thread_count = (shards_.size() + 1) / 2;
    while (handshake_threads_.size() < thread_count) {
      handshake_threads_.emplace_back(source, options.limits.header_timeout,
                                      1 + max_overflow_count_ / thread_count,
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

  void schedule_sweep(Shard& shard) {
    shard.loop->post_after(
        kSweepInterval, [self = shared_from_this(), &shard, start_time = Clock::now()] {
          if (self->is_closed_) return;
          const Clock::time_point now = Clock::now();
          for (const auto& connection : shard.connections.list_connections())
            connection->check_timeout(now);
          shard.loop->set_batch_interval(shard.pacer.finish_window(now - start_time));
          if (shard.index == 0) self->scale_loops();
          self->schedule_sweep(shard);
        });
  }

  void scale_loops() {
    const std::size_t needed_count = scaler_.finish_window(busy_meter_.measure_shares());
    resources_.active_loop_count = are_slots_scarce() ? shards_.size() : needed_count;
  }

  // A connection can take a slot only from another on its loop. So before the slots run out, every
  // loop must get some.
  bool are_slots_scarce() const {
    return resources_.free_slot_count <= resources_.limits.max_connections / 4;
  }

  void handle_socket(rpc::Descriptor socket) {
    if (handshake_threads_.empty()) {
      add_stream(std::make_unique<rpc::Stream>(std::move(socket), nullptr));
    } else {
      handshake_threads_[handshake_count_++ % handshake_threads_.size()].add_handshake(
          std::move(socket));
    }
    if (unstarted_count_ >= kMaxUnstartedCount) acceptor_.pause_accepting(kAcceptPauseDuration);
  }

  // Thread-safe.
  void add_stream(std::unique_ptr<rpc::Stream> stream) {
    if (are_slots_scarce()) resources_.active_loop_count = shards_.size();
    start_connection({std::move(stream), connection_count_++});
  }

  // Thread-safe.
  void start_connection(DetachedConnection detached) {
    if (is_closed_) return;
    Shard& shard = shards_[resources_.select_loop(detached.number)];
    ++unstarted_count_;
    auto connection = std::make_shared<Connection>(std::move(detached), shard, resources_);
    shard.loop->post([self = shared_from_this(), connection = std::move(connection)] {
      --self->unstarted_count_;
      if (!self->is_closed_) connection->start();
    });
  }

  rpc::EventLoop& accept_loop_;
  SharedResources resources_;
  const std::size_t max_overflow_count_;
  std::deque<Shard> shards_;
  rpc::Acceptor acceptor_{accept_loop_};
  std::deque<HandshakeThread> handshake_threads_;  // Empty for plain HTTP.
  std::size_t handshake_count_ = 0;
  std::atomic<std::uint64_t> connection_count_ = 0;
  // Used on the first loop.
  rpc::LoopScaler scaler_;
  rpc::BusyMeter busy_meter_;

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
