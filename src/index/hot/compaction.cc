#include "index/hot/compaction.h"

#include "index/graph/graph_compaction.h"
#include "index/hot/index_data.h"

namespace kestrel::hot {
namespace {

constexpr std::size_t kRowsPerBatch = 32;

// One bit for each member of a node that keeps a row.
using MemberMask = std::uint8_t;
static_assert(kMaxMemberCount <= 8 * sizeof(MemberMask));

class Compaction {
 public:
  Compaction(const IndexData& source, const RowSelection& selection, IndexData& target)
      : source_(source),
        selection_(selection),
        target_(target),
        member_masks_(source.get_bottom_layer().nodes.size()),
        new_indexes_(member_masks_.size(), graph::kRemovedIndex) {}

  void copy_index(const std::stop_token& stop_token) {
    visit_kept_rows([&](std::uint32_t row_index) {
      member_masks_[source_.rows.read_field(row_index, kNodeIndex)] |=
          1U << source_.rows.read_field(row_index, kMemberIndex);
    });
    for (std::uint32_t index = 0; index < member_masks_.size(); ++index) {
      new_indexes_[index] = member_masks_[index] != 0 ? copy_node(index) : copy_alias(index);
    }
    if (stop_token.stop_requested()) return;
    graph::copy_edges(source_.graph, new_indexes_, target_.graph);
    target_.reserve_rows(selection_.range.end - selection_.removed_count);
    std::vector<std::uint32_t> batch;
    visit_kept_rows([&](std::uint32_t row_index) {
      batch.push_back(row_index);
      if (batch.size() < kRowsPerBatch) return;
      if (!stop_token.stop_requested()) copy_rows(batch);
      batch.clear();
    });
    copy_rows(batch);
    target_.neighbor_distance = source_.neighbor_distance.load();
    target_.calibration.store(source_.calibration.load());
  }

 private:
  template <typename Visit>
  void visit_kept_rows(const Visit& visit) const {
    for (std::uint32_t offset = 0; offset < selection_.range.size(); ++offset) {
      if (selection_.are_kept[offset]) visit(selection_.range.begin + offset);
    }
  }

  VectorId get_new_id(VectorId id) const {
    const unsigned earlier_members = member_masks_[id.node_index] & ((1U << id.member_index) - 1);
    return {new_indexes_[id.node_index],
            static_cast<std::uint32_t>(std::popcount(earlier_members))};
  }

  // Returns kRemovedIndex unless the node is an alias of a member that stays in a group.
  std::uint32_t copy_alias(std::uint32_t index) {
    if (!source_.is_alias(index)) return graph::kRemovedIndex;
    const VectorId id = source_.get_single_vector(index);
    const MemberMask mask = member_masks_[id.node_index];
    if ((mask >> id.member_index & 1) == 0 || std::has_single_bit(mask))
      return graph::kRemovedIndex;
    return target_.add_alias_node(get_new_id(id));
  }

  std::uint32_t copy_node(std::uint32_t index) {
    const simd::Int8Vector& vector = source_.get_bottom_layer().vectors[index];
    if (!source_.is_group(index)) return target_.add_node(vector, {});
    const GroupView group = source_.get_group(index);
    if (member_masks_[index] == (1U << group.get_scales().size()) - 1) {
      return target_.graph.layers[0].add_node(
          vector, target_.groups.copy_group(group, std::bit_cast<std::uint32_t>(VectorRows())),
          source_.get_bottom_layer().nodes[index].radius);
    }
    std::array<simd::FineVector, kMaxMemberCount> members;
    std::size_t member_count = 0;
    for (std::size_t member = 0; member < group.get_scales().size(); ++member) {
      if ((member_masks_[index] >> member & 1) == 0) continue;
      members[member_count++] = group.decode_member(vector, member);
    }
    return target_.add_node(member_count == 1 ? simd::get_coarse_code(members[0]) : vector,
                            std::span(members).first(member_count));
  }

  // Each loop overlaps the cache misses of the next one.
  void copy_rows(std::span<const std::uint32_t> row_indexes) {
    const graph::Layer& source_layer = source_.get_bottom_layer();
    const graph::Layer& target_layer = target_.get_bottom_layer();
    std::array<StoredRow, kRowsPerBatch> stored_rows;
    std::array<VectorId, kRowsPerBatch> vector_ids;
    std::array<simd::FineVector, kRowsPerBatch> vectors;
    std::array<ImageRow, kRowsPerBatch> rows;
    for (std::size_t rank = 0; rank < row_indexes.size(); ++rank) {
      stored_rows[rank] = source_.rows.read_row(row_indexes[rank]);
      const std::uint32_t index = stored_rows[rank][kNodeIndex];
      __builtin_prefetch(&source_layer.vectors[index]);
      __builtin_prefetch(&source_layer.nodes[index]);
      __builtin_prefetch(&new_indexes_[index]);
      __builtin_prefetch(&member_masks_[index]);
    }
    for (std::size_t rank = 0; rank < row_indexes.size(); ++rank) {
      const std::uint32_t index = stored_rows[rank][kNodeIndex];
      source_.merchants.prefetch_key(stored_rows[rank][kMerchantIndex]);
      vector_ids[rank] = get_new_id(get_vector_id(stored_rows[rank]));
      if (source_.is_group(index)) source_.groups.prefetch_group(source_layer.nodes[index].payload);
      __builtin_prefetch(&target_layer.vectors[new_indexes_[index]]);
      __builtin_prefetch(&target_layer.nodes[new_indexes_[index]]);
    }
    for (std::size_t rank = 0; rank < row_indexes.size(); ++rank) {
      const StoredRow& row = stored_rows[rank];
      vectors[rank] = source_.get_fine_vector(row);
      rows[rank] = {
          .image_id = row[kImageId],
          .product_id = row[kProductId],
          .merchant_id = source_.merchants.get_key(row[kMerchantIndex]),
          .position = row[kPosition],
          .uploaded_at_ms = decode_time(row[kUploadTime]),
          .is_delisted = selection_.are_delisted[row_indexes[rank] - selection_.range.begin],
          .category_id = static_cast<CategoryId>(row[kCategoryId])};
      target_.prefetch_buckets(rows[rank], hash_vector(simd::get_coarse_code(vectors[rank])));
      const graph::Node& node = target_layer.nodes[vector_ids[rank].node_index];
      if (node.radius != 0) target_.groups.prefetch_group(node.payload);
    }
    for (std::size_t rank = 0; rank < row_indexes.size(); ++rank) {
      target_.add_row(rows[rank], vector_ids[rank], vectors[rank]);
    }
  }

  const IndexData& source_;
  const RowSelection& selection_;
  IndexData& target_;
  std::vector<MemberMask> member_masks_;  // Both are by node of the source.
  std::vector<std::uint32_t> new_indexes_;
};

}  // namespace

RemovableRows count_removable_rows(const HotIndex& index, index::ReadView view) {
  const IndexData& data = index.get_data();
  return {data.rows.size(), data.find_rows(view).begin,
          data.states.count_masked(view.read_position)};
}

RowSelection select_rows(const HotIndex& index, index::ReadView view) {
  const IndexData& data = index.get_data();
  const RowRange range = data.find_rows(view);
  RowSelection selection{range, std::vector<bool>(range.size()), std::vector<bool>(range.size()),
                         range.begin};
  for (std::uint32_t offset = 0; offset < range.size(); ++offset) {
    const index::RowState state = data.states.get_state(range.begin + offset, view.read_position);
    selection.are_kept[offset] = !state.is_masked;
    selection.are_delisted[offset] = state.is_delisted;
    selection.removed_count += state.is_masked ? 1 : 0;
  }
  return selection;
}

Result<std::unique_ptr<HotIndex>> compact_index(const HotIndex& index,
                                                const RowSelection& selection,
                                                const std::stop_token& stop_token) {
  auto data = std::make_unique<IndexData>();
  Compaction(index.get_data(), selection, *data).copy_index(stop_token);
  if (stop_token.stop_requested()) return absl::CancelledError("the compaction was cancelled");
  return std::make_unique<HotIndex>(std::move(data));
}

}  // namespace kestrel::hot
