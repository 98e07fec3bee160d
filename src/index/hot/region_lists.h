// Lists the rows of each large merchant by region, so that a search reads only the near ones.
//
// A region is the cell of a k-means centroid. The lists are derived data: an index builds them when
// it loads, and again whenever enough rows have been appended. See journal/named-merchants.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>
#include <vector>

#include "index/hot/row_table.h"
#include "index/simd/quantization.h"

namespace kestrel::hot {

struct IndexData;

// Adjacent rows that have one merchant and one node.
struct RegionEntry {
  std::uint32_t first_row : 29;
  std::uint32_t extra_row_count : 3;

  RowRange get_rows() const { return {first_row, first_row + extra_row_count + 1U}; }
};

struct RegionList {
  std::span<const RegionEntry> get_entries(std::size_t region) const {
    return {entries.data() + offsets[region], entries.data() + offsets[region + 1]};
  }

  std::vector<std::uint32_t> offsets;
  std::vector<RegionEntry> entries;
  std::uint32_t row_count = 0;
};

struct RegionLists {
  static constexpr std::uint32_t kMinMerchantRowCount = 2048;

  std::vector<simd::Int8Vector> centroids;
  absl::flat_hash_map<std::uint32_t, RegionList> lists_by_merchant;  // By merchant index.
  std::uint32_t end_row = 0;  // No later row is listed. Listed rows may since have been removed.
  std::size_t memory_bytes = 0;
};

// Holds the current lists of an index, and builds the next in steps. Thread-safe.
class RegionListStore {
 public:
  // Never null.
  std::shared_ptr<const RegionLists> get_lists() const;
  // Lists a few merchants if new lists are due and no other thread does. Returns true if more
  // remain.
  bool run_build_step(const IndexData& data);

 private:
  void start_build(const IndexData& data);

  mutable std::mutex current_mutex_;
  std::shared_ptr<const RegionLists> current_ = std::make_shared<RegionLists>();

  std::mutex build_mutex_;  // Guards the fields below.
  std::shared_ptr<RegionLists> next_;
  std::vector<std::uint32_t> pending_merchants_;  // The largest is last.
  std::uint32_t trained_end_row_ = 0;  // The centroids were trained on the rows below it.
  std::size_t max_memory_bytes_ = 0;
};

}  // namespace kestrel::hot
