// The frame of the small files that search nodes write: a magic number, a checksum and a version.
// Version 2 adds the terms of the records that the file names. It is written only if one is not 0,
// which needs feature level 3. Version 3 also has a section with attributes, after the terms. It is
// written only if that is not empty, which needs feature level 4.
#pragma once

#include <algorithm>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/status.h"

namespace kestrel::delta {

struct FileFormat {
  std::string_view name;
  std::string_view magic;  // 8 bytes.

  std::string add_frame(std::span<const std::uint64_t> terms, std::string_view body,
                        std::string_view attributes) const {
    const std::uint64_t version = !attributes.empty() ? 3 : std::ranges::max(terms) == 0 ? 1 : 2;
    std::string checked_bytes(view_object_bytes(version));
    if (version >= 2) checked_bytes.append(view_array_bytes(terms));
    if (version == 3)
      checked_bytes.append(view_object_bytes(std::uint64_t{attributes.size()})).append(attributes);
    checked_bytes.append(body);
    return std::string(magic).append(view_object_bytes(compute_checksum(checked_bytes))) +
           checked_bytes;
  }

  // Reads the start of the body into `header`, and returns the rest. What a version lacks
  // stays unchanged. Returns kDataLoss for damaged bytes, and kUnimplemented for another version.
  template <typename Header>
  Result<std::string_view> remove_frame(std::string_view bytes, std::span<std::uint64_t> terms,
                                        Header& header, std::string_view& attributes) const {
    constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
    if (bytes.size() < 3 * kWordBytes + sizeof(header) || !bytes.starts_with(magic) ||
        bytes.substr(kWordBytes, kWordBytes) !=
            view_object_bytes(compute_checksum(bytes.substr(2 * kWordBytes)))) {
      return make_error(StatusCode::kDataLoss, "invalid {}: size={}", name, bytes.size());
    }
    std::uint64_t stored_version = 0;
    bytes.copy(reinterpret_cast<char*>(&stored_version), kWordBytes, 2 * kWordBytes);
    if (stored_version < 1 || stored_version > 3) {
      return make_error(StatusCode::kUnimplemented, "unknown {} version={}, expected 1 to 3", name,
                        stored_version);
    }
    bytes.remove_prefix(3 * kWordBytes);
    if (stored_version >= 2) {
      bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(terms.data()), terms.size_bytes()));
    }
    if (stored_version == 3) {
      std::uint64_t size = 0;
      bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(&size), kWordBytes));
      attributes = bytes.substr(0, size);
      bytes.remove_prefix(attributes.size());
    }
    if (bytes.copy(reinterpret_cast<char*>(&header), sizeof(header)) < sizeof(header)) {
      return make_error(StatusCode::kDataLoss, "truncated {} header: size={}", name, bytes.size());
    }
    return bytes.substr(sizeof(header));
  }
};

}  // namespace kestrel::delta
