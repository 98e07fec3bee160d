#include "index/attributes/hot_attributes.h"

#include "index/hot/index_data.h"

namespace kestrel::hot {
namespace {

// The functions below that take IndexData require a guard of its epochs.
std::uint32_t find_row_after(const IndexData& data, LogPosition position) {
  return data.find_rows({.after_position = position}).begin;
}

// Extends the store to the rows before `end`, which get no values.
void cover_hot_rows(const IndexData& data, std::uint32_t end, columns::AttributeStore& store) {
  const std::uint32_t first_row = data.first_row;
  std::optional<ProductId> previous_id;
  for (std::uint32_t row = store.get_row_count(); row < end; ++row) {
    // The fields of evicted rows are undefined.
    const std::optional<ProductId> id =
        row < first_row ? std::nullopt : std::optional(data.rows.read_field(row, kProductId));
    store.append_row(std::exchange(previous_id, id) == id, {});
  }
}

// A node with more copies of one vector is mixed, so that no write compares all their values again.
constexpr std::size_t kMaxComparedCopyCount = 32;

// Appends the rows of a vector, and returns the number of rows that it has read.
std::size_t append_vector_rows(const IndexData& data, VectorId id,
                               std::vector<std::uint32_t>& rows) {
  const VectorRows vector_rows = data.get_vector_rows(id);
  if (vector_rows.has_copies == 0) {
    if (!data.is_removed(vector_rows.newest_row)) rows.push_back(vector_rows.newest_row);
    return 1;
  }
  std::size_t count = 0;
  data.rows_by_vector.visit_candidates(hash_vector(data.get_code(id)), [&](std::uint32_t row) {
    if (!data.is_removed(row) && get_vector_id(data.rows.read_row(row)) == id) rows.push_back(row);
    ++count;
    return true;
  });
  return count;
}

// Updates the summary for the nodes of rows that are not removed.
class HotSummaryWriter {
 public:
  HotSummaryWriter(const IndexData& data, LogPosition position, columns::AttributeStore& store)
      : data_(data), position_(position), store_(store) {}

  void summarize_row(std::uint32_t row_index) {
    const std::uint32_t node = data_.rows.read_field(row_index, kNodeIndex);
    const std::uint32_t run =
        row_index < store_.get_row_count() ? store_.get_runs().find_run(row_index) : UINT32_MAX;
    if (std::exchange(previous_, {node, run}) == std::pair(node, run)) return;
    const std::uint32_t member_count =
        data_.is_group(node) ? data_.get_group(node).get_scales().size() : 1;
    bool has_copies = false;
    for (std::uint32_t member = 0; member < member_count; ++member)
      has_copies |= data_.get_vector_rows({node, member}).has_copies != 0;
    // Such a node stays mixed, and the runs of its other rows are stored already.
    if (has_copies && store_.get_summary().get_mixed_plane().load_bit(node))
      return store_.summarize_node(node, {&row_index, 1}, /*is_mixed=*/true, position_);
    rows_.clear();
    bool has_many_copies = false;
    for (std::uint32_t member = 0; member < member_count; ++member)
      has_many_copies |= append_vector_rows(data_, {node, member}, rows_) > kMaxComparedCopyCount;
    std::erase_if(rows_, [&](std::uint32_t row) { return data_.states.is_masked(row, position_); });
    store_.summarize_node(node, rows_, has_many_copies, position_);
  }

  // Prefetches for the later rows below `end`, if rows are summarized in order.
  void prefetch_rows(std::uint32_t row_index, std::uint32_t end) const {
    constexpr std::uint32_t kDistance = 32;
    if (row_index + 2 * kDistance >= end) return;
    const auto& nodes = data_.get_bottom_layer().nodes;
    const auto get_node = [&](std::uint32_t row) { return data_.rows.read_field(row, kNodeIndex); };
    __builtin_prefetch(&nodes[get_node(row_index + 2 * kDistance)]);
    if (data_.is_removed(row_index + kDistance)) return;
    const std::uint32_t node = get_node(row_index + kDistance);
    if (data_.is_group(node)) data_.groups.prefetch_owner_words(nodes[node].payload);
  }

 private:
  const IndexData& data_;
  const LogPosition position_;
  columns::AttributeStore& store_;
  std::pair<std::uint32_t, std::uint32_t> previous_ = {UINT32_MAX, 0};  // A node and a run.
  std::vector<std::uint32_t> rows_;
};

}  // namespace

std::unique_ptr<columns::AttributeStore> create_attribute_store() {
  return std::make_unique<columns::AttributeStore>(kMaxRowCount);
}

void store_snapshot_attributes(std::span<const ImageRow> rows, const AttributeTable& attributes,
                               columns::AttributeStore& store) {
  for (std::size_t index = 0; index < rows.size(); ++index) {
    store.append_row(index > 0 && rows[index - 1].product_id == rows[index].product_id,
                     attributes.get_values(rows[index]));
  }
}

void append_attributes(const HotIndex& index, std::span<const ImageRow> rows,
                       const AttributeTable& attributes, columns::AttributeStore& store) {
  if (std::ranges::none_of(rows, &ImageRow::attribute_id)) return;
  const IndexData& data = index.get_data();
  const auto guard = data.epochs.enter_read();
  const std::uint32_t end = find_row_after(data, rows.back().position);
  // The index has evicted them all, or its last rows.
  if (end <= data.first_row) return;
  cover_hot_rows(data, end - rows.size(), store);
  store_snapshot_attributes(rows, attributes, store);
}

bool apply_change(const HotIndex& index, const AttributeChange& change,
                  columns::AttributeStore& store) {
  const IndexData& data = index.get_data();
  const auto guard = data.epochs.enter_read();
  std::vector<std::uint32_t> row_indexes;
  data.products.visit_rows(change.product_id, data.first_row, [&](std::uint32_t row_index) {
    if (data.rows.read_field(row_index, kPosition) < change.position &&
        !data.states.is_masked(row_index, change.position)) {
      row_indexes.push_back(row_index);
    }
  });
  if (row_indexes.empty()) return false;
  if (std::ranges::max(row_indexes) >= store.get_row_count())
    cover_hot_rows(data, find_row_after(data, change.position), store);
  store.change_rows(row_indexes, change.words, change.position);
  if (!store.get_summary().is_published()) return true;
  HotSummaryWriter writer(data, change.position, store);
  for (const std::uint32_t row_index : row_indexes) writer.summarize_row(row_index);
  return true;
}

void summarize_attributes(const HotIndex& index, LogPosition position,
                          columns::AttributeStore& store) {
  const IndexData& data = index.get_data();
  const auto guard = data.epochs.enter_read();
  columns::NodeSummary& summary = store.get_summary();
  const std::uint32_t end = data.rows.size();
  // Until a row has values, every node has none.
  if (store.get_row_count() > 0) {
    summary.reserve_nodes(data.get_bottom_layer().nodes.size());
    HotSummaryWriter writer(data, position, store);
    for (std::uint32_t row = summary.get_row_count(); row < end; ++row) {
      if (data.is_removed(row)) continue;
      writer.prefetch_rows(row, end);
      writer.summarize_row(row);
    }
  }
  summary.publish_rows(end);
}

void release_attributes(const HotIndex& index, columns::AttributeStore& store) {
  store.release_rows(index.get_data().first_row);
}

AttributeValues find_attributes(const HotIndex& index, const columns::AttributeStore& store,
                                const ImageRow& row, LogPosition read_position) {
  if (store.get_row_count() == 0) return {};
  const auto guard = index.get_data().epochs.enter_read();
  return store.get_values(find_row_after(index.get_data(), row.position - 1), read_position);
}

}  // namespace kestrel::hot
