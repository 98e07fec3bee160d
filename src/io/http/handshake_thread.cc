#include "io/http/handshake_thread.h"

#include <poll.h>
#include <sys/epoll.h>

namespace kestrel::http {
namespace {

constexpr auto kNewestFirstDuration = std::chrono::seconds(10);

boost::asio::ip::address get_source_address(const rpc::Descriptor& socket) {
  rpc::Endpoint endpoint;
  socklen_t size = endpoint.capacity();
  ::getpeername(socket.get_value(), endpoint.data(), &size);
  return endpoint.address();
}

bool has_peer_closed(const rpc::Descriptor& socket) {
  pollfd request{.fd = socket.get_value(), .events = POLLRDHUP};
  return ::poll(&request, 1, 0) > 0;
}

}  // namespace

class HandshakeThread::Handshake final : public rpc::Stream::Listener,
                                         public std::enable_shared_from_this<Handshake> {
 public:
  Handshake(HandshakeThread& owner, rpc::Descriptor socket)
      : socket(std::move(socket)), timer(owner.loop_), owner_(owner) {}

  rpc::Descriptor socket;  // Until the handshake starts.
  const boost::asio::ip::address source = get_source_address(socket);
  std::optional<rpc::Watch> hello_watch;
  std::unique_ptr<rpc::Stream> stream;
  rpc::Timer timer;
  std::uint64_t arrival_index = 0;
  std::uint64_t hello_index = 0;

 private:
  void handle_established() override {
    stream->detach_listener();
    owner_.loop_.defer(
        [self = shared_from_this()] { self->owner_.callback_(std::move(self->stream)); });
    owner_.remove_handshake(*this);
  }
  void handle_failure(const std::string&) override { owner_.remove_handshake(*this); }
  // The stream is detached before any input.
  std::span<char> get_input_space() override { return {}; }
  void handle_input(std::size_t) override {}

  HandshakeThread& owner_;
};

HandshakeThread::HandshakeThread(CertificateSource& certificate, Clock::duration timeout,
                                 std::size_t max_pending_count, std::size_t max_started_count,
                                 Callback callback)
    : certificate_(certificate),
      timeout_(timeout),
      max_pending_count_(max_pending_count),
      max_started_count_(max_started_count),
      callback_(std::move(callback)) {}

HandshakeThread::~HandshakeThread() { loop_.stop(); }

void HandshakeThread::add_handshake(rpc::Descriptor socket) {
  auto handshake = std::make_shared<Handshake>(*this, std::move(socket));
  loop_.post_task([this, handshake = std::move(handshake)] { wait_for_hello(handshake); });
}

void HandshakeThread::wait_for_hello(const HandshakePointer& handshake) {
  limit_handshakes(pending_handshakes_, max_pending_count_);
  Handshake& state = *handshake;
  state.arrival_index = ++event_count_;
  pending_handshakes_.add_item(state.source, state.arrival_index, handshake);
  state.timer.schedule(make_deadline(timeout_), [this, &state] { remove_handshake(state); });
  state.hello_watch.emplace(loop_, state.socket.get_value(), EPOLLIN, [this, &state](auto) {
    state.hello_watch.reset();
    state.hello_index = ++event_count_;
    if (has_peer_closed(state.socket)) return remove_handshake(state);
    startable_handshakes_.add_item(state.source, state.hello_index, state.shared_from_this());
    if (!std::exchange(is_start_scheduled_, true))
      loop_.post_task([this] { start_next_handshake(); });
  });
}

// Starts one handshake per loop iteration, so that newer clients are seen in between.
void HandshakeThread::start_next_handshake() {
  is_start_scheduled_ = startable_handshakes_.get_size() > 0;
  if (!is_start_scheduled_) return;
  loop_.post_task([this] { start_next_handshake(); });
  const auto& queue = startable_handshakes_.select_next_queue();
  const HandshakePointer handshake =
      Clock::now() < newest_first_until_ ? queue.rbegin()->second : queue.begin()->second;
  if (has_peer_closed(handshake->socket)) return remove_handshake(*handshake);
  startable_handshakes_.remove_item(handshake->source, handshake->hello_index);
  limit_handshakes(started_handshakes_, max_started_count_);
  started_handshakes_.add_item(handshake->source, handshake->hello_index, handshake);
  handshake->stream =
      std::make_unique<rpc::Stream>(std::move(handshake->socket), certificate_.create_session());
  handshake->stream->attach_listener(loop_, handshake);
}

void HandshakeThread::limit_handshakes(const SourceQueues<HandshakePointer>& handshakes,
                                       std::size_t max_count) {
  if (handshakes.get_size() >= max_count)
    remove_handshake(*handshakes.get_longest_queue().begin()->second);
}

// Destroys `handshake`, unless a caller holds a reference.
void HandshakeThread::remove_handshake(Handshake& handshake) {
  const HandshakePointer reference = handshake.shared_from_this();
  const std::size_t startable_count = startable_handshakes_.get_size();
  pending_handshakes_.remove_item(handshake.source, handshake.arrival_index);
  startable_handshakes_.remove_item(handshake.source, handshake.hello_index);
  started_handshakes_.remove_item(handshake.source, handshake.hello_index);
  if (startable_handshakes_.get_size() < startable_count)
    newest_first_until_ = make_deadline(kNewestFirstDuration);
}

}  // namespace kestrel::http
