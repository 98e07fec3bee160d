#include "io/rpc/connection.h"

#include <netinet/tcp.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>

#include "io/rpc/address.h"
#include "io/rpc/method.h"

namespace kestrel::rpc {
namespace {

namespace asio = boost::asio;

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
      stream_(std::move(socket), *credentials_),
      resolver_(loop.get_io_context()),
      setup_timer_(loop) {}

void Connection::start_client(const std::string& address, FrameHandler on_frame,
                              FailureHandler on_failure) {
  set_handlers(std::move(on_frame), std::move(on_failure));
  const Result<Address> parsed = parse_address(address);
  if (!parsed.ok()) return post_failure(get_message(parsed.status()));
  const auto on_connected = [this](const auto&) {
    start_handshake(asio::ssl::stream_base::client);
  };
  const auto on_resolved = [this, on_connected](const auto& endpoints) {
    asio::async_connect(stream_.next_layer(), endpoints, continue_on_success(on_connected));
  };
  resolver_.async_resolve(parsed->host, std::to_string(parsed->port),
                          asio::ip::resolver_base::numeric_service,
                          continue_on_success(on_resolved));
}

void Connection::start_server(FrameHandler on_frame, FailureHandler on_failure) {
  set_handlers(std::move(on_frame), std::move(on_failure));
  start_handshake(asio::ssl::stream_base::server);
}

void Connection::set_handlers(FrameHandler on_frame, FailureHandler on_failure) {
  on_frame_ = std::move(on_frame);
  on_failure_ = std::move(on_failure);
  setup_timer_.schedule(make_deadline(kSetupTimeout),
                        [this] { shared_from_this()->report_failure("connection setup timeout"); });
}

void Connection::start_handshake(asio::ssl::stream_base::handshake_type type) {
  configure_socket(stream_.next_layer().native_handle());
  stream_.async_handshake(type, continue_on_success([this] {
                            setup_timer_.cancel();
                            read_frames();
                            write_frames();
                          }));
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
