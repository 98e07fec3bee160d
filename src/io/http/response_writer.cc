#include "io/http/response_writer.h"

#include <absl/time/time.h>
#include <fmt/compile.h>
#include <boost/beast/http/status.hpp>

#include "io/rpc/buffer_pool.h"

namespace kestrel::http {
namespace {

using Buffers = rpc::BufferPool<std::string>;
using namespace std::string_view_literals;

const std::string& get_date_header() {
  thread_local std::time_t formatted_time = 0;
  thread_local std::string header;
  if (const std::time_t now = std::time(nullptr); now != std::exchange(formatted_time, now)) {
    header = absl::FormatTime("Date: %a, %d %b %Y %H:%M:%S GMT\r\n", absl::FromTimeT(now),
                              absl::UTCTimeZone());
  }
  return header;
}

}  // namespace

ResponseWriter::ResponseWriter(const Response& response, Options options)
    : keeps_alive_(options.keeps_alive) {
  const auto status = static_cast<boost::beast::http::status>(response.status);
  const bool has_content = status != boost::beast::http::status::not_modified;
  const std::optional<std::size_t> byte_count =
      response.source.append_part ? response.source.byte_count : response.body.size();
  fmt::memory_buffer head;
  fmt::format_to(fmt::appender(head), FMT_COMPILE("HTTP/1.1 {} {}\r\n{}{}X-Request-Id: {}\r\n"),
                 response.status, std::string_view(obsolete_reason(status)), response.headers,
                 get_date_header(), options.request_id);
  if (has_content) {
    fmt::format_to(fmt::appender(head), FMT_COMPILE("Content-Type: {}\r\n"), response.content_type);
    if (byte_count) {
      fmt::format_to(fmt::appender(head), FMT_COMPILE("Content-Length: {}\r\n"), *byte_count);
    } else if (options.is_version_1_0) {
      keeps_alive_ = false;
    } else {
      is_chunked_ = true;
      head.append("Transfer-Encoding: chunked\r\n"sv);
    }
  }
  if (!keeps_alive_) {
    head.append("Connection: close\r\n"sv);
  } else if (options.is_version_1_0) {
    head.append("Connection: keep-alive\r\n"sv);
  }
  Buffers::acquire_storage(text_);
  text_.append(head.data(), head.size()).append("\r\n");
  if (options.is_head || !has_content) return;
  if (response.body.size() > 2 * kResponsePartBytes) {
    append_part_ = make_body_source(std::make_shared<std::string>(response.body)).append_part;
  } else {
    append_part_ = response.source.append_part;
    text_ += response.body;
  }
}

void ResponseWriter::write_part(rpc::Stream& stream) {
  stream.write_bytes(text_);
  if (append_part_) {
    text_.clear();
    Buffers::acquire_storage(text_);
    if (!append_part_(text_)) append_part_ = nullptr;
    if (is_chunked_ && !text_.empty()) {
      stream.write_bytes(fmt::format("{:x}\r\n", text_.size()));
      text_ += "\r\n";
    }
    if (is_chunked_ && !append_part_) text_ += "0\r\n\r\n";
    stream.write_bytes(text_);
  }
  Buffers::release_storage(text_);
}

}  // namespace kestrel::http
