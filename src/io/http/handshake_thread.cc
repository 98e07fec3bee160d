#include "io/http/handshake_thread.h"

#include <openssl/err.h>
#include <poll.h>
#include <boost/asio/steady_timer.hpp>

#include <csignal>

namespace kestrel::http {
namespace {

using boost::system::error_code;

bool has_peer_closed(Socket& socket) {
  pollfd request{.fd = socket.native_handle(), .events = POLLRDHUP};
  return ::poll(&request, 1, 0) > 0;
}

}  // namespace

struct HandshakeThread::Handshake {
  Socket socket;
  boost::asio::steady_timer timer{socket.get_executor()};
  TlsSession session;
  std::uint64_t arrival_index = 0;
  std::uint64_t hello_index = 0;
};

HandshakeThread::HandshakeThread(CertificateSource& certificate, Clock::duration timeout,
                                 std::size_t max_pending_count, Callback callback)
    : certificate_(certificate),
      timeout_(timeout),
      max_pending_count_(max_pending_count),
      callback_(std::move(callback)) {
  // OpenSSL writes to the socket without MSG_NOSIGNAL.
  loop_.post([] {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  });
}

HandshakeThread::~HandshakeThread() { loop_.stop(); }

void HandshakeThread::add_handshake(boost::asio::ip::tcp::socket socket) {
  auto handshake = std::make_shared<Handshake>(Handshake{move_socket(std::move(socket), loop_)});
  loop_.post([this, handshake = std::move(handshake)] { wait_for_hello(handshake); });
}

void HandshakeThread::wait_for_hello(const HandshakePointer& handshake) {
  if (pending_handshakes_.size() >= max_pending_count_) {
    finish_handshake(*HandshakePointer(pending_handshakes_.begin()->second), false);
  }
  handshake->arrival_index = ++event_count_;
  pending_handshakes_.emplace(handshake->arrival_index, handshake);
  handshake->timer.expires_after(timeout_);
  handshake->timer.async_wait(
      [this, handshake](error_code) { finish_handshake(*handshake, false); });
  handshake->socket.async_wait(Socket::wait_read, [this, handshake](error_code error) {
    if (!error) handshake->socket.native_non_blocking(true, error);
    if (error) return finish_handshake(*handshake, false);
    handshake->hello_index = ++event_count_;
    startable_handshakes_.emplace(handshake->hello_index, handshake);
    if (!std::exchange(is_start_scheduled_, true)) loop_.post([this] { start_newest_handshake(); });
  });
}

// Starts one handshake per loop iteration, so that newer clients are seen in between.
void HandshakeThread::start_newest_handshake() {
  is_start_scheduled_ = !startable_handshakes_.empty();
  if (!is_start_scheduled_) return;
  loop_.post([this] { start_newest_handshake(); });
  const HandshakePointer handshake = startable_handshakes_.rbegin()->second;
  startable_handshakes_.erase(handshake->hello_index);
  if (has_peer_closed(handshake->socket)) return finish_handshake(*handshake, false);
  handshake->session = certificate_.create_session();
  if (!handshake->session ||
      SSL_set_fd(handshake->session.get(), handshake->socket.native_handle()) != 1) {
    return finish_handshake(*handshake, false);
  }
  advance_handshake(handshake);
}

// OpenSSL reads exactly the handshake's records, so the first request stays in the socket.
void HandshakeThread::advance_handshake(const HandshakePointer& handshake) {
  if (!pending_handshakes_.contains(handshake->arrival_index)) return;
  SSL* session = handshake->session.get();
  ERR_clear_error();
  const int state = SSL_get_error(session, SSL_accept(session));
  if (state != SSL_ERROR_WANT_READ && state != SSL_ERROR_WANT_WRITE) {
    return finish_handshake(*handshake, state == SSL_ERROR_NONE);
  }
  handshake->socket.async_wait(
      state == SSL_ERROR_WANT_READ ? Socket::wait_read : Socket::wait_write,
      [this, handshake](error_code) { advance_handshake(handshake); });
}

void HandshakeThread::finish_handshake(Handshake& handshake, bool is_established) {
  if (pending_handshakes_.erase(handshake.arrival_index) == 0) return;
  startable_handshakes_.erase(handshake.hello_index);
  handshake.timer.cancel();
  if (is_established) return callback_(std::move(handshake.socket), std::move(handshake.session));
  error_code ignored;
  handshake.socket.close(ignored);
}

}  // namespace kestrel::http
