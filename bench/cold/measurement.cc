#include "cold/measurement.h"

#include <ctime>

#include "index/common/row_filter.h"
#include "index/simd/instruction_set.h"

namespace kestrel::cold {

// POSIX fixes the unit of std::clock.
static_assert(CLOCKS_PER_SEC == 1'000'000);

void add_benchmark_options(CLI::App& app, BenchmarkOptions& options) {
  app.add_option("--index", options.index_path, "The index file, on the disk to measure")
      ->required();
  app.add_option("--case", options.case_prefix, "Measure only the cases with this prefix");
  app.add_option("--efforts", options.efforts)->delimiter(',');
  app.add_option("--dataset", options.dataset.name, "reference, clustered or fashion-mnist");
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
  if (!case_name.starts_with(options.case_prefix)) return {};
  const auto passes_filters = [&](const ImageRow& row) {
    return passes_merchant_filters(query, row.merchant_id) &&
           passes_row_filters(query,
                              {.position = row.position, .uploaded_at_ms = row.uploaded_at_ms}) &&
           !std::ranges::binary_search(delisted_ids, row.product_id);
  };
  const auto expected =
      dataset::search_exactly(data, options.dataset.thread_count, query.limit, passes_filters);
  for (const float effort : options.efforts) {
    query.effort = effort;
    dataset::SearchResults actual;
    std::vector<double> latencies_ms;
    index::SearchStatistics total;
    const double start_us = std::clock();
    for (const Vector& vector : data.queries) {
      query.vector = vector;
      index::HitCollector hits(query.limit, query.group_by_product);
      const auto start_time = Clock::now();
      ASSIGN_OR_RETURN(const index::SearchStatistics statistics, search(query, hits));
      latencies_ms.push_back(
          std::chrono::duration<double, std::milli>(Clock::now() - start_time).count());
      add_statistics(statistics, total);
      actual.push_back(hits.get_hits());
    }
    const double cpu_us = std::clock() - start_us;
    const double count = data.queries.size();
    std::ranges::sort(latencies_ms);
    fmt::print(
        "{{\"case\": \"{}\", \"effort\": {}, \"recall\": {:.4f}, \"reads\": {:.2f}, "
        "\"rounds\": {:.2f}, \"distances\": {:.0f}, \"cpu_us\": {:.1f}, \"p50_ms\": {:.2f}, "
        "\"p99_ms\": {:.2f}}}\n",
        case_name, effort, dataset::compute_recall(data, expected, actual),
        total.page_read_count / count, total.round_count / count, total.distance_count / count,
        cpu_us / count, latencies_ms[count / 2], latencies_ms[count * 0.99]);
    std::fflush(stdout);
  }
  return {};
}

int report_status(const Status& status) {
  if (!status.ok()) fmt::print(stderr, "{}\n", get_message(status));
  return status.ok() ? 0 : 1;
}

}  // namespace kestrel::cold
