#include "index/cold/code_scanner.h"

namespace kestrel::cold {
namespace {

// The first stage misses 2% of the rows at the admission bound, and about 0.1% of the hits.
constexpr float kSignDeviationCount = 2.1F;
// See CandidatePool::is_bounded_by_min_score.
constexpr float kMinScoreSignDeviationCount = 4;
// The pool's bound is refreshed after this many rows of the first and of the second stage.
constexpr std::uint32_t kMaxRangeRowCount = 512;
constexpr std::size_t kMaxPendingRowCount = 128;
constexpr std::size_t kMaxRangesPerScan = 24;
constexpr std::size_t kSeenBlockTableSize = 2048;

constexpr index::WorkUnits kRangeCost = 200;
constexpr index::WorkUnits kTagCost = 4;
constexpr index::WorkUnits kMagnitudeCost = 15;
constexpr index::WorkUnits kRandomAccessCost = 60;
constexpr index::WorkUnits kCandidateCost = 60;

// g++ deletes calls to a function that only prefetches, unless it inlines them first.
[[gnu::always_inline]] inline void prefetch_bytes(const void* address, std::size_t size) {
  for (std::size_t offset = 0; offset < size + 63; offset += 64) {
    __builtin_prefetch(static_cast<const char*>(address) + std::min(offset, size));
  }
}

}  // namespace

CodeScanner::CodeScanner(const SegmentFile& file, const index::SearchQuery& query,
                         float margin_factor, std::uint32_t target_index,
                         const SegmentFilter& filter, CandidatePool& pool)
    : row_format_(file.header.row_format),
      resident_(file.resident),
      quantizer_(resident_.quantizer[0]),
      query_(query),
      rotated_query_(convert_to_fixed_point(quantizer_.rotate_vector(query.vector))),
      codes_{resident_.centroids.data(), resident_.signs.data(), resident_.magnitudes.data(),
             quantizer_.fine_bytes, quantizer_.levels},
      margin_factor_(margin_factor),
      target_index_(target_index),
      filter_(filter),
      pool_(pool),
      is_cell_scanned_(resident_.cells.size()) {}

[[gnu::always_inline]] inline void CodeScanner::prefetch_range(const RowRange& range) const {
  prefetch_bytes(&resident_.signs[range.first.row_index], range.row_count * sizeof(simd::SignCode));
  prefetch_bytes(&resident_.norms[range.first.row_index], range.row_count);
}

[[gnu::always_inline]] inline void CodeScanner::prefetch_code(
    const simd::CodeLocation& location) const {
  const std::size_t byte_count = quantizer_.get_magnitude_bytes();
  __builtin_prefetch(&resident_.magnitudes[location.row_index * byte_count]);
  __builtin_prefetch(&resident_.magnitudes[(location.row_index + 1) * byte_count]);
}

void CodeScanner::queue_cells(std::span<const std::uint32_t> cell_indexes, bool are_home_cells) {
  for (const std::uint32_t cell_index : cell_indexes) {
    __builtin_prefetch(&resident_.cells[cell_index]);
    __builtin_prefetch(&resident_.centroids[cell_index].components[0]);
    __builtin_prefetch(&resident_.centroids[cell_index].components[kDimension / 2]);
  }
  if (!has_queued_cells()) {
    ranges_.clear();
    next_range_index_ = 0;
  }
  for (const std::uint32_t cell_index : cell_indexes) {
    const Cell& cell = resident_.cells[cell_index];
    is_cell_scanned_[cell_index] = true;
    for (std::uint32_t offset = 0; offset < cell.row_count; offset += kMaxRangeRowCount) {
      ranges_.push_back({{cell.first_row + offset, cell_index},
                         std::min(kMaxRangeRowCount, cell.row_count - offset),
                         are_home_cells});
    }
  }
}

void CodeScanner::scan_queued_cells() {
  const std::size_t end_index = std::min(ranges_.size(), next_range_index_ + kMaxRangesPerScan);
  if (has_queued_cells()) prefetch_range(ranges_[next_range_index_]);
  // The exponent keeps the first stage selective at a high effort.
  const float deviation_count =
      (pool_.is_bounded_by_min_score() ? kMinScoreSignDeviationCount : kSignDeviationCount) *
      std::pow(margin_factor_, 0.7F);
  std::array<std::uint32_t, kMaxRangeRowCount + simd::kCodePaddingCount> matches;
  while (next_range_index_ < end_index) {
    const auto [first, row_count, is_home_cell] = ranges_[next_range_index_++];
    if (has_queued_cells()) prefetch_range(ranges_[next_range_index_]);
    const simd::SignTest test = quantizer_.make_sign_test(
        rotated_query_, resident_.centroids[first.cell_index],
        resident_.cells[first.cell_index].norm_scale,
        convert_to_distance(pool_.get_admission_bound()), deviation_count, is_home_cell);
    const std::size_t match_count =
        simd::scan_signs(test, &resident_.signs[first.row_index], &resident_.norms[first.row_index],
                         row_count, matches.data());
    const bool filters_first = is_filter_selective();
    for (const std::uint32_t match : std::span(matches).first(match_count)) {
      const simd::CodeLocation location{first.row_index + match, first.cell_index};
      pending_rows_.push_back(location);
      if (filters_first) {
        filter_.prefetch_row(location.row_index);
      } else {
        prefetch_code(location);
      }
    }
    if (pending_rows_.size() >= kMaxPendingRowCount) score_pending_rows();
    code_count_ += row_count;
    work_ += kRangeCost + row_count * index::kScannedCodeCost;
  }
  score_pending_rows();
}

void CodeScanner::remove_failing_rows() {
  work_ += pending_rows_.size() * kTagCost;
  std::erase_if(pending_rows_, [&](const simd::CodeLocation& location) {
    const RowTag tag = resident_.get_tag(location.row_index);
    if (!tag.has_older_copy && !filter_.may_pass(location.row_index, tag)) {
      ++rejected_count_;
      return true;
    }
    ++accepted_count_;
    prefetch_code(location);
    return false;
  });
}

void CodeScanner::score_pending_rows() {
  if (is_filter_selective()) remove_failing_rows();
  products_.resize(pending_rows_.size());
  simd::multiply_codes(rotated_query_, codes_, pending_rows_, products_.data());
  const float max_distance = convert_to_distance(pool_.get_admission_bound());
  for (std::size_t index = 0; index < pending_rows_.size(); ++index) {
    const auto [row, cell] = pending_rows_[index];
    auto [distance, deviation, may_be_identical] = quantizer_.estimate_distance(
        products_[index], resident_.cells[cell].norm_scale.decode_norm(resident_.norms[row]));
    deviation *= margin_factor_;
    // Such a row is read whatever the bound is.
    if (may_be_identical) deviation = std::max(deviation, distance);
    if (distance - CandidatePool::kMaxDeviationCount * deviation > max_distance) continue;
    const Estimate estimate{row, 1 - distance / 2, deviation / 2};
    if (!min_scores_by_owner_.empty() && is_outranked_in_product(estimate)) continue;
    filter_.prefetch_row(row);
    estimates_.push_back(estimate);
  }
  work_ += pending_rows_.size() * kMagnitudeCost;
  pending_rows_.clear();
  // The best rows come first, so that they raise the bound for the others.
  if (estimates_.size() > query_.limit) {
    std::ranges::nth_element(estimates_, estimates_.begin() + estimates_.size() / 4, std::greater(),
                             &Estimate::score);
  }
  for (const Estimate& estimate : estimates_) add_estimate(estimate);
  estimates_.clear();
}

bool CodeScanner::is_outranked_in_product(const Estimate& estimate) const {
  const RowTag tag = resident_.get_tag(estimate.row_index);
  if (tag.has_older_copy || resident_.find_large_product(tag.owner_index) == nullptr) return false;
  const auto entry = min_scores_by_owner_.find(tag.owner_index);
  return entry != min_scores_by_owner_.end() &&
         estimate.score + CandidatePool::kImprovementDeviationCount * estimate.deviation <
             entry->second;
}

void CodeScanner::add_estimate(const Estimate& estimate) {
  if (estimate.score + CandidatePool::kMaxDeviationCount * estimate.deviation <
      pool_.get_admission_bound()) {
    return;
  }
  const RowTag tag = resident_.get_tag(estimate.row_index);
  if (tag.has_older_copy) {
    if (!expanded_graph_rows_.insert(estimate.row_index).second) return;
    add_copies(estimate.row_index, query_.limit, estimate.score, estimate.deviation);
  } else if (filter_.may_pass(estimate.row_index, tag)) {
    ++accepted_count_;
    add_candidate(estimate, tag, 0);
  } else {
    ++rejected_count_;
  }
}

void CodeScanner::add_copies(std::uint32_t row_index, std::uint32_t count, float estimate,
                             float deviation) {
  const LargeProduct* previous_product = nullptr;
  for (std::uint32_t remaining_count = count;; row_index = resident_.find_older_copy(row_index)) {
    const RowTag tag = resident_.get_tag(row_index);
    work_ += kTagCost;
    const LargeProduct* const product = resident_.find_large_product(tag.owner_index);
    if ((product == nullptr || product != previous_product) && filter_.may_pass(row_index, tag)) {
      if (query_.group_by_product && !filter_.may_fail(tag, false)) previous_product = product;
      // Each batch is twice as large, so a long run of copies takes few I/O rounds.
      const bool ends_batch = --remaining_count == 0 && tag.has_older_copy;
      add_candidate({row_index, estimate, deviation}, tag, ends_batch ? 2 * count : 0);
    }
    if (remaining_count == 0 || !tag.has_older_copy) return;
  }
}

std::uint64_t CodeScanner::make_product_key(std::uint32_t row_index, RowTag tag) const {
  if (query_.group_by_product) {
    const std::uint32_t owner = tag.owner_index;
    if (const auto* product = resident_.find_large_product(owner)) {
      return mix_bits(mix_bits(product->product_id) +
                      resident_.merchant_ids[product->merchant_index]);
    }
    for (std::uint32_t count = 0; tag.continues_product && count < kMinLargeProductRowCount;
         ++count) {
      tag = resident_.get_tag(row_index - 1);
      if (tag.owner_index != owner) break;
      --row_index;
    }
  }
  // Hashing twice keeps the key apart from IDs that are hashes of small numbers.
  return mix_bits(mix_bits(~(std::uint64_t{target_index_} << 32 | row_index)));
}

void CodeScanner::add_candidate(const Estimate& estimate, const RowTag& tag,
                                std::uint32_t next_copy_count) {
  work_ += kCandidateCost;
  const LargeProduct* const product = resident_.find_large_product(tag.owner_index);
  const bool is_excluded =
      product != nullptr &&
      std::ranges::binary_search(query_.excluded_product_ids, product->product_id);
  if (is_excluded && next_copy_count == 0) return;
  const bool is_time_exact =
      is_time_exact_ && !tag.has_older_copy && resident_.is_graph_row(estimate.row_index);
  const bool may_fail_filter = is_excluded || filter_.may_fail(tag, is_time_exact);
  if (product != nullptr && query_.group_by_product && !may_fail_filter) {
    float& min_score =
        min_scores_by_owner_.try_emplace(tag.owner_index, kLowestScore).first->second;
    min_score = std::max(
        min_score, estimate.score - CandidatePool::kImprovementDeviationCount * estimate.deviation);
  }
  pool_.add_candidate(
      {.estimate = estimate.score,
       .deviation = estimate.deviation,
       .product_key = make_product_key(estimate.row_index, tag),
       .merchant_id = pool_.has_merchant_cap()
                          ? resident_.merchant_ids[resident_.get_merchant_index(tag.owner_index)]
                          : 0,
       .target_index = target_index_,
       .row_index = estimate.row_index,
       .page_index = row_format_.get_page_index(estimate.row_index),
       .next_copy_count = next_copy_count,
       .may_fail_filter = may_fail_filter});
}

void CodeScanner::queue_blocks(std::span<const Edge> edges) {
  seen_blocks_.resize(kSeenBlockTableSize);
  for (const Edge& edge : edges) {
    const std::uint32_t block = edge.get_block_index();
    if (std::exchange(seen_blocks_[block % kSeenBlockTableSize], block + 1) == block + 1) continue;
    __builtin_prefetch(&resident_.first_cell_by_chunk[block * kRowsPerBlock / kRowsPerChunk]);
    queued_blocks_.push_back(block);
  }
}

void CodeScanner::scan_queued_blocks() {
  for (const std::uint32_t block : queued_blocks_) {
    __builtin_prefetch(
        &resident_.cells[resident_.first_cell_by_chunk[block * kRowsPerBlock / kRowsPerChunk]]);
  }
  for (const std::uint32_t block : queued_blocks_) {
    const std::uint32_t first_row = block * kRowsPerBlock;
    const std::uint32_t cell_index = resident_.find_cell(first_row);
    if (!is_cell_scanned_[cell_index]) queue_rows({first_row, cell_index}, kRowsPerBlock);
  }
  queued_blocks_.clear();
  score_pending_rows();
}

void CodeScanner::queue_rows(simd::CodeLocation first, std::uint32_t row_count) {
  if (pending_rows_.size() >= kMaxPendingRowCount) score_pending_rows();
  const std::size_t byte_count = quantizer_.get_magnitude_bytes();
  prefetch_bytes(&resident_.magnitudes[first.row_index * byte_count], row_count * byte_count);
  __builtin_prefetch(&resident_.signs[first.row_index]);
  __builtin_prefetch(&resident_.norms[first.row_index]);
  __builtin_prefetch(&resident_.centroids[first.cell_index].components[0]);
  __builtin_prefetch(&resident_.centroids[first.cell_index].components[kDimension / 2]);
  if (is_filter_selective()) filter_.prefetch_row(first.row_index);
  for (std::uint32_t index = 0; index < row_count; ++index) {
    pending_rows_.push_back({first.row_index + index, first.cell_index});
  }
  code_count_ += row_count;
  work_ += kRandomAccessCost;
}

void CodeScanner::scan_rows(std::span<const std::uint32_t> row_indexes, bool is_time_exact) {
  constexpr std::size_t kPrefetchDistance = 32;
  is_time_exact_ = is_time_exact;
  accepted_count_ = rejected_count_ = 0;
  const auto find_chunk = [&](std::size_t index) {
    const std::uint32_t row = row_indexes[std::min(index, row_indexes.size() - 1)];
    return &resident_.first_cell_by_chunk[resident_.is_graph_row(row) ? row / kRowsPerChunk : 0];
  };
  for (std::size_t index = 0; index < row_indexes.size(); ++index) {
    __builtin_prefetch(find_chunk(index + 2 * kPrefetchDistance));
    __builtin_prefetch(&resident_.cells[*find_chunk(index + kPrefetchDistance)]);
    const std::uint32_t row = resident_.find_graph_row(row_indexes[index]);
    // Takes the following rows of the block along, as the photos of a product are.
    std::uint32_t end_row = row + 1;
    while (end_row % kRowsPerBlock != 0 && index + 1 < row_indexes.size() &&
           row_indexes[index + 1] == end_row) {
      ++end_row;
      ++index;
    }
    const std::uint32_t cell_index = resident_.find_cell(row);
    if (!is_cell_scanned_[cell_index]) queue_rows({row, cell_index}, end_row - row);
  }
  score_pending_rows();
}

}  // namespace kestrel::cold
