#include "index/hot/row_scanner.h"

namespace kestrel::hot {

Status RowScanner::scan_all_rows() {
  const RowRange range = matcher_.get_row_range();
  for (std::uint32_t row_index = range.end; row_index > range.begin;) {
    if (!add_row(--row_index)) break;
  }
  score_batch();
  return status_;
}

Status RowScanner::scan_merchants(std::span<const std::uint32_t> merchant_indexes) {
  const RowRange range = matcher_.get_row_range();
  for (const std::uint32_t merchant_index : merchant_indexes) {
    matcher_.get_data().merchants.visit_rows(merchant_index, [&](std::uint32_t row_index) {
      return row_index >= range.end || (row_index >= range.begin && add_row(row_index));
    });
    RETURN_IF_ERROR(status_);
  }
  score_batch();
  return status_;
}

bool RowScanner::add_row(std::uint32_t row_index) {
  __builtin_prefetch(&matcher_.get_data().row_vector_ids[row_index]);
  batch_[batch_size_++] = row_index;
  if (batch_size_ < kBatchSize) return true;
  score_batch();
  status_ = charge_work(matcher_.get_query(), kBatchSize * index::kScannedDistanceCost);
  return status_.ok();
}

void RowScanner::score_batch() {
  const IndexData& data = matcher_.get_data();
  // The vectors come from two arrays, so they are copied together. The loads overlap.
  alignas(64) std::array<simd::Int8Vector, kBatchSize> vectors;
  for (std::size_t index = 0; index < batch_size_; ++index) {
    __builtin_prefetch(&data.get_vector(data.row_vector_ids[batch_[index]]));
  }
  for (std::size_t index = 0; index < batch_size_; ++index) {
    vectors[index] = data.get_vector(data.row_vector_ids[batch_[index]]);
  }
  std::array<float, kBatchSize> scores;
  simd::compute_cosines(matcher_.get_components(), vectors.data(), sizeof(simd::Int8Vector),
                        batch_size_, scores.data());
  const float bound = matcher_.get_score_bound();
  for (std::size_t index = 0; index < batch_size_; ++index) {
    if (scores[index] < bound) continue;
    matcher_.offer_row(batch_[index], data.row_vector_ids[batch_[index]], scores[index]);
  }
  statistics_.distance_count += batch_size_;
  batch_size_ = 0;
}

}  // namespace kestrel::hot
