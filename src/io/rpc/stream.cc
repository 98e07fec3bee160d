#include "io/rpc/stream.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <system_error>

#include "io/rpc/buffer_pool.h"

namespace kestrel::rpc {
namespace {

// These two bound the time for which one connection delays the others.
constexpr int kMaxReceivesPerEvent = 16;
constexpr int kMaxSendsPerEvent = 16;
constexpr std::size_t kMaxSendBytes = 64 << 10;

using Buffers = BufferPool<std::string>;

}  // namespace

TlsSession create_tls_session(SSL_CTX* context) {
  TlsSession session(SSL_new(context));
  KESTREL_CHECK(session != nullptr, "no memory for a TLS session");
  return session;
}

Stream::Stream(Descriptor socket, TlsSession session)
    : socket_(std::move(socket)),
      session_(std::move(session)),
      phase_(session_ ? Phase::kHandshaking : Phase::kEstablished) {
  configure_socket();
  if (!session_) return;
  configure_session();
  SSL_set_accept_state(session_.get());
}

Stream::Stream(TlsSession session) : session_(std::move(session)), phase_(Phase::kConnecting) {
  if (!session_) return;
  configure_session();
  SSL_set_connect_state(session_.get());
}

// OpenSSL reads the socket through receive_bytes(), and writes to `wire_output_`.
BIO_METHOD* Stream::create_bio_method() {
  BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "stream");
  BIO_meth_set_read(method, [](BIO* bio, char* data, int size) {
    const int byte_count = static_cast<Stream*>(BIO_get_data(bio))
                               ->receive_bytes({data, static_cast<std::size_t>(size)});
    BIO_clear_retry_flags(bio);
    if (byte_count > 0) return byte_count;
    BIO_set_retry_read(bio);
    return -1;
  });
  BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
    static_cast<Stream*>(BIO_get_data(bio))->wire_output_.append(data, size);
    return size;
  });
  BIO_meth_set_ctrl(
      method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
  return method;
}

void Stream::configure_session() {
  static const BIO_METHOD* const method = create_bio_method();
  BIO* bio = BIO_new(method);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  SSL_set_read_ahead(session_.get(), 1);
  SSL_set_mode(session_.get(), SSL_MODE_RELEASE_BUFFERS);
}

void Stream::configure_socket() {
  const int is_enabled = 1;
  ::setsockopt(get_descriptor(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
}

void Stream::attach_listener(EventLoop& loop, std::weak_ptr<Listener> listener) {
  loop_ = &loop;
  listener_ = std::move(listener);
  if (!socket_.is_open()) return;
  watch_socket();
  defer_event();  // Epoll does not report the input that TLS has buffered.
}

void Stream::start_connecting(const IpAddresses& addresses, std::uint16_t port) {
  watch_.reset();
  endpoints_.clear();
  for (const auto& address : addresses) endpoints_.emplace_back(address, port);
  connect_socket();
  defer_event();  // Reports a failure.
}

void Stream::detach_listener() {
  loop_ = nullptr;
  watch_.reset();
  if (deferred_list_) (*std::exchange(deferred_list_, nullptr))[deferred_index_] = nullptr;
}

void Stream::close() {
  detach_listener();
  socket_ = {};
  Buffers::release_storage(output_);
  Buffers::release_storage(wire_output_);
  output_offset_ = wire_offset_ = 0;
}

void Stream::watch_socket() {
  watch_.emplace(*loop_, get_descriptor(),
                 phase_ == Phase::kConnecting ? EPOLLOUT : EPOLLIN | EPOLLRDHUP,
                 [this](std::uint32_t events) { handle_events(events); });
}

void Stream::update_watch() {
  if (!watch_ || phase_ == Phase::kConnecting) return;
  std::uint32_t events = 0;
  if (!is_input_paused_ && !has_input_ended_) events |= EPOLLIN;
  if (!has_peer_closed_) events |= EPOLLRDHUP;
  if (!wire_output_.empty()) events |= EPOLLOUT;
  watch_->set_events(events);
}

void Stream::set_input_paused(bool is_paused) {
  if (std::exchange(is_input_paused_, is_paused) != is_paused) update_watch();
}

Clock::duration Stream::get_input_age() const {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::milliseconds(info.tcpi_last_data_recv);
}

void Stream::write_bytes(std::string_view bytes) {
  Buffers::acquire_storage(output_);
  output_ += bytes;
  has_unreported_output_ = true;
  defer_event();
}

void Stream::end_output() {
  if (session_ && failure_.empty()) SSL_shutdown(session_.get());
  send_output();
  ::shutdown(get_descriptor(), SHUT_WR);
}

void Stream::defer_event() {
  if (!is_attached() || deferred_list_) return;
  thread_local std::shared_ptr<DeferredList> open_list;
  if (!open_list) {
    open_list = std::make_shared<DeferredList>();
    loop_->defer([] {
      const std::shared_ptr<DeferredList> list = std::exchange(open_list, nullptr);
      for (Stream* stream : *list) {
        if (stream == nullptr) continue;
        stream->deferred_list_ = nullptr;
        stream->handle_events(0);
      }
    });
  }
  deferred_list_ = open_list;
  deferred_index_ = open_list->size();
  open_list->push_back(this);
}

void Stream::handle_events(std::uint32_t events) {
  const std::shared_ptr<Listener> listener = listener_.lock();
  if (!listener) return;
  if (phase_ == Phase::kConnecting && events != 0) {
    finish_connecting();
    events = 0;
  }
  has_peer_closed_ |= (events & EPOLLRDHUP) != 0;
  const bool is_broken = (events & (EPOLLERR | EPOLLHUP)) != 0;
  const bool had_input_ended = has_input_ended_;
  if (is_broken && (is_input_paused_ || had_input_ended)) record_failure(ECONNRESET);
  remaining_receive_count_ = is_broken || (events & EPOLLIN) != 0 ? kMaxReceivesPerEvent : 0;
  if (phase_ == Phase::kHandshaking) advance_handshake(*listener);
  if (phase_ == Phase::kEstablished && !had_input_ended) read_input(*listener);
  if (is_attached() && has_input_ended_ && !had_input_ended && failure_.empty())
    listener->handle_input_end();
  // A deferred flush also carries what later events of this iteration write.
  if (is_attached() && (!deferred_list_ || !failure_.empty())) flush_output(*listener);
}

// After a failed handshake, this sends its alert.
void Stream::flush_output(Listener& listener) {
  if (!send_output()) return listener.handle_failure(failure_);
  update_watch();
  if (!has_unsent_output() && std::exchange(has_unreported_output_, false))
    listener.handle_output_sent();
}

bool Stream::send_output() {
  for (int send_count = 0; socket_.is_open(); ++send_count) {
    if (wire_output_.empty() && phase_ == Phase::kEstablished && failure_.empty()) {
      const auto part = std::string_view(output_).substr(output_offset_, kMaxSendBytes);
      output_offset_ += part.size();
      if (!part.empty()) Buffers::acquire_storage(wire_output_);
      if (!session_) {
        wire_output_ = part;
      } else if (!part.empty()) {
        ERR_clear_error();
        if (SSL_write(session_.get(), part.data(), part.size()) <= 0) record_failure(EPROTO);
      }
    }
    if (wire_output_.empty() || send_count == kMaxSendsPerEvent) break;
    const ssize_t byte_count = ::send(get_descriptor(), wire_output_.data() + wire_offset_,
                                      wire_output_.size() - wire_offset_, MSG_NOSIGNAL);
    if (byte_count < 0 && errno != EAGAIN) record_failure(errno);
    if (byte_count < 0 || (wire_offset_ += byte_count) < wire_output_.size()) break;
    wire_offset_ = 0;
    get_queued_byte_count() > 0 ? wire_output_.clear() : Buffers::release_storage(wire_output_);
  }
  if (output_offset_ > output_.size() / 2) output_.erase(0, std::exchange(output_offset_, 0));
  if (output_.empty()) Buffers::release_storage(output_);
  return failure_.empty();
}

void Stream::connect_socket() {
  for (int error_number = EDESTADDRREQ;; endpoints_.erase(endpoints_.begin())) {
    if (endpoints_.empty()) return record_failure(error_number);
    const Endpoint& endpoint = endpoints_.front();
    socket_ = Descriptor(
        ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (socket_.is_open() && (::connect(get_descriptor(), endpoint.data(), endpoint.size()) == 0 ||
                              errno == EINPROGRESS)) {
      return watch_socket();
    }
    error_number = errno;
  }
}

void Stream::finish_connecting() {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  ::getsockopt(get_descriptor(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number == 0) {
    configure_socket();
    phase_ = Phase::kHandshaking;
    return update_watch();
  }
  if (!skip_address()) record_failure(error_number);
}

bool Stream::skip_address() {
  if (phase_ != Phase::kConnecting || endpoints_.size() <= 1) return false;
  watch_.reset();
  endpoints_.erase(endpoints_.begin());
  connect_socket();
  defer_event();  // Reports a failure.
  return true;
}

void Stream::advance_handshake(Listener& listener) {
  if (session_) {
    ERR_clear_error();
    const int result = SSL_do_handshake(session_.get());
    if (result != 1) return check_tls_result(result);
  }
  phase_ = Phase::kEstablished;
  listener.handle_established();
}

void Stream::read_input(Listener& listener) {
  const auto has_buffered_input = [this] { return session_ && SSL_has_pending(session_.get()); };
  while (is_attached() && failure_.empty() &&
         ((remaining_receive_count_ > 0 && !is_input_paused_) || has_buffered_input())) {
    const std::span<char> space = listener.get_input_space();
    const std::size_t byte_count = session_ ? decrypt_bytes(space) : receive_bytes(space);
    if (byte_count == 0) return;
    listener.handle_input(byte_count);
  }
}

std::size_t Stream::receive_bytes(std::span<char> space) {
  if (remaining_receive_count_ == 0 || is_input_paused_) return 0;
  const ssize_t byte_count = ::recv(get_descriptor(), space.data(), space.size(), 0);
  remaining_receive_count_ = byte_count == std::ssize(space) ? remaining_receive_count_ - 1 : 0;
  if (byte_count == 0) has_input_ended_ = has_peer_closed_ = true;
  if (byte_count < 0 && errno != EAGAIN) record_failure(errno);
  return std::max<ssize_t>(byte_count, 0);
}

std::size_t Stream::decrypt_bytes(std::span<char> space) {
  ERR_clear_error();
  const int result = SSL_read(session_.get(), space.data(), space.size());
  if (result <= 0) check_tls_result(result);
  return std::max(result, 0);
}

void Stream::check_tls_result(int result) {
  const int state = SSL_get_error(session_.get(), result);
  if (state == SSL_ERROR_ZERO_RETURN) {
    has_input_ended_ = has_peer_closed_ = true;
  } else if (state != SSL_ERROR_WANT_READ && failure_.empty()) {
    const char* reason = ERR_reason_error_string(ERR_get_error());
    failure_ = reason != nullptr ? reason : "unknown TLS error";
  }
}

void Stream::record_failure(int error_number) {
  if (failure_.empty()) failure_ = std::generic_category().message(error_number);
}

}  // namespace kestrel::rpc
