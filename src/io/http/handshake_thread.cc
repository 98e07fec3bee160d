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
  Callback callback;  // Null once the handshake has finished.
  boost::asio::steady_timer timer{socket.get_executor()};
  TlsSession session;
  std::uint64_t hello_index = 0;
};

HandshakeThread::HandshakeThread(SSL_CTX* context, Clock::duration timeout)
    : context_(context), timeout_(timeout) {
  // OpenSSL writes to the socket without MSG_NOSIGNAL.
  loop_.post([] {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  });
}

HandshakeThread::~HandshakeThread() { loop_.stop(); }

void HandshakeThread::add_handshake(boost::asio::ip::tcp::socket socket, Callback callback) {
  auto handshake = std::make_shared<Handshake>(
      Handshake{move_socket(std::move(socket), loop_), std::move(callback)});
  loop_.post([this, handshake = std::move(handshake)] { wait_for_hello(handshake); });
}

void HandshakeThread::wait_for_hello(const HandshakePointer& handshake) {
  handshake->timer.expires_after(timeout_);
  handshake->timer.async_wait(
      [this, handshake](error_code) { finish_handshake(*handshake, false); });
  handshake->socket.async_wait(Socket::wait_read, [this, handshake](error_code error) {
    if (!error) handshake->socket.native_non_blocking(true, error);
    if (error) return finish_handshake(*handshake, false);
    handshake->hello_index = ++hello_count_;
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
  handshake->session.reset(SSL_new(context_));
  if (!handshake->session ||
      SSL_set_fd(handshake->session.get(), handshake->socket.native_handle()) != 1) {
    return finish_handshake(*handshake, false);
  }
  advance_handshake(handshake);
}

// OpenSSL reads exactly the handshake's records, so the first request stays in the socket.
void HandshakeThread::advance_handshake(const HandshakePointer& handshake) {
  if (!handshake->callback) return;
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
  const Callback callback = std::exchange(handshake.callback, nullptr);
  if (!callback) return;
  startable_handshakes_.erase(handshake.hello_index);
  handshake.timer.cancel();
  callback(std::move(handshake.socket), is_established ? std::move(handshake.session) : nullptr);
}

}  // namespace kestrel::http
