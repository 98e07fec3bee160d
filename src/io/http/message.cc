#include "io/http/message.h"

#include "io/http/json_writer.h"

namespace kestrel::http {

BodySource make_body_source(std::shared_ptr<const std::string> body) {
  const std::size_t byte_count = body->size();
  return {[body = std::move(body), offset = std::size_t{0}](std::string& output) mutable {
            output.append(*body, offset, kResponsePartBytes);
            return (offset += kResponsePartBytes) < body->size();
          },
          byte_count};
}

Response make_error_response(int status, std::string_view code, std::string_view message) {
  JsonWriter writer;
  writer.begin_object().add_key("error").begin_object();
  writer.add_key("code").add_string(code).add_key("message").add_string(message);
  writer.end_object().end_object();
  return {.status = status,
          .body = writer.take_text(),
          .headers = status == 429 ? "Retry-After: 1\r\n" : ""};
}

Clock::time_point get_timeout_start(const Request& request, Clock::duration timeout) {
  constexpr std::chrono::milliseconds kMaxKernelTick{10};  // The resolution of arrived_at.
  const Clock::duration delay = request.received_at - request.arrived_at;
  if (delay <= kMaxKernelTick || delay >= timeout) return request.received_at;
  return request.received_at - std::min(delay, timeout / 2);
}

}  // namespace kestrel::http
