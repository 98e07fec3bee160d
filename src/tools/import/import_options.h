#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace kestrel::bulk_import {

struct ImportOptions {
  // This process runs the shard_index-th of shard_count equal shares of each stage's tasks.
  std::uint64_t shard_index = 0;
  std::uint64_t shard_count = 1;
  std::size_t thread_count = 1;
  // 0 derives the count from the partition size limit.
  std::uint64_t hot_partition_count = 0;
  std::uint64_t cold_partition_count = 0;
  // Uploaded rows are newer than the writes that precede the command.
  bool overwrites_earlier_writes = false;

  bool appends = false;
  // The input reflects the log through this position. Only for uploads, and with `appends`.
  std::optional<std::uint64_t> base_position = std::nullopt;
  std::optional<std::uint64_t> snapshot_version = std::nullopt;  // See pb::Manifest.

  // The next two bound memory, and must be equal in all shards. A task holds up to three copies of
  // its 32-byte keys, or of one batch of 176-byte rows.
  std::uint64_t max_keys_per_task = 24'000'000;
  std::uint64_t max_rows_per_batch = 5'000'000;
};

}  // namespace kestrel::bulk_import
