#include "index/hot/row_evictor.h"

#include "index/graph/node_removal.h"

namespace kestrel::hot {
namespace {

// The writer waits for at most this many chains, lists or groups at a time.
constexpr std::size_t kItemsPerLock = 1024;

class RowEviction {
 public:
  RowEviction(IndexData& data, LogPosition after_position)
      : data_(data),
        prefix_{data.first_row, data.find_rows({.after_position = after_position}).begin},
        affected_nodes_(graph::kMaxNodeCount / 64) {}

  // Hides the rows from later readers. Returns false if there is none.
  bool hide_rows() {
    for (std::uint32_t row_index = prefix_.begin; row_index < prefix_.end; ++row_index) {
      if (data_.is_removed(row_index)) {
        ++earlier_removed_count_;
      } else {
        add_affected_node(row_index);
      }
    }
    data_.states.visit_final_masks(prefix_.end, data_.rows.size(), [&](std::uint32_t row_index) {
      if (data_.is_removed(row_index)) return;
      add_affected_node(row_index);
      data_.removed_rows[row_index / 64] |= std::uint64_t{1} << row_index % 64;
      ++deleted_count_;
    });
    // A reader that sees the shorter chains must not take the rows for present.
    data_.first_row = prefix_.end;
    data_.rows_by_image.drop_items(prefix_.end);
    data_.rows_by_vector.drop_items(prefix_.end);
    data_.products.drop_rows(prefix_.end);
    for (std::size_t level = 0; level < graph::kLayerCount; ++level) {
      linked_counts_[level] = data_.graph.layers[level].linked_count;
    }
    return prefix_.size() + deleted_count_ > 0;
  }

  // The other methods require that the readers from before hide_rows have ended.
  void release_rows() {
    masked_count_ = deleted_count_ - earlier_removed_count_ +
                    data_.states.count_masked(prefix_.begin, prefix_.end, UINT64_MAX);
    for (std::size_t level = 0; level < graph::kLayerCount; ++level) {
      data_.graph.layers[level].added_indexes.release_prefix(linked_counts_[level]);
    }
    if (prefix_.size() == 0) return;
    for (std::uint32_t row_index = prefix_.begin; row_index < prefix_.end; ++row_index) {
      data_.merchants.uncount_row(data_.rows.read_field(row_index, kMerchantIndex));
      if (const auto list =
              data_.categories.find_list(data_.rows.read_field(row_index, kCategoryId)))
        data_.categories.uncount_row(*list);
    }
    for (RunLists* lists : {&data_.merchants, &data_.categories}) {
      for (std::uint32_t list_index = 0; list_index < lists->get_list_count(); ++list_index) {
        const std::vector<std::uint32_t> chunks = lists->detach_chunks(list_index, prefix_.end);
        if (chunks.empty()) continue;
        const std::lock_guard lock(data_.append_mutex);
        lists->release_chunks(chunks);
      }
    }
    const StoredRow last_row = data_.rows.read_row(prefix_.end - 1);
    data_.refinements.release_prefix(last_row[kRefinementIndex] + last_row[kHasRefinement]);
    data_.rows.release_rows(data_.products.release_dropped_runs());
    data_.rows_by_image.release_dropped_items();
    data_.rows_by_vector.release_dropped_items();
    data_.removed_rows.release_prefix(prefix_.end / 64);
    data_.states.release_rows(prefix_.end);
  }

  // No upload can revive these nodes, because find_vector skips removed rows.
  std::vector<std::uint32_t> list_unused_nodes() {
    std::vector<std::uint32_t> indexes;
    const std::uint32_t node_count = data_.get_bottom_layer().nodes.size();
    for (std::uint32_t index = 0; index < node_count; ++index) {
      if ((affected_nodes_[index / 64] >> index % 64 & 1) == 0) continue;
      const std::size_t member_count =
          data_.is_group(index) ? data_.get_group(index).get_scales().size() : 1;
      bool is_used = false;
      for (std::uint32_t member = 0; member < member_count; ++member) {
        is_used |= unlink_removed_copies({index, member});
      }
      if (!is_used) indexes.push_back(index);
    }
    return indexes;
  }

  void publish_counts() {
    const EvictedCounts counts = data_.evicted_counts;
    data_.evicted_counts = {
        counts.row_count + prefix_.size() - earlier_removed_count_ + deleted_count_,
        counts.masked_count + masked_count_};
  }

 private:
  void add_affected_node(std::uint32_t row_index) {
    const std::uint32_t index = data_.rows.read_field(row_index, kNodeIndex);
    affected_nodes_[index / 64] |= std::uint64_t{1} << index % 64;
  }

  // Returns true if the vector keeps a row. Without the unlinking, every search near a photo would
  // still pass all of its deleted copies.
  bool unlink_removed_copies(VectorId id) {
    const VectorRows rows = data_.get_vector_rows(id);
    if (rows.has_copies == 0 || rows.newest_row < prefix_.end ||
        (deleted_count_ == 0 && !data_.is_removed(rows.newest_row))) {
      return !data_.is_removed(rows.newest_row);
    }
    bool has_row = false;
    const std::uint64_t hash = hash_vector(data_.get_code(id));
    const std::lock_guard lock(data_.append_mutex);
    data_.rows_by_vector.unlink_items(hash, [&](std::uint32_t row_index) {
      if (data_.is_removed(row_index)) return true;
      has_row = has_row || get_vector_id(data_.rows.read_row(row_index)) == id;
      return false;
    });
    return has_row;
  }

  IndexData& data_;
  const RowRange prefix_;
  simd::HugeArray<std::uint64_t> affected_nodes_;  // A bitmap.
  std::array<std::uint32_t, graph::kLayerCount> linked_counts_{};
  std::uint32_t earlier_removed_count_ = 0;  // Within the prefix.
  std::uint32_t deleted_count_ = 0;          // After the prefix.
  std::uint32_t masked_count_ = 0;           // Of the rows that this eviction removes.
};

// An alias must not outlive its group, and a marked group gets no more of them.
graph::NodeRemoval mark_nodes(IndexData& data, std::vector<std::uint32_t> indexes) {
  const std::lock_guard lock(data.node_mutex);
  for (std::size_t rank = indexes.size(); rank-- > 0;) {
    if (const auto entry = data.aliases_by_group.extract(indexes[rank])) {
      indexes.insert(indexes.end(), entry.mapped().begin(), entry.mapped().end());
    }
  }
  return {data.graph, data.linker, std::move(indexes)};
}

void release_groups(IndexData& data, std::span<const std::uint32_t> indexes) {
  for (std::size_t begin = 0; begin < indexes.size(); begin += kItemsPerLock) {
    const std::lock_guard lock(data.node_mutex);
    for (const std::uint32_t index :
         indexes.subspan(begin, std::min(kItemsPerLock, indexes.size() - begin))) {
      if (data.is_group(index))
        data.groups.release_group(data.get_bottom_layer().nodes[index].payload);
    }
  }
}

}  // namespace

bool evict_rows(IndexData& data, LogPosition after_position,
                absl::FunctionRef<void()> link_pending_nodes, std::size_t thread_count,
                const std::stop_token& stop_token) {
  RowEviction eviction(data, after_position);
  if (!eviction.hide_rows()) return true;
  if (!data.epochs.wait_for_readers(stop_token)) return false;
  eviction.release_rows();
  std::vector<std::uint32_t> unused_nodes = eviction.list_unused_nodes();
  if (const auto cells = data.get_cells()) cells->remove_nodes(data, unused_nodes);
  // Nearby indexes are similar nodes, so a batch must not be a range of them.
  std::ranges::sort(unused_nodes, {}, [](std::uint32_t index) { return mix_bits(index); });
  for (std::span<std::uint32_t> remaining = unused_nodes; !remaining.empty();) {
    const std::size_t node_count = data.get_bottom_layer().get_node_count();
    const std::size_t batch_size =
        remaining.size() == node_count
            ? node_count
            : node_count / graph::NodeRemoval::kMinNodesPerRemovedNode + 1;
    const std::span batch = remaining.first(std::min(remaining.size(), batch_size));
    remaining = remaining.subspan(batch.size());
    std::ranges::sort(batch);
    graph::NodeRemoval removal = mark_nodes(data, {batch.begin(), batch.end()});
    link_pending_nodes();
    if (!removal.detach_nodes(data.epochs, thread_count, stop_token)) return false;
    release_groups(data, batch);
    removal.release_slots();
  }
  eviction.publish_counts();
  return true;
}

}  // namespace kestrel::hot
