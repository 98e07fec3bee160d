// Measures the cell scan, or with --edges the graph with coded edges, at each of a list of efforts.
// hot_benchmark measures the hot index with the same --dataset, --rows and --queries.
#include <CLI/CLI.hpp>

#include "base/thread_cpu_time.h"
#include "cell_scan/searcher.h"
#include "dataset/ground_truth.h"

namespace kestrel::cell_scan {
namespace {

// Tuned for a recall of 0.96 on one partition of 750M reference images.
constexpr SearchFactors kCellFactors{1.9F, 1.55F, 1.5F, 0.35F};
constexpr SearchFactors kEdgeFactors{0, 1.33F, 1.47F, 0.35F};

struct Options {
  dataset::DatasetOptions dataset;
  EncodingOptions encoding{.error_weight = 0.5F};
  std::size_t cell_size = 32;
  std::size_t edge_count = 0;
  std::vector<float> efforts = {0.8F, 1, 1.2F};
};

SearchFactors scale_margins(const SearchFactors& factors, float effort) {
  const auto scale_margin = [&](float factor) { return 1 + effort * (factor - 1); };
  return {scale_margin(factors.cluster), scale_margin(factors.expansion),
          scale_margin(factors.node), effort * factors.radius_weight};
}

Status run_benchmark(const Options& options) {
  ASSIGN_OR_RETURN(const dataset::Dataset data, dataset::make_dataset(options.dataset));
  const auto expected = dataset::search_exactly(data, options.dataset.thread_count);
  const NodeSet set(data.rows);
  const CellIndex cells(set, options.cell_size, options.encoding);
  const bool has_edges = options.edge_count > 0;
  const CodedLists edges = has_edges
                               ? build_coded_edges(set, cells, options.edge_count, options.encoding)
                               : CodedLists();
  const double row_count = data.rows.size();
  fmt::print("rows_per_node={:.2f} code_bytes_per_row={:.1f}\n", row_count / set.nodes.size(),
             (cells.get_memory_bytes() + edges.get_memory_bytes()) / row_count);

  for (const float effort : options.efforts) {
    const SearchFactors factors = scale_margins(has_edges ? kEdgeFactors : kCellFactors, effort);
    Searcher searcher(set, cells, has_edges ? &edges : nullptr);
    dataset::SearchResults actual;
    const auto start_time = read_thread_cpu_time();
    for (const Vector& query : data.queries) {
      actual.push_back(searcher.search_products(query, factors));
    }
    const std::chrono::duration<double, std::micro> duration = read_thread_cpu_time() - start_time;
    fmt::print("effort={} recall={:.4f} cpu_us={:.0f} codes={} scored_nodes={}\n", effort,
               dataset::compute_recall(data, expected, actual), duration.count() / actual.size(),
               searcher.get_code_count() / actual.size(),
               searcher.get_scored_count() / actual.size());
  }
  return {};
}

}  // namespace
}  // namespace kestrel::cell_scan

int main(int argc, char** argv) {
  kestrel::cell_scan::Options options;
  CLI::App app("Measures two rejected replacements for the hot graph. Needs AVX2.");
  app.add_option("--dataset", options.dataset.name);
  app.add_option("--rows", options.dataset.row_count);
  app.add_option("--queries", options.dataset.query_count)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.dataset.thread_count, "For the build")
      ->check(CLI::PositiveNumber);
  app.add_option("--cell-size", options.cell_size, "Mean nodes per cell")
      ->check(CLI::PositiveNumber);
  app.add_option("--subspaces", options.encoding.subspace_count, "4-bit codewords per node or edge")
      ->check(CLI::IsMember({16, 24, 32, 64}));
  app.add_option("--edges", options.edge_count, "Coded edges per node. With 0, cells are scanned");
  app.add_option("--efforts", options.efforts, "Multiples of the margins")->delimiter(',');
  CLI11_PARSE(app, argc, argv);
  options.encoding.thread_count = options.dataset.thread_count;
  const kestrel::Status status = kestrel::cell_scan::run_benchmark(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", kestrel::get_message(status));
  return status.ok() ? 0 : 1;
}
