// The frame of the small files that search nodes write: a magic number, a checksum and a version.
#pragma once

#include <string>

#include "base/bytes.h"
#include "base/status.h"

namespace kestrel::delta {

struct FileFormat {
  std::string_view name;
  std::string_view magic;  // 8 bytes.
  std::uint64_t version;

  std::string add_frame(std::string_view body) const {
    const std::string checked_bytes = std::string(view_object_bytes(version)).append(body);
    return std::string(magic).append(view_object_bytes(compute_checksum(checked_bytes))) +
           checked_bytes;
  }

  // Reads the start of the body into `header`, and returns the rest. Returns kDataLoss for damaged
  // bytes, and kUnimplemented for another version.
  template <typename Header>
  Result<std::string_view> remove_frame(std::string_view bytes, Header& header) const {
    constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
    if (bytes.size() < 3 * kWordBytes + sizeof(header) || !bytes.starts_with(magic) ||
        bytes.substr(kWordBytes, kWordBytes) !=
            view_object_bytes(compute_checksum(bytes.substr(2 * kWordBytes)))) {
      return make_error(StatusCode::kDataLoss, "invalid {}: size={}", name, bytes.size());
    }
    std::uint64_t stored_version = 0;
    bytes.copy(reinterpret_cast<char*>(&stored_version), kWordBytes, 2 * kWordBytes);
    if (stored_version != version) {
      return make_error(StatusCode::kUnimplemented, "unknown {} version={}, expected {}", name,
                        stored_version, version);
    }
    bytes.copy(reinterpret_cast<char*>(&header), sizeof(header), 3 * kWordBytes);
    return bytes.substr(3 * kWordBytes + sizeof(header));
  }
};

}  // namespace kestrel::delta
