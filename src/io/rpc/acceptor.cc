#include "io/rpc/acceptor.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "io/rpc/descriptor_limit.h"
#include "io/rpc/failure_log.h"

namespace kestrel::rpc {
namespace {

// Applies after a failed accept, for example when no file descriptor is free.
constexpr auto kRetryDelay = std::chrono::milliseconds(50);
constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

}  // namespace

Result<Endpoint> Acceptor::listen(const std::string& address) {
  ASSIGN_OR_RETURN(address_, parse_address(address));
  ASSIGN_OR_RETURN(const IpAddresses addresses, wait_for_host(address_.host));
  Status status;
  for (const auto& ip_address : addresses) {
    status = open_socket(ip_address);
    if (absl::IsUnavailable(status)) {
      sockets_.clear();
      break;
    }
  }
  if (sockets_.empty()) return absl::UnavailableError(status.message());
  return get_external_endpoint();
}

Status Acceptor::open_socket(const boost::asio::ip::address& ip_address) {
  Endpoint endpoint(ip_address, address_.port);
  Descriptor socket(::socket(endpoint.protocol().family(), SOCK_STREAM | kSocketFlags, 0));
  const int descriptor = socket.get_value();
  const int is_enabled = 1;
  socklen_t size = endpoint.size();
  if (!socket.is_open() ||
      ::setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) != 0 ||
      ::bind(descriptor, endpoint.data(), size) != 0 || ::listen(descriptor, SOMAXCONN) != 0 ||
      ::getsockname(descriptor, endpoint.data(), &size) != 0) {
    const int error = errno;
    // A link-local IPv6 address without an interface gives EINVAL.
    const bool is_foreign = error == EADDRNOTAVAIL || error == EAFNOSUPPORT || error == EINVAL;
    return make_error(is_foreign ? StatusCode::kNotFound : StatusCode::kUnavailable,
                      "cannot listen on address={}:{} at ip={}: {}", address_.host, address_.port,
                      ip_address.to_string(), std::generic_category().message(error));
  }
  address_.port = endpoint.port();
  sockets_.emplace_back().endpoint = endpoint;
  sockets_.back().descriptor = std::move(socket);
  if (ip_address.to_string() != address_.host) {
    spdlog::info("listening on address={}:{} at ip={}", address_.host, address_.port,
                 ip_address.to_string());
  }
  return {};
}

const Endpoint& Acceptor::get_external_endpoint() const {
  const auto is_loopback = [](const Socket& socket) {
    return socket.endpoint.address().is_loopback();
  };
  return std::ranges::min_element(sockets_, {}, is_loopback)->endpoint;
}

bool Acceptor::has_family(bool is_v6) const {
  return std::ranges::any_of(
      sockets_, [&](const Socket& socket) { return socket.endpoint.address().is_v6() == is_v6; });
}

void Acceptor::start_accepting(Handler handler) {
  handler_ = std::move(handler);
  if (sockets_.empty()) return;
  watch_sockets();
  const boost::asio::ip::address ip_address = get_external_endpoint().address();
  if (!ip_address.is_loopback() && ip_address.to_string() != address_.host) schedule_lookup();
}

void Acceptor::schedule_lookup() {
  if (has_family(false) && has_family(true)) return;
  lookup_timer_.schedule(make_deadline(kHostRefreshInterval), [this] {
    lookup_.emplace(address_.host, [&loop = loop_, weak_self = std::weak_ptr(self_)](
                                       const Result<IpAddresses>& addresses) {
      loop.post_task([weak_self, addresses] {
        if (const auto self = weak_self.lock(); self && addresses.ok())
          (*self)->add_missing_family(*addresses);
      });
    });
    schedule_lookup();
  });
}

void Acceptor::add_missing_family(const IpAddresses& addresses) {
  const std::array<bool, 2> had_family = {has_family(false), has_family(true)};
  for (const auto& ip_address : addresses) {
    if (had_family[ip_address.is_v6()] || ip_address.is_unspecified()) continue;
    const Status status = open_socket(ip_address);
    if (status.ok()) watch_sockets();
    if (absl::IsUnavailable(status)) log_repeated_warning(get_message(status));
  }
}

void Acceptor::pause_accepting(Clock::duration duration) {
  for (Socket& socket : sockets_) socket.watch.reset();
  pause_timer_.schedule(make_deadline(duration), [this] { watch_sockets(); });
}

void Acceptor::close() {
  pause_timer_.cancel();
  lookup_timer_.cancel();
  lookup_.reset();
  self_.reset();
  sockets_.clear();
}

void Acceptor::watch_sockets() {
  for (Socket& socket : sockets_) {
    const int descriptor = socket.descriptor.get_value();
    socket.watch.emplace(loop_, descriptor, EPOLLIN,
                         [this, descriptor](std::uint32_t) { accept_connection(descriptor); });
  }
}

void Acceptor::accept_connection(int descriptor) {
  Descriptor socket(::accept4(descriptor, nullptr, nullptr, kSocketFlags));
  if (socket.is_open()) {
    return is_reserved_descriptor(socket) ? record_descriptor_shortage()
                                          : handler_(std::move(socket));
  }
  if (errno != EAGAIN && errno != ECONNABORTED) pause_accepting(kRetryDelay);
}

}  // namespace kestrel::rpc
