// The checksummed frame that every file of a replica consists of. See docs/formats/log-segment.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "roles/log/replica/file_system.h"

namespace kestrel::replica {

struct FrameFormat {
  std::string_view magic;  // Four characters.
  std::uint64_t checksum_seed = 0;
};

struct Frame {
  std::uint64_t sequence = 0;
  // Valid until the next call to the reader.
  std::string_view payload;
};

std::uint64_t get_frame_size(std::uint64_t payload_size);
void append_frame(const FrameFormat& format, const Frame& frame, std::string& output);

// Reads the frames that a file held when it was opened. Not thread-safe.
class FrameReader {
 public:
  static Result<FrameReader> open(FileSystem& file_system, const Path& path, FrameFormat format,
                                  std::uint64_t offset = 0);

  // Returns kDataLoss, without advancing, unless a valid frame starts at the current offset.
  // Returns kUnimplemented for a valid frame of an unknown version, and an I/O error unchanged:
  // it says nothing about the stored bytes.
  Result<Frame> read_frame();
  // Advances to the next offset that has the format's magic number, or to the end of the file.
  // After an I/O error it has advanced past the unreadable bytes.
  Status skip_to_next_magic();

  std::uint64_t get_offset() const { return offset_; }
  bool is_at_end() const { return offset_ >= file_size_; }

 private:
  // Returns at least `size` bytes from the current offset.
  Result<std::string_view> peek_bytes(std::uint64_t size);
  Status make_corruption_error(std::string_view reason) const;

  FilePointer file_;
  std::string path_;
  FrameFormat format_;
  std::uint64_t file_size_ = 0;
  std::uint64_t offset_ = 0;
  std::uint64_t buffer_offset_ = 0;
  std::string buffer_;
};

}  // namespace kestrel::replica
