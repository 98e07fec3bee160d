#include "index/cold/code_scanner.h"

#include <utility>

#include "index/cold/arrays.h"

namespace kestrel::cold {
namespace {

// The first stage misses 2% of the rows at the admission bound, and about 0.1% of the hits.
constexpr float kSignDeviationCount = 2.1F;
// See CandidatePool::is_bounded_by_min_score.
constexpr float kMinScoreSignDeviationCount = 4;
// A member is assumed to lie toward the query with a probability of at least exp(-kMemberWidth).
constexpr float kMemberWidth = 3.5F;
constexpr float kMinScoreMemberWidth = 8;
// The pool's bound is refreshed after this many nodes of each stage.
constexpr std::uint32_t kMaxRangeNodeCount = 512;
constexpr std::size_t kMaxPendingNodeCount = 64;
constexpr std::size_t kExpansionBatchSize = 16;
constexpr std::size_t kMaxDeferredNodeCount = 512;
constexpr std::size_t kMaxRangesPerScan = 24;
constexpr std::size_t kSeenBlockTableSize = 2048;
constexpr std::uint32_t kWholeBlock = (1U << kRowsPerBlock) - 1;

constexpr index::WorkUnits kRangeCost = 200;
constexpr index::WorkUnits kTagCost = 15;
constexpr index::WorkUnits kMagnitudeCost = 20;
constexpr index::WorkUnits kRandomAccessCost = 60;

bool has_members(const Cell& cell) { return cell.node_count < cell.row_count; }

float get_max_member_offset(const Cell& cell) {
  return has_members(cell) ? cell.member_norm_scale.decode_norm(UINT8_MAX) : 0;
}

std::uint32_t get_slot_mask(NodeRows rows) {
  return ((1U << rows.row_count) - 1) << rows.first_row % kRowsPerBlock;
}

}  // namespace

CodeScanner::CodeScanner(const SegmentFile& file, const index::SearchQuery& query,
                         MarginFactors margins, const SegmentFilter& filter,
                         CandidateSource& source, const CandidatePool& pool)
    : resident_(file.resident),
      codebook_(resident_.codebook[0]),
      rotated_query_(convert_to_fixed_point(codebook_.basis.rotate_vector(query.vector))),
      margins_(margins),
      filter_(filter),
      source_(source),
      pool_(pool),
      is_cell_scanned_(resident_.cells.size()) {
  ranges_.reserve(kMaxRangesPerScan);
  pending_nodes_.reserve(kMaxPendingNodeCount + kMaxRangeNodeCount);
  near_nodes_.reserve(kMaxPendingNodeCount + kMaxRangeNodeCount);
  deferred_nodes_.reserve(kMaxDeferredNodeCount);
}

[[gnu::always_inline]] inline void CodeScanner::prefetch_range(std::size_t range_index) const {
  if (range_index >= ranges_.size()) return;
  const NodeRange& range = ranges_[range_index];
  prefetch_bytes(&resident_.signs[range.first_node], range.node_count * sizeof(simd::SignCode));
  prefetch_bytes(&resident_.norms[range.first_node], range.node_count);
}

[[gnu::always_inline]] inline void CodeScanner::prefetch_magnitudes(
    std::uint32_t node_index) const {
  const std::size_t byte_count = codebook_.nodes.format.get_magnitude_bytes();
  __builtin_prefetch(&resident_.magnitudes[node_index * byte_count]);
  __builtin_prefetch(
      &resident_.magnitudes[node_index * byte_count + 3 * sizeof(simd::SignCode) - 1]);
}

simd::CodeLocation CodeScanner::locate_code(const NodeLocation& location) const {
  return {
      &resident_.centroids[location.cell_index], &resident_.signs[location.node_index],
      &resident_.magnitudes[location.node_index * codebook_.nodes.format.get_magnitude_bytes()]};
}

float CodeScanner::compute_max_node_distance(const Cell& cell, float max_distance) const {
  if (!has_members(cell)) return max_distance;
  const float exponent = 2 * member_width_ * cell.member_cosine_variance;
  const float squared_cotangent = exponent + exponent * exponent / 2;
  const float max_offset = get_max_member_offset(cell);
  const float squared_offset = max_offset * max_offset;
  // Seen from a node, an independent query lies at no less than this angle from a member.
  const float independent_excess = max_distance * squared_cotangent;
  const float cross_term = 2 * max_offset * std::sqrt(independent_excess);
  // The worst offset is the root of independent_excess. A cell may have only shorter ones.
  const float excess =
      independent_excess > squared_offset ? cross_term - squared_offset : independent_excess;
  // A query that is a copy of a member lies beyond it. That member can be among the last hits only
  // if the bound is about as near as the node, or is min_score.
  const float nearness = squared_offset / std::max(max_distance, squared_offset);
  const float copy_share = is_bounded_by_min_score_ ? 1 : std::min(4 * nearness, 1.0F);
  const float copy_excess = copy_share * squared_offset + nearness * nearness * cross_term +
                            2 * max_offset * kIdenticalDistance;
  return max_distance + std::max(excess, copy_excess);
}

void CodeScanner::update_margins() {
  is_bounded_by_min_score_ = pool_.is_bounded_by_min_score();
  member_width_ = margins_.nodes * (is_bounded_by_min_score_ ? kMinScoreMemberWidth : kMemberWidth);
}

bool CodeScanner::widen_estimate(DistanceEstimate& estimate, float max_distance) const {
  estimate.deviation *= margins_.rows;
  // Such a row is read whatever the bound is.
  if (estimate.may_be_identical) {
    estimate.deviation = std::max(estimate.deviation, estimate.distance);
  }
  return estimate.distance - CandidatePool::kMaxDeviationCount * estimate.deviation <= max_distance;
}

void CodeScanner::queue_cells(std::span<const std::uint32_t> cell_indexes, bool are_nearest_cells) {
  for (const std::uint32_t cell_index : cell_indexes) {
    prefetch_bytes(&resident_.cells[cell_index], sizeof(Cell));
  }
  if (!has_queued_cells()) {
    ranges_.clear();
    next_range_index_ = 0;
  }
  for (const std::uint32_t cell_index : cell_indexes) {
    const Cell& cell = resident_.cells[cell_index];
    is_cell_scanned_[cell_index] = true;
    if (cell.sole_merchant_index != kMixedMerchants &&
        !filter_.is_visible(cell.sole_merchant_index) && has_scored_nearest_rows()) {
      ++rejected_count_;
      work_ += kTagCost;
      continue;
    }
    prefetch_bytes(&resident_.centroids[cell_index], sizeof(simd::FixedPointVector));
    for (std::uint32_t offset = 0; offset < cell.node_count; offset += kMaxRangeNodeCount) {
      ranges_.push_back({cell.first_node + offset,
                         std::min(kMaxRangeNodeCount, cell.node_count - offset), cell_index,
                         are_nearest_cells});
    }
  }
}

void CodeScanner::scan_queued_cells() {
  const std::size_t end_index = std::min(ranges_.size(), next_range_index_ + kMaxRangesPerScan);
  prefetch_range(next_range_index_);
  update_margins();
  // The exponent keeps the first stage selective at a high effort.
  const float deviation_count =
      (is_bounded_by_min_score_ ? kMinScoreSignDeviationCount : kSignDeviationCount) *
      std::pow(margins_.nodes, 0.7F);
  while (next_range_index_ < end_index) {
    prefetch_range(next_range_index_ + 1);
    if (pending_nodes_.size() >= kMaxPendingNodeCount) score_pending_nodes();
    scan_range(ranges_[next_range_index_++], deviation_count);
  }
  score_pending_nodes();
}

void CodeScanner::scan_range(const NodeRange& range, float deviation_count) {
  const Cell& cell = resident_.cells[range.cell_index];
  SignBounds bounds{.max_distance = get_max_distance(), .deviation_count = deviation_count};
  bounds.node_excess = compute_max_node_distance(cell, bounds.max_distance) - bounds.max_distance;
  if (range.is_nearest_cell) bounds.own_row_offset = get_max_member_offset(cell);
  const simd::SignTest test = codebook_.nodes.make_sign_test(
      rotated_query_, resident_.centroids[range.cell_index], cell.norm_scale, bounds);
  std::array<std::uint32_t, kMaxRangeNodeCount + simd::kCodePaddingCount> matches;
  const std::size_t match_count =
      simd::scan_signs(test, &resident_.signs[range.first_node], &resident_.norms[range.first_node],
                       range.node_count, matches.data());
  const bool filters_first = is_filter_selective();
  constexpr int kFractionBits = 24;
  const std::uint64_t rows_per_node =
      (std::uint64_t{cell.row_count} << kFractionBits) / cell.node_count;
  for (const std::uint32_t match : std::span(matches).first(match_count)) {
    const std::uint32_t node = range.first_node + match;
    const std::uint32_t row =
        cell.first_row + ((node - cell.first_node) * rows_per_node >> kFractionBits);
    pending_nodes_.push_back({node, range.cell_index, row, kWholeBlock});
    if (filters_first) {
      prefetch_bytes(&resident_.nodes.get_chunk(row), 2 * sizeof(NodeTable::Chunk));
      filter_.prefetch_tag(row);
    } else {
      prefetch_magnitudes(node);
    }
  }
  code_count_ += range.node_count;
  work_ += kRangeCost + range.node_count * index::kScannedCodeCost;
}

void CodeScanner::remove_failing_nodes() {
  work_ += pending_nodes_.size() * kTagCost;
  for (NodeLocation& location : pending_nodes_) {
    location.nearby_row =
        resident_.nodes.select_rows(location.node_index, location.nearby_row).first_row;
    filter_.prefetch_tag(location.nearby_row);
  }
  // This pass has no unpredictable branch, so its cache misses overlap.
  std::size_t kept_count = 0;
  for (const NodeLocation location : pending_nodes_) {
    const RowTag tag = resident_.get_tag(location.nearby_row);
    pending_nodes_[kept_count] = location;
    kept_count += static_cast<int>(tag.has_older_copy) | filter_.is_visible(tag.owner_index);
  }
  rejected_count_ += pending_nodes_.size() - kept_count;
  pending_nodes_.resize(kept_count);
  for (const NodeLocation& location : pending_nodes_) {
    filter_.prefetch_row(location.nearby_row);
    prefetch_magnitudes(location.node_index);
  }
  const auto may_pass = [&](const NodeLocation& location) {
    const auto [first_row, row_count] = resident_.nodes.find_rows(location.nearby_row);
    for (std::uint32_t row = first_row; row < first_row + row_count; ++row) {
      const RowTag tag = resident_.get_tag(row);
      if (tag.has_older_copy || filter_.may_pass(row, tag)) return true;
    }
    return false;
  };
  rejected_count_ += std::erase_if(pending_nodes_, std::not_fn(may_pass));
  accepted_count_ += pending_nodes_.size();
}

void CodeScanner::score_pending_nodes() {
  if (is_filter_selective()) remove_failing_nodes();
  work_ += pending_nodes_.size() * kMagnitudeCost;
  for (std::span remaining = pending_nodes_; !remaining.empty();) {
    const auto batch = remaining.first(std::min(remaining.size(), kMaxPendingNodeCount));
    remaining = remaining.subspan(batch.size());
    std::array<simd::CodeLocation, kMaxPendingNodeCount> codes;
    std::array<simd::CodeProducts, kMaxPendingNodeCount> products;
    for (std::size_t index = 0; index < batch.size(); ++index) {
      codes[index] = locate_code(batch[index]);
    }
    simd::multiply_codes(rotated_query_, codebook_.nodes.format, {codes.data(), batch.size()},
                         products.data());
    for (std::size_t index = 0; index < batch.size(); ++index) {
      const NodeLocation& location = batch[index];
      const float norm = resident_.cells[location.cell_index].norm_scale.decode_norm(
          resident_.norms[location.node_index]);
      near_nodes_.push_back({location, codebook_.nodes.estimate_distance(products[index], norm)});
    }
  }
  pending_nodes_.clear();
  remove_far_nodes(near_nodes_);
  for (const ScoredNode& node : near_nodes_) {
    prefetch_bytes(&resident_.nodes.get_chunk(node.location.nearby_row),
                   2 * sizeof(NodeTable::Chunk));
  }
  // The best nodes come first, so that they raise the bound for the others.
  const auto get_distance = [](const ScoredNode& node) { return node.estimate.distance; };
  for (std::span remaining = near_nodes_; !remaining.empty();) {
    const float max_distance = get_max_distance();
    const auto first_doubtful =
        std::partition(remaining.begin(), remaining.end(),
                       [&](const ScoredNode& node) { return get_distance(node) <= max_distance; });
    deferred_nodes_.insert(deferred_nodes_.end(), first_doubtful, remaining.end());
    remaining = remaining.first(first_doubtful - remaining.begin());
    const auto batch = remaining.first(std::min(remaining.size(), kExpansionBatchSize));
    if (batch.size() < remaining.size()) {
      std::ranges::nth_element(remaining, batch.end(), {}, get_distance);
    }
    expand_nodes(batch);
    remaining = remaining.subspan(batch.size());
  }
  near_nodes_.clear();
  if (deferred_nodes_.size() >= kMaxDeferredNodeCount) flush_nodes();
}

void CodeScanner::remove_far_nodes(std::vector<ScoredNode>& nodes) {
  update_margins();
  const float max_distance = get_max_distance();
  std::size_t kept_count = 0;
  std::uint32_t cell_index = UINT32_MAX;
  float max_node_distance = 0;
  for (const ScoredNode node : nodes) {
    if (node.location.cell_index != cell_index) {
      cell_index = node.location.cell_index;
      max_node_distance = compute_max_node_distance(resident_.cells[cell_index], max_distance);
    }
    DistanceEstimate estimate = node.estimate;
    nodes[kept_count] = node;
    kept_count += static_cast<int>(widen_estimate(estimate, max_distance)) |
                  (estimate.point_distance <= max_node_distance);
  }
  nodes.resize(kept_count);
}

void CodeScanner::flush_nodes() {
  remove_far_nodes(deferred_nodes_);
  for (std::size_t begin = 0; begin < deferred_nodes_.size(); begin += kExpansionBatchSize) {
    expand_nodes(
        std::span(deferred_nodes_)
            .subspan(begin, std::min(kExpansionBatchSize, deferred_nodes_.size() - begin)));
  }
  deferred_nodes_.clear();
}

void CodeScanner::expand_nodes(std::span<const ScoredNode> nodes) {
  std::array<NodeRows, kExpansionBatchSize> rows;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const NodeLocation& location = nodes[index].location;
    const auto [first_row, row_count] = rows[index] =
        resident_.nodes.select_rows(location.node_index, location.nearby_row);
    filter_.prefetch_row(first_row);
    if (row_count == 1) continue;
    const std::size_t byte_count = codebook_.get_member_bytes();
    prefetch_bytes(&resident_.member_codes[resident_.nodes.count_members(first_row) * byte_count],
                   row_count * byte_count + sizeof(simd::SignCode));
  }
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (rows[index].row_count == 1) {
      add_row(rows[index].first_row, nodes[index].estimate);
    } else {
      score_members(nodes[index].location, rows[index]);
    }
  }
}

void CodeScanner::score_members(const NodeLocation& location, NodeRows rows) {
  const Cell& cell = resident_.cells[location.cell_index];
  simd::FixedPointVector origin;
  simd::decode_point(codebook_.nodes.format, locate_code(location),
                     cell.norm_scale.decode_norm(resident_.norms[location.node_index]), origin);
  const std::size_t byte_count = codebook_.get_member_bytes();
  const std::uint8_t* const first_code =
      &resident_.member_codes[resident_.nodes.count_members(rows.first_row) * byte_count];
  std::array<simd::CodeLocation, kRowsPerBlock> codes;
  for (std::size_t index = 0; index < rows.row_count; ++index) {
    const std::uint8_t* const code = first_code + index * byte_count;
    codes[index] = {&origin, code, code + sizeof(simd::SignCode)};
  }
  std::array<simd::CodeProducts, kRowsPerBlock> products;
  simd::multiply_codes(rotated_query_, codebook_.members.format, {codes.data(), rows.row_count},
                       products.data());
  for (std::uint32_t index = 0; index < rows.row_count; ++index) {
    const std::uint32_t row = rows.first_row + index;
    if ((location.slot_mask >> row % kRowsPerBlock & 1) == 0) continue;
    const float norm = cell.member_norm_scale.decode_norm(first_code[(index + 1) * byte_count - 1]);
    add_row(row, codebook_.members.estimate_distance(products[index], norm));
  }
  code_count_ += rows.row_count;
  work_ += kRandomAccessCost + rows.row_count * kMagnitudeCost;
}

void CodeScanner::add_row(std::uint32_t row_index, DistanceEstimate estimate) {
  if (!widen_estimate(estimate, get_max_distance())) return;
  const bool passes =
      source_.add_row({row_index, 1 - estimate.distance / 2, estimate.deviation / 2});
  ++(passes ? accepted_count_ : rejected_count_);
}

void CodeScanner::queue_blocks(std::span<const Edge> edges) {
  if (seen_blocks_.empty()) {
    seen_blocks_.resize(kSeenBlockTableSize);
    queued_blocks_.reserve(kSeenBlockTableSize / 2);
  }
  for (const Edge& edge : edges) {
    const std::uint32_t block = edge.get_block_index();
    if (std::exchange(seen_blocks_[block % kSeenBlockTableSize], block + 1) == block + 1) continue;
    prefetch_bytes(&resident_.nodes.get_chunk(block * kRowsPerBlock), sizeof(NodeTable::Chunk));
    queued_blocks_.push_back(block);
  }
}

void CodeScanner::scan_queued_blocks() {
  for (const std::uint32_t block : queued_blocks_) {
    prefetch_bytes(&resident_.cells[resident_.nodes.get_chunk(block * kRowsPerBlock).first_cell],
                   sizeof(Cell));
  }
  for (const std::uint32_t block : queued_blocks_) queue_block(block * kRowsPerBlock, kWholeBlock);
  queued_blocks_.clear();
  score_pending_nodes();
}

void CodeScanner::queue_block(std::uint32_t first_row, std::uint32_t slot_mask) {
  const std::uint32_t cell_index = resident_.find_cell(first_row);
  if (is_cell_scanned_[cell_index]) return;
  if (pending_nodes_.size() >= 2 * kMaxPendingNodeCount) score_pending_nodes();
  prefetch_bytes(&resident_.centroids[cell_index], sizeof(simd::FixedPointVector));
  if (is_filter_selective()) filter_.prefetch_tag(first_row);
  std::uint32_t node = resident_.nodes.count_nodes(first_row);
  __builtin_prefetch(&resident_.signs[node]);
  __builtin_prefetch(&resident_.norms[node]);
  for (std::uint32_t row = first_row; row < first_row + kRowsPerBlock; ++node) {
    const NodeRows rows = resident_.nodes.find_rows(row);
    row += rows.row_count;
    if ((get_slot_mask(rows) & slot_mask) == 0) continue;
    prefetch_magnitudes(node);
    pending_nodes_.push_back({node, cell_index, rows.first_row, slot_mask});
    ++code_count_;
  }
  work_ += kRandomAccessCost;
}

void CodeScanner::scan_rows(std::span<const std::uint32_t> row_indexes) {
  constexpr std::size_t kPrefetchDistance = 32;
  accepted_count_ = rejected_count_ = 0;
  const auto find_chunk = [&](std::size_t index) {
    const std::uint32_t row = row_indexes[std::min(index, row_indexes.size() - 1)];
    return &resident_.nodes.get_chunk(resident_.is_graph_row(row) ? row : 0);
  };
  for (std::size_t index = 0; index < row_indexes.size();) {
    __builtin_prefetch(find_chunk(index + 2 * kPrefetchDistance));
    __builtin_prefetch(&resident_.cells[find_chunk(index + kPrefetchDistance)->first_cell]);
    const std::uint32_t row = resident_.find_graph_row(row_indexes[index++]);
    const std::uint32_t block = row / kRowsPerBlock;
    // Takes the following rows of the block along, as the photos of a product are.
    std::uint32_t slot_mask = 1U << row % kRowsPerBlock;
    while (index < row_indexes.size() && row_indexes[index] / kRowsPerBlock == block) {
      slot_mask |= 1U << row_indexes[index++] % kRowsPerBlock;
    }
    queue_block(block * kRowsPerBlock, slot_mask);
  }
  score_pending_nodes();
}

}  // namespace kestrel::cold
