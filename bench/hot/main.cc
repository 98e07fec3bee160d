// Measures the build time, memory, recall and search time of one hot index. Prints JSON Lines.
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <ctime>

#include "base/parallel.h"
#include "dataset/ground_truth.h"
#include "index/common/row_filter.h"
#include "index/hot/hot_index.h"
#include "index/hot/index_data.h"
#include "index/hot/snapshot_builder.h"
#include "index/hot/snapshot_file.h"
#include "index/simd/instruction_set.h"

namespace kestrel::hot {
namespace {

struct Options {
  dataset::DatasetOptions dataset{.query_seed = 1,
                                  .thread_count = std::thread::hardware_concurrency()};
  std::string snapshot_path;
  std::vector<simd::InstructionSet> instruction_sets = {simd::get_instruction_set()};
  std::vector<float> efforts = {0.01F, 0.25F, 0.5F, 0.75F, 1, 1.25F, 1.5F, 2};
  std::vector<double> target_recalls;
  std::uint32_t limit = 10;
  bool is_exhaustive = false;
  bool rewrites_snapshot = false;
  std::size_t repeat_count = 3;
  double min_seconds = 0;
  double appended_share = 0;
  double visible_share = 1;
  double time_share = 1;
  std::vector<MerchantId> merchant_ids;
  std::uint32_t delisted_neighbor_count = 0;
};

double get_cpu_time_us() { return 1e6 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

Status append_and_link(std::span<const ImageRow> rows, std::size_t thread_count, HotIndex& index) {
  constexpr std::size_t kBatchSize = 1000;
  double append_us = 0;
  const double start_us = get_cpu_time_us();
  for (std::size_t begin = 0; begin < rows.size(); begin += kBatchSize) {
    const double batch_start_us = get_cpu_time_us();
    RETURN_IF_ERROR(
        index.append_rows(rows.subspan(begin, std::min(kBatchSize, rows.size() - begin))));
    append_us += get_cpu_time_us() - batch_start_us;
    run_in_parallel(thread_count, thread_count, 1,
                    [&](auto, auto, auto) { index.link_pending_rows(kBatchSize); });
    if (index.needs_cell_rebuild()) index.rebuild_cells(thread_count);
  }
  fmt::print("{{\"append_core_us_per_row\": {:.2f}, \"link_core_us_per_row\": {:.2f}}}\n",
             append_us / rows.size(), (get_cpu_time_us() - start_us - append_us) / rows.size());
  return {};
}

Result<std::unique_ptr<HotIndex>> create_index(std::span<const ImageRow> rows,
                                               const Options& options) {
  const std::size_t built_count = rows.size() * (1 - options.appended_share);
  if (!std::filesystem::exists(options.snapshot_path)) {
    const double start_us = get_cpu_time_us();
    RETURN_IF_ERROR(build_snapshot(rows.first(built_count), options.snapshot_path,
                                   options.dataset.thread_count));
    const double build_us = get_cpu_time_us() - start_us;
    if (built_count > 0) {
      fmt::print("{{\"build_core_us_per_row\": {:.2f}}}\n", build_us / built_count);
    }
  }
  if (options.rewrites_snapshot) {
    const auto data = std::make_unique<IndexData>();
    RETURN_IF_ERROR(read_snapshot_file(options.snapshot_path, *data, options.dataset.thread_count));
    if (!data->get_cells())
      rebuild_cells(*data, options.dataset.thread_count, {}, /*min_node_count=*/0);
    RETURN_IF_ERROR(write_snapshot_file(*data, options.snapshot_path));
  }
  const auto load_start = Clock::now();
  ASSIGN_OR_RETURN(auto index,
                   HotIndex::load_snapshot(options.snapshot_path, options.dataset.thread_count));
  const std::chrono::duration<double> load_time = Clock::now() - load_start;
  if (index->get_usage().row_count != built_count) {
    return make_error(StatusCode::kFailedPrecondition, "{} has row_count={}, expected {}",
                      options.snapshot_path, index->get_usage().row_count, built_count);
  }
  if (built_count < rows.size()) {
    RETURN_IF_ERROR(
        append_and_link(rows.subspan(built_count), options.dataset.thread_count, *index));
  }
  const IndexData& data = index->get_data();
  const Calibration calibration = data.calibration.load();
  const auto cells = data.get_cells();

  fmt::print(
      "{{\"load_seconds\": {:.2f}, \"memory_bytes_per_row\": {:.1f}, \"nodes\": {}, "
      "\"upper_nodes\": {}, \"margins\": [{:.3f}], \"scan_flags\": [{}], "
      "\"near_distance\": {:.3f}, \"scan_work\": {}}}\n",
      load_time.count(), static_cast<double>(index->get_usage().memory_bytes) / rows.size(),
      data.graph.layers[0].nodes.size(), data.graph.layers[1].nodes.size(),
      fmt::join(calibration.margins, ", "), fmt::join(calibration.scan_flags, ", "),
      calibration.near_distance, cells ? cells->calibration.scan_work : 0);
  return index;
}

// Delists the products nearest to each query, and returns their sorted IDs.
Result<std::vector<ProductId>> delist_neighborhoods(const dataset::Dataset& data,
                                                    const Options& options, HotIndex& index) {
  std::vector<ProductId> product_ids;
  if (options.delisted_neighbor_count == 0) return product_ids;
  for (const auto& hits : dataset::search_exactly(data, options.dataset.thread_count,
                                                  options.delisted_neighbor_count)) {
    for (const index::Hit& hit : hits) product_ids.push_back(hit.product_id);
  }
  std::ranges::sort(product_ids);
  const double start_us = get_cpu_time_us();
  RETURN_IF_ERROR(
      index.apply_changes(RowChange::kDelistProduct, product_ids, data.rows.size() + 1));
  fmt::print("{{\"delist_core_us_per_product\": {:.2f}}}\n",
             (get_cpu_time_us() - start_us) / product_ids.size());
  return product_ids;
}

// Returns the recall of the queries without a match, and the share of all queries below 0.5.
std::pair<double, double> compute_worst_recalls(const dataset::Dataset& data,
                                                const dataset::SearchResults& expected,
                                                const dataset::SearchResults& actual) {
  constexpr std::size_t kQueriesPerUnmatched = 10;
  dataset::SearchResults unmatched(expected.size());
  dataset::SearchResults single(expected.size());
  double low_count = 0;
  for (std::size_t query = 0; query < expected.size(); ++query) {
    if (query % kQueriesPerUnmatched == kQueriesPerUnmatched - 1)
      unmatched[query] = expected[query];
    single[query] = expected[query];
    low_count += dataset::compute_recall(data, single, actual) < 0.5 ? 1 : 0;
    single[query].clear();
  }
  return {dataset::compute_recall(data, unmatched, actual), low_count / expected.size()};
}

// Returns the share of the answers that lack the best match.
double compute_missing_best_share(const dataset::Dataset& data, dataset::SearchResults expected,
                                  const dataset::SearchResults& actual) {
  for (std::vector<index::Hit>& hits : expected) hits.resize(std::min<std::size_t>(hits.size(), 1));
  return 1 - dataset::compute_recall(data, expected, actual);
}

// The counts are means per search.
struct Pass {
  dataset::SearchResults results;
  double distance_count = 0;
  double hop_count = 0;
  double cpu_us = 0;
};

// Searches for every query in turn on one thread.
Pass run_pass(const dataset::Dataset& data, const HotIndex& index, index::SearchQuery query) {
  const double query_count = data.queries.size();
  Pass pass;
  pass.results.reserve(data.queries.size());
  const double start_us = get_cpu_time_us();
  for (const Vector& vector : data.queries) {
    query.vector = vector;
    index::HitCollector hits(query.limit, query.group_by_product);
    index::SearchTarget target{.index = &index};
    const index::SearchStatistics statistics = search_indexes(query, {&target, 1}, hits);
    pass.distance_count += statistics.distance_count / query_count;
    pass.hop_count += statistics.round_count / query_count;
    pass.results.push_back(hits.get_hits());
  }
  pass.cpu_us = (get_cpu_time_us() - start_us) / query_count;
  return pass;
}

// Returns 2 if no lower effort reaches `recall`.
float find_lowest_effort(const dataset::Dataset& data, const dataset::SearchResults& expected,
                         const HotIndex& index, index::SearchQuery query, double recall) {
  float sufficient_effort = 2;
  for (int step = 0; step < 7; ++step) {
    query.effort = sufficient_effort - std::ldexp(1.0F, -step);
    if (dataset::compute_recall(data, expected, run_pass(data, index, query).results) >= recall) {
      sufficient_effort = query.effort;
    }
  }
  return sufficient_effort;
}

// Prints the mean time of the passes.
void measure_searches(const dataset::Dataset& data, const dataset::SearchResults& expected,
                      const HotIndex& index, const index::SearchQuery& query,
                      const Options& options) {
  Pass pass;
  std::size_t pass_count = 0;
  double total_us = 0;
  double slowest_us = 0;
  while (pass_count < options.repeat_count ||
         total_us * data.queries.size() < 1e6 * options.min_seconds) {
    pass = run_pass(data, index, query);
    ++pass_count;
    total_us += pass.cpu_us;
    slowest_us = std::max(slowest_us, pass.cpu_us);
  }
  const auto [unmatched_recall, low_share] = compute_worst_recalls(data, expected, pass.results);
  fmt::print(
      "{{\"instruction_set\": \"{}\", \"effort\": {}, \"recall\": {:.4f}, \"unmatched_recall\": "
      "{:.3f}, "
      "\"share_below_half\": {:.3f}, \"missing_best_share\": {:.4f}, \"cpu_us\": {:.2f}, "
      "\"slowest_pass_cpu_us\": {:.2f}, "
      "\"distances\": {:.0f}, \"hops\": {:.1f}}}\n",
      simd::get_instruction_set_name(simd::get_instruction_set()), query.effort,
      dataset::compute_recall(data, expected, pass.results), unmatched_recall, low_share,
      compute_missing_best_share(data, expected, pass.results), total_us / pass_count, slowest_us,
      pass.distance_count, pass.hop_count);
}

Status run_benchmark(const Options& options) {
  ASSIGN_OR_RETURN(const dataset::Dataset data, dataset::make_dataset(options.dataset));
  simd::set_instruction_set(options.instruction_sets.front());
  ASSIGN_OR_RETURN(const auto index, create_index(data.rows, options));
  ASSIGN_OR_RETURN(const auto delisted_ids, delist_neighborhoods(data, options, *index));
  const dataset::SampledMerchantFilter visibility(options.visible_share);
  index::SearchQuery query{.limit = options.limit,
                           .visibility = &visibility,
                           .merchant_ids = options.merchant_ids,
                           .is_exhaustive = options.is_exhaustive};
  if (options.time_share < 1)
    query.min_uploaded_at_ms = data.rows.size() * (1 - options.time_share);

  const dataset::SearchResults expected = dataset::search_exactly(
      data, options.dataset.thread_count, options.limit, [&](const ImageRow& row) {
        return row.uploaded_at_ms >= query.min_uploaded_at_ms &&
               index::passes_merchant_filters(query, row.merchant_id) &&
               !std::ranges::binary_search(delisted_ids, row.product_id);
      });

  std::vector<float> efforts =
      options.target_recalls.empty() ? options.efforts : std::vector<float>();
  for (const double recall : options.target_recalls) {
    efforts.push_back(find_lowest_effort(data, expected, *index, query, recall));
  }
  for (const simd::InstructionSet instruction_set : options.instruction_sets) {
    simd::set_instruction_set(instruction_set);
    for (const float effort : efforts) {
      query.effort = effort;
      measure_searches(data, expected, *index, query, options);
    }
  }
  return {};
}

void add_options(CLI::App& app, Options& options) {
  std::map<std::string, simd::InstructionSet> instruction_sets;
  for (const simd::InstructionSet supported : simd::get_supported_instruction_sets()) {
    instruction_sets.emplace(simd::get_instruction_set_name(supported), supported);
  }
  const CLI::Range share(0.0, 1.0);
  app.add_option("--snapshot", options.snapshot_path, "Loaded if it exists, otherwise built")
      ->required();
  app.add_option("--dataset", options.dataset.name, "reference, clustered or fashion-mnist");
  app.add_option("--rows", options.dataset.row_count);
  app.add_option("--queries", options.dataset.query_count)->check(CLI::PositiveNumber);
  app.add_option("--query-seed", options.dataset.query_seed);
  app.add_option("--threads", options.dataset.thread_count, "For the build")
      ->check(CLI::PositiveNumber);
  app.add_option("--instruction-set", options.instruction_sets, "Each of these is measured")
      ->delimiter(',')
      ->transform(CLI::CheckedTransformer(instruction_sets));
  app.add_option("--efforts", options.efforts)->delimiter(',');
  app.add_option("--target-recalls", options.target_recalls,
                 "Replaces --efforts with the lowest that reach these recalls")
      ->delimiter(',');
  app.add_option("--min-seconds", options.min_seconds,
                 "Adds repeats until a point takes this long");
  app.add_option("--limit", options.limit)->check(CLI::PositiveNumber);
  app.add_flag("--exhaustive", options.is_exhaustive);
  app.add_flag("--rewrite", options.rewrites_snapshot,
               "Converts the snapshot to the current version, with cells at any size");
  app.add_option("--repeats", options.repeat_count)->check(CLI::PositiveNumber);
  app.add_option("--appended-share", options.appended_share, "Rows that are inserted online")
      ->check(share);
  app.add_option("--visible-share", options.visible_share, "Merchants that the buyer sees")
      ->check(share);
  app.add_option("--time-share", options.time_share, "Newest rows that pass the time filter")
      ->check(share);
  app.add_option("--merchant-id", options.merchant_ids)->expected(1);
  app.add_option("--delisted-neighbors", options.delisted_neighbor_count,
                 "Products delisted around each query");
}

}  // namespace
}  // namespace kestrel::hot

int main(int argc, char** argv) {
  kestrel::hot::Options options;
  CLI::App app("Measures one hot index");
  kestrel::hot::add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  const kestrel::Status status = kestrel::hot::run_benchmark(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", kestrel::get_message(status));
  return status.ok() ? 0 : 1;
}
