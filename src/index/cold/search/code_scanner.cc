#include "index/cold/search/code_scanner.h"

#include <cfloat>
#include <cstring>
#include <utility>

#include "index/cold/format/arrays.h"
#include "index/common/page_widening.h"

namespace kestrel::cold {
namespace {

// The first stage misses 2% of the rows at the admission bound, and about 0.1% of the hits.
constexpr float kSignDeviationCount = 2.1F;
// See CandidatePool::is_bounded_by_min_score.
constexpr float kMinScoreSignDeviationCount = 4;
// A member is assumed to lie toward the query with a probability of at least exp(-kMemberWidth).
constexpr float kMemberWidth = 3.5F;
constexpr float kMinScoreMemberWidth = 8;
// Those margins protect the best hit only by its lead over the bound, and it has none around a
// hidden neighborhood. So they rise to kMinScoreMemberWidth and this count, as the best hit's
// squared distance goes from the first to the second share of the bound's.
constexpr float kTiedSignDeviationCount = 3;
constexpr float kLeadingDistanceShare = 0.8F;
constexpr float kTiedDistanceShare = 0.95F;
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

// A row that the first stage rejects on every page becomes the best match of a later one.
float compute_page_deviation_count(const index::SearchQuery& query) {
  const std::size_t count = query.excluded_product_ids.size();
  return count < index::kCalibratedLimit
             ? 0
             : index::kFirstPageDeviations * index::compute_page_widening(count);
}

}  // namespace

CodeScanner::CodeScanner(const SegmentFile& file, const index::SearchQuery& query,
                         MarginFactors margins, const SegmentFilter& filter,
                         CandidateSource& source, const CandidatePool& pool)
    : resident_(file.resident),
      codebook_(resident_.codebook[0]),
      rotated_query_(convert_to_fixed_point(codebook_.basis.rotate_vector(query.vector))),
      margins_(margins),
      min_deviation_count_(compute_page_deviation_count(query)),
      filter_(filter),
      source_(source),
      pool_(pool),
      is_cell_scanned_(resident_.cells.size()),
      scanned_chunks_(resident_.nodes.chunks.size() / 64 + 1) {
  ranges_.reserve(kMaxRangesPerScan);
  near_nodes_.reserve(2 * kMaxPendingNodeCount);
  located_nodes_.reserve(kExpansionBatchSize);
  near_rows_.reserve(2 * simd::kMaxCodeBatchSize);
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
  prefetch_record<3 * sizeof(simd::SignCode)>(&resident_.magnitudes[node_index * byte_count]);
}

[[gnu::always_inline]] inline void CodeScanner::prefetch_chunks(
    const NodeLocation& location) const {
  prefetch_record<2 * sizeof(NodeTable::Chunk)>(&resident_.nodes.get_chunk(location.nearby_row));
}

inline simd::CodeLocation CodeScanner::locate_code(const NodeLocation& location) const {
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
  const float node_distance = max_distance + std::max(excess, copy_excess);
  // Those margins assume an angle. A product's photos may differ exactly in the query's direction,
  // so the best hit gets the triangle inequality, as far as the match effort allows.
  return std::max(node_distance, extend_distance(std::min(predict_best_distance(), max_distance),
                                                 margins_.best_hit_offset_share * max_offset));
}

void CodeScanner::update_margins() {
  is_bounded_by_min_score_ = pool_.is_bounded_by_min_score();
  const bool is_strict = is_bounded_by_min_score_ || min_deviation_count_ > 0;
  const float best_share = predict_best_distance() / std::max(get_max_distance(), FLT_MIN);
  const float tie_weight = std::clamp(
      (best_share - kLeadingDistanceShare) / (kTiedDistanceShare - kLeadingDistanceShare), 0.0F,
      1.0F);
  member_width_ =
      margins_.nodes * std::lerp(kMemberWidth, kMinScoreMemberWidth, is_strict ? 1 : tie_weight);
  sign_deviation_count_ = is_bounded_by_min_score_
                              ? kMinScoreSignDeviationCount
                              : std::lerp(kSignDeviationCount, kTiedSignDeviationCount, tie_weight);
}

inline bool CodeScanner::widen_estimate(DistanceEstimate& estimate, float max_distance) const {
  estimate.deviation *= margins_.rows;
  // Such a row is read whatever the bound is.
  if (estimate.may_be_identical != 0) [[unlikely]] {
    estimate.deviation = std::max(estimate.deviation, estimate.distance);
  }
  return estimate.distance - CandidatePool::kMaxDeviationCount * estimate.deviation <= max_distance;
}

inline bool CodeScanner::may_hold_hit(DistanceEstimate estimate, float max_distance,
                                      float max_node_distance) const {
  return (static_cast<int>(widen_estimate(estimate, max_distance)) |
          static_cast<int>(estimate.point_distance <= max_node_distance)) != 0;
}

void CodeScanner::mark_scanned(const Cell& cell) {
  const std::uint32_t end_chunk = (cell.first_row + cell.row_count) / NodeTable::kRowsPerChunk;
  for (std::uint32_t chunk = divide_rounding_up(cell.first_row, NodeTable::kRowsPerChunk);
       chunk < end_chunk; chunk = (chunk | 63) + 1) {
    const std::uint32_t count = std::min(end_chunk - chunk, 64U);
    scanned_chunks_[chunk / 64] |= UINT64_MAX >> (64 - count) << chunk % 64;
  }
}

void CodeScanner::queue_cells(std::span<const std::uint32_t> cell_indexes, bool are_nearest_cells) {
  for (const std::uint32_t cell_index : cell_indexes) {
    prefetch_bytes(&resident_.cells[cell_index], sizeof(Cell));
  }
  score_pending_nodes(/*scores_all=*/true);
  if (!has_queued_cells()) {
    ranges_.clear();
    next_range_index_ = 0;
  }
  for (const std::uint32_t cell_index : cell_indexes) {
    const Cell& cell = resident_.cells[cell_index];
    is_cell_scanned_[cell_index] = true;
    mark_scanned(cell);
    if (cell.sole_merchant_index != kMixedMerchants &&
        !filter_.is_visible(cell.sole_merchant_index) && has_scored_nearest_rows()) {
      ++rejected_count_;
      work_ += kTagCost;
      continue;
    }
    prefetch_record<sizeof(simd::FixedPointVector)>(&resident_.centroids[cell_index]);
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
  prefetch_range(next_range_index_ + 1);
  advance_pipeline();
  update_margins();
  // The exponent keeps the first stage selective at a high effort.
  const float deviation_count =
      std::max(min_deviation_count_, sign_deviation_count_ * std::pow(margins_.nodes, 0.7F));
  while (next_range_index_ < end_index) {
    prefetch_range(next_range_index_ + 2);
    if (pending_count_ >= kMaxPendingNodeCount) score_pending_nodes(/*scores_all=*/false);
    scan_range(ranges_[next_range_index_++], deviation_count);
  }
}

void CodeScanner::scan_range(const NodeRange& range, float deviation_count) {
  const Cell& cell = resident_.cells[range.cell_index];
  SignBounds bounds{.max_distance = get_max_distance(), .deviation_count = deviation_count};
  const float max_node_distance = compute_max_node_distance(cell, bounds.max_distance);
  bounds.node_excess = max_node_distance - bounds.max_distance;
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
  NodeLocation* location =
      &pending_nodes_[std::exchange(pending_count_, pending_count_ + match_count)];
  for (const std::uint32_t match : std::span(matches).first(match_count)) {
    const std::uint32_t node = range.first_node + match;
    const std::uint32_t row =
        cell.first_row + ((node - cell.first_node) * rows_per_node >> kFractionBits);
    *location++ = {node, range.cell_index, row, kWholeBlock, max_node_distance};
    if (filters_first) {
      prefetch_chunks(location[-1]);
      filter_.prefetch_tag(row);
    } else {
      prefetch_magnitudes(node);
    }
  }
  code_count_ += range.node_count;
  work_ += kRangeCost + range.node_count * index::kScannedCodeCost;
}

void CodeScanner::remove_failing_nodes() {
  std::span<NodeLocation> locations(pending_nodes_.data(), pending_count_);
  work_ += locations.size() * kTagCost;
  for (NodeLocation& location : locations) {
    location.nearby_row =
        resident_.nodes.select_rows(location.node_index, location.nearby_row).first_row;
    filter_.prefetch_tag(location.nearby_row);
  }
  // This pass has no unpredictable branch, so its cache misses overlap.
  std::size_t kept_count = 0;
  for (const NodeLocation location : locations) {
    const RowTag tag = resident_.get_tag(location.nearby_row);
    locations[kept_count] = location;
    kept_count += static_cast<int>(tag.has_older_copy) | filter_.is_visible(tag.owner_index);
  }
  locations = locations.first(kept_count);
  for (const NodeLocation& location : locations) {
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
  kept_count =
      std::remove_if(locations.begin(), locations.end(), std::not_fn(may_pass)) - locations.begin();
  rejected_count_ += std::exchange(pending_count_, kept_count) - kept_count;
  accepted_count_ += kept_count;
}

void CodeScanner::score_pending_nodes(bool scores_all) {
  if (is_filter_selective()) {
    remove_failing_nodes();
    scores_all = true;
  }
  std::span<const NodeLocation> remaining(pending_nodes_.data(), pending_count_);
  while (remaining.size() >= (scores_all ? 1 : simd::kMaxCodeBatchSize)) {
    const auto batch = remaining.first(std::min(remaining.size(), simd::kMaxCodeBatchSize));
    score_nodes(batch);
    remaining = remaining.subspan(batch.size());
  }
  pending_count_ = remaining.size();
  std::memmove(pending_nodes_.data(), remaining.data(), remaining.size_bytes());
  expand_surplus_nodes();
  if (deferred_nodes_.size() >= kMaxDeferredNodeCount) expand_deferred_nodes();
}

void CodeScanner::score_nodes(std::span<const NodeLocation> locations) {
  work_ += locations.size() * kMagnitudeCost;
  std::array<simd::CodeLocation, simd::kMaxCodeBatchSize> codes;
  std::array<float, simd::kMaxCodeBatchSize> norms{};
  for (std::size_t index = 0; index < locations.size(); ++index) {
    codes[index] = locate_code(locations[index]);
    norms[index] = decode_norm(locations[index]);
  }
  std::array<DistanceEstimate, simd::kMaxCodeBatchSize> estimates;
  codebook_.nodes.estimate_distances(rotated_query_, {codes.data(), locations.size()}, norms.data(),
                                     estimates.data());
  const float max_distance = get_max_distance();
  // A branch here would be unpredictable.
  std::array<std::uint32_t, simd::kMaxCodeBatchSize> kept_indexes;
  std::size_t kept_count = 0;
  for (std::size_t index = 0; index < locations.size(); ++index) {
    kept_indexes[kept_count] = index;
    kept_count +=
        may_hold_hit(estimates[index], max_distance, locations[index].max_distance) ? 1 : 0;
  }
  for (const std::uint32_t index : std::span(kept_indexes).first(kept_count)) {
    const bool is_near = estimates[index].distance <= max_distance;
    prefetch_chunks(locations[index]);
    (is_near ? near_nodes_ : deferred_nodes_).push_back({locations[index], estimates[index]});
  }
}

// A bound that admits this many nodes is about to rise. The best nodes raise it for the others.
void CodeScanner::expand_surplus_nodes() {
  // The photos of one large product raise no bound, so the steps grow.
  for (std::size_t step = kExpansionBatchSize; near_nodes_.size() > kExpansionBatchSize;
       step *= 8) {
    const std::size_t remaining_count = near_nodes_.size() - std::min(step, near_nodes_.size());
    if (remaining_count > 0) {
      std::ranges::nth_element(near_nodes_, near_nodes_.begin() + remaining_count, std::greater(),
                               [](const ScoredNode& node) { return node.estimate.distance; });
    }
    while (near_nodes_.size() > remaining_count) advance_pipeline();
    while (!located_nodes_.empty() || !near_rows_.empty()) advance_rows();
    const float max_distance = get_max_distance();
    const auto first_doubtful = std::partition(
        near_nodes_.begin(), near_nodes_.end(),
        [&](const ScoredNode& node) { return node.estimate.distance <= max_distance; });
    deferred_nodes_.insert(deferred_nodes_.end(), first_doubtful, near_nodes_.end());
    near_nodes_.erase(first_doubtful, near_nodes_.end());
  }
}

void CodeScanner::expand_deferred_nodes() {
  update_margins();
  const float max_distance = get_max_distance();
  std::uint32_t cell_index = UINT32_MAX;
  float max_node_distance = 0;
  std::size_t kept_count = 0;
  for (ScoredNode node : deferred_nodes_) {
    if (node.location.cell_index != cell_index) {
      cell_index = node.location.cell_index;
      max_node_distance = compute_max_node_distance(resident_.cells[cell_index], max_distance);
    }
    deferred_nodes_[kept_count] = node;
    kept_count += may_hold_hit(node.estimate, max_distance, max_node_distance) ? 1 : 0;
  }
  near_nodes_.insert(near_nodes_.begin(), deferred_nodes_.begin(),
                     deferred_nodes_.begin() + kept_count);
  deferred_nodes_.clear();
  while (near_nodes_.size() > kExpansionBatchSize) advance_pipeline();
}

void CodeScanner::drain_pipeline() {
  score_pending_nodes(/*scores_all=*/true);
  while (!near_nodes_.empty() || !located_nodes_.empty() || !near_rows_.empty()) advance_pipeline();
}

void CodeScanner::flush_nodes() {
  drain_pipeline();
  expand_deferred_nodes();
  drain_pipeline();
}

void CodeScanner::advance_pipeline() {
  const std::size_t first_index =
      near_nodes_.size() - std::min(near_nodes_.size(), kExpansionBatchSize);
  advance_rows();
  for (const ScoredNode& node : std::span(near_nodes_).subspan(first_index)) {
    const NodeLocation& location = node.location;
    const NodeRows rows = resident_.nodes.select_rows(location.node_index, location.nearby_row);
    if (rows.row_count == 1) {
      queue_row(rows.first_row, node.estimate, get_max_distance());
      continue;
    }
    const std::size_t byte_count = codebook_.get_member_bytes();
    const std::uint8_t* const codes =
        &resident_.member_codes[resident_.nodes.count_members(rows.first_row) * byte_count];
    prefetch_bytes(codes, rows.row_count * byte_count + sizeof(simd::SignCode));
    prefetch_magnitudes(location.node_index);
    __builtin_prefetch(&resident_.signs[location.node_index]);
    located_nodes_.push_back({location, rows, codes});
  }
  near_nodes_.resize(first_index);
}

void CodeScanner::advance_rows() {
  const std::size_t row_count = near_rows_.size();
  for (const RowEstimate& row : near_rows_) filter_.prefetch_owner(row.row_index);
  if (!located_nodes_.empty()) score_located_nodes();
  for (const RowEstimate& row : std::span(near_rows_).first(row_count)) {
    ++(source_.add_row(row) ? accepted_count_ : rejected_count_);
  }
  near_rows_.erase(near_rows_.begin(), near_rows_.begin() + row_count);
}

void CodeScanner::score_located_nodes() {
  std::array<simd::FixedPointVector, kExpansionBatchSize> origins;
  std::array<simd::CodeLocation, simd::kMaxCodeBatchSize> codes;
  std::array<float, simd::kMaxCodeBatchSize> norms{};
  std::array<std::uint32_t, simd::kMaxCodeBatchSize> row_indexes;
  const std::size_t byte_count = codebook_.get_member_bytes();
  std::size_t count = 0;
  for (std::size_t index = 0; index < located_nodes_.size(); ++index) {
    const auto& [location, rows, member_codes] = located_nodes_[index];
    simd::decode_point(codebook_.nodes.format, locate_code(location), decode_norm(location),
                       origins[index]);
    const simd::NormScale norm_scale = resident_.cells[location.cell_index].member_norm_scale;
    for (std::uint32_t member = 0; member < rows.row_count; ++member) {
      const std::uint8_t* const code = member_codes + member * byte_count;
      codes[count] = {&origins[index], code, code + sizeof(simd::SignCode)};
      norms[count] = norm_scale.decode_norm(code[byte_count - 1]);
      row_indexes[count] = rows.first_row + member;
      count += location.slot_mask >> row_indexes[count] % kRowsPerBlock & 1;
    }
  }
  std::array<DistanceEstimate, simd::kMaxCodeBatchSize> estimates;
  codebook_.members.estimate_distances(rotated_query_, {codes.data(), count}, norms.data(),
                                       estimates.data());
  const float max_distance = get_max_distance();
  for (std::size_t index = 0; index < count; ++index) {
    max_scored_offset_ = std::max(max_scored_offset_, norms[index]);
    queue_row(row_indexes[index], estimates[index], max_distance);
  }
  code_count_ += count;
  work_ += located_nodes_.size() * kRandomAccessCost + count * kMagnitudeCost;
  located_nodes_.clear();
}

inline void CodeScanner::queue_row(std::uint32_t row_index, DistanceEstimate estimate,
                                   float max_distance) {
  if (!widen_estimate(estimate, max_distance)) return;
  filter_.prefetch_row(row_index);
  near_rows_.push_back({row_index, 1 - estimate.distance / 2, estimate.deviation / 2});
}

void CodeScanner::queue_blocks(std::span<const Edge> edges) {
  if (seen_blocks_.empty()) {
    seen_blocks_.resize(kSeenBlockTableSize);
    queued_blocks_.reserve(kSeenBlockTableSize / 2);
  }
  for (const Edge& edge : edges) {
    const std::uint32_t block = edge.get_block_index();
    const std::uint32_t chunk = block * kRowsPerBlock / NodeTable::kRowsPerChunk;
    if ((scanned_chunks_[chunk / 64] >> chunk % 64 & 1) != 0) continue;
    if (std::exchange(seen_blocks_[block % kSeenBlockTableSize], block + 1) == block + 1) continue;
    queued_blocks_.push_back({static_cast<std::uint32_t>(block * kRowsPerBlock), kWholeBlock});
  }
}

void CodeScanner::scan_queued_blocks() {
  constexpr std::size_t kPrefetchDistance = 12;
  update_margins();
  const std::size_t count = queued_blocks_.size();
  const auto get_chunk = [&](std::size_t index) {
    return &resident_.nodes.get_chunk(queued_blocks_[index].first_row);
  };
  // An index below 0 wraps around, and fails the comparison with `count`.
  for (std::size_t index = 0; index < count + 2 * kPrefetchDistance; ++index) {
    if (index < count) prefetch_record<sizeof(NodeTable::Chunk)>(get_chunk(index));
    if (index - kPrefetchDistance < count) {
      prefetch_record<2 * sizeof(Cell)>(
          &resident_.cells[get_chunk(index - kPrefetchDistance)->first_cell]);
    }
    if (index - 2 * kPrefetchDistance < count) {
      queue_block(queued_blocks_[index - 2 * kPrefetchDistance]);
    }
  }
  queued_blocks_.clear();
  drain_pipeline();
}

void CodeScanner::queue_block(BlockRows block) {
  const auto [first_row, slot_mask] = block;
  const std::uint32_t cell_index = resident_.find_cell(first_row);
  if (is_cell_scanned_[cell_index]) return;
  if (pending_count_ + kRowsPerBlock > 2 * kMaxPendingNodeCount)
    score_pending_nodes(/*scores_all=*/false);
  const float max_distance =
      compute_max_node_distance(resident_.cells[cell_index], get_max_distance());
  prefetch_record<sizeof(simd::FixedPointVector)>(&resident_.centroids[cell_index]);
  if (is_filter_selective()) filter_.prefetch_tag(first_row);
  const std::uint32_t first_node = resident_.nodes.count_nodes(first_row);
  const std::uint32_t start_mask =
      resident_.nodes.get_chunk(first_row).start_mask >> first_row % NodeTable::kRowsPerChunk;
  // A branch on the sizes of the nodes would be unpredictable.
  NodeLocation* const begin = &pending_nodes_[pending_count_];
  NodeLocation* end = begin;
  std::uint32_t node = first_node - 1;
  std::uint32_t is_unqueued = 0;
#pragma GCC unroll 4
  for (std::uint32_t slot = 0; slot < kRowsPerBlock; ++slot) {
    node += start_mask >> slot & 1;
    is_unqueued |= start_mask >> slot & 1;
    *end = {node, cell_index, first_row, slot_mask, max_distance};
    end += is_unqueued & slot_mask >> slot;
    is_unqueued &= ~(slot_mask >> slot);
  }
  __builtin_prefetch(&resident_.signs[begin->node_index]);
  __builtin_prefetch(&resident_.signs[end[-1].node_index]);
  __builtin_prefetch(&resident_.norms[begin->node_index]);
  prefetch_magnitudes(begin->node_index);
  prefetch_magnitudes(end[-1].node_index);
  pending_count_ += end - begin;
  code_count_ += end - begin;
  work_ += kRandomAccessCost;
}

void CodeScanner::scan_rows(std::span<const std::uint32_t> row_indexes) {
  accepted_count_ = rejected_count_ = 0;
  std::size_t count = queued_blocks_.size();
  queued_blocks_.resize(count + row_indexes.size());
  // Merges consecutive rows of one block, as the photos of a product are, without a branch.
  BlockRows block{.first_row = UINT32_MAX};
  for (const std::uint32_t row_index : row_indexes) {
    const std::uint32_t row = resident_.find_graph_row(row_index);
    const std::uint32_t slot = row % kRowsPerBlock;
    const auto starts_block = static_cast<std::uint32_t>(row - slot != block.first_row);
    block = {row - slot, (block.slot_mask & (starts_block - 1)) | 1U << slot};
    count += starts_block;
    queued_blocks_[count - 1] = block;
  }
  queued_blocks_.resize(count);
  scan_queued_blocks();
}

}  // namespace kestrel::cold
