// What the benchmarks of disk-resident indexes share. Results are printed as JSON Lines.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string_view>
#include <thread>

#include "dataset/ground_truth.h"
#include "index/common/hit_collector.h"

namespace kestrel::cold {

struct BenchmarkOptions {
  dataset::DatasetOptions dataset{.query_seed = 1,
                                  .thread_count = std::thread::hardware_concurrency()};
  std::string index_path;
  std::string truth_prefix;
  std::vector<std::string> case_prefixes = {"unfiltered"};
  std::vector<float> efforts = {1};
  double min_cpu_seconds = 0;
};

using Searcher =
    std::function<Result<index::SearchStatistics>(const index::SearchQuery&, index::HitCollector&)>;

inline void add_statistics(const index::SearchStatistics& part, index::SearchStatistics& total) {
  total.distance_count += part.distance_count;
  total.page_read_count += part.page_read_count;
  total.round_count += part.round_count;
}

void add_benchmark_options(CLI::App& app, BenchmarkOptions& options);

bool is_case_selected(std::string_view case_name, const BenchmarkOptions& options);

// Calls `build_index` and prints its CPU time per row.
Status measure_build(std::size_t row_count, const std::function<Status()>& build_index);

// If the case is selected, searches at each effort for every query in turn on one thread, with the
// filters of `query`, and prints one line. CPU time includes the kernel's. `delisted_ids` must be
// sorted.
Status measure_searches(std::string_view case_name, const dataset::Dataset& data,
                        const BenchmarkOptions& options, index::SearchQuery query,
                        const Searcher& search, std::span<const ProductId> delisted_ids = {});

// Prints an error and returns the process's exit code.
int report_status(const Status& status);

}  // namespace kestrel::cold
