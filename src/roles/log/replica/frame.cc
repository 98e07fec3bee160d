#include "roles/log/replica/frame.h"

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>

#include "base/bytes.h"

namespace kestrel::replica {
namespace {

constexpr std::uint32_t kVersion = 1;
constexpr std::uint64_t kReadAheadBytes = 256 << 10;
constexpr std::uint64_t kMaxPayloadBytes = 1 << 30;

struct FrameHeader {
  std::uint64_t checksum;  // Of the rest of the header and the payload.
  std::array<char, 4> magic;
  std::uint32_t version;
  std::uint64_t sequence;
  std::uint64_t payload_size;
};
static_assert(sizeof(FrameHeader) == 32);
constexpr std::size_t kMagicOffset = offsetof(FrameHeader, magic);

}  // namespace

std::uint64_t get_frame_size(std::uint64_t payload_size) {
  return sizeof(FrameHeader) + payload_size;
}

void append_frame(const FrameFormat& format, const Frame& frame, std::string& output) {
  KESTREL_CHECK(frame.payload.size() <= kMaxPayloadBytes, "size={}", frame.payload.size());
  FrameHeader header{0, {}, kVersion, frame.sequence, frame.payload.size()};
  format.magic.copy(header.magic.data(), header.magic.size());
  const std::size_t start = output.size();
  output.append(view_object_bytes(header)).append(frame.payload);
  header.checksum =
      compute_checksum(std::string_view(output).substr(start + kMagicOffset), format.checksum_seed);
  std::memcpy(&output[start], &header.checksum, sizeof(header.checksum));
}

Result<FrameReader> FrameReader::open(FileSystem& file_system, const Path& path, FrameFormat format,
                                      std::uint64_t offset) {
  FrameReader reader;
  ASSIGN_OR_RETURN(reader.file_, file_system.open_file(path, O_RDONLY));
  ASSIGN_OR_RETURN(reader.file_size_, reader.file_->get_size());
  reader.path_ = path;
  reader.format_ = format;
  reader.offset_ = offset;
  return reader;
}

Result<Frame> FrameReader::read_frame() {
  FrameHeader header{};
  ASSIGN_OR_RETURN(std::string_view bytes, peek_bytes(sizeof(header)));
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (view_array_bytes(header.magic) != format_.magic || header.payload_size > kMaxPayloadBytes) {
    return make_corruption_error("invalid frame header");
  }
  const std::uint64_t frame_size = get_frame_size(header.payload_size);
  ASSIGN_OR_RETURN(bytes, peek_bytes(frame_size));
  bytes = bytes.substr(0, frame_size);
  if (compute_checksum(bytes.substr(kMagicOffset), format_.checksum_seed) != header.checksum) {
    return make_corruption_error("checksum mismatch");
  }
  if (header.version != kVersion) {
    return make_error(StatusCode::kUnimplemented, "unknown format: path={} version={} expected={}",
                      path_, header.version, kVersion);
  }
  offset_ += frame_size;
  return Frame{header.sequence, bytes.substr(sizeof(header))};
}

Status FrameReader::skip_to_next_magic() {
  for (++offset_; !is_at_end();) {
    const Result<std::string_view> bytes = peek_bytes(sizeof(FrameHeader));
    if (!bytes.ok()) {
      offset_ = std::min(file_size_, offset_ + kReadAheadBytes);
      if (absl::IsDataLoss(bytes.status())) continue;
      return bytes.status();
    }
    const std::size_t magic_offset = bytes->find(format_.magic, kMagicOffset);
    if (magic_offset != std::string_view::npos) {
      offset_ += magic_offset - kMagicOffset;
      return {};
    }
    offset_ += bytes->size() - sizeof(FrameHeader) + 1;
  }
  return {};
}

Result<std::string_view> FrameReader::peek_bytes(std::uint64_t size) {
  if (offset_ + size > file_size_) return make_corruption_error("truncated frame");
  if (offset_ + size > buffer_offset_ + buffer_.size()) {
    buffer_offset_ = offset_;
    buffer_.resize(std::min(std::max(size, kReadAheadBytes), file_size_ - offset_));
    Status status = file_->read_at(offset_, buffer_.data(), buffer_.size());
    if (!status.ok()) {
      // A bad sector in the read-ahead range must not hide the frames before it.
      buffer_.resize(size);
      status = file_->read_at(offset_, buffer_.data(), size);
    }
    if (!status.ok()) {
      buffer_.clear();
      return status;
    }
  }
  return std::string_view(buffer_).substr(offset_ - buffer_offset_);
}

Status FrameReader::make_corruption_error(std::string_view reason) const {
  return make_error(StatusCode::kDataLoss, "{}: path={} offset={}", reason, path_, offset_);
}

}  // namespace kestrel::replica
