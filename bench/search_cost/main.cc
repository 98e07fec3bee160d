// The cost check: measures the work, CPU time and misses of each class of searches on one dense
// partition, whose file hot_benchmark or cold_benchmark has built. Prints JSON Lines.
#include <CLI/CLI.hpp>

#include "base/parallel_tasks.h"
#include "index/cold/search/segment_search.h"
#include "index/hot/hot_index.h"
#include "search_cost/query_classes.h"

namespace kestrel::search_cost {
namespace {

const std::map<std::string, Method> kMethodsByName = {{"hits", Method::kHits},
                                                      {"one-step", Method::kOneStep},
                                                      {"two-steps", Method::kTwoSteps},
                                                      {"exhaustive", Method::kExhaustive}};

struct Options {
  dataset::DatasetOptions dataset{
      .query_count = 500, .query_seed = 1, .thread_count = std::thread::hardware_concurrency()};
  std::string tier;
  std::string index_path;
  std::uint64_t corpus_row_count = 0;
  bool is_trained = false;
  bool has_attributes = false;
  std::vector<std::string> class_names = {"match", "no-match", "planted"};
  std::vector<std::string> method_names = {"hits", "one-step", "two-steps"};
};

struct Case {
  Query query;
  std::vector<index::Hit> expected_hits;
};

Status measure_cases(std::span<const Case> cases, MeasuredIndex measured,
                     std::string_view class_name, const std::string& method_name,
                     std::size_t thread_count) {
  std::vector<Answer> answers(cases.size());
  RETURN_IF_ERROR(run_parallel_tasks(thread_count, cases.size(), [&](std::size_t index) -> Status {
    ASSIGN_OR_RETURN(answers[index],
                     search_index(measured, cases[index].query, kMethodsByName.at(method_name)));
    return {};
  }));
  const auto compute_mean = [&](const auto& get_value) {
    double sum = 0;
    for (std::size_t index = 0; index < cases.size(); ++index)
      sum += get_value(answers[index], cases[index].expected_hits);
    return sum / cases.size();
  };
  fmt::print(R"({{"class": "{}", "method": "{}", "cpu_us": {:.0f}, "charged_us": {:.0f}, )"
             R"("distances": {:.0f}, "reads": {:.1f}, "second_steps": {:.2f}, "recall": {:.4f}, )"
             R"("missing_best_share": {:.4f}}})"
             "\n",
             class_name, method_name,
             compute_mean([](auto& answer, auto&) { return answer.cpu_us; }),
             compute_mean([](auto& answer, auto&) { return 1e-3 * answer.work; }),
             compute_mean([](auto& answer, auto&) { return answer.statistics.distance_count; }),
             compute_mean([](auto& answer, auto&) { return answer.statistics.page_read_count; }),
             compute_mean([](auto& answer, auto&) { return answer.has_second_step; }),
             compute_mean(std::mem_fn(&Answer::compute_recall)),
             compute_mean(std::mem_fn(&Answer::lacks_best_match)));
  std::fflush(stdout);
  return {};
}

Result<std::unique_ptr<index::SegmentIndex>> open_index(const Options& options) {
  if (options.tier == "cold") return cold::ColdSegment::open(options.index_path);
  return hot::HotIndex::load_snapshot(options.index_path, options.dataset.thread_count);
}

Result<RowAttributes> create_attributes(const Options& options,
                                        const dataset::DensePartition& partition,
                                        MeasuredIndex measured) {
  std::vector<Vector> centers;
  for (std::uint64_t seed = 0; seed < kRegionCount; ++seed) {
    ASSIGN_OR_RETURN(const Query query,
                     make_query("match", seed, partition, options.corpus_row_count, measured));
    centers.push_back(query.vector);
  }
  ASSIGN_OR_RETURN(RowAttributes attributes,
                   RowAttributes::create(*measured.index, options.tier == "cold", centers,
                                         partition.get_corpus(), options.dataset.thread_count));
  const double product_count = attributes.product_count;
  fmt::print(R"({{"products": {}, "runs_per_product": {:.2f}, "bytes_per_product": {:.2f}}})"
             "\n",
             product_count, attributes.store->get_run_count() / product_count,
             attributes.store->get_memory_bytes() / product_count);
  return attributes;
}

Status run_benchmark(const Options& options) {
  const auto start_time = Clock::now();
  ASSIGN_OR_RETURN(const auto index, open_index(options));
  fmt::print("{{\"load_seconds\": {:.2f}}}\n",
             std::chrono::duration<double>(Clock::now() - start_time).count());
  MeasuredIndex measured{index.get(),
                         options.tier == "cold" ? cold::search_segments : hot::search_indexes};
  ASSIGN_OR_RETURN(const auto partition, dataset::DensePartition::create(
                                             options.corpus_row_count, options.dataset,
                                             options.is_trained ? synthetic::Corpus::kTrained
                                                                : synthetic::Corpus::kReference));
  const std::size_t thread_count = options.dataset.thread_count;
  std::optional<RowAttributes> attributes;
  if (options.has_attributes) {
    ASSIGN_OR_RETURN(attributes, create_attributes(options, partition, measured));
    measured.attributes = &*attributes;
  }
  for (const std::string& class_name : options.class_names) {
    std::vector<Case> cases(options.dataset.query_count);
    RETURN_IF_ERROR(run_parallel_tasks(thread_count, cases.size(), [&](auto index) -> Status {
      ASSIGN_OR_RETURN(cases[index].query,
                       make_query(class_name, options.dataset.query_seed << 32 | index, partition,
                                  options.corpus_row_count, measured));
      ASSIGN_OR_RETURN(Answer answer,
                       search_index(measured, cases[index].query, Method::kExhaustive));
      cases[index].expected_hits = std::move(answer.hits);
      return {};
    }));
    for (const std::string& method_name : options.method_names)
      RETURN_IF_ERROR(measure_cases(cases, measured, class_name, method_name, thread_count));
  }
  return {};
}

}  // namespace
}  // namespace kestrel::search_cost

int main(int argc, char** argv) {
  kestrel::search_cost::Options options;
  CLI::App app("Measures the cost of searches in one dense partition");
  app.add_option("--tier", options.tier)->required()->check(CLI::IsMember({"hot", "cold"}));
  app.add_option("--index", options.index_path)->required()->check(CLI::ExistingFile);
  app.add_option("--corpus-rows", options.corpus_row_count, "750000000 for dense-750m")
      ->required()
      ->check(CLI::PositiveNumber);
  app.add_flag("--trained", options.is_trained, "For a dense-trained data set");
  app.add_flag("--attributes", options.has_attributes, "See row_attributes.h");
  app.add_option("--rows", options.dataset.row_count, "As in the build of the index")
      ->required()
      ->check(CLI::PositiveNumber);
  app.add_option("--classes", options.class_names, "See query_classes.h")->delimiter(',');
  app.add_option("--methods", options.method_names)
      ->delimiter(',')
      ->check(CLI::IsMember(kestrel::search_cost::kMethodsByName));
  app.add_option("--queries", options.dataset.query_count)->check(CLI::PositiveNumber);
  app.add_option("--query-seed", options.dataset.query_seed);
  app.add_option("--threads", options.dataset.thread_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const kestrel::Status status = kestrel::search_cost::run_benchmark(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", kestrel::get_message(status));
  return status.ok() ? 0 : 1;
}
