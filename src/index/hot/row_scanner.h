#pragma once

#include <array>

#include "index/hot/row_matcher.h"

namespace kestrel::hot {

// Exact search of the rows in the matcher's range. Borrows its arguments. A scan fails only with
// the status of the query's budget.
class RowScanner {
 public:
  RowScanner(RowMatcher& matcher, index::SearchStatistics& statistics)
      : matcher_(matcher), statistics_(statistics) {}

  Status scan_all_rows();
  Status scan_merchants(std::span<const std::uint32_t> merchant_indexes);

 private:
  static constexpr std::size_t kBatchSize = 256;

  // Returns false once the scan has failed.
  bool add_row(std::uint32_t row_index);
  void score_batch();

  RowMatcher& matcher_;
  index::SearchStatistics& statistics_;
  Status status_;
  std::array<std::uint32_t, kBatchSize> batch_;
  std::size_t batch_size_ = 0;
};

}  // namespace kestrel::hot
