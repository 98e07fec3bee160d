// Measures searches of named merchants in a hot snapshot, against its exhaustive search. A search
// names the merchants of random rows. Its query is a random row's photo, or in
// every tenth search the mean of two photos. Prints JSON Lines.
#include <CLI/CLI.hpp>
#include <ctime>
#include <random>

#include "index/hot/hot_index.h"
#include "index/hot/index_data.h"

namespace kestrel::hot {
namespace {

struct Options {
  std::string snapshot_path;
  std::size_t query_count = 300;
  std::vector<std::size_t> max_merchant_counts = {20};
  std::uint32_t limit = 10;
};

struct Measurement {
  std::vector<index::Hit> hits;
  double distance_count = 0;
  double cpu_us = 0;
};

Measurement measure_search(const HotIndex& index, const index::SearchQuery& query) {
  index::HitCollector hits(query.limit, query.group_by_product);
  index::SearchTarget target{.index = &index};
  const std::clock_t start = std::clock();
  const double distance_count = search_indexes(query, {&target, 1}, hits).distance_count;
  return {hits.get_hits(), distance_count,
          1e6 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC};
}

void measure_searches(const HotIndex& index, std::size_t max_merchant_count,
                      const Options& options) {
  constexpr float kTieTolerance = 1e-5F;
  const IndexData& data = index.get_data();
  std::mt19937_64 random(max_merchant_count);
  const auto draw_row = [&] { return data.rows.read_row(random() % data.rows.size()); };
  const auto get_vector = [&](const StoredRow& row) {
    return decode_half_vector(simd::dequantize_fine_vector(data.get_fine_vector(row)));
  };
  const double query_count = options.query_count;
  double recall = 0;
  double low_share = 0;
  double row_count = 0;
  Measurement mean;
  std::vector<double> times_us;
  for (std::size_t query_index = 0; query_index < options.query_count; ++query_index) {
    std::vector<MerchantId> merchant_ids(1 + query_index % max_merchant_count);
    for (MerchantId& id : merchant_ids) id = data.merchants.get_key(draw_row()[kMerchantIndex]);
    std::ranges::sort(merchant_ids);
    merchant_ids.erase(std::unique(merchant_ids.begin(), merchant_ids.end()), merchant_ids.end());
    for (const MerchantId id : merchant_ids)
      row_count += data.merchants.get_row_count(data.merchants.find_list(id).value()) / query_count;
    MerchantFilter visibility = MerchantFilter::make_unrestricted();
    visibility.restrict_to(merchant_ids);
    index::SearchQuery query{.vector = get_vector(draw_row()),
                             .limit = options.limit,
                             .visibility = &visibility,
                             .merchant_ids = merchant_ids};
    if (random() % 10 == 0) {
      std::array<double, kDimension> sum{};
      std::ranges::transform(query.vector, get_vector(draw_row()), sum.begin(), std::plus());
      query.vector = normalize_vector(sum).value_or(query.vector);
    }
    const Measurement actual = measure_search(index, query);
    query.is_exhaustive = true;
    const std::vector<index::Hit> expected = measure_search(index, query).hits;
    const double found_count = std::ranges::count_if(actual.hits, [&](const index::Hit& hit) {
      return hit.score >= expected.back().score - kTieTolerance;
    });
    const double query_recall = expected.empty() ? 1 : found_count / expected.size();
    recall += query_recall / query_count;
    low_share += query_recall < 0.5 ? 1 / query_count : 0;
    mean.distance_count += actual.distance_count / query_count;
    mean.cpu_us += actual.cpu_us / query_count;
    times_us.push_back(actual.cpu_us);
  }
  std::ranges::sort(times_us);
  fmt::print(
      "{{\"max_merchants\": {}, \"rows\": {:.0f}, \"recall\": {:.4f}, \"share_below_half\": "
      "{:.3f}, "
      "\"distances\": {:.0f}, \"cpu_us\": {:.0f}, \"p99_cpu_us\": {:.0f}}}\n",
      max_merchant_count, row_count, recall, low_share, mean.distance_count, mean.cpu_us,
      times_us[times_us.size() * 99 / 100]);
}

Status run_benchmark(const Options& options) {
  const auto load_start = Clock::now();
  ASSIGN_OR_RETURN(const auto index, HotIndex::load_snapshot(options.snapshot_path));
  const std::chrono::duration<double> load_time = Clock::now() - load_start;
  if (index->get_usage().row_count == 0)
    return make_error(StatusCode::kInvalidArgument, "{} has no rows", options.snapshot_path);
  const auto lists = index->get_data().regions.get_lists();
  fmt::print(
      "{{\"load_seconds\": {:.2f}, \"listed_merchants\": {}, \"list_memory_share\": {:.4f}}}\n",
      load_time.count(), lists->lists_by_merchant.size(),
      static_cast<double>(lists->memory_bytes) / index->get_usage().memory_bytes);
  for (const std::size_t count : options.max_merchant_counts)
    measure_searches(*index, count, options);
  return {};
}

}  // namespace
}  // namespace kestrel::hot

int main(int argc, char** argv) {
  kestrel::hot::Options options;
  CLI::App app("Measures searches of named merchants in one hot index");
  app.add_option("--snapshot", options.snapshot_path, "As hot_benchmark builds it")->required();
  app.add_option("--queries", options.query_count)->check(CLI::PositiveNumber);
  app.add_option("--max-merchants", options.max_merchant_counts, "Each of these is measured")
      ->delimiter(',')
      ->check(CLI::PositiveNumber);
  app.add_option("--limit", options.limit)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const kestrel::Status status = kestrel::hot::run_benchmark(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", kestrel::get_message(status));
  return status.ok() ? 0 : 1;
}
