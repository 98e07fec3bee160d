// The wire format: a little-endian FrameHeader followed by its payload.
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace kestrel::rpc {

struct FrameHeader {
  std::uint32_t payload_size;
  // The method ID in a request. The status code in a response, whose payload is the error message
  // unless the code is 0.
  std::uint32_t code;
  std::uint64_t call_id;
};

using FrameHandler = std::function<void(const FrameHeader& header, std::string_view payload)>;

std::string encode_frame(std::uint64_t call_id, std::uint32_t code,
                         const google::protobuf::MessageLite& message);
std::string encode_error_frame(std::uint64_t call_id, const Status& status);

// Splits a byte stream into frames.
class FrameDecoder {
 public:
  // Returns the non-empty buffer that the next read fills.
  std::span<char> get_free_space() { return std::span(buffer_).subspan(size_); }
  // Handles each frame that `byte_count` new bytes complete. An error ends the stream.
  Status consume_bytes(std::size_t byte_count, const FrameHandler& handle_frame);
  // Returns the call ID of the frame that has begun to arrive, or 0.
  std::uint64_t get_partial_call_id() const { return partial_call_id_; }

 private:
  static constexpr std::size_t kMinBufferBytes = 32 << 10;

  std::vector<char> buffer_ = std::vector<char>(kMinBufferBytes);
  std::size_t size_ = 0;
  std::uint64_t partial_call_id_ = 0;
};

}  // namespace kestrel::rpc
