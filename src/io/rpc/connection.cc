#include "io/rpc/connection.h"

#include <netinet/tcp.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>

#include "io/rpc/address.h"
#include "io/rpc/failure_log.h"
#include "io/rpc/method.h"

namespace kestrel::rpc {
namespace {

namespace asio = boost::asio;

constexpr auto kSlowLookupThreshold = std::chrono::seconds(1);
// Covers the TCP and TLS handshakes, but not the name lookup.
constexpr auto kSetupTimeout = std::chrono::milliseconds(2500);
constexpr std::size_t kMaxQueuedBytes = 4 * kMaxMessageBytes;

// Without the user timeout, retransmission backoff would keep a connection silent for as long
// again as a network partition lasted.
void configure_socket(int descriptor) {
  const auto set_option = [descriptor](int level, int name, int value) {
    ::setsockopt(descriptor, level, name, &value, sizeof(value));
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, 3000);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 10);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 2);
}

}  // namespace

template <typename Continuation>
auto Connection::continue_on_success(Continuation continuation) {
  return [self = shared_from_this(), continuation](boost::system::error_code error,
                                                   const auto&... results) {
    if (error) return self->report_failure(error.message());
    if (!self->is_closed_) continuation(results...);
  };
}

Connection::Connection(EventLoop& loop, Credentials credentials, Socket socket)
    : loop_(loop),
      credentials_(std::move(credentials)),
      stream_(std::move(socket), *credentials_->tls_context),
      setup_timer_(loop) {}

void Connection::start_client(const std::string& address, std::string_view method_name,
                              FrameHandler on_frame, FailureHandler on_failure) {
  served_method_name_ = method_name;
  on_frame_ = std::move(on_frame);
  on_failure_ = std::move(on_failure);
  const Result<Address> parsed = parse_address(address);
  if (!parsed.ok()) return post_failure(get_message(parsed.status()));
  setup_timer_.schedule(make_deadline(kSlowLookupThreshold),
                        [address] { log_unreachable_peer(address, "the name lookup is slow"); });
  lookup_.emplace(parsed->host, [&loop = loop_, weak_self = weak_from_this(),
                                 port = parsed->port](const Result<IpAddresses>& addresses) {
    loop.post([weak_self, port, addresses] {
      const std::shared_ptr<Connection> self = weak_self.lock();
      if (self && !self->is_closed_) self->handle_addresses(addresses, port);
    });
  });
}

void Connection::start_server(FrameHandler on_frame, FailureHandler on_failure) {
  on_frame_ = std::move(on_frame);
  on_failure_ = std::move(on_failure);
  start_setup_timer();
  start_handshake();
}

void Connection::handle_addresses(const Result<IpAddresses>& addresses, std::uint16_t port) {
  if (!addresses.ok()) return report_failure(get_message(addresses.status()));
  if (!used_addresses_.empty()) {
    // The cached address may now belong to another node.
    if (std::ranges::find_first_of(used_addresses_, *addresses) != used_addresses_.end()) return;
    return report_failure("the host's IP address has changed");
  }
  used_addresses_ = *addresses;
  std::vector<asio::ip::tcp::endpoint> endpoints;
  for (const asio::ip::address& address : *addresses) endpoints.emplace_back(address, port);
  start_setup_timer();
  // The explicit signature selects the overload for a range of endpoints.
  const std::function<void(boost::system::error_code, const asio::ip::tcp::endpoint&)>
      on_connected = continue_on_success([this](const asio::ip::tcp::endpoint& endpoint) {
        used_addresses_ = {endpoint.address()};
        start_handshake();
      });
  asio::async_connect(stream_.next_layer(), endpoints, on_connected);
}

void Connection::start_setup_timer() {
  setup_timer_.schedule(make_deadline(kSetupTimeout),
                        [this] { shared_from_this()->report_failure("connection setup timeout"); });
}

void Connection::start_handshake() {
  configure_socket(stream_.next_layer().native_handle());
  stream_.async_handshake(
      is_client() ? asio::ssl::stream_base::client : asio::ssl::stream_base::server,
      continue_on_success([this] { finish_handshake(); }));
}

void Connection::finish_handshake() {
  setup_timer_.cancel();
  const AccessPolicy& policy = credentials_->policy;
  peer_ = read_principal(*SSL_get0_peer_certificate(stream_.native_handle()));
  const auto default_role = policy.default_roles.find(peer_.name);
  if (peer_.role.empty() && default_role != policy.default_roles.end()) {
    peer_.role = default_role->second;
  }
  checked_revocation_count_ = 0;
  if (is_client()) {
    Status status = check_revocation();
    status.Update(check_role(policy.may_serve, served_method_name_));
    if (!status.ok()) return report_failure(get_message(status));
  }
  read_frames();
  write_frames();
}

Status Connection::check_revocation() {
  const std::size_t revocation_count = credentials_->revocations.get_size();
  if (revocation_count == checked_revocation_count_) return {};
  if (credentials_->revocations.contains(peer_.serial)) {
    return make_error(StatusCode::kUnauthenticated,
                      "the certificate of node {} is revoked: serial={:X}", peer_.name,
                      peer_.serial);
  }
  checked_revocation_count_ = revocation_count;
  return {};
}

Status Connection::check_role(const AccessPolicy::Predicate& is_allowed,
                              std::string_view method_name) const {
  if (is_allowed(peer_.role, method_name)) return {};
  if (peer_.role.empty()) {
    return make_error(StatusCode::kPermissionDenied,
                      "the certificate of node {} states no role, and its peer's configuration "
                      "file does not list that node",
                      peer_.name);
  }
  return make_error(StatusCode::kPermissionDenied,
                    "the certificate of node {} with role={} does not permit method={}", peer_.name,
                    peer_.role, method_name);
}

void Connection::read_frames() {
  const auto on_read = [this](std::size_t byte_count) {
    const Status status =
        decoder_.consume_bytes(byte_count, [this](const FrameHeader& header, auto payload) {
          if (!is_closed_) on_frame_(header, payload);
        });
    status.ok() ? read_frames() : report_failure(get_message(status));
  };
  const std::span<char> space = decoder_.get_free_space();
  stream_.async_read_some(asio::buffer(space.data(), space.size()), continue_on_success(on_read));
}

void Connection::send_frame(std::string frame) {
  if (is_closed_) return;
  if (queued_bytes_.size() > kMaxQueuedBytes) return post_failure("send queue is full");
  if (const Status status = is_client() ? check_revocation() : Status(); !status.ok()) {
    return post_failure(get_message(status));
  }
  if (queued_bytes_.empty()) {
    queued_bytes_ = std::move(frame);
  } else {
    queued_bytes_ += frame;
  }
  if (std::exchange(is_write_pending_, true)) return;
  asio::post(loop_.get_io_context(), [self = shared_from_this()] { self->write_frames(); });
}

void Connection::write_frames() {
  writing_bytes_ = std::exchange(queued_bytes_, {});
  is_write_pending_ = !writing_bytes_.empty();
  if (!is_write_pending_ || is_closed_) return;
  asio::async_write(stream_, asio::buffer(writing_bytes_),
                    continue_on_success([this](std::size_t) { write_frames(); }));
}

void Connection::close() {
  is_closed_ = true;
  lookup_.reset();
  setup_timer_.cancel();
  boost::system::error_code ignored;
  stream_.next_layer().close(ignored);
}

void Connection::report_failure(const std::string& reason) {
  if (is_closed_) return;
  close();
  on_failure_(reason);
}

void Connection::post_failure(std::string reason) {
  loop_.post(
      [self = shared_from_this(), reason = std::move(reason)] { self->report_failure(reason); });
}

}  // namespace kestrel::rpc
