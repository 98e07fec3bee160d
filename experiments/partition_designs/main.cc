// Compares ways to partition the hot graph, by distances at equal recall. journal/large-graphs.md
// has the results.
#include <CLI/CLI.hpp>

#include "base/parallel.h"
#include "walks.h"

namespace kestrel::partition_designs {
namespace {

struct Point {
  double recall = 0;
  double distance_count = 0;
  double partition_count = 0;
};

Point measure_point(const Corpus& corpus, const WalkOptions& options, std::size_t thread_count) {
  std::vector<WalkResult> results(corpus.queries.size());
  run_in_parallel(thread_count, results.size(), 1, [&](std::size_t index, auto, auto) {
    results[index] = run_walks(corpus, corpus.queries[index], options);
  });
  Point point;
  const double weight = 1.0 / results.size();
  for (const WalkResult& result : results) {
    point.recall += weight * result.found_count / kLimit;
    point.distance_count += weight * result.distance_count;
    point.partition_count += weight * result.partition_count;
  }
  return point;
}

// Raises the margin, and prints the interpolated distance count at each target recall.
void print_design(const Corpus& corpus, std::string_view name, WalkOptions options,
                  std::size_t thread_count) {
  constexpr float kMaxMargin = 0.3F;
  fmt::print("| {} |", name);
  Point previous = measure_point(corpus, options, thread_count);
  Point point = previous;
  for (const double recall : {0.95, 0.965, 0.98}) {
    while (point.recall < recall && options.margin < kMaxMargin) {
      options.margin += 0.01F;
      previous = std::exchange(point, measure_point(corpus, options, thread_count));
    }
    const double share = point.recall > previous.recall
                             ? (recall - previous.recall) / (point.recall - previous.recall)
                             : 1;
    if (point.recall < recall) {
      fmt::print(" Not reached |");
    } else {
      fmt::print(" {:.0f} |", std::lerp(previous.distance_count, point.distance_count, share));
    }
  }
  fmt::print(" {:.1f} |\n", point.partition_count);
}

Status run_benchmark(const CorpusOptions& options) {
  ASSIGN_OR_RETURN(const Corpus corpus, build_corpus(options));
  fmt::print("| Design | 0.95 | 0.965 | 0.98 | Walks |\n|---|---|---|---|---|\n");
  const auto print_row = [&](std::string_view name, Design design, std::size_t beam_width) {
    print_design(corpus, name, {design, 0, beam_width}, options.thread_count);
  };
  print_row("One graph", Design::kOneGraph, 1);
  print_row("Joined, pruned edges", Design::kPrunedEdges, 1);
  print_row("Joined, added edges", Design::kAddedEdges, 1);
  for (const std::size_t beam_width : {1, 4, 12, 48}) {
    print_row(fmt::format("Remote entry, beam {}", beam_width), Design::kRemoteEntry, beam_width);
    print_row(fmt::format("Separate, beam {}", beam_width), Design::kSeparate, beam_width);
  }
  return {};
}

}  // namespace
}  // namespace kestrel::partition_designs

int main(int argc, char** argv) {
  kestrel::partition_designs::CorpusOptions options{.thread_count =
                                                        std::thread::hardware_concurrency()};
  CLI::App app("Compares ways to partition the hot graph");
  app.add_option("--images", options.image_count)->check(CLI::PositiveNumber);
  app.add_option("--partitions", options.partition_count)->check(CLI::Range(2, 1000));
  app.add_option("--built-partitions", options.built_count)->check(CLI::PositiveNumber);
  app.add_option("--queries", options.query_count)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const kestrel::Status status = kestrel::partition_designs::run_benchmark(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", kestrel::get_message(status));
  return status.ok() ? 0 : 1;
}
