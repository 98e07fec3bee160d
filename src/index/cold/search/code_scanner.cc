#include "index/cold/search/code_scanner.h"

#include <cstring>
#include <utility>

#include "index/cold/format/arrays.h"

namespace kestrel::cold {
namespace {

// Reads cost more than the scan, so a low effort mostly saves reads.
constexpr float kLowEffortExponent = 0.04F;
constexpr std::size_t kMaxDeferredNodeCount = 512;
constexpr std::size_t kSeenBlockTableSize = 2048;
constexpr std::uint32_t kWholeBlock = (1U << kRowsPerBlock) - 1;

constexpr index::WorkUnits kTagCost = 15;
constexpr index::WorkUnits kMagnitudeCost = 20;
constexpr index::WorkUnits kRandomAccessCost = 60;

std::uint32_t get_slot(const Cell& cell, std::uint32_t node_index) {
  return cell.first_slot + node_index - cell.first_node;
}

struct NodeCode {
  NodeCode() = default;
  NodeCode(const ResidentSections& resident, std::uint32_t cell_index, std::uint32_t node_index) {
    const Codebook& codebook = resident.codebook[0];
    const Cell& cell = resident.cells[cell_index];
    origin = &resident.centroids[cell_index];
    signs = resident.cell_index->get_signs(get_slot(cell, node_index));
    magnitudes = &resident.node_codes[node_index * codebook.get_node_bytes()];
    const std::uint8_t* const lengths = magnitudes + codebook.nodes.format.get_magnitude_bytes();
    norm = cell.norm_scale.decode_norm(lengths[0]);
    radius = codebook.radius_bytes > 0 ? kRadiusScale.decode_norm(lengths[1]) : cell.max_radius;
  }

  // Borrows this object.
  simd::CodeLocation get_location() const { return {origin, &signs, magnitudes}; }

  const simd::FixedPointVector* origin;
  simd::SignCode signs;
  const std::uint8_t* magnitudes;
  float norm;
  float radius;
};

// True if the node probably raises the bound.
bool is_in_ball(const DistanceEstimate& estimate, const cells::Ball& ball) {
  return estimate.distance <= ball.distance * ball.distance;
}

}  // namespace

CodeScanner::CodeScanner(const SegmentFile& file, const Vector& rotated_query, float effort,
                         const ScanSettings& settings, const SegmentFilter& filter,
                         CandidateSource& source, const CandidatePool& pool)
    : resident_(file.resident),
      codebook_(resident_.codebook[0]),
      rotated_query_(convert_to_fixed_point(rotated_query)),
      effort_(effort),
      distance_ratio_(std::pow(std::min(effort, 1.0F), kLowEffortExponent)),
      rule_(&settings.rule.last_hit.value()),
      is_proof_(settings.is_proof),
      filter_(filter),
      source_(source),
      pool_(pool),
      is_cell_scanned_(resident_.cells.size()),
      scanned_chunks_(resident_.nodes.chunks.size() / 64 + 1) {
  near_nodes_.reserve(kMaxPendingNodeCount);
  located_nodes_.reserve(kExpansionBatchSize);
  near_rows_.reserve(2 * simd::kMaxCodeBatchSize);
  deferred_nodes_.reserve(kMaxDeferredNodeCount);
}

float CodeScanner::get_ball_score() const {
  // The calibration assumes that a hit leads the bound, but a row may just reach min_score.
  constexpr float kMinScoreDistanceRatio = 1.1F;
  const float bound = pool_.get_admission_bound();
  if (is_proof_) return bound;
  return 1 -
         (pool_.is_bounded_by_min_score() ? kMinScoreDistanceRatio : distance_ratio_) * (1 - bound);
}

float CodeScanner::find_node_factor(const ResidentSections& resident, const Vector& rotated_query,
                                    const cells::Ball& ball, std::uint32_t row_index) {
  const NodeCode code(resident, resident.find_cell(row_index),
                      resident.nodes.count_nodes(resident.nodes.find_rows(row_index).first_row));
  const simd::CodeLocation location = code.get_location();
  DistanceEstimate estimate;
  resident.codebook[0].nodes.estimate_distances(convert_to_fixed_point(rotated_query),
                                                {&location, 1}, &code.norm, &estimate);
  return cells::find_lowest_factor([&, trial = ball](float factor) mutable {
    trial.factors[cells::kNodeStage] = factor;
    return may_reach_ball(estimate.point_distance, code.radius, trial);
  });
}

[[gnu::always_inline]] inline void CodeScanner::prefetch_code(std::uint32_t node_index) const {
  prefetch_record<3 * sizeof(simd::SignCode)>(
      &resident_.node_codes[node_index * codebook_.get_node_bytes()]);
}

[[gnu::always_inline]] inline void CodeScanner::prefetch_signs(const NodeLocation& location) const {
  const std::uint32_t slot = get_slot(resident_.cells[location.cell_index], location.node_index);
  prefetch_record<sizeof(cells::SignTile)>(&resident_.cell_index->tiles[slot / cells::kTileSize]);
}

[[gnu::always_inline]] inline void CodeScanner::prefetch_chunks(
    const NodeLocation& location) const {
  prefetch_record<2 * sizeof(NodeTable::Chunk)>(&resident_.nodes.get_chunk(location.nearby_row));
}

void CodeScanner::mark_scanned(const Cell& cell) {
  const std::uint32_t end_chunk = (cell.first_row + cell.row_count) / NodeTable::kRowsPerChunk;
  for (std::uint32_t chunk = divide_rounding_up(cell.first_row, NodeTable::kRowsPerChunk);
       chunk < end_chunk; chunk = (chunk | 63) + 1) {
    const std::uint32_t count = std::min(end_chunk - chunk, 64U);
    scanned_chunks_[chunk / 64] |= UINT64_MAX >> (64 - count) << chunk % 64;
  }
}

void CodeScanner::scan_nodes(std::span<const std::uint32_t> nodes,
                             std::span<const std::uint32_t> cells, bool is_cell_scan) {
  constexpr int kFractionBits = 24;
  for (const std::uint32_t cell : cells) prefetch_record<sizeof(Cell)>(&resident_.cells[cell]);
  advance_pipeline();
  const bool filters_first = is_filter_selective();
  const std::size_t max_pending_count =
      filters_first ? kMaxPendingNodeCount : 2 * simd::kMaxCodeBatchSize;
  for (std::size_t index = 0; index < nodes.size();) {
    const std::uint32_t cell_index = cells[index];
    const Cell& cell = resident_.cells[cell_index];
    if (is_cell_scan) {
      is_cell_scanned_[cell_index] = true;
      mark_scanned(cell);
    }
    prefetch_record<sizeof(simd::FixedPointVector)>(&resident_.centroids[cell_index]);
    const std::uint64_t rows_per_node =
        (std::uint64_t{cell.row_count} << kFractionBits) / cell.node_count;
    for (; index < nodes.size() && cells[index] == cell_index; ++index) {
      if (pending_count_ >= max_pending_count) score_pending_nodes(simd::kMaxCodeBatchSize);
      const std::uint32_t node = nodes[index];
      const std::uint32_t row =
          cell.first_row + ((node - cell.first_node) * rows_per_node >> kFractionBits);
      const NodeLocation& location =
          pending_nodes_[pending_count_++] = {node, cell_index, row, kWholeBlock};
      if (filters_first) {
        prefetch_chunks(location);
        filter_.prefetch_tag(row);
      } else {
        prefetch_code(node);
        if (!is_cell_scan) prefetch_signs(location);
      }
    }
  }
  if (is_cell_scan) return;
  code_count_ += nodes.size();
  work_ += nodes.size() * kRandomAccessCost / 2;
}

void CodeScanner::remove_failing_nodes() {
  std::span<NodeLocation> locations(pending_nodes_.data(), pending_count_);
  work_ += locations.size() * kTagCost;
  for (NodeLocation& location : locations) {
    location.nearby_row =
        resident_.nodes.select_rows(location.node_index, location.nearby_row).first_row;
    filter_.prefetch_tag(location.nearby_row);
  }
  for (const NodeLocation& location : locations) filter_.prefetch_ordinal(location.nearby_row);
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
    prefetch_code(location.node_index);
    prefetch_signs(location);
  }
  const auto may_pass = [&](const NodeLocation& location) {
    const auto [first_row, row_count] = resident_.nodes.find_rows(location.nearby_row);
    for (std::uint32_t row = first_row; row < first_row + row_count; ++row) {
      const RowTag tag = resident_.get_tag(row);
      if (tag.has_older_copy || filter_.may_fields_pass(row, tag)) return true;
    }
    return false;
  };
  kept_count =
      std::remove_if(locations.begin(), locations.end(), std::not_fn(may_pass)) - locations.begin();
  rejected_count_ += std::exchange(pending_count_, kept_count) - kept_count;
  accepted_count_ += kept_count;
}

void CodeScanner::score_pending_nodes(std::size_t kept_count) {
  if (is_filter_selective()) {
    remove_failing_nodes();
    kept_count = 0;
  }
  std::span<const NodeLocation> remaining(pending_nodes_.data(), pending_count_);
  while (remaining.size() > kept_count) {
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
  scored_node_count_ += locations.size();
  std::array<NodeCode, simd::kMaxCodeBatchSize> codes;
  std::array<simd::CodeLocation, simd::kMaxCodeBatchSize> code_locations;
  std::array<float, simd::kMaxCodeBatchSize> norms{};
  for (std::size_t index = 0; index < locations.size(); ++index) {
    codes[index] = NodeCode(resident_, locations[index].cell_index, locations[index].node_index);
    code_locations[index] = codes[index].get_location();
    norms[index] = codes[index].norm;
  }
  std::array<DistanceEstimate, simd::kMaxCodeBatchSize> estimates;
  codebook_.nodes.estimate_distances(rotated_query_, {code_locations.data(), locations.size()},
                                     norms.data(), estimates.data());
  const cells::Ball ball = make_ball();
  // A branch here would be unpredictable.
  std::array<std::uint32_t, simd::kMaxCodeBatchSize> kept_indexes;
  std::size_t kept_count = 0;
  for (std::size_t index = 0; index < locations.size(); ++index) {
    kept_indexes[kept_count] = index;
    kept_count +=
        may_reach_ball(estimates[index].point_distance, codes[index].radius, ball) ? 1 : 0;
  }
  for (const std::uint32_t index : std::span(kept_indexes).first(kept_count)) {
    prefetch_chunks(locations[index]);
    (is_in_ball(estimates[index], ball) ? near_nodes_ : deferred_nodes_)
        .push_back({locations[index], estimates[index], codes[index].radius});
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
    const cells::Ball ball = make_ball();
    const auto first_doubtful =
        std::partition(near_nodes_.begin(), near_nodes_.end(),
                       [&](const ScoredNode& node) { return is_in_ball(node.estimate, ball); });
    deferred_nodes_.insert(deferred_nodes_.end(), first_doubtful, near_nodes_.end());
    near_nodes_.erase(first_doubtful, near_nodes_.end());
  }
}

void CodeScanner::expand_deferred_nodes() {
  const cells::Ball ball = make_ball();
  std::size_t kept_count = 0;
  for (const ScoredNode node : deferred_nodes_) {
    deferred_nodes_[kept_count] = node;
    kept_count += may_reach_ball(node.estimate.point_distance, node.radius, ball) ? 1 : 0;
  }
  near_nodes_.insert(near_nodes_.begin(), deferred_nodes_.begin(),
                     deferred_nodes_.begin() + kept_count);
  deferred_nodes_.clear();
  while (near_nodes_.size() > kExpansionBatchSize) advance_pipeline();
}

void CodeScanner::drain_pipeline() {
  score_pending_nodes(/*kept_count=*/0);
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
      queue_row(rows.first_row, node.estimate, node.radius);
      continue;
    }
    const std::size_t byte_count = codebook_.get_member_bytes();
    const std::uint8_t* const codes =
        &resident_.member_codes[resident_.nodes.count_members(rows.first_row) * byte_count];
    prefetch_bytes(codes, rows.row_count * byte_count + sizeof(simd::SignCode));
    prefetch_code(location.node_index);
    prefetch_signs(location);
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
  std::array<float, simd::kMaxCodeBatchSize> radii;
  std::array<std::uint32_t, simd::kMaxCodeBatchSize> row_indexes;
  const std::size_t byte_count = codebook_.get_member_bytes();
  std::size_t count = 0;
  for (std::size_t index = 0; index < located_nodes_.size(); ++index) {
    const auto& [location, rows, member_codes] = located_nodes_[index];
    const NodeCode node(resident_, location.cell_index, location.node_index);
    simd::decode_point(codebook_.nodes.format, node.get_location(), node.norm, origins[index]);
    const Cell& cell = resident_.cells[location.cell_index];
    for (std::uint32_t member = 0; member < rows.row_count; ++member) {
      const std::uint8_t* const code = member_codes + member * byte_count;
      codes[count] = {&origins[index], code, code + sizeof(simd::SignCode)};
      norms[count] = cell.member_norm_scale.decode_norm(code[byte_count - 1]);
      radii[count] = cell.max_member_error * norms[count];
      row_indexes[count] = rows.first_row + member;
      count += location.slot_mask >> row_indexes[count] % kRowsPerBlock & 1;
    }
  }
  std::array<DistanceEstimate, simd::kMaxCodeBatchSize> estimates;
  codebook_.members.estimate_distances(rotated_query_, {codes.data(), count}, norms.data(),
                                       estimates.data());
  for (std::size_t index = 0; index < count; ++index)
    queue_row(row_indexes[index], estimates[index], radii[index]);
  code_count_ += count;
  work_ += located_nodes_.size() * kRandomAccessCost + count * kMagnitudeCost;
  located_nodes_.clear();
}

inline void CodeScanner::queue_row(std::uint32_t row_index, DistanceEstimate estimate,
                                   float radius) {
  float deviation = effort_ * estimate.deviation;
  // Such a row is read whatever the bound is.
  if (estimate.may_be_identical != 0) [[unlikely]]
    deviation = std::max(deviation, estimate.distance);
  RowEstimate row{row_index, 1 - estimate.distance / 2, deviation / 2};
  if (is_proof_) {
    const float point_distance = std::sqrt(std::max(estimate.point_distance, 0.0F));
    const float min_distance = std::max(point_distance - radius - kRoundingDistance, 0.0F);
    row.max_score = 1 - min_distance * min_distance / 2;
  }
  if (row.get_upper_bound(CandidatePool::kMaxDeviationCount) < pool_.get_admission_bound()) return;
  filter_.prefetch_row(row_index);
  near_rows_.push_back(row);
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
  if (pending_count_ >= 2 * simd::kMaxCodeBatchSize) score_pending_nodes(simd::kMaxCodeBatchSize);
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
    *end = {node, cell_index, first_row, slot_mask};
    end += is_unqueued & slot_mask >> slot;
    is_unqueued &= ~(slot_mask >> slot);
  }
  prefetch_signs(*begin);
  prefetch_signs(end[-1]);
  prefetch_code(begin->node_index);
  prefetch_code(end[-1].node_index);
  pending_count_ += end - begin;
  code_count_ += end - begin;
  work_ += kRandomAccessCost;
}

void CodeScanner::start_list(const cells::HitRule& rule) {
  flush_nodes();
  // The scan may have ended in the middle of a cell.
  is_cell_scanned_.assign(is_cell_scanned_.size(), false);
  rule_ = &rule;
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
