#include "io/http/handshake_thread.h"

#include <poll.h>
#include <sys/epoll.h>

namespace kestrel::http {
namespace {

bool has_peer_closed(const rpc::Descriptor& socket) {
  pollfd request{.fd = socket.get_value(), .events = POLLRDHUP};
  return ::poll(&request, 1, 0) > 0;
}

}  // namespace

class HandshakeThread::Handshake final : public rpc::Stream::Listener {
 public:
  Handshake(HandshakeThread& owner, rpc::Descriptor socket)
      : socket(std::move(socket)), timer(owner.loop_), owner_(owner) {}

  rpc::Descriptor socket;  // Until the handshake starts.
  std::optional<rpc::Watch> hello_watch;
  std::unique_ptr<rpc::Stream> stream;
  rpc::Timer timer;
  std::uint64_t arrival_index = 0;
  std::uint64_t hello_index = 0;

 private:
  void handle_established() override {
    stream->detach_listener();
    owner_.loop_.defer([self = owner_.pending_handshakes_.at(arrival_index)] {
      self->owner_.callback_(std::move(self->stream));
    });
    owner_.remove_handshake(*this);
  }
  void handle_failure(const std::string&) override { owner_.remove_handshake(*this); }
  // The stream is detached before any input.
  std::span<char> get_input_space() override { return {}; }
  void handle_input(std::size_t) override {}

  HandshakeThread& owner_;
};

HandshakeThread::HandshakeThread(CertificateSource& certificate, Clock::duration timeout,
                                 std::size_t max_pending_count, Callback callback)
    : certificate_(certificate),
      timeout_(timeout),
      max_pending_count_(max_pending_count),
      callback_(std::move(callback)) {}

HandshakeThread::~HandshakeThread() { loop_.stop(); }

void HandshakeThread::add_handshake(rpc::Descriptor socket) {
  auto handshake = std::make_shared<Handshake>(*this, std::move(socket));
  loop_.post_task([this, handshake = std::move(handshake)] { wait_for_hello(handshake); });
}

void HandshakeThread::wait_for_hello(const HandshakePointer& handshake) {
  if (pending_handshakes_.size() >= max_pending_count_)
    remove_handshake(*pending_handshakes_.begin()->second);
  handshake->arrival_index = ++event_count_;
  pending_handshakes_.emplace(handshake->arrival_index, handshake);
  Handshake& state = *handshake;
  state.timer.schedule(make_deadline(timeout_), [this, &state] { remove_handshake(state); });
  state.hello_watch.emplace(loop_, state.socket.get_value(), EPOLLIN, [this, &state](auto) {
    state.hello_watch.reset();
    state.hello_index = ++event_count_;
    startable_handshakes_.emplace(state.hello_index, pending_handshakes_.at(state.arrival_index));
    if (!std::exchange(is_start_scheduled_, true))
      loop_.post_task([this] { start_newest_handshake(); });
  });
}

// Starts one handshake per loop iteration, so that newer clients are seen in between.
void HandshakeThread::start_newest_handshake() {
  is_start_scheduled_ = !startable_handshakes_.empty();
  if (!is_start_scheduled_) return;
  loop_.post_task([this] { start_newest_handshake(); });
  const HandshakePointer handshake = startable_handshakes_.rbegin()->second;
  startable_handshakes_.erase(handshake->hello_index);
  if (has_peer_closed(handshake->socket)) return remove_handshake(*handshake);
  handshake->stream =
      std::make_unique<rpc::Stream>(std::move(handshake->socket), certificate_.create_session());
  handshake->stream->attach_listener(loop_, handshake);
}

// Destroys `handshake`, unless a caller holds a reference.
void HandshakeThread::remove_handshake(const Handshake& handshake) {
  const auto entry = pending_handshakes_.extract(handshake.arrival_index);
  startable_handshakes_.erase(handshake.hello_index);
}

}  // namespace kestrel::http
