#include "index/hot/row_scanner.h"

#include <absl/container/inlined_vector.h>

#include "index/hot/candidate_queue.h"

namespace kestrel::hot {
namespace {

constexpr std::size_t kBatchSize = 128;
constexpr index::WorkUnits kFilteredRowCost = 8;

using Batch = absl::InlinedVector<std::uint32_t, kBatchSize>;

// Filters rows, and scores the others in batches whose cache misses overlap.
class RowBatcher {
 public:
  explicit RowBatcher(RowMatcher& matcher) : matcher_(matcher), data_(matcher.get_data()) {}

  // Returns false once the matcher is stopped.
  bool add_row(std::uint32_t row_index) {
    if (matcher_.is_row_searchable(row_index) && matcher_.passes_field_filters(row_index)) {
      const std::uint32_t node_index = data_.rows.read_field(row_index, kNodeIndex);
      __builtin_prefetch(&data_.get_bottom_layer().vectors[node_index]);
      __builtin_prefetch(&data_.get_bottom_layer().nodes[node_index]);
      row_indexes_.push_back(row_index);
      node_indexes_.push_back(node_index);
      if (row_indexes_.size() == kBatchSize) score_batch();
    }
    return matcher_.charge_work(kFilteredRowCost);
  }

  // Returns the number of distances.
  std::size_t finish_scan() {
    score_batch();
    return distance_count_;
  }

 private:
  void score_batch() {
    const graph::Layer& layer = data_.get_bottom_layer();
    std::array<float, kBatchSize> min_distances;
    simd::gather_cosines(matcher_.get_components(), layer.vectors.data(), node_indexes_,
                         min_distances.data());
    for (std::size_t rank = 0; rank < row_indexes_.size(); ++rank) {
      const graph::Node& node = layer.nodes[node_indexes_[rank]];
      min_distances[rank] =
          graph::convert_to_length(min_distances[rank]) - graph::decode_length(node.radius);
      if (min_distances[rank] > matcher_.get_distance_bound()) continue;
      if (node.radius != 0) data_.groups.prefetch_group(node.payload);
    }
    std::size_t decoded_count = 0;
    for (std::size_t rank = 0; rank < row_indexes_.size(); ++rank) {
      if (min_distances[rank] > matcher_.get_distance_bound()) continue;
      matcher_.offer_row(data_.rows.read_row(row_indexes_[rank]));
      ++decoded_count;
    }
    matcher_.charge_work(row_indexes_.size() * index::kScannedDistanceCost +
                         decoded_count * 2 * kRowCost);
    distance_count_ += row_indexes_.size();
    row_indexes_.clear();
    node_indexes_.clear();
  }

  RowMatcher& matcher_;
  const IndexData& data_;
  Batch row_indexes_;
  Batch node_indexes_;
  std::size_t distance_count_ = 0;
};

// Adds the rows of the runs that start at `first_rows`.
void add_runs(const Batch& first_rows, Column column, RowMatcher& matcher, RowBatcher& batcher) {
  const RowTable& rows = matcher.get_data().rows;
  const RowRange range = matcher.get_row_range();
  for (const std::uint32_t first_row : first_rows) rows.prefetch_row(first_row);
  for (const std::uint32_t first_row : first_rows) {
    const std::uint64_t value = rows.read_field(first_row, column);
    // If the run ends before the range, this may add the rows of another, which is harmless.
    for (std::uint32_t row_index = std::max(first_row, range.begin);
         row_index < range.end && rows.read_field(row_index, column) == value; ++row_index) {
      if (!batcher.add_row(row_index)) return;
    }
  }
}

}  // namespace

std::size_t scan_nodes(RowMatcher& matcher) {
  const graph::Layer& layer = matcher.get_data().get_bottom_layer();
  const std::uint32_t node_count = layer.nodes.size();
  const float max_radius = graph::decode_length(layer.max_radius);
  CandidateQueue queue(matcher);
  std::array<float, kBatchSize> cosines;
  std::uint32_t begin = 0;
  while (begin < node_count && !matcher.is_stopped()) {
    const std::uint32_t count = std::min<std::uint32_t>(kBatchSize, node_count - begin);
    simd::compute_cosines(matcher.get_components(), &layer.vectors[begin], sizeof(simd::Int8Vector),
                          count, cosines.data());
    const float bound = matcher.get_distance_bound();
    const float min_cosine = graph::convert_to_cosine(bound + max_radius);
    const std::size_t member_count = queue.get_member_count();
    for (std::uint32_t offset = 0; offset < count; ++offset) {
      if (cosines[offset] < min_cosine) continue;
      const float distance = graph::convert_to_length(cosines[offset]);
      if (distance - graph::decode_length(layer.nodes[begin + offset].radius) > bound) continue;
      queue.add_node(begin + offset, distance);
    }
    queue.run_step(-1);
    matcher.charge_work(count * kScannedNodeCost +
                        (queue.get_member_count() - member_count) * kMemberCost);
    begin += count;
  }
  while (!matcher.is_stopped() && queue.run_step(-1)) {
  }
  return begin + queue.get_member_count();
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
  Batch first_rows;
  for (const std::uint32_t list_index : list_indexes) {
    lists.visit_runs(list_index, [&](std::uint32_t first_row) {
      if (first_row >= range.end) return true;
      data.rows.prefetch_block(first_row);
      data.states.prefetch_row(first_row);
      first_rows.push_back(first_row);
      if (first_rows.size() == kBatchSize) {
        add_runs(first_rows, column, matcher, batcher);
        first_rows.clear();
      }
      return matcher.charge_work(kRowCost / 2) && first_row > range.begin;
    });
    if (matcher.is_stopped()) break;
  }
  add_runs(first_rows, column, matcher, batcher);
  return batcher.finish_scan();
}

}  // namespace kestrel::hot
