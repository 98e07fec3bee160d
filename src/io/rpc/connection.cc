#include "io/rpc/connection.h"

#include <fmt/ranges.h>
#include <netinet/tcp.h>

#include <boost/asio/ssl/context.hpp>

#include "io/rpc/address.h"
#include "io/rpc/address_order.h"
#include "io/rpc/failure_log.h"
#include "io/rpc/keepalive.h"
#include "io/rpc/level_negotiation.h"
#include "io/rpc/method.h"

namespace kestrel::rpc {
namespace {

constexpr auto kSlowLookupThreshold = std::chrono::seconds(1);
// Covers the TCP and TLS handshakes, but not the name lookup.
constexpr auto kSetupTimeout = std::chrono::milliseconds(2500);
// For the TCP handshake with each address of a host but the last.
constexpr auto kAddressTimeout = std::chrono::milliseconds(300);
// The kernel of a hung process keeps its connections open.
constexpr auto kResponseTimeout = std::chrono::seconds(3);
constexpr std::size_t kMaxQueuedBytes = 4 * kMaxMessageBytes;

// Without the user timeout, retransmission backoff would keep a connection silent for as long
// again as a network partition lasted.
void configure_socket(int descriptor) {
  constexpr int kUserTimeoutMs = 3000;
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &kUserTimeoutMs, sizeof(kUserTimeoutMs));
  enable_keepalive(descriptor, /*idle_s=*/10, /*interval_s=*/2);
}

}  // namespace

Connection::Connection(EventLoop& loop, Credentials credentials)
    : loop_(loop),
      credentials_(std::move(credentials)),
      stream_(create_tls_session(credentials_->tls_context->native_handle())),
      setup_timer_(loop) {}

Connection::Connection(EventLoop& loop, Credentials credentials, Descriptor socket)
    : loop_(loop),
      credentials_(std::move(credentials)),
      stream_(std::move(socket), create_tls_session(credentials_->tls_context->native_handle())),
      setup_timer_(loop) {}

void Connection::start_client(const std::string& address, std::string server_name,
                              std::string_view method_name, Handlers handlers) {
  address_ = address;
  server_name_ = std::move(server_name);
  served_method_name_ = method_name;
  handlers_ = std::move(handlers);
  stream_.attach_listener(get_loop(), weak_from_this());
  const Result<Address> parsed = parse_address(address);
  if (!parsed.ok()) return post_failure(get_message(parsed.status()));
  setup_timer_.schedule(make_deadline(kSlowLookupThreshold),
                        [address] { log_unreachable_peer(address, "the name lookup is slow"); });
  look_up_host(*parsed);
}

void Connection::look_up_host(const Address& address) {
  lookup_timer_.schedule(make_deadline(kHostRefreshInterval),
                         [this, address] { look_up_host(address); });
  lookup_.emplace(address.host, [&loop = get_loop(), weak_self = weak_from_this(),
                                 port = address.port](const Result<IpAddresses>& addresses) {
    loop.post_task([weak_self, port, addresses] {
      const std::shared_ptr<Connection> self = weak_self.lock();
      if (self && !self->is_closed_) self->handle_addresses(addresses, port);
    });
  });
}

void Connection::start_server(FrameHandler on_frame, FailureHandler on_failure) {
  handlers_ = {std::move(on_frame), std::move(on_failure)};
  start_setup_timer();
  stream_.attach_listener(get_loop(), weak_from_this());
}

void Connection::handle_addresses(const Result<IpAddresses>& addresses, std::uint16_t port) {
  if (is_draining_) return;
  if (!addresses.ok()) return handle_failure(get_message(addresses.status()));
  has_several_addresses_ = addresses->size() > 1;
  if (std::ranges::find_first_of(used_addresses_, *addresses) != used_addresses_.end()) return;
  if (!stream_.is_connecting()) return handlers_.on_unlisted();
  used_addresses_ = *addresses;
  start_connecting(port);
}

void Connection::start_connecting(std::uint16_t port) {
  start_setup_timer();
  stream_.start_connecting(order_addresses(address_, used_addresses_), port);
  if (has_several_addresses_) schedule_address_timeout();
}

void Connection::restart_connecting() {
  if (!is_closed_ && stream_.is_connecting() && !used_addresses_.empty())
    start_connecting(parse_address(address_)->port);
}

void Connection::start_draining() {
  is_draining_ = true;
  drain_timer_.schedule(make_deadline(kResponseTimeout), [this] {
    shared_from_this()->handle_failure("the host's IP address has changed");
  });
}

void Connection::schedule_address_timeout() {
  address_timer_.schedule(make_deadline(kAddressTimeout), [this] {
    if (stream_.skip_address()) schedule_address_timeout();
  });
}

void Connection::start_setup_timer() {
  setup_timer_.schedule(make_deadline(kSetupTimeout),
                        [this] { shared_from_this()->handle_failure("connection setup timeout"); });
}

void Connection::handle_established() {
  setup_timer_.cancel();
  configure_socket(stream_.get_descriptor());
  const AccessPolicy& policy = credentials_->policy;
  peer_ = read_principal(*SSL_get0_peer_certificate(stream_.get_session()));
  peer_.feature_level = get_agreed_feature_level(*stream_.get_session());
  credentials_->record_handshake(peer_);
  const auto default_role = policy.default_roles.find(peer_.name);
  if (peer_.role.empty() && default_role != policy.default_roles.end()) {
    peer_.role = default_role->second;
  }
  checked_revocation_count_ = 0;
  if (!is_client()) return;
  used_addresses_ = {stream_.get_endpoint().address()};
  Status status = check_server();
  status.Update(check_role(policy.may_serve, served_method_name_));
  if (!status.ok()) return handle_failure(get_message(status));
  if (policy.checks_server_name && !server_name_.empty() && peer_.name != server_name_) {
    return handle_failure(
        fmt::format("the peer is node {}, expected {}", peer_.name, server_name_));
  }
  has_address_failed_ = false;
  record_outcome();
  handlers_.on_established();
}

void Connection::record_outcome() const {
  if (has_several_addresses_ && stream_.has_endpoint())
    record_address_outcome(address_, stream_.get_endpoint().address(), has_address_failed_);
}

void Connection::skip_address(const std::string& reason) {
  if (!has_several_addresses_) return;
  has_address_failed_ = true;
  post_failure(reason);
}

void Connection::skip_unresponsive_address() {
  if (unanswered_send_time_ && Clock::now() - *unanswered_send_time_ >= kResponseTimeout)
    skip_address("the peer does not respond");
}

Status Connection::check_server() {
  RETURN_IF_ERROR(check_revocation());
  const bool is_established = !peer_.name.empty();
  return is_established ? check_feature_level("") : Status();
}

Status Connection::check_feature_level(std::string_view method_name) const {
  const std::uint32_t min_level = credentials_->min_peer_level;
  if (peer_.feature_level >= min_level) return {};
  return credentials_->policy.check_older_peer(peer_, method_name, min_level);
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

void Connection::handle_input(std::size_t byte_count) {
  unanswered_send_time_.reset();
  if (is_draining_) start_draining();  // Restarts the timer.
  const Status status =
      decoder_.consume_bytes(byte_count, [this](const FrameHeader& header, auto payload) {
        if (!is_closed_) handlers_.on_frame(header, payload);
      });
  if (decoder_.get_partial_call_id() != 0) progress_time_ = Clock::now();
  if (!status.ok()) handle_failure(get_message(status));
}

std::optional<Clock::time_point> Connection::find_progress_time(std::uint64_t max_call_id) const {
  const std::uint64_t call_id = decoder_.get_partial_call_id();
  if (call_id == 0 || call_id > max_call_id) return std::nullopt;
  return progress_time_;
}

void Connection::send_frame(std::string_view frame) {
  if (is_closed_) return;
  if (stream_.get_queued_byte_count() > kMaxQueuedBytes) return post_failure("send queue is full");
  if (const Status status = is_client() ? check_server() : Status(); !status.ok()) {
    return post_failure(get_message(status));
  }
  if (has_several_addresses_ && !unanswered_send_time_) unanswered_send_time_ = Clock::now();
  stream_.write_bytes(frame);
}

void Connection::close() {
  if (!is_closed_ && has_address_failed_) record_outcome();
  is_closed_ = true;
  lookup_.reset();
  lookup_timer_.cancel();
  address_timer_.cancel();
  drain_timer_.cancel();
  setup_timer_.cancel();
  stream_.close();
}

bool Connection::abort_handshake() {
  if (!peer_.name.empty() || is_closed_) return false;
  handle_failure("too many handshakes are in progress");
  return true;
}

void Connection::handle_failure(const std::string& reason) {
  if (is_closed_) return;
  close();
  handlers_.on_failure(describe_failure(reason));
}

// Adds what a host name resolved to, which may differ between machines.
std::string Connection::describe_failure(const std::string& reason) const {
  std::vector<std::string> texts;
  for (const auto& ip_address : used_addresses_) texts.push_back(ip_address.to_string());
  if (texts.empty() || parse_address(address_)->host == texts[0]) return reason;
  return fmt::format("{} (ip={})", reason, fmt::join(texts, ", "));
}

void Connection::post_failure(std::string reason) {
  get_loop().post_task(
      [self = shared_from_this(), reason = std::move(reason)] { self->handle_failure(reason); });
}

}  // namespace kestrel::rpc
