#include "io/http/connection.h"

#include <absl/time/time.h>
#include <fmt/compile.h>
#include <simdjson.h>
#include <boost/beast/http/status.hpp>

#include "io/rpc/buffer_pool.h"

namespace kestrel::http {
namespace {

namespace beast_http = boost::beast::http;
using boost::system::error_code;
using InputBuffers = rpc::BufferPool<boost::beast::flat_buffer>;
using namespace std::string_view_literals;

constexpr std::size_t kHeaderReadBytes = 4 << 10;
constexpr std::size_t kBodyReadBytes = 64 << 10;
// A client that shuts down its sending side still gets an answer that takes less than this.
constexpr auto kMinCancelledReadAge = std::chrono::milliseconds(100);

const std::string& get_date_header() {
  thread_local std::time_t formatted_time = 0;
  thread_local std::string header;
  if (const std::time_t now = std::time(nullptr); now != std::exchange(formatted_time, now)) {
    header = absl::FormatTime("Date: %a, %d %b %Y %H:%M:%S GMT\r\n", absl::FromTimeT(now),
                              absl::UTCTimeZone());
  }
  return header;
}

// RFC 9112 section 2.2: some clients send a CRLF after a body.
void skip_empty_lines(boost::beast::flat_buffer& input) {
  const std::string_view text(static_cast<const char*>(input.cdata().data()), input.size());
  input.consume(std::min(text.find_first_not_of("\r\n"), text.size()));
}

}  // namespace

const Request& Exchange::get_request() const { return connection_->get_request(); }

void Exchange::send_response(const Response& response) const {
  connection_->send_response(response);
}

void Exchange::set_cancel_handler(std::function<void()> cancel) const {
  connection_->set_cancel_handler(std::move(cancel));
}

Connection::Connection(DetachedConnection detached, Shard& shard, SharedResources& resources)
    : stream_(std::move(detached.stream)),
      number_(detached.number),
      shard_(shard),
      resources_(resources),
      limits_(resources.limits),
      has_slot_(detached.has_slot) {}

void Connection::start() {
  has_slot_ = shard_.connections.add_connection(shared_from_this(), has_slot_);
  stream_->attach_listener(*shard_.loop, weak_from_this());
  begin_request();
}

void Connection::begin_request() {
  RequestParser& parser = parser_.emplace(request_);
  parser.header_limit(limits_.max_header_bytes);
  parser.body_limit(limits_.max_body_bytes);
  enter_phase(Phase::kIdle, has_slot_ ? limits_.idle_timeout : limits_.header_timeout);
  parse_input();
}

void Connection::leave_loop() {
  is_closed_ = true;
  stream_->detach_listener();
  shard_.connections.remove_connection(*this, /*keeps_slot=*/true);
  shard_.loop->defer([self = shared_from_this(), start = resources_.start_connection] {
    start({std::move(self->stream_), self->number_, /*has_slot=*/true});
  });
}

void Connection::parse_input() {
  if (!parser_) return;
  RequestParser& parser = *parser_;
  while (!parser.is_done()) {
    if (phase_ == Phase::kIdle) skip_empty_lines(input_);
    if (input_.size() == 0) return wait_for_input();
    if (phase_ == Phase::kIdle) enter_phase(Phase::kHeaders, limits_.header_timeout);
    error_code error;
    input_.consume(parser.put(input_.cdata(), error));
    if (error == beast_http::error::need_more) {
      // Beast does not limit chunk extensions and trailers.
      if (input_.size() <= limits_.max_header_bytes) return wait_for_input();
      error = beast_http::error::header_limit;
    }
    if (error) return refuse_malformed_request(error);
    if (phase_ == Phase::kHeaders && parser.is_header_done() && !begin_body(parser)) return;
    const bool is_large_chunked_body =
        reserved_body_bytes_ == 0 && request_.body.size() > limits_.small_body_bytes;
    if (is_large_chunked_body && !reserve_large_body(limits_.max_body_bytes)) return;
  }
  keeps_alive_ = parser.keep_alive();
  submit_request();
}

void Connection::submit_request() {
  phase_ = Phase::kWaiting;
  deadline_ = Deadline::max();
  const Clock::time_point previous_time = std::exchange(request_.received_at, Clock::now());
  if (previous_time != Clock::time_point()) {
    shard_.pacer.record_request(request_.received_at - previous_time,
                                shard_.admission->has_request_in_progress());
  }
  if (has_slot_ || flow_.request_class == RequestClass::kPublic ||
      flow_.request_class == RequestClass::kControl) {
    keeps_alive_ &= has_slot_;  // Without a slot, the idle timeout is shorter than clients expect.
    return shard_.admission->add_request(shared_from_this());
  }
  shard_.admission->add_refusal(shared_from_this());
}

void Connection::start_handler() {
  phase_ = Phase::kHandling;
  shard_.handler->handle_request(Exchange(shared_from_this()));
}

void Connection::shed_request() {
  shard_.handler->record_shed_request(request_);
  send_response(make_error_response(
      429, "overloaded",
      has_slot_ ? "the request was not admitted within its queue timeout"
                : fmt::format("the limit of {} connections is reached", limits_.max_connections)));
}

void Connection::evict() {
  if (phase_ != Phase::kWaiting && phase_ != Phase::kHandling) return close();
  has_slot_ = keeps_alive_ = false;
  cancel_handler();
  shed_request();
}

void Connection::cancel_handler() {
  if (cancel_) std::exchange(cancel_, nullptr)();
}

bool Connection::begin_body(const RequestParser& parser) {
  enter_phase(Phase::kBody, limits_.body_timeout);
  if (parser.has_content_coding()) {
    Response response = make_error_response(415, "unsupported_encoding",
                                            "Content-Encoding: send the body uncompressed");
    response.headers = "Accept-Encoding: identity\r\n";
    refuse_request(response);
    return false;
  }
  flow_ = shard_.handler->classify_request(request_);
  has_slot_ = shard_.connections.assign_flow(*this, flow_);
  const std::size_t body_bytes = parser.content_length().value_or(0);
  if (body_bytes > limits_.small_body_bytes && !reserve_large_body(body_bytes)) return false;
  // With this padding, simdjson parses the body without copying it.
  request_.body.reserve(body_bytes + simdjson::SIMDJSON_PADDING);
  if (parser.expects_continue() && !parser.is_done())
    stream_->write_bytes("HTTP/1.1 100 Continue\r\n\r\n");
  return true;
}

bool Connection::reserve_large_body(std::size_t byte_count) {
  std::optional<Response> refusal = shard_.handler->check_headers(request_);
  if (!refusal) {
    reserved_body_bytes_ = byte_count;
    if ((get_large_body_bytes() += byte_count) <= limits_.max_large_body_total_bytes) return true;
    refusal = make_error_response(429, "overloaded", "too many large requests are in progress");
  }
  refuse_request(*refusal);
  return false;
}

std::atomic<std::size_t>& Connection::get_large_body_bytes() const {
  return resources_.large_body_bytes[static_cast<std::size_t>(flow_.request_class)];
}

void Connection::release_large_body() {
  if (reserved_body_bytes_ == 0) return;
  get_large_body_bytes() -= std::exchange(reserved_body_bytes_, 0);
  std::string().swap(request_.body);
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
  if (phase_ == Phase::kHandling) shard_.admission->finish_request(*this);
  release_large_body();
  const std::string_view reason = obsolete_reason(static_cast<beast_http::status>(response.status));
  fmt::memory_buffer head;
  fmt::format_to(fmt::appender(head),
                 FMT_COMPILE("HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n{}{}"),
                 response.status, reason, response.content_type, response.body.size(),
                 response.headers, get_date_header());
  if (!keeps_alive_) {
    head.append("Connection: close\r\n"sv);
  } else if (parser_ && parser_->is_version_1_0()) {
    head.append("Connection: keep-alive\r\n"sv);
  }
  head.append("\r\n"sv);
  stream_->write_bytes({head.data(), head.size()});
  if (!parser_ || !parser_->is_head()) stream_->write_bytes(response.body);
  enter_phase(Phase::kWriting, limits_.body_timeout);
}

void Connection::handle_output_sent() {
  if (phase_ != Phase::kWriting) return;
  if (keeps_alive_) {
    const bool can_move = has_slot_ && input_.size() == 0 && !has_input_ended_;
    return can_move && resources_.select_loop(number_) != shard_.index ? leave_loop()
                                                                       : begin_request();
  }
  // Closing a socket with unread input resets the connection, and the client may lose the response.
  enter_phase(Phase::kDraining, limits_.header_timeout);
  stream_->end_output();
  wait_for_input();
}

void Connection::check_timeout(Clock::time_point now) {
  if (is_closed_) return;
  if (flow_.request_class == RequestClass::kRead && (is_waiting() || cancel_) &&
      stream_->has_peer_closed() && now - request_.received_at >= kMinCancelledReadAge) {
    return close();
  }
  if (now < deadline_) return;
  if (phase_ != Phase::kHeaders && phase_ != Phase::kBody) return close();
  refuse_request(make_error_response(408, "request_timeout", "the request was sent too slowly"));
}

void Connection::close() {
  if (std::exchange(is_closed_, true)) return;
  const auto self = shared_from_this();
  cancel_handler();
  if (phase_ == Phase::kHandling) shard_.admission->finish_request(*this);
  release_large_body();
  stream_->send_output();
  stream_->close();
  shard_.connections.remove_connection(*this, /*keeps_slot=*/false);
}

void Connection::enter_phase(Phase phase, Clock::duration timeout) {
  phase_ = phase;
  deadline_ = make_deadline(timeout);
}

void Connection::wait_for_input() { has_input_ended_ ? close() : stream_->set_input_paused(false); }

std::span<char> Connection::get_input_space() {
  InputBuffers::acquire_storage(input_);
  const auto space = input_.prepare(phase_ == Phase::kBody ? kBodyReadBytes : kHeaderReadBytes);
  return {static_cast<char*>(space.data()), space.size()};
}

// Input is paused only once a pipelined request arrives, which saves two system calls per request.
void Connection::handle_input(std::size_t byte_count) {
  if (phase_ == Phase::kDraining) return;
  input_.commit(byte_count);
  is_reading() ? parse_input() : stream_->set_input_paused(true);
  if (input_.size() == 0) InputBuffers::release_storage(input_);
}

void Connection::handle_input_end() {
  has_input_ended_ = true;
  if (is_reading() || phase_ == Phase::kDraining) close();
}

}  // namespace kestrel::http
