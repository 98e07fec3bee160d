#include "search_cost/row_attributes.h"

#include <absl/container/flat_hash_set.h>

#include <cmath>
#include <numeric>

#include "base/bytes.h"
#include "base/parallel.h"
#include "index/cold/search/cold_segment.h"
#include "index/hot/hot_index.h"
#include "index/hot/index_data.h"

namespace kestrel::search_cost {
namespace {

enum Attribute : std::uint8_t { kPrice, kMinOrder, kInStock, kRegion };

constexpr ProductId kNoProduct = UINT64_MAX;

// From 1 to 1,100 euros, in cents.
std::int32_t compute_price(double quantile) { return std::lround(100 * std::exp(7 * quantile)); }

// Returns the regions by ascending distance.
std::array<std::uint32_t, kRegionCount> rank_regions(std::span<const Vector> centers,
                                                     const Vector& vector) {
  std::array<float, kRegionCount> scores{};
  for (std::size_t region = 0; region < kRegionCount; ++region)
    scores[region] = compute_dot_product(centers[region], vector);
  std::array<std::uint32_t, kRegionCount> regions{};
  std::iota(regions.begin(), regions.end(), 0);
  std::ranges::sort(regions, std::greater(), [&](std::uint32_t region) { return scores[region]; });
  return regions;
}

// 80% are in stock, and 62.5% have a minimum order of at most 100.
AttributeValues make_values(ProductId product_id, std::uint32_t region) {
  constexpr std::array<std::uint32_t, 8> kMinOrders = {1, 6, 12, 50, 100, 200, 500, 1000};
  const std::uint64_t hash = mix_bits(~product_id);
  const auto price = static_cast<std::uint32_t>(compute_price((hash >> 32) * 0x1p-32));
  return {{kPrice, AttributeKind::kInteger, 0, price},
          {kMinOrder, AttributeKind::kInteger, 0, kMinOrders[hash % 8]},
          {kInStock, AttributeKind::kBoolean, 0, mix_bits(hash) % 5 != 0 ? 1U : 0U},
          {kRegion, AttributeKind::kTags, 0, 1U << region}};
}

// Returns kNoProduct for padding rows.
Result<std::vector<ProductId>> list_row_products(const index::SegmentIndex& index, bool is_cold) {
  if (!is_cold) {
    const hot::RowTable& rows = static_cast<const hot::HotIndex&>(index).get_data().rows;
    std::vector<ProductId> ids(rows.size());
    for (std::uint32_t row = 0; row < ids.size(); ++row)
      ids[row] = rows.read_field(row, hot::kProductId);
    return ids;
  }
  const cold::SegmentFile& file = static_cast<const cold::ColdSegment&>(index).get_file();
  const cold::KeyRange every_key{0, UINT64_MAX};
  ASSIGN_OR_RETURN(const auto entries,
                   file.get_lookup_table(cold::kByProduct).find_entries({&every_key, 1}));
  std::vector<ProductId> ids(file.get_row_count(), kNoProduct);
  for (const cold::LookupEntry& entry : entries) ids[entry.row_index] = entry.key;
  return ids;
}

}  // namespace

Result<RowAttributes> RowAttributes::create(const index::SegmentIndex& index, bool is_cold,
                                            std::vector<Vector> region_centers,
                                            synthetic::Corpus corpus, std::size_t thread_count) {
  ASSIGN_OR_RETURN(std::vector<ProductId> ids, list_row_products(index, is_cold));
  for (std::size_t row = 0; row < ids.size(); ++row) {
    if (ids[row] == kNoProduct) ids[row] = row > 0 ? ids[row - 1] : 0;
  }
  const auto continues_product = [&](std::size_t row) {
    return row > 0 && ids[row - 1] == ids[row];
  };
  std::vector<std::uint8_t> regions(ids.size());
  run_in_parallel(thread_count, ids.size(), 4096, [&](std::size_t begin, std::size_t end, auto) {
    for (std::size_t row = begin; row < end; ++row) {
      if (continues_product(row)) continue;
      const Vector photo = synthetic::embed_image(synthetic::kImagesPerProduct * ids[row], corpus);
      regions[row] = rank_regions(region_centers, photo)[0];
    }
  });
  auto store = std::make_unique<columns::AttributeStore>(ids.size());
  AttributeValues values;
  for (std::size_t row = 0; row < ids.size(); ++row) {
    if (!continues_product(row)) values = make_values(ids[row], regions[row]);
    store->append_row(continues_product(row), values);
  }
  const absl::flat_hash_set<ProductId> distinct_ids(ids.begin(), ids.end());
  return RowAttributes{std::move(store), std::move(region_centers), distinct_ids.size()};
}

std::vector<columns::Condition> RowAttributes::make_conditions(std::string_view name,
                                                               const Vector& query) const {
  const std::string_view kind = name.substr(0, name.find('-'));
  std::vector<columns::Condition> conditions;
  if (kind == "combined") {
    conditions = {{.attribute = kMinOrder, .max = 100}, {.attribute = kInStock, .min = 1}};
  } else if (kind == "elsewhere") {
    conditions = {{.attribute = kRegion, .tests_tags = true}};
    const auto regions = rank_regions(region_centers, query);
    for (std::size_t rank = 0; rank < kRegionCount / 2; ++rank)
      conditions[0].excluded_tags[0] |= 1U << regions[rank];
  } else if (kind != "price") {
    return {};
  }
  const double share =
      std::stod(std::string(name.substr(kind.size() + 1))) / 100 / (conditions.empty() ? 1 : 0.5);
  conditions.push_back({.attribute = kPrice,
                        .min = compute_price(0.5 - share / 2),
                        .max = compute_price(0.5 + share / 2)});
  return conditions;
}

}  // namespace kestrel::search_cost
