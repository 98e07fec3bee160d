#include "search_cost/row_attributes.h"

#include <absl/container/flat_hash_set.h>

#include <numeric>

#include "base/parallel.h"
#include "index/attributes/cold_attributes.h"
#include "index/attributes/hot_attributes.h"
#include "index/columns/store_file.h"
#include "index/hot/hot_index.h"
#include "index/hot/index_data.h"

namespace kestrel::search_cost {
namespace {

constexpr ProductId kNoProduct = UINT64_MAX;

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

AttributeValues make_values(ProductId product_id, std::uint32_t region) {
  synthetic::ProductValues values(product_id);
  values.color = region;
  return values.pack_words();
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
  columns::AttributeStore built(ids.size());
  AttributeValues values;
  for (std::size_t row = 0; row < ids.size(); ++row) {
    if (!continues_product(row)) values = make_values(ids[row], regions[row]);
    built.append_row(continues_product(row), values);
  }
  auto store = std::make_unique<columns::AttributeStore>(ids.size());
  RETURN_IF_ERROR(columns::load_store(columns::encode_store(built, 0), *store));
  const auto start_time = Clock::now();
  if (is_cold) {
    cold::summarize_attributes(static_cast<const cold::ColdSegment&>(index), *store);
  } else {
    hot::summarize_attributes(static_cast<const hot::HotIndex&>(index), UINT64_MAX, *store);
  }
  fmt::print("{{\"summary_seconds\": {:.2f}}}\n",
             std::chrono::duration<double>(Clock::now() - start_time).count());
  const absl::flat_hash_set<ProductId> distinct_ids(ids.begin(), ids.end());
  return RowAttributes{std::move(store), std::move(region_centers), distinct_ids.size()};
}

std::vector<columns::Condition> RowAttributes::make_conditions(std::string_view name,
                                                               const Vector& query) const {
  const std::string_view kind = name.substr(0, name.find('-'));
  std::vector<columns::Condition> conditions;
  if (kind == "combined") {
    conditions = {{.attribute = synthetic::kMinOrder, .max = 100},
                  {.attribute = synthetic::kInStock, .min = 1}};
  } else if (kind == "elsewhere") {
    conditions = {{.attribute = synthetic::kColors, .tests_tags = true}};
    const auto regions = rank_regions(region_centers, query);
    for (std::size_t rank = 0; rank < kRegionCount / 2; ++rank)
      conditions[0].excluded_tags[0] |= 1U << regions[rank];
  } else if (kind != "price") {
    return {};
  }
  const double share =
      std::stod(std::string(name.substr(kind.size() + 1))) / 100 / (conditions.empty() ? 1 : 0.5);
  const synthetic::PriceRange prices = synthetic::make_price_range(share);
  conditions.push_back(
      {.attribute = synthetic::kPriceCents, .min = prices.min_cents, .max = prices.max_cents});
  return conditions;
}

}  // namespace kestrel::search_cost
