#include "index/hot/row_scanner.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstring>

#include "index/hot/candidate_queue.h"
#include "index/hot/member_scores.h"
#include "index/hot/merchant_bounds.h"

namespace kestrel::hot {
namespace {

constexpr std::size_t kBatchSize = 128;
constexpr index::WorkUnits kFilteredRowCost = 6;
constexpr index::WorkUnits kListedNodeCost = 25;
// The rows of a run that are prefetched, if it is that long, besides the first.
constexpr std::uint32_t kPrefetchedRowCount = 4;

// Its first rows may be evicted, so they cannot tell its value.
struct Run {
  std::uint32_t first_row;
  std::uint32_t value;
};
using Batch = absl::InlinedVector<Run, kBatchSize>;

// Scores rows in batches whose cache misses overlap. Consecutive rows of one node share its score.
class RowBatcher {
 public:
  explicit RowBatcher(RowMatcher& matcher) : matcher_(matcher), data_(matcher.get_data()) {}

  // These three return false once the matcher is stopped.
  bool add_row(std::uint32_t row_index) {
    const std::uint32_t node_index = data_.rows.read_field(row_index, kNodeIndex);
    if (!extend_last_entry(row_index, node_index) && passes_filters(row_index)) {
      add_entry({row_index, row_index + 1}, node_index);
    }
    return charge_row();
  }

  // Leaves the filters to offer_rows, because nearly all listed rows pass.
  bool add_listed_row(std::uint32_t row_index) {
    const std::uint32_t node_index = data_.rows.read_field(row_index, kNodeIndex);
    if (!extend_last_entry(row_index, node_index) && !data_.is_removed(row_index))
      add_entry({row_index, row_index + 1}, node_index);
    return charge_row();
  }

  // Adds the rows from run.first_row on that have run.value in `column`. It may add a few others,
  // which offer_rows filters.
  bool add_run(Run run, Column column, RowRange range) {
    const RowTable& rows = data_.rows;
    for (std::uint32_t row_index = std::max(run.first_row, range.begin); row_index < range.end;
         ++row_index) {
      const std::uint32_t node_index = rows.read_field(row_index, kNodeIndex);
      if (!extend_last_entry(row_index, node_index)) {
        if (rows.read_field(row_index, column) != run.value) break;
        // A listed merchant is visible, so nearly all of its rows pass.
        if (column == kMerchantIndex ? !data_.is_removed(row_index) : passes_filters(row_index))
          add_entry({row_index, row_index + 1}, node_index);
      }
      if (!charge_row()) return false;
    }
    return true;
  }

  // Returns the number of rows that were compared with the query.
  std::size_t finish_scan() {
    score_batch();
    matcher_.charge_work(row_count_ * kFilteredRowCost);
    return distance_count_;
  }

 private:
  static constexpr std::size_t kRowsPerCharge = 64;

  bool passes_filters(std::uint32_t row_index) {
    return matcher_.is_row_searchable(row_index) && matcher_.passes_field_filters(row_index);
  }

  bool charge_row() {
    if (++row_count_ < kRowsPerCharge) return true;
    row_count_ = 0;
    return matcher_.charge_work(kRowsPerCharge * kFilteredRowCost);
  }

  // Returns false unless the row is adjacent to the last entry's rows, and has their node.
  bool extend_last_entry(std::uint32_t row_index, std::uint32_t node_index) {
    if (count_ == 0 || node_indexes_[count_ - 1] != node_index) return false;
    RowRange& rows = row_ranges_[count_ - 1];
    if (rows.size() == kMaxMemberCount || (row_index != rows.end && row_index + 1 != rows.begin))
      return false;
    rows = {std::min(rows.begin, row_index), std::max(rows.end, row_index + 1)};
    return true;
  }

  void add_entry(RowRange rows, std::uint32_t node_index) {
    if (count_ == kBatchSize) score_batch();
    row_ranges_[count_] = rows;
    node_indexes_[count_++] = node_index;
  }

  void score_batch() {
    const graph::Layer& layer = data_.get_bottom_layer();
    // Prefetches overlap their page walks only if they are close together.
    for (const std::uint32_t node_index : std::span(node_indexes_).first(count_)) {
      __builtin_prefetch(&layer.vectors[node_index]);
      __builtin_prefetch(&layer.nodes[node_index]);
    }
    std::array<float, kBatchSize> cosines;
    simd::gather_cosines(matcher_.get_components(), layer.vectors.data(),
                         {node_indexes_.data(), count_}, cosines.data());
    std::array<graph::ScoredNode, kBatchSize> near_entries;  // Ranks and the least distances.
    std::size_t near_count = 0;
    for (std::uint32_t rank = 0; rank < count_; ++rank) {
      distance_count_ += row_ranges_[rank].size();
      const graph::Node& node = layer.nodes[node_indexes_[rank]];
      const float node_distance = graph::convert_to_length(cosines[rank]);
      const float distance = node_distance - graph::decode_length(node.radius);
      if (distance > matcher_.get_distance_bound() ||
          is_beyond_merchant_bound(row_ranges_[rank], distance))
        continue;
      if (node.radius != 0) data_.groups.prefetch_group(node.payload);
      near_entries[near_count++] = {rank, std::max(distance, 0.0F)};
    }
    // The nearest entries tighten the bound, which spares decoding the others.
    std::sort(near_entries.begin(), near_entries.begin() + near_count);
    for (const auto [rank, distance] : std::span(near_entries).first(near_count)) {
      if (distance > matcher_.get_distance_bound()) break;
      if (!is_beyond_merchant_bound(row_ranges_[rank], distance))
        offer_rows(node_indexes_[rank], row_ranges_[rank]);
    }
    matcher_.charge_work(count_ * kListedNodeCost);
    count_ = 0;
  }

  bool is_beyond_merchant_bound(RowRange rows, float distance) const {
    const index::HitCollector& hits = matcher_.get_collector();
    if (hits.get_max_per_merchant() == 0) return false;
    for (std::uint32_t row_index = rows.begin; row_index < rows.end; ++row_index) {
      const MerchantId id =
          data_.merchants.get_key(data_.rows.read_field(row_index, kMerchantIndex));
      if (distance <= matcher_.get_max_distance(hits.get_score_bound(id))) return false;
    }
    return true;
  }

  void offer_rows(std::uint32_t node_index, RowRange rows) {
    std::array<float, kMaxMemberCount> max_scores;
    max_scores.fill(1);
    if (data_.is_group(node_index)) {
      const GroupView group = data_.get_group(node_index);
      for (std::uint32_t first = 0; first < group.get_scales().size();
           first += simd::kMembersPerEstimate) {
        const MemberScores scores = estimate_member_scores(matcher_, node_index, group, first);
        std::memcpy(&max_scores[first], &scores.maximum, sizeof(scores.maximum));
      }
      matcher_.charge_work(group.get_scales().size() * kMemberCost);
    }
    for (std::uint32_t row_index = rows.begin; row_index < rows.end; ++row_index) {
      const bool is_estimated = data_.rows.read_field(row_index, kHasRefinement) == 0;
      if (is_estimated &&
          max_scores[data_.rows.read_field(row_index, kMemberIndex)] < matcher_.get_score_bound()) {
        continue;
      }
      if (!passes_filters(row_index)) continue;
      matcher_.offer_row(row_index, data_.rows.read_row(row_index));
      matcher_.charge_work(kCandidateCost);
    }
  }

  RowMatcher& matcher_;
  const IndexData& data_;
  std::array<RowRange, kBatchSize> row_ranges_;
  std::array<std::uint32_t, kBatchSize> node_indexes_;
  std::size_t count_ = 0;      // Of the two arrays.
  std::size_t row_count_ = 0;  // Not charged yet.
  std::size_t distance_count_ = 0;
};

void add_runs(const Batch& runs, Column column, RowRange range, RowMatcher& matcher,
              RowBatcher& batcher) {
  const RowTable& rows = matcher.get_data().rows;
  for (const Run run : runs) {
    rows.prefetch_row(run.first_row);
    rows.prefetch_row(run.first_row + kPrefetchedRowCount);
  }
  for (const Run run : runs) {
    if (!batcher.add_run(run, column, range)) return;
  }
}

}  // namespace

std::size_t scan_nodes(RowMatcher& matcher, std::uint32_t first_node, std::uint32_t end_node) {
  const graph::Layer& layer = matcher.get_data().get_bottom_layer();
  const std::uint32_t node_count = std::min<std::size_t>(end_node, layer.nodes.size());
  const float max_radius = graph::decode_length(layer.max_radius);
  simd::PrefetchBatch prefetches;
  CandidateQueue queue(matcher, prefetches);
  std::array<float, kBatchSize> cosines;
  std::array<NearNode, kBatchSize> near_nodes;
  std::optional<MerchantBounds> merchant_bounds;
  if (matcher.get_collector().get_max_per_merchant() > 0) merchant_bounds.emplace(matcher);
  std::uint32_t begin = first_node;
  while (begin < node_count && !matcher.is_stopped()) {
    const std::uint32_t count = std::min<std::uint32_t>(kBatchSize, node_count - begin);
    layer.compute_cosines(matcher.get_components(), begin, {cosines.data(), count});
    const float bound = matcher.get_distance_bound();
    const float min_cosine = graph::convert_to_cosine(bound + max_radius);
    const std::size_t member_count = queue.get_member_count();
    std::size_t near_count = 0;
    for (std::uint32_t offset = 0; offset < count; ++offset) {
      if (!(cosines[offset] >= min_cosine)) continue;
      const float distance = graph::convert_to_length(cosines[offset]);
      if (distance - graph::decode_length(layer.nodes[begin + offset].radius) > bound) continue;
      near_nodes[near_count++] = {begin + offset, distance};
    }
    const std::span nodes(near_nodes.data(), near_count);
    for (const NearNode node : merchant_bounds ? merchant_bounds->select_nodes(nodes) : nodes)
      queue.add_node(node.index, node.distance);
    queue.offer_all_rows();
    matcher.charge_work(count * kScannedNodeCost +
                        (queue.get_member_count() - member_count) * kMemberCost);
    begin += count;
  }
  return begin - first_node + queue.get_member_count();
}

std::size_t scan_row_range(RowMatcher& matcher) {
  const RowRange range = matcher.get_row_range();
  RowBatcher batcher(matcher);
  for (std::uint32_t end = range.end; end > range.begin;) {
    if (!matcher.may_contain_time(--end)) {
      end -= end % RowTable::kRowsPerBlock;
    } else if (!batcher.add_row(end)) {
      break;
    }
  }
  return batcher.finish_scan();
}

std::size_t scan_lists(RowMatcher& matcher, const RunLists& lists, Column column,
                       std::span<const std::uint32_t> list_indexes) {
  const IndexData& data = matcher.get_data();
  const RowRange range = matcher.get_row_range();
  RowBatcher batcher(matcher);
  Batch runs;
  for (const std::uint32_t list_index : list_indexes) {
    const std::uint32_t value = column == kMerchantIndex ? list_index : lists.get_key(list_index);
    lists.visit_runs(list_index, [&](std::uint32_t first_row) {
      if (first_row >= range.end) return true;
      data.rows.prefetch_block(first_row);
      if (column != kMerchantIndex) data.states.prefetch_row(first_row);
      runs.push_back({first_row, value});
      if (runs.size() == kBatchSize) {
        add_runs(runs, column, range, matcher, batcher);
        runs.clear();
      }
      return matcher.charge_work(kRowCost / 2) && first_row > range.begin;
    });
    if (matcher.is_stopped()) break;
  }
  add_runs(runs, column, range, matcher, batcher);
  return batcher.finish_scan();
}

std::size_t scan_rows(RowMatcher& matcher, std::span<const std::uint32_t> row_indexes) {
  constexpr std::size_t kPrefetchDistance = 32;
  const IndexData& data = matcher.get_data();
  RowBatcher batcher(matcher);
  for (std::size_t rank = 0; rank < row_indexes.size(); ++rank) {
    if (rank + 2 * kPrefetchDistance < row_indexes.size()) {
      data.rows.prefetch_block(row_indexes[rank + 2 * kPrefetchDistance]);
      data.rows.prefetch_row(row_indexes[rank + kPrefetchDistance]);
    }
    if (!batcher.add_listed_row(row_indexes[rank])) break;
  }
  return batcher.finish_scan();
}

}  // namespace kestrel::hot
