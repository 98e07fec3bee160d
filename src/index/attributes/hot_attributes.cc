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
  return true;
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
