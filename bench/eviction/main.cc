// Slides one hot index over a data set: each step evicts the oldest rows in place and links as
// many new ones. Compares its cost and recall with those of a rebuild. Prints JSON Lines.
#include <CLI/CLI.hpp>
#include <ctime>

#include "base/parallel.h"
#include "dataset/ground_truth.h"
#include "index/hot/graph_search.h"
#include "index/hot/hot_index.h"
#include "index/hot/index_data.h"
#include "index/hot/snapshot_builder.h"

namespace kestrel::hot {
namespace {

struct Options {
  dataset::DatasetOptions dataset{
      .query_count = 1000, .query_seed = 1, .thread_count = std::thread::hardware_concurrency()};
  std::string snapshot_path;
  std::size_t window_row_count = 500'000;
  std::size_t step_row_count = 25'000;
  std::size_t steps_per_report = 5;
};

double get_cpu_time_s() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Prints recall and distances at fixed margins, which compares graphs without the noise of their
// calibrations. A query without a match is not searched, and counts as exact.
void report_margins(const HotIndex& index, const dataset::Dataset& data,
                    const dataset::SearchResults& expected) {
  const dataset::SampledMerchantFilter visibility;
  index::SearchQuery query{.visibility = &visibility};
  for (const float margin : {0.0F, 0.03F, 0.06F, 0.09F, 0.12F, 0.15F, 0.2F}) {
    dataset::SearchResults actual = expected;
    index::SearchStatistics statistics;
    std::size_t search_count = 0;
    for (std::size_t query_index = 0; query_index < actual.size(); ++query_index) {
      if (!dataset::has_match(query_index)) continue;
      query.vector = data.queries[query_index];
      index::HitCollector hits(query.limit, query.group_by_product);
      RowMatcher matcher(index.get_data(), query, hits);
      // At this effort a search does not extend its walk beyond the margin.
      GraphSearch search(matcher, Calibration::make_uniform(margin), /*effort=*/0.5F);
      search.run_until(UINT64_MAX);
      statistics.distance_count += search.get_distance_count();
      actual[query_index] = hits.get_hits();
      ++search_count;
    }
    fmt::print("{{\"fixed_margin\": {}, \"recall\": {:.4f}, \"distances\": {}}}\n", margin,
               dataset::compute_recall(data, expected, actual),
               statistics.distance_count / search_count);
  }
}

// Prints the recall of `index`, which holds `rows`.
void report_index(std::string_view design, const HotIndex& index, std::span<const ImageRow> rows,
                  const dataset::Dataset& data, const dataset::SearchResults& expected) {
  const dataset::SampledMerchantFilter visibility;
  index::SearchQuery query{.visibility = &visibility};
  dataset::SearchResults actual;
  double distance_count = 0;
  const double start_s = get_cpu_time_s();
  for (const Vector& vector : data.queries) {
    query.vector = vector;
    index::HitCollector hits(query.limit, query.group_by_product);
    index::SearchTarget target{.index = &index};
    distance_count += search_indexes(query, {&target, 1}, hits).distance_count;
    actual.push_back(hits.get_hits());
  }
  const double search_us = 1e6 * (get_cpu_time_s() - start_s) / actual.size();
  fmt::print(
      "{{\"design\": \"{}\", \"evicted_rows\": {}, \"recall\": {:.4f}, \"distances\": {:.0f}, "
      "\"search_cpu_us\": {:.0f}, \"bytes_per_row\": {:.1f}, \"margin\": {:.3f}, "
      "\"upper_nodes\": {}}}\n",
      design, rows.front().position - 1, dataset::compute_recall(data, expected, actual),
      distance_count / actual.size(), search_us, 1.0 * index.get_usage().memory_bytes / rows.size(),
      index.get_data().calibration.load().get_margin(
          index.get_data().calibration.load().near_distance),
      index.get_data().graph.layers[1].get_node_count());
  report_margins(index, data, expected);
}

Result<std::unique_ptr<HotIndex>> rebuild_index(std::span<const ImageRow> rows,
                                                const Options& options) {
  const double start_s = get_cpu_time_s();
  RETURN_IF_ERROR(build_snapshot(rows, options.snapshot_path, options.dataset.thread_count));
  fmt::print("{{\"rebuild_core_s\": {:.2f}}}\n", get_cpu_time_s() - start_s);
  return HotIndex::load_snapshot(options.snapshot_path);
}

Status append_and_link(std::span<const ImageRow> rows, std::size_t thread_count, HotIndex& index) {
  constexpr std::size_t kBatchSize = 1000;
  for (std::size_t begin = 0; begin < rows.size(); begin += kBatchSize) {
    RETURN_IF_ERROR(
        index.append_rows(rows.subspan(begin, std::min(kBatchSize, rows.size() - begin))));
    run_in_parallel(thread_count, thread_count, 1,
                    [&](auto, auto, auto) { index.link_pending_rows(SIZE_MAX); });
  }
  return {};
}

Status run_benchmark(const Options& options) {
  ASSIGN_OR_RETURN(const dataset::Dataset data, dataset::make_dataset(options.dataset));
  if (options.window_row_count + options.step_row_count > data.rows.size()) {
    return make_error(StatusCode::kInvalidArgument,
                      "--window-rows plus --step-rows exceeds {} rows", data.rows.size());
  }
  const std::size_t thread_count = options.dataset.thread_count;
  std::span<const ImageRow> window = std::span(data.rows).first(options.window_row_count);
  const auto search_window = [&] {
    return dataset::search_exactly(data, thread_count, 10, [&](const ImageRow& row) {
      return &row >= &window.front() && &row <= &window.back();
    });
  };
  ASSIGN_OR_RETURN(std::unique_ptr<HotIndex> index, rebuild_index(window, options));
  report_index("rebuild", *index, window, data, search_window());
  const std::size_t step_count = (data.rows.size() - window.size()) / options.step_row_count;
  for (std::size_t step = 1; step <= step_count; ++step) {
    window = std::span(data.rows).subspan(step * options.step_row_count, window.size());
    const double start_s = get_cpu_time_s();
    index->evict_rows(window[0].position - 1, thread_count);
    const double evicted_s = get_cpu_time_s();
    RETURN_IF_ERROR(append_and_link(window.last(options.step_row_count), thread_count, *index));
    if (step % options.steps_per_report != 0 && step != step_count) continue;
    fmt::print("{{\"eviction_core_s\": {:.3f}, \"link_core_s\": {:.2f}}}\n", evicted_s - start_s,
               get_cpu_time_s() - evicted_s);
    report_index("in_place", *index, window, data, search_window());
  }
  ASSIGN_OR_RETURN(index, rebuild_index(window, options));
  report_index("rebuild", *index, window, data, search_window());
  return {};
}

}  // namespace
}  // namespace kestrel::hot

int main(int argc, char** argv) {
  kestrel::hot::Options options;
  CLI::App app("Compares eviction in place with rebuilding");
  app.add_option("--snapshot", options.snapshot_path, "Is overwritten")->required();
  app.add_option("--dataset", options.dataset.name, "See bench/dataset/dataset.h");
  app.add_option("--rows", options.dataset.row_count, "Of the whole data set");
  app.add_option("--window-rows", options.window_row_count)->check(CLI::PositiveNumber);
  app.add_option("--step-rows", options.step_row_count)->check(CLI::PositiveNumber);
  app.add_option("--steps-per-report", options.steps_per_report)->check(CLI::PositiveNumber);
  app.add_option("--queries", options.dataset.query_count)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.dataset.thread_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const kestrel::Status status = kestrel::hot::run_benchmark(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", kestrel::get_message(status));
  return status.ok() ? 0 : 1;
}
