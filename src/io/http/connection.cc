#include "io/http/connection.h"

#include <simdjson.h>
#include <sys/socket.h>

#include "io/rpc/buffer_pool.h"

namespace kestrel::http {
namespace {

namespace beast_http = boost::beast::http;
using boost::system::error_code;
using InputBuffers = rpc::BufferPool<boost::beast::flat_buffer>;

constexpr std::size_t kHeaderReadBytes = 4 << 10;
constexpr std::size_t kBodyReadBytes = 64 << 10;
constexpr std::size_t kDrainReadBytes = 16 << 10;
// After this many reads without a key, a connection waits for its turn. The largest headers and a
// small body need fewer, unless they arrive in small segments.
constexpr int kMaxKeylessReadCount = 8;
// A client that shuts down its sending side still gets an answer that takes less than this.
constexpr auto kMinCancelledReadAge = std::chrono::milliseconds(100);
// A running loop stays under half of this.
constexpr auto kMaxPreviousSweepAge = std::chrono::seconds(2);

// RFC 9112 section 2.2: some clients send a CRLF after a body.
void skip_empty_lines(boost::beast::flat_buffer& input) {
  const std::string_view text(static_cast<const char*>(input.cdata().data()), input.size());
  input.consume(std::min(text.find_first_not_of("\r\n"), text.size()));
}

}  // namespace

const Request& Exchange::get_request() const { return connection_->get_request(); }

bool Exchange::is_abandoned() const { return connection_->is_abandoned(Clock::now()); }

bool Exchange::reserve_response_memory(std::size_t byte_count,
                                       const SharedObject& shared_object) const {
  return connection_->reserve_response_memory(byte_count, shared_object);
}

void Exchange::send_response(const Response& response) const {
  connection_->send_response(response);
}

void Exchange::set_cancel_handler(std::function<void()> cancel) const {
  connection_->set_cancel_handler(std::move(cancel));
}

void Connection::start() {
  shard_.connections.add_connection(shared_from_this());
  if (is_closed_) return;
  stream_->attach_listener(*shard_.loop, weak_from_this());
  begin_request();
}

void Connection::begin_request() {
  RequestParser& parser = parser_.emplace(request_);
  parser.header_limit(limits_.max_header_bytes);
  parser.body_limit(limits_.max_body_bytes);
  flow_ = {};
  header_bytes_ = 0;
  enter_phase(Phase::kIdle, has_slot() ? limits_.idle_timeout : limits_.header_timeout);
  parse_input();
  if (input_.size() == 0) InputBuffers::release_storage(input_);
}

void Connection::measure_input_delay() {
  const Clock::time_point now = Clock::now();
  last_input_age_ = stream_->get_input_age();
  const bool is_first_read = phase_ == Phase::kIdle && input_.size() == 0;
  input_delay_ = is_first_read ? last_input_age_
                               : input_delay_ + std::min(last_input_age_, now - last_read_at_);
  last_read_at_ = now;
  const bool follows_pause = now - shard_.previous_sweep_at > kMaxPreviousSweepAge;
  last_pause_start_ = follows_pause ? shard_.previous_sweep_at : Deadline::max();
  pause_start_ = is_first_read ? last_pause_start_ : std::min(pause_start_, last_pause_start_);
}

void Connection::parse_input() {
  if (!parser_) return;
  RequestParser& parser = *parser_;
  while (!parser.is_done()) {
    if (phase_ == Phase::kIdle) skip_empty_lines(input_);
    if (input_.size() == 0) return wait_for_input();
    if (phase_ == Phase::kIdle) enter_phase(Phase::kHeaders, limits_.header_timeout);
    error_code error;
    const std::size_t byte_count = parser.put(input_.cdata(), error);
    input_.consume(byte_count);
    // Beast applies its limit to each call.
    if (phase_ == Phase::kHeaders && (header_bytes_ += byte_count) > limits_.max_header_bytes)
      error = beast_http::error::header_limit;
    if (error == beast_http::error::need_more) {
      // Beast does not limit chunk extensions and trailers.
      if (input_.size() <= limits_.max_header_bytes) return wait_for_input();
      error = beast_http::error::header_limit;
    }
    if (error) return refuse_malformed_request(error);
    if (phase_ == Phase::kHeaders && parser.is_header_done() && !begin_body(parser)) return;
    // A chunked body's reservation grows with it.
    if (request_.body.size() > std::max(reserved_body_bytes_, limits_.small_body_bytes)) {
      classify_request(request_.body.size());
      if (!reserve_large_body(2 * request_.body.size())) return;
    }
  }
  keeps_alive_ = parser.keep_alive();
  submit_request();
}

void Connection::submit_request() {
  phase_ = Phase::kWaiting;
  deadline_ = Deadline::max();
  request_.received_at = Clock::now();
  // The last read may have included the start of a pipelined request.
  request_.arrived_at = last_read_at_ - std::exchange(input_delay_, last_input_age_);
  const bool holds_slot = has_slot();
  if (holds_slot || is_public() || flow_.request_class == RequestClass::kControl) {
    keeps_alive_ &= holds_slot;  // Without a slot, the idle timeout is shorter than clients expect.
    return shard_.admission->add_request(shared_from_this());
  }
  shard_.admission->add_refusal(shared_from_this());
}

void Connection::start_handler() {
  phase_ = Phase::kHandling;
  // The kernel reports only the age of the newest input, such as a pipelined request or a TLS
  // alert.
  const bool has_later_input = input_.size() > 0 || stream_->has_peer_closed();
  const Clock::time_point pause_start = std::exchange(pause_start_, last_pause_start_);
  if (has_later_input) request_.arrived_at = std::min(request_.arrived_at, pause_start);
  // Further pipelined requests may have waited in the client's buffer, where their age is unknown.
  keeps_alive_ &= request_.received_at - request_.arrived_at < kMaxWriteAge;
  shard_.handler->handle_request(Exchange(shared_from_this()));
}

void Connection::shed_request() {
  shard_.handler->record_shed_request(request_);
  send_response(make_error_response(429, "overloaded",
                                    has_slot()
                                        ? "the request was not admitted within its queue timeout"
                                        : "the limit of connections is reached"));
}

void Connection::evict() {
  if (phase_ != Phase::kWaiting && phase_ != Phase::kHandling) return close();
  keeps_alive_ = false;
  cancel_handler();
  shed_request();
}

void Connection::cancel_handler() {
  if (cancel_) std::exchange(cancel_, nullptr)();
}

void Connection::classify_request(std::size_t min_body_bytes) {
  request_.min_body_bytes = min_body_bytes;
  flow_ = shard_.handler->classify_request(request_);
  shard_.connections.assign_flow(*this, flow_);
}

bool Connection::begin_body(const RequestParser& parser) {
  enter_phase(Phase::kBody, limits_.body_timeout);
  if (const std::optional<Response> refusal = parser.check_fields()) {
    refuse_request(*refusal);
    return false;
  }
  const std::size_t body_bytes = parser.content_length().value_or(0);
  classify_request(body_bytes);
  if (!is_public()) keyless_read_count_ = 0;
  if (body_bytes > limits_.small_body_bytes && !reserve_large_body(body_bytes)) return false;
  // With this padding, simdjson parses the body without copying it.
  request_.body.reserve(body_bytes + simdjson::SIMDJSON_PADDING);
  if (parser.expects_continue() && !parser.is_done())
    stream_->write_bytes("HTTP/1.1 100 Continue\r\n\r\n");
  return true;
}

bool Connection::reserve_large_body(std::size_t byte_count) {
  std::optional<Response> refusal = shard_.handler->check_headers(request_);
  if (!refusal && is_public()) {
    refusal =
        make_error_response(413, "body_too_large",
                            fmt::format("the body of a request without a key exceeds {} bytes",
                                        limits_.small_body_bytes));
  } else if (!refusal) {
    body_reservation_.reset();
    body_reservation_ = shard_.memory.reserve_bytes(flow_, byte_count);
    reserved_body_bytes_ = byte_count;
    if (body_reservation_) return true;
    request_.received_at = Clock::now();
    shard_.handler->record_shed_request(request_);
    refusal = make_error_response(429, "overloaded", "too many large requests are in progress");
  }
  refuse_request(*refusal);
  return false;
}

void Connection::release_large_body() {
  body_reservation_.reset();
  reserved_body_bytes_ = 0;
  if (request_.body.capacity() > limits_.small_body_bytes) std::string().swap(request_.body);
}

bool Connection::reserve_response_memory(std::size_t byte_count,
                                         const SharedObject& shared_object) {
  if (is_closed_ || response_reservation_) return true;
  response_reservation_ = shard_.memory.reserve_bytes(flow_, byte_count, shared_object);
  if (!response_reservation_) return false;
  reserved_response_bytes_ = byte_count;
  shard_.admission->record_reservation(*this);
  return true;
}

void Connection::refuse_malformed_request(const error_code& error) {
  if (error == beast_http::error::body_limit) {
    refuse_request(make_error_response(
        413, "body_too_large", fmt::format("the body exceeds {} bytes", limits_.max_body_bytes)));
  } else if (error == beast_http::error::header_limit) {
    refuse_request(
        make_error_response(431, "headers_too_large",
                            fmt::format("the headers exceed {} bytes", limits_.max_header_bytes)));
  } else {
    refuse_request(
        make_error_response(400, "invalid_argument", "malformed HTTP: " + error.message()));
  }
}

void Connection::refuse_request(const Response& response) {
  keeps_alive_ = false;
  send_response(response);
}

void Connection::send_response(const Response& response) {
  if (is_closed_) return;
  cancel_ = nullptr;
  if (is_stream_broken_) return close();
  if (phase_ == Phase::kHandling) shard_.admission->finish_request(*this);
  release_large_body();
  enter_phase(Phase::kWriting, limits_.body_timeout);
  if (!parser_) return;
  keeps_alive_ &= shard_.allows_keep_alive;
  response_ = ResponseWriter(response, {.is_head = parser_->is_head(),
                                        .is_version_1_0 = parser_->is_version_1_0(),
                                        .keeps_alive = keeps_alive_,
                                        .request_id = request_.request_id});
  keeps_alive_ = response_.keeps_alive();
  if (is_public() || response_.has_body_source()) return queue_transfer();
  response_.write_part(*stream_);
}

void Connection::queue_transfer() {
  if (queued_at_) return;
  queued_at_ = Clock::now();
  shard_.transfers->add_connection(shared_from_this());
}

int Connection::continue_transfer() {
  const Clock::time_point now = Clock::now();
  const Clock::duration waited_time = now - std::exchange(queued_at_, {}).value_or(now);
  if (is_closed_) return keyless_read_count_;
  if (response_.is_finished()) {
    stream_->set_input_paused(false);
  } else if (!is_public() && !shard_.handler->can_continue_response(flow_)) {
    close();
  } else {
    deadline_ += waited_time;  // The timeout limits only the client's delays.
    response_.write_part(*stream_);
    // Sending now keeps the system call within the queue's time slice.
    if (stream_->send_output() && !stream_->has_unsent_output() && !response_.is_finished())
      queue_transfer();
  }
  return std::exchange(keyless_read_count_, 0);
}

void Connection::handle_output_sent() {
  if (phase_ != Phase::kWriting) return;
  if (!response_.is_finished()) return queue_transfer();
  response_reservation_.reset();
  reserved_response_bytes_ = 0;
  if (keeps_alive_) return begin_request();
  // Closing a socket with unread input resets the connection, and the client may lose the response.
  enter_phase(Phase::kDraining, limits_.header_timeout);
  stream_->end_output();
  wait_for_input();
}

bool Connection::is_abandoned(Clock::time_point now) const {
  return is_stream_broken_ ||
         (stream_->has_peer_closed() && now - request_.arrived_at >= kMinCancelledReadAge);
}

void Connection::check_timeout(Clock::time_point now) {
  if (is_closed_) return;
  if (is_read(flow_.request_class) && (is_waiting() || cancel_) && is_abandoned(now))
    return close();
  if (now < deadline_ || (queued_at_ && phase_ == Phase::kWriting)) return;
  if (phase_ != Phase::kHeaders && phase_ != Phase::kBody) return close();
  refuse_request(make_error_response(408, "request_timeout", "the request was sent too slowly"));
}

void Connection::close() {
  if (std::exchange(is_closed_, true)) return;
  const auto self = shared_from_this();
  cancel_handler();
  if (phase_ == Phase::kHandling) shard_.admission->finish_request(*this);
  release_large_body();
  response_reservation_.reset();
  // RFC 9112 section 9.8: close_notify tells a client that no response was cut off.
  if (stream_->send_output() && !stream_->has_unsent_output() && response_.is_finished())
    stream_->end_output();
  stream_->close();
  response_ = {};
  InputBuffers::release_storage(input_);
  shard_.connections.remove_connection(*this);
  --shard_.connection_count;
}

void Connection::close_if_idle() {
  char byte = 0;
  if (phase_ == Phase::kIdle && ::recv(stream_->get_descriptor(), &byte, 1, MSG_PEEK) <= 0) close();
}

void Connection::enter_phase(Phase phase, Clock::duration timeout) {
  phase_ = phase;
  deadline_ = make_deadline(timeout);
}

void Connection::wait_for_input() { has_input_ended_ ? close() : stream_->set_input_paused(false); }

std::span<char> Connection::get_input_space() {
  thread_local std::array<char, kDrainReadBytes> discarded_bytes;
  if (phase_ == Phase::kDraining) return discarded_bytes;
  measure_input_delay();
  InputBuffers::acquire_storage(input_);
  // Reading no further than the body's end keeps pipelined requests in the kernel's buffer.
  std::size_t byte_count = kHeaderReadBytes;
  if (phase_ == Phase::kBody && reserved_body_bytes_ > request_.body.size())
    byte_count =
        std::clamp(reserved_body_bytes_ - request_.body.size(), byte_count, kBodyReadBytes);
  const auto space = input_.prepare(byte_count);
  return {static_cast<char*>(space.data()), space.size()};
}

// Input is paused only once a pipelined request arrives, which saves two system calls per request.
void Connection::handle_input(std::size_t byte_count) {
  if (phase_ != Phase::kDraining) {
    input_.commit(byte_count);
    is_reading() ? parse_input() : stream_->set_input_paused(true);
    if (input_.size() == 0) InputBuffers::release_storage(input_);
  }
  if (!is_closed_ && is_public() && ++keyless_read_count_ >= kMaxKeylessReadCount) {
    stream_->set_input_paused(true);
    queue_transfer();
  }
}

void Connection::handle_failure(const std::string& /*reason*/) {
  if (is_evictable()) return close();
  // The handler keeps the request's data, so its memory stays reserved until it responds.
  is_stream_broken_ = true;
  stream_->close();
}

void Connection::handle_input_end() {
  has_input_ended_ = true;
  if (is_reading() || phase_ == Phase::kDraining) return close();
  shard_.loop->post_after(kMinCancelledReadAge, [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) self->check_timeout(Clock::now());
  });
}

}  // namespace kestrel::http
