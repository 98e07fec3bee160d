#include "index/attributes/cold_attributes.h"

#include <spdlog/spdlog.h>

#include <numeric>

namespace kestrel::cold {
namespace {

constexpr std::uint32_t kNoInputRow = UINT32_MAX;

// Returns the index in `rows` of each row of the segment, or kNoInputRow for padding.
Result<std::vector<std::uint32_t>> match_input_rows(const SegmentFile& file,
                                                    std::span<const ImageRow> rows) {
  const KeyRange every_key{0, UINT64_MAX};
  ASSIGN_OR_RETURN(const std::vector<LookupEntry> entries,
                   file.get_lookup_table(kByImage).find_entries({&every_key, 1}));
  // The table has the order of such a stable sort.
  std::vector<std::uint32_t> order(rows.size());
  std::iota(order.begin(), order.end(), 0);
  const auto get_image_id = [&](std::uint32_t index) { return rows[index].image_id; };
  std::ranges::stable_sort(order, {}, get_image_id);
  if (!std::ranges::equal(entries, order, {}, &LookupEntry::key, get_image_id))
    return absl::InternalError("the segment's image IDs differ from those of its input");
  std::vector<std::uint32_t> input_indexes(file.get_row_count(), kNoInputRow);
  for (std::size_t rank = 0; rank < order.size(); ++rank)
    input_indexes[entries[rank].row_index] = order[rank];
  return input_indexes;
}

// Gives the remaining rows no values.
void cover_cold_rows(const SegmentFile& file, columns::AttributeStore& store) {
  for (std::uint32_t row = store.get_row_count(); row < file.get_row_count(); ++row) {
    const RowTag tag = file.resident.get_tag(row);
    store.append_row(tag.continues_product || file.resident.is_padding(tag), {});
  }
}

// Stores the node that holds a graph row in the summary, and returns the row after it. The older
// copies of a vector follow all graph rows, so a list finds them in the store's own columns.
std::uint32_t summarize_cold_node(const ResidentSections& resident, std::uint32_t graph_row,
                                  LogPosition position, columns::AttributeStore& store) {
  const auto [first_row, row_count] = resident.nodes.find_rows(graph_row);
  std::array<std::uint32_t, kRowsPerBlock> block;
  const std::span rows = std::span(block).first(row_count);
  std::iota(rows.begin(), rows.end(), first_row);
  const bool has_copies = std::ranges::any_of(
      rows, [&](std::uint32_t row) { return resident.get_tag(row).has_older_copy; });
  store.summarize_node(resident.nodes.count_nodes(first_row), rows, has_copies, position);
  return first_row + row_count;
}

}  // namespace

std::unique_ptr<columns::AttributeStore> create_attribute_store(const ColdSegment& segment) {
  return std::make_unique<columns::AttributeStore>(segment.get_file().get_row_count());
}

Status store_segment_attributes(const ColdSegment& segment, std::span<const ImageRow> rows,
                                const AttributeTable& attributes, columns::AttributeStore& store) {
  ASSIGN_OR_RETURN(const auto input_indexes, match_input_rows(segment.get_file(), rows));
  const ImageRow* previous = nullptr;
  for (const std::uint32_t input_index : input_indexes) {
    // Padding extends the preceding run.
    const ImageRow* const row = input_index == kNoInputRow ? previous : &rows[input_index];
    store.append_row(previous != nullptr && previous->product_id == row->product_id,
                     row != nullptr ? attributes.get_values(*row) : AttributeSpan());
    previous = row;
  }
  return {};
}

void summarize_attributes(const ColdSegment& segment, columns::AttributeStore& store) {
  const ResidentSections& resident = segment.get_file().resident;
  // Until a row has values, every node has none.
  if (store.get_row_count() > 0) {
    store.get_summary().reserve_nodes(resident.get_node_count());
    for (std::uint32_t row = 0; row < resident.graph_row_count;)
      row = summarize_cold_node(resident, row, 0, store);
  }
  store.get_summary().publish_rows(segment.get_file().get_row_count());
}

Status apply_changes(const ColdSegment& segment, std::span<const AttributeChange* const> changes,
                     columns::AttributeStore& store) {
  const LookupTable products = segment.get_file().get_lookup_table(kByProduct);
  std::vector<const AttributeChange*> candidates;
  std::vector<KeyRange> ranges;
  for (const AttributeChange* change : changes) {
    if (!products.may_contain(change->product_id)) continue;
    candidates.push_back(change);
    ranges.push_back({change->product_id, change->product_id});
  }
  if (candidates.empty()) return {};
  std::ranges::sort(ranges, {}, &KeyRange::min_key);
  Result<std::vector<LookupEntry>> entries = products.find_entries(ranges);
  // A change cannot be skipped, so it waits for a shortage to end.
  for (; absl::IsUnavailable(entries.status()); entries = products.find_entries(ranges))
    spdlog::warn("retrying a read of a cold segment: {}", get_message(entries.status()));
  if (!entries.ok() || entries->empty()) return entries.status();
  cover_cold_rows(segment.get_file(), store);
  std::vector<std::uint32_t> row_indexes;
  for (const AttributeChange* change : candidates) {
    row_indexes.clear();
    for (auto entry = std::ranges::lower_bound(*entries, change->product_id, {}, &LookupEntry::key);
         entry != entries->end() && entry->key == change->product_id; ++entry) {
      row_indexes.push_back(entry->row_index);
    }
    store.change_rows(row_indexes, change->words, change->position);
    if (!store.get_summary().is_published()) continue;
    const ResidentSections& resident = segment.get_file().resident;
    std::optional<std::uint32_t> previous_row;
    for (const std::uint32_t row : row_indexes) {
      const std::uint32_t first_row =
          resident.nodes.find_rows(resident.find_graph_row(row)).first_row;
      if (std::exchange(previous_row, first_row) != first_row)
        summarize_cold_node(resident, first_row, change->position, store);
    }
  }
  return {};
}

Result<AttributeValues> find_attributes(const ColdSegment& segment,
                                        const columns::AttributeStore& store, const ImageRow& row,
                                        LogPosition read_position) {
  if (store.get_row_count() == 0) return AttributeValues();
  const KeyRange range{row.image_id, row.image_id};
  ASSIGN_OR_RETURN(const auto entries,
                   segment.get_file().get_lookup_table(kByImage).find_entries({&range, 1}));
  // An upload masks the older copies of its image.
  for (const LookupEntry& entry : entries) {
    if (!segment.get_masks().get_state(entry.row_index, read_position).is_masked)
      return store.get_values(entry.row_index, read_position);
  }
  return AttributeValues();
}

}  // namespace kestrel::cold
