#include "index/cold/encoding/row_attributes.h"

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "index/cold/format/arrays.h"

namespace kestrel::cold {
namespace {

template <typename Key>
using IndexMap = absl::flat_hash_map<Key, std::uint32_t>;
using ProductKey = std::tuple<ProductId, MerchantId, bool>;

ProductKey make_product_key(const ImageRow& row) {
  return {row.product_id, row.merchant_id, row.is_delisted != 0};
}

template <typename Key>
std::vector<std::pair<Key, std::uint32_t>> sort_by_key(const IndexMap<Key>& counts) {
  std::vector<std::pair<Key, std::uint32_t>> entries(counts.begin(), counts.end());
  std::ranges::sort(entries);
  return entries;
}

// Stores the distinct values of `field` with their row counts. Returns the index of each.
template <typename Id>
IndexMap<Id> index_values(std::span<const ImageRow> rows, Id ImageRow::*field,
                          simd::HugeArray<Id>& ids, simd::HugeArray<std::uint32_t>& row_counts) {
  IndexMap<Id> indexes;
  for (const ImageRow& row : rows) ++indexes[row.*field];
  const auto entries = sort_by_key(indexes);
  ids = simd::HugeArray<Id>(entries.size());
  row_counts = simd::HugeArray<std::uint32_t>(entries.size());
  for (std::uint32_t index = 0; index < entries.size(); ++index) {
    std::tie(ids[index], row_counts[index]) = entries[index];
    indexes[ids[index]] = index;
  }
  return indexes;
}

// Returns the owner index of each large product.
IndexMap<ProductKey> index_large_products(std::span<const ImageRow> rows,
                                          const IndexMap<MerchantId>& merchant_indexes,
                                          ResidentSections& resident) {
  // Counting by hash first keeps most small products out of the map.
  std::vector<std::uint32_t> hashed_counts(rows.size());
  for (const ImageRow& row : rows) ++hashed_counts[mix_bits(row.product_id) % rows.size()];
  IndexMap<ProductKey> row_counts;
  for (const ImageRow& row : rows) {
    if (hashed_counts[mix_bits(row.product_id) % rows.size()] >= kMinLargeProductRowCount) {
      ++row_counts[make_product_key(row)];
    }
  }
  std::vector<LargeProduct> products;
  IndexMap<ProductKey> owner_indexes;
  for (const auto& [key, row_count] : sort_by_key(row_counts)) {
    if (row_count < kMinLargeProductRowCount) continue;
    owner_indexes[key] = merchant_indexes.size() + products.size();
    products.push_back({std::get<0>(key), merchant_indexes.at(std::get<1>(key)), row_count});
  }
  resident.large_products = copy_to_huge_array(products);
  return owner_indexes;
}

simd::HugeArray<TimeMs> sample_time_bounds(std::span<const ImageRow> rows) {
  if (rows.empty()) return {};
  constexpr std::size_t kSamplesPerBucket = 128;
  std::vector<TimeMs> times(kSamplesPerBucket << kMaxTimeBits);
  for (std::size_t index = 0; index < times.size(); ++index) {
    times[index] = rows[mix_bits(index) % rows.size()].uploaded_at_ms;
  }
  std::ranges::sort(times);
  simd::HugeArray<TimeMs> bounds((1U << kMaxTimeBits) - 1);
  for (std::size_t index = 0; index < bounds.size(); ++index) {
    bounds[index] = times[(index + 1) * kSamplesPerBucket];
  }
  return bounds;
}

std::uint32_t find_sole_merchant(std::span<const RowTag> tags, const ResidentSections& resident) {
  if (tags.empty()) return kMixedMerchants;
  const std::uint32_t merchant_index = resident.get_merchant_index(tags[0].owner_index);
  const bool is_sole = std::ranges::all_of(tags, [&](const RowTag& tag) {
    return resident.is_padding(tag) ||
           (!tag.has_older_copy && resident.get_merchant_index(tag.owner_index) == merchant_index);
  });
  return is_sole ? merchant_index : kMixedMerchants;
}

}  // namespace

std::size_t count_products(std::span<const ImageRow> rows) {
  std::vector<ProductId> ids(rows.size());
  std::ranges::transform(rows, ids.begin(), &ImageRow::product_id);
  std::ranges::sort(ids);
  return std::unique(ids.begin(), ids.end()) - ids.begin();
}

std::vector<RowTag> index_attributes(std::span<const ImageRow> rows, const RowLayout& layout,
                                     ResidentSections& resident) {
  const auto merchant_indexes = index_values(rows, &ImageRow::merchant_id, resident.merchant_ids,
                                             resident.merchant_row_counts);
  const auto category_indexes = index_values(rows, &ImageRow::category_id, resident.category_ids,
                                             resident.category_row_counts);
  const auto owner_indexes = index_large_products(rows, merchant_indexes, resident);
  resident.time_bounds = sample_time_bounds(rows);
  std::vector tags(layout.input_indexes.size(), RowTag{.owner_index = resident.get_owner_count()});
  resident.delisted_masks = simd::HugeArray<std::uint32_t>(divide_rounding_up(tags.size(), 32));
  const ImageRow* previous = nullptr;
  for (std::uint32_t index = 0; index < tags.size(); ++index) {
    if (layout.input_indexes[index] == kPaddingRow) {
      previous = nullptr;
      continue;
    }
    const ImageRow& row = rows[layout.input_indexes[index]];
    const auto owner = owner_indexes.find(make_product_key(row));
    tags[index] = {.owner_index = owner != owner_indexes.end()
                                      ? owner->second
                                      : merchant_indexes.at(row.merchant_id),
                   .category_index = category_indexes.at(row.category_id),
                   .time_bucket = resident.find_time_bucket(row.uploaded_at_ms),
                   .has_older_copy = layout.has_older_copy[index],
                   .continues_product = index < layout.graph_row_count && previous != nullptr &&
                                        previous->product_id == row.product_id};
    if (row.is_delisted != 0) resident.delisted_masks[index / 32] |= 1U << (index % 32);
    previous = &row;
  }
  return tags;
}

MemoryPlan pack_tags(std::span<const RowTag> tags, std::span<const std::uint8_t> node_sizes,
                     std::size_t product_count, SegmentHeader& header, ResidentSections& resident) {
  const auto count_list_bytes = [&](std::uint32_t chunk_bits) {
    const auto get_merchant_index = [&](std::uint32_t row) {
      return resident.get_merchant_index(tags[row].owner_index);
    };
    return MerchantLists(resident.merchant_row_counts, tags.size(), chunk_bits, get_merchant_index)
        .get_memory_bytes();
  };
  std::array<std::size_t, kRowsPerBlock + 1> node_counts{};
  for (const std::uint8_t size : node_sizes) ++node_counts[size];
  const std::size_t filter_bytes = view_array_bytes(resident.lookups[kByImage].filter).size() +
                                   view_array_bytes(resident.lookups[kByProduct].filter).size();
  const MemoryPlan plan =
      plan_memory({.image_count = header.image_count,
                   .row_count = tags.size(),
                   .node_counts = node_counts,
                   .duplicate_set_count = resident.duplicate_sets.size(),
                   .cell_count = resident.cells.size(),
                   .product_count = product_count,
                   .owner_count = resident.get_owner_count(),
                   .category_count = resident.category_ids.size(),
                   .coarse_list_bytes = count_list_bytes(kCoarseChunkBits),
                   .fine_list_bytes = count_list_bytes(kFineChunkBits),
                   .filter_bytes = filter_bytes > 0 ? std::optional(filter_bytes) : std::nullopt});
  header.tag_format = resident.tag_format = plan.tag_format;
  header.list_chunk_bits = plan.list_chunk_bits;
  const std::uint32_t time_shift = kMaxTimeBits - plan.tag_format.time_bits;
  simd::HugeArray<TimeMs> time_bounds(resident.time_bounds.size() >> time_shift);
  for (std::size_t index = 0; index < time_bounds.size(); ++index) {
    time_bounds[index] = resident.time_bounds[((index + 1) << time_shift) - 1];
  }
  resident.time_bounds = std::move(time_bounds);
  resident.tags = plan.tag_format.allocate_tags(tags.size());
  for (std::size_t row = 0; row < tags.size(); ++row) {
    RowTag tag = tags[row];
    tag.time_bucket >>= time_shift;
    plan.tag_format.write_tag(tag, row, resident.tags.data());
  }
  resident.nodes = NodeTable::create(node_sizes, plan.min_member_count, resident.cells);
  for (Cell& cell : resident.cells) {
    cell.sole_merchant_index =
        find_sole_merchant(tags.subspan(cell.first_row, cell.row_count), resident);
  }
  return plan;
}

}  // namespace kestrel::cold
