#include "io/rpc/acceptor.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <system_error>

#include "io/rpc/descriptor_limit.h"

namespace kestrel::rpc {
namespace {

// Applies after a failed accept, for example when no file descriptor is free.
constexpr auto kRetryDelay = std::chrono::milliseconds(50);
constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

}  // namespace

Result<Endpoint> Acceptor::listen(const std::string& address) {
  ASSIGN_OR_RETURN(Endpoint endpoint, resolve_listen_address(address));
  socket_ = Descriptor(::socket(endpoint.protocol().family(), SOCK_STREAM | kSocketFlags, 0));
  const int descriptor = socket_.get_value();
  const int is_enabled = 1;
  socklen_t size = endpoint.size();
  if (!socket_.is_open() ||
      ::setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) != 0 ||
      ::bind(descriptor, endpoint.data(), size) != 0 || ::listen(descriptor, SOMAXCONN) != 0 ||
      ::getsockname(descriptor, endpoint.data(), &size) != 0) {
    return make_error(StatusCode::kUnavailable, "cannot listen on address={}: {}", address,
                      std::generic_category().message(errno));
  }
  return endpoint;
}

void Acceptor::start_accepting(Handler handler) {
  handler_ = std::move(handler);
  if (socket_.is_open()) watch_socket();
}

void Acceptor::pause_accepting(Clock::duration duration) {
  watch_.reset();
  timer_.schedule(make_deadline(duration), [this] { watch_socket(); });
}

void Acceptor::close() {
  timer_.cancel();
  watch_.reset();
  socket_ = {};
}

void Acceptor::watch_socket() {
  watch_.emplace(loop_, socket_.get_value(), EPOLLIN,
                 [this](std::uint32_t) { accept_connection(); });
}

void Acceptor::accept_connection() {
  Descriptor socket(::accept4(socket_.get_value(), nullptr, nullptr, kSocketFlags));
  if (socket.is_open()) {
    return is_reserved_descriptor(socket) ? record_descriptor_shortage()
                                          : handler_(std::move(socket));
  }
  if (errno != EAGAIN && errno != ECONNABORTED) pause_accepting(kRetryDelay);
}

}  // namespace kestrel::rpc
