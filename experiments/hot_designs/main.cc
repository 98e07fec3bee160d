// Measures the hot index and its competing designs on one data set. Prints JSON Lines.
#include <CLI/CLI.hpp>
#include <ctime>
#include <thread>

#include "dataset/ground_truth.h"
#include "designs.h"
#include "index/hot/graph_search.h"
#include "index/hot/hot_index.h"
#include "index/hot/snapshot_builder.h"

namespace kestrel::hot_designs {
namespace {

using hot::RowMatcher;

struct Workload {
  dataset::Dataset data;
  dataset::SearchResults expected;
};

void measure_design(const std::string& name, const Workload& workload, const hot::HotIndex& index,
                    const std::function<std::size_t(RowMatcher&)>& search) {
  const MerchantFilter visibility = MerchantFilter::make_unrestricted();
  dataset::SearchResults actual;
  std::size_t distance_count = 0;
  const std::clock_t start = std::clock();
  for (const Vector& vector : workload.data.queries) {
    const index::SearchQuery query{.vector = vector, .visibility = &visibility};
    index::HitCollector hits(query.limit, query.group_by_product);
    RowMatcher matcher(index.get_data(), query, hits);
    distance_count += search(matcher);
    actual.push_back(hits.get_hits());
  }
  const double cpu_us = 1e6 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  fmt::print(
      "{{\"design\": \"{}\", \"recall\": {:.3f}, \"distances\": {}, \"cpu_us\": {:.0f}, "
      "\"memory_bytes_per_row\": {}}}\n",
      name, dataset::compute_recall(workload.data, workload.expected, actual),
      distance_count / actual.size(), cpu_us / actual.size(),
      index.get_usage().memory_bytes / workload.data.rows.size());
}

std::size_t search_with_calibration(RowMatcher& matcher) {
  hot::GraphSearch search(matcher, matcher.get_data().calibration.load());
  search.run_until(UINT64_MAX);
  return search.get_distance_count();
}

Status run_benchmark(const dataset::DatasetOptions& options, const Path& snapshot_path,
                     bool skips_ungrouped) {
  Workload workload;
  ASSIGN_OR_RETURN(workload.data, dataset::make_dataset(options));
  workload.expected = dataset::search_exactly(workload.data, options.thread_count);
  if (!std::filesystem::exists(snapshot_path)) {
    RETURN_IF_ERROR(hot::build_snapshot(workload.data.rows, snapshot_path, options.thread_count));
  }
  ASSIGN_OR_RETURN(const auto index, hot::HotIndex::load_snapshot(snapshot_path));
  measure_design("calibrated", workload, *index, search_with_calibration);
  for (const std::size_t width : {100, 400}) {
    measure_design(fmt::format("beam {}", width), workload, *index,
                   [&](RowMatcher& matcher) { return search_with_fixed_beam(matcher, width); });
  }
  measure_design("full radius", workload, *index, [](RowMatcher& matcher) {
    return search_with_full_radius(matcher, hot::Calibration::kDefaultMargin);
  });
  const CellIndex cells(index->get_data(), options.thread_count);
  for (const std::size_t count : {64, 256}) {
    measure_design(fmt::format("{} cells", count), workload, *index,
                   [&](RowMatcher& matcher) { return cells.search_cells(matcher, count); });
  }
  if (skips_ungrouped) return {};
  const hot::HotIndex ungrouped(build_ungrouped_index(workload.data.rows, options.thread_count));
  measure_design("ungrouped", workload, ungrouped, search_with_calibration);
  return {};
}

}  // namespace
}  // namespace kestrel::hot_designs

int main(int argc, char** argv) {
  kestrel::dataset::DatasetOptions options{.query_count = 500,
                                           .thread_count = std::thread::hardware_concurrency()};
  std::string snapshot_path;
  bool skips_ungrouped = false;
  CLI::App app("Compares designs of the hot index");
  app.add_option("--snapshot", snapshot_path, "Loaded if it exists, otherwise built")->required();
  app.add_option("--dataset", options.name);
  app.add_option("--rows", options.row_count);
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_flag("--skip-ungrouped", skips_ungrouped);
  CLI11_PARSE(app, argc, argv);
  const kestrel::Status status =
      kestrel::hot_designs::run_benchmark(options, snapshot_path, skips_ungrouped);
  if (!status.ok()) fmt::print(stderr, "{}\n", kestrel::get_message(status));
  return status.ok() ? 0 : 1;
}
