// A sequence of blocks, each followed by its checksum, which is seeded with the block's offset.
#pragma once

#include "base/byte_source.h"
#include "base/bytes.h"
#include "base/file.h"
#include "index/simd/growing_array.h"

namespace kestrel::hot {

// A block is still in the CPU cache when its checksum is verified.
inline constexpr std::size_t kMaxBlockBytes = 1 << 20;

class BlockWriter {
 public:
  explicit BlockWriter(const File& file) : file_(file) {}

  Status write_bytes(std::string_view bytes) {
    for (std::size_t begin = 0; begin < bytes.size(); begin += kMaxBlockBytes) {
      const std::string_view block = bytes.substr(begin, kMaxBlockBytes);
      const std::uint64_t checksum = compute_checksum(block, offset_);
      RETURN_IF_ERROR(file_.write_at(offset_, block));
      RETURN_IF_ERROR(file_.write_at(offset_ + block.size(), view_object_bytes(checksum)));
      offset_ += block.size() + sizeof(checksum);
    }
    return {};
  }

  // Releases the pages of `array` as it writes them.
  template <typename T>
  Status move_array(simd::GrowingArray<T>& array) {
    constexpr std::size_t kBytesPerRelease = 16 * kMaxBlockBytes;
    RETURN_IF_ERROR(write_bytes(view_object_bytes<std::uint64_t>(array.size())));
    const std::string_view bytes = view_array_bytes(array);
    for (std::size_t begin = 0; begin < bytes.size(); begin += kBytesPerRelease) {
      const std::string_view part = bytes.substr(begin, kBytesPerRelease);
      RETURN_IF_ERROR(write_bytes(part));
      simd::release_pages(reinterpret_cast<char*>(array.data()) + begin, part.size());
    }
    return {};
  }

 private:
  const File& file_;
  std::uint64_t offset_ = 0;
};

class BlockReader {
 public:
  explicit BlockReader(const ByteSource& source) : source_(source) {}

  // Reads the start of the next block unverified. The next read_bytes must get the same buffer.
  Status read_prefix(void* buffer, std::size_t size) {
    prefix_size_ = size;
    return source_.read_next(buffer, size);
  }

  Status read_bytes(void* buffer, std::size_t size) {
    for (std::size_t begin = 0; begin < size; begin += kMaxBlockBytes) {
      char* block = static_cast<char*>(buffer) + begin;
      const std::size_t block_size = std::min(size - begin, kMaxBlockBytes);
      const std::size_t prefix_size = std::exchange(prefix_size_, 0);
      std::uint64_t expected = 0;
      RETURN_IF_ERROR(source_.read_next(block + prefix_size, block_size - prefix_size));
      RETURN_IF_ERROR(source_.read_next(&expected, sizeof(expected)));
      const std::uint64_t actual = compute_checksum({block, block_size}, offset_);
      if (actual != expected) {
        return make_corruption_error(
            fmt::format("checksum mismatch: expected={:#x} actual={:#x}", expected, actual));
      }
      offset_ += block_size + sizeof(expected);
    }
    return {};
  }

  template <typename T>
  Status read_array(simd::GrowingArray<T>& array) {
    RETURN_IF_ERROR(read_array_size(array));
    return read_bytes(array.data(), array.size() * sizeof(T));
  }

  // Like read_array, but discards the elements after verifying them.
  template <typename T>
  Status skip_array(simd::GrowingArray<T>& array) {
    RETURN_IF_ERROR(read_array_size(array));
    std::string block;
    for (std::size_t size = array.size() * sizeof(T); size > 0; size -= block.size()) {
      block.resize(std::min(size, kMaxBlockBytes));
      RETURN_IF_ERROR(read_bytes(block.data(), block.size()));
    }
    return {};
  }

  Status verify_end_of_file() const {
    return source_.size_bytes == offset_ ? Status()
                                         : make_corruption_error("unexpected trailing bytes");
  }

  Status make_corruption_error(std::string_view reason) const {
    return make_error(StatusCode::kDataLoss, "hot snapshot {} at offset={}: {}", source_.name,
                      offset_, reason);
  }

 private:
  template <typename T>
  Status read_array_size(simd::GrowingArray<T>& array) {
    std::uint64_t size = 0;
    RETURN_IF_ERROR(read_bytes(&size, sizeof(size)));
    if (size > array.capacity()) {
      return make_corruption_error(
          fmt::format("array size={} exceeds capacity={}", size, array.capacity()));
    }
    array.resize(size);
    return {};
  }

  const ByteSource& source_;
  std::uint64_t offset_ = 0;
  std::size_t prefix_size_ = 0;
};

}  // namespace kestrel::hot
