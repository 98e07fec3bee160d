// The parts of a streamed transfer that both back ends share.
#pragma once

#include <functional>

#include "base/byte_source.h"
#include "io/store/object_store.h"

namespace kestrel::store {

// S3 requires at least 5 MiB per part and allows 10,000 parts, so objects can reach 156 GiB.
inline constexpr std::uint64_t kPartBytes = 16 << 20;
// One S3 stream carries 10 to 50 MB/s. Search nodes download while they serve, and so use fewer
// streams than builds and imports upload with.
inline constexpr std::size_t kDownloadThreadCount = 4;
inline constexpr std::size_t kUploadThreadCount = 10;

// Calls transfer_part(offset, size) for each part of `size_bytes`, and stops at the first error.
Status transfer_parts(std::size_t thread_count, std::uint64_t size_bytes,
                      const std::function<Status(std::uint64_t, std::uint64_t)>& transfer_part,
                      std::uint64_t part_bytes = kPartBytes);

using RangeReader = std::function<Result<std::string>(std::uint64_t offset, std::uint64_t size)>;
// ObjectStore::download_file, with each part read by `read_range`.
Status download_parts(const std::string& key, const ObjectDigest& expected, const Path& target,
                      const RangeReader& read_range, std::uint64_t part_bytes = kPartBytes);
// Like download_parts, but fills an open, empty file and does not sync it.
Status download_into_file(const std::string& key, const ObjectDigest& expected, const File& file,
                          const RangeReader& read_range, std::uint64_t part_bytes = kPartBytes);
// Like download_parts, but passes the object to `consume` instead of a file, and holds a few parts
// at a time. Verifies the object unless `consume` fails with a code other than kUnimplemented.
Status stream_parts(const std::string& key, const ObjectDigest& expected,
                    const std::function<Status(const ByteSource&)>& consume,
                    const RangeReader& read_range, std::uint64_t part_bytes = kPartBytes);

Result<std::string> read_file_range(const File& file, std::uint64_t offset, std::uint64_t size);
Result<ObjectDigest> compute_file_digest(const File& file);

}  // namespace kestrel::store
