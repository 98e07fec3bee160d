#include "cold/measurement.h"

#include <absl/container/flat_hash_set.h>

#include <ctime>

#include "base/bytes.h"
#include "base/file.h"
#include "index/common/row_filter.h"
#include "index/simd/instruction_set.h"

namespace kestrel::cold {

// POSIX fixes the unit of std::clock.
static_assert(CLOCKS_PER_SEC == 1'000'000);

namespace {

constexpr float kTieTolerance = 1e-5F;

// The cache holds `limit` hits for each query. Those with position 0 are absent.
Result<dataset::SearchResults> find_exact_results(const dataset::Dataset& data,
                                                  const Path& cache_path, std::uint32_t limit,
                                                  const dataset::RowPredicate& predicate,
                                                  const BenchmarkOptions& options) {
  std::vector<index::Hit> cached(data.queries.size() * limit);
  dataset::SearchResults results(data.queries.size());
  if (options.truth_prefix.empty() || !std::filesystem::exists(cache_path)) {
    results = dataset::search_exactly(data, options.dataset.thread_count, limit, predicate);
    if (options.truth_prefix.empty()) return results;
    for (std::size_t query = 0; query < results.size(); ++query) {
      std::ranges::copy(results[query], &cached[query * limit]);
    }
    RETURN_IF_ERROR(write_file_atomically(cache_path, view_array_bytes(cached)));
    return results;
  }
  ASSIGN_OR_RETURN(const File file, File::open(cache_path, O_RDONLY));
  RETURN_IF_ERROR(file.read_at(0, cached.data(), view_array_bytes(cached).size()));
  for (std::size_t index = 0; index < cached.size(); ++index) {
    if (cached[index].position != 0) results[index / limit].push_back(cached[index]);
  }
  return results;
}

std::string format_recalls(const dataset::Dataset& data, const dataset::SearchResults& expected,
                           const dataset::SearchResults& actual) {
  double sum = 0;
  double unmatched_sum = 0;
  double unmatched_count = 0;
  double low_count = 0;
  dataset::SearchResults single(expected.size());
  for (std::size_t query = 0; query < expected.size(); ++query) {
    single[query] = expected[query];
    if (!single[query].empty()) single[query].back().score -= kTieTolerance;
    const double recall = dataset::compute_recall(data, single, actual);
    single[query].clear();
    sum += recall;
    low_count += recall < 0.5;
    unmatched_sum += dataset::has_match(query) ? 0 : recall;
    unmatched_count += !dataset::has_match(query);
  }
  return fmt::format(R"("recall": {:.4f}, "no_match_recall": {:.3f}, "share_below_half": {:.3f})",
                     sum / expected.size(), unmatched_sum / std::max(unmatched_count, 1.0),
                     low_count / expected.size());
}

}  // namespace

bool is_case_selected(std::string_view case_name, const BenchmarkOptions& options) {
  return std::ranges::any_of(options.case_prefixes,
                             [&](const auto& prefix) { return case_name.starts_with(prefix); });
}

void add_benchmark_options(CLI::App& app, BenchmarkOptions& options) {
  app.add_option("--index", options.index_path, "The index file, on the disk to measure")
      ->required();
  app.add_option("--cases", options.case_prefixes, "Prefixes of case names; '' selects all")
      ->delimiter(',');
  app.add_option("--truth", options.truth_prefix,
                 "Path prefix of cached exact results, for one data set and query set");
  app.add_option("--efforts", options.efforts)->delimiter(',');
  app.add_option("--min-seconds", options.min_cpu_seconds,
                 "Repeat the queries until each line has taken this much CPU time");
  app.add_option("--dataset", options.dataset.name, "See bench/dataset/dataset.h");
  app.add_option("--rows", options.dataset.row_count);
  app.add_option("--queries", options.dataset.query_count)->check(CLI::PositiveNumber);
  app.add_option("--query-seed", options.dataset.query_seed);
  app.add_option("--threads", options.dataset.thread_count)->check(CLI::PositiveNumber);
  app.add_flag_callback(
      "--avx2", [] { simd::set_instruction_set(simd::InstructionSet::kAvx2); }, "Avoid AVX-512");
}

Status measure_build(std::size_t row_count, const std::function<Status()>& build_index) {
  const double start_us = std::clock();
  RETURN_IF_ERROR(build_index());
  fmt::print("{{\"build_core_us_per_row\": {:.2f}}}\n", (std::clock() - start_us) / row_count);
  return {};
}

Status measure_searches(std::string_view case_name, const dataset::Dataset& data,
                        const BenchmarkOptions& options, index::SearchQuery query,
                        const Searcher& search, std::span<const ProductId> delisted_ids) {
  if (!is_case_selected(case_name, options)) return {};
  absl::flat_hash_set<MerchantId> visible_ids;
  query.visibility->visit_merchants([&](MerchantOrdinal ordinal) {
    visible_ids.insert(get_merchant_id(ordinal));
    return true;
  });
  const auto passes_filters = [&](const ImageRow& row) {
    return visible_ids.contains(row.merchant_id) &&
           passes_row_filters(query, {.position = row.position,
                                      .uploaded_at_ms = row.uploaded_at_ms,
                                      .category_id = row.category_id}) &&
           !std::ranges::binary_search(delisted_ids, row.product_id);
  };
  ASSIGN_OR_RETURN(const auto expected,
                   find_exact_results(data, options.truth_prefix + std::string(case_name),
                                      query.limit, passes_filters, options));
  for (const float effort : options.efforts) {
    query.effort = effort;
    dataset::SearchResults actual;
    std::vector<double> latencies_ms;
    index::SearchStatistics total;
    index::WorkBudget budget;
    query.budget = &budget;
    const double start_us = std::clock();
    const auto is_finished = [&](std::size_t search_count) {
      return search_count > 0 && search_count % data.queries.size() == 0 &&
             std::clock() - start_us >= options.min_cpu_seconds * CLOCKS_PER_SEC;
    };
    while (!is_finished(latencies_ms.size())) {
      query.vector = data.queries[latencies_ms.size() % data.queries.size()];
      index::HitCollector hits(query.limit, query.group_by_product);
      const auto start_time = Clock::now();
      ASSIGN_OR_RETURN(const index::SearchStatistics statistics, search(query, hits));
      latencies_ms.push_back(
          std::chrono::duration<double, std::milli>(Clock::now() - start_time).count());
      add_statistics(statistics, total);
      if (actual.size() < data.queries.size()) actual.push_back(hits.get_hits());
    }
    const double cpu_us = std::clock() - start_us;
    const double count = latencies_ms.size();
    std::ranges::sort(latencies_ms);
    fmt::print(
        "{{\"case\": \"{}\", \"effort\": {}, {}, \"reads\": {:.2f}, "
        "\"rounds\": {:.2f}, \"distances\": {:.0f}, \"cpu_us\": {:.1f}, \"charged_us\": {:.0f}, "
        "\"p50_ms\": {:.2f}, "
        "\"p99_ms\": {:.2f}}}\n",
        case_name, effort, format_recalls(data, expected, actual), total.page_read_count / count,
        total.round_count / count, total.distance_count / count, cpu_us / count,
        budget.get_spent_work() / count / 1000, latencies_ms[count / 2],
        latencies_ms[count * 0.99]);
    std::fflush(stdout);
  }
  return {};
}

int report_status(const Status& status) {
  if (!status.ok()) fmt::print(stderr, "{}\n", get_message(status));
  return status.ok() ? 0 : 1;
}

}  // namespace kestrel::cold
