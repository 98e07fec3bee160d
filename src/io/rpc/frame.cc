#include "io/rpc/frame.h"

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "io/rpc/method.h"

namespace kestrel::rpc {

std::string encode_frame(std::uint64_t call_id, std::uint32_t code,
                         const google::protobuf::MessageLite& message) {
  const FrameHeader header{static_cast<std::uint32_t>(message.ByteSizeLong()), code, call_id};
  std::string frame(sizeof(header) + header.payload_size, '\0');
  std::memcpy(frame.data(), &header, sizeof(header));
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<std::uint8_t*>(frame.data() + sizeof(header)));
  return frame;
}

std::string encode_error_frame(std::uint64_t call_id, const Status& status) {
  const FrameHeader header{static_cast<std::uint32_t>(status.message().size()),
                           static_cast<std::uint32_t>(status.code()), call_id};
  return std::string(view_object_bytes(header)) + get_message(status);
}

Status FrameDecoder::consume_bytes(std::size_t byte_count, const FrameHandler& handle_frame) {
  size_ += byte_count;
  partial_call_id_ = 0;
  std::size_t offset = 0;
  std::size_t required_bytes = kMinBufferBytes;
  while (size_ - offset >= sizeof(FrameHeader)) {
    FrameHeader header;
    std::memcpy(&header, buffer_.data() + offset, sizeof(header));
    if (header.payload_size > kMaxMessageBytes) {
      return make_error(StatusCode::kInvalidArgument, "payload_size={} exceeds limit={}",
                        header.payload_size, kMaxMessageBytes);
    }
    const std::size_t frame_size = sizeof(header) + header.payload_size;
    if (size_ - offset < frame_size) {
      required_bytes = std::max(required_bytes, frame_size);
      partial_call_id_ = header.call_id;
      break;
    }
    handle_frame(header, {buffer_.data() + offset + sizeof(header), header.payload_size});
    offset += frame_size;
  }
  size_ -= offset;
  if (offset > 0) std::memmove(buffer_.data(), buffer_.data() + offset, size_);
  buffer_.resize(required_bytes);
  buffer_.shrink_to_fit();
  return {};
}

}  // namespace kestrel::rpc
