#pragma once

#include <cstddef>
#include <cstdint>

namespace kestrel::bulk_import {

struct ImportOptions {
  // This process handles the files or batches whose index is shard_index modulo shard_count.
  std::uint64_t shard_index = 0;
  std::uint64_t shard_count = 1;
  std::size_t thread_count = 1;
  // 0 derives the count from the partition size limit.
  std::uint64_t hot_partition_count = 0;
  std::uint64_t cold_partition_count = 0;
  // The commit position before the source was read. Later deletes mask imported rows.
  std::uint64_t start_position = 0;
};

}  // namespace kestrel::bulk_import
