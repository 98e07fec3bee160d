// Compares cell designs with each other, and with the graph search of a tier, on one partition.
// journal/cell-design.md explains the modes and columns.
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "cells/benchmark/designs.h"
#include "cells/benchmark/measurement.h"
#include "index/cells/calibration.h"
#include "index/cold/search/segment_search.h"
#include "index/cold/segment_builder.h"
#include "index/hot/hot_index.h"
#include "index/hot/snapshot_builder.h"
#include "index/simd/instruction_set.h"

namespace kestrel::cells {
namespace {

const std::vector<std::string> kModeNames = {"match", "joint",           "hits",
                                             "both",  "exact_first_hit", "exact"};

struct Options {
  dataset::DatasetOptions dataset{.query_count = 10'000,
                                  .thread_count = std::thread::hardware_concurrency()};
  std::string directory;
  bool is_cold = false;
  bool uses_avx2 = false;
  bool measures_graph_match = false;
  bool ignores_own_partition = false;
  std::vector<std::string> design_names = {"cones", "gaps", "boxes"};
  std::vector<std::string> class_names = list_class_names();
  std::vector<std::string> mode_names = kModeNames;
  std::vector<double> miss_scales = {1};
  CalibrationOptions calibration;
  std::size_t first_trial = 0;
  std::size_t timed_count = 0;
  std::size_t proof_count = 64;
};

double get_process_cpu_us() { return 1e6 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

std::string format_rule(const HitRule& rule) {
  return fmt::format("near=[{:.2f}] far=[{:.2f}] min_near_score={:.3f}",
                     fmt::join(rule.near_factors, " "), fmt::join(rule.far_factors, " "),
                     rule.min_near_score);
}

Result<std::unique_ptr<index::SegmentIndex>> open_graph(std::span<const ImageRow> rows,
                                                        const Options& options) {
  const Path path = Path(options.directory) / (options.is_cold ? "cold" : "hot");
  const std::size_t thread_count = options.dataset.thread_count;
  if (!std::filesystem::exists(path)) {
    RETURN_IF_ERROR(options.is_cold ? cold::build_segment(rows, path, thread_count)
                                    : hot::build_snapshot(rows, path, thread_count));
  }
  if (options.is_cold) return cold::ColdSegment::open(path);
  return hot::HotIndex::load_snapshot(path, thread_count);
}

class Benchmark {
 public:
  Benchmark(const Options& options, const Corpus& corpus, const index::SegmentIndex& graph)
      : options_(options),
        corpus_(corpus),
        graph_(graph),
        measurement_{.thread_count = options.dataset.thread_count,
                     .timed_count = options.timed_count},
        set_(corpus.data.rows, options.is_cold ? Tier::kCold : Tier::kHot,
             measurement_.thread_count) {}

  void run_benchmark() {
    fmt::print("# rows={} nodes={}\n", set_.rows.size(), set_.size());
    print_header();
    for (const std::string& name : options_.design_names) {
      double start_us = get_process_cpu_us();
      const auto design = build_design(name, set_, measurement_.thread_count);
      fmt::print("# {}: build_core_us_per_row={:.2f} bytes_per_row={:.2f}\n", name,
                 (get_process_cpu_us() - start_us) / set_.rows.size(),
                 static_cast<double>(design->get_memory_bytes()) / set_.rows.size());
      const DesignTarget target(
          *design, [&](const Vector& vector, std::optional<ProductId> excluded_product_id,
                       index::HitCollector& hits) {
            const MerchantFilter visibility = MerchantFilter::make_unrestricted();
            index::SearchQuery query{
                .vector = vector, .goal = index::SearchGoal::kHits, .visibility = &visibility};
            if (excluded_product_id) query.excluded_product_ids = {&*excluded_product_id, 1};
            search_graph(query, hits);
          });
      if (classes_.empty()) prepare_queries(*design);
      for (const double miss_scale : options_.miss_scales) {
        start_us = get_process_cpu_us();
        const CalibratedRules rules =
            design->calibrate_rules(target, get_calibration_options(miss_scale));
        const std::string label = miss_scale == 1 ? name : fmt::format("{}@{}", name, miss_scale);
        fmt::print(
            "# {}: calibration_core_s={:.1f}\n#  first_hit: {}\n#  joint: {}\n#  last_hit: {}\n",
            label, (get_process_cpu_us() - start_us) / 1e6, format_rule(rules.first_hit),
            format_rule(rules.joint_first_hit), format_rule(rules.last_hit));
        for (const std::string& mode : options_.mode_names) {
          if (mode.starts_with("exact") && miss_scale != options_.miss_scales[0]) continue;
          measure_mode(label, *design, rules, mode);
        }
      }
    }
  }

 private:
  struct PreparedClass {
    QueryClass query_class;
    std::vector<index::HitCollector> seeds;
    // The graph lacks attributes. Under such a filter, these are the seeds.
    std::vector<index::HitCollector> graph_hits;
    bool has_graph_hits = false;
  };

  CalibrationOptions get_calibration_options(double miss_scale) const {
    CalibrationOptions options = options_.calibration;
    options.match_miss_scale = options.hit_miss_scale = miss_scale;
    options.thread_count = measurement_.thread_count;
    return options;
  }

  index::SearchStatistics search_graph(const index::SearchQuery& query,
                                       index::HitCollector& hits) const {
    index::SearchTarget target{.index = &graph_, .routing_gap = hits.is_full() ? 0.1F : 0};
    const index::SearchStatistics statistics =
        (options_.is_cold ? cold::search_segments : hot::search_indexes)(query, {&target, 1}, hits);
    KESTREL_CHECK(target.status.ok(), "{}", get_message(target.status));
    return statistics;
  }

  // All designs share the queries that the first one has made.
  void prepare_queries(const Design& index) {
    for (const std::string& name : options_.class_names) {
      PreparedClass prepared{make_query_class(name, corpus_, index, options_.directory,
                                              options_.first_trial, measurement_.thread_count)};
      if (prepared.query_class.cases.empty()) continue;
      std::ranges::transform(prepared.query_class.cases, std::back_inserter(prepared.seeds),
                             QueryClass::make_collector);
      prepared.graph_hits = prepared.seeds;
      const TagFilter filter = prepared.query_class.get_filter();
      if (filter.min_attribute == 0 && filter.max_attribute == UINT16_MAX) measure_graph(prepared);
      if (prepared.query_class.names_merchants) measure_list(prepared);
      classes_.push_back(std::move(prepared));
    }
  }

  void measure_graph(PreparedClass& prepared) const {
    const QueryClass& query_class = prepared.query_class;
    std::vector<MerchantId> merchant_ids;
    for (std::size_t owner = 0;
         owner < std::min(query_class.visible_owners.size(), set_.merchant_ids.size()); ++owner) {
      if (query_class.visible_owners[owner] != 0) merchant_ids.push_back(set_.merchant_ids[owner]);
    }
    MerchantFilter visibility = MerchantFilter::make_unrestricted();
    if (!query_class.visible_owners.empty()) visibility.restrict_to(merchant_ids);
    if (!query_class.names_merchants) merchant_ids.clear();
    const auto measure_goal = [&](const std::string& label, index::SearchGoal goal) {
      const auto search = [&](std::size_t rank, index::HitCollector& hits) {
        const index::SearchStatistics statistics =
            search_graph({.vector = query_class.cases[rank].vector,
                          .goal = goal,
                          .visibility = &visibility,
                          .merchant_ids = merchant_ids},
                         hits);
        return SetCounts{{}, statistics.distance_count, 0, statistics.page_read_count};
      };
      return measure_class(label, corpus_.data, query_class, search, prepared.seeds, measurement_);
    };
    prepared.has_graph_hits = true;
    prepared.graph_hits = measure_goal("graph hits", index::SearchGoal::kHits);
    if (options_.measures_graph_match)
      measure_goal("graph both", index::SearchGoal::kHitsAndBestMatch);
  }

  // Scores every node of the named merchants, as a list of each merchant's nodes allows.
  void measure_list(const PreparedClass& prepared) const {
    const QueryClass& query_class = prepared.query_class;
    std::vector<std::uint32_t> nodes;
    for (std::uint32_t node = 0; node < set_.size(); ++node) {
      if (query_class.visible_owners[set_.tags[node].owner] != 0) nodes.push_back(node);
    }
    const auto search = [&](std::size_t rank, index::HitCollector& hits) {
      const SetQuery query{query_class.cases[rank].vector, {.last_hit = kExactRule}};
      SetScorer scorer(set_, query, hits);
      for (std::size_t begin = 0; begin < nodes.size(); begin = 2 * begin + 256)
        scorer.score_list(
            std::span(nodes).subspan(begin, std::min(begin + 256, nodes.size() - begin)));
      scorer.finish_search();
      return scorer.get_counts();
    };
    measure_class("list exact", corpus_.data, query_class, search, prepared.seeds, measurement_);
  }

  void measure_mode(const std::string& label, const Design& index, const CalibratedRules& rules,
                    const std::string& mode) const {
    MeasurementOptions measurement = measurement_;
    StopRule rule{rules.first_hit, rules.last_hit};
    if (mode == "match") rule.last_hit.reset();
    if (mode == "joint") rule = {.first_hit = rules.joint_first_hit};
    if (mode == "hits") rule.first_hit.reset();
    if (mode == "exact_first_hit") rule = {.first_hit = kExactRule};
    if (mode == "exact") rule = {.last_hit = kExactRule};
    if (mode.starts_with("exact")) measurement.max_query_count = options_.proof_count;
    const bool follows_graph = mode != "hits" && mode != "both";
    for (const PreparedClass& prepared : classes_) {
      if ((mode == "match" || mode == "joint") && !prepared.has_graph_hits) continue;
      std::vector<SetQuery> queries;
      for (const QueryCase& query : prepared.query_class.cases) {
        queries.push_back({query.vector, rule, prepared.query_class.get_filter()});
        if (query.seed_scores[0] == -1 || options_.ignores_own_partition) continue;
        index::HitCollector hits(1, true);
        hits.raise_best_score(1);
        queries.back().max_base_distances =
            index.search_nodes({query.own_vector, {HitRule{}}}, hits).base_distances;
      }
      const auto search = [&](std::size_t rank, index::HitCollector& hits) {
        return index.search_nodes(queries[rank], hits);
      };
      measure_class(fmt::format("{} {}", label, mode), corpus_.data, prepared.query_class, search,
                    follows_graph ? prepared.graph_hits : prepared.seeds, measurement);
    }
  }

  const Options& options_;
  const Corpus& corpus_;
  const index::SegmentIndex& graph_;
  MeasurementOptions measurement_;
  NodeSet set_;
  std::vector<PreparedClass> classes_;
};

Status run_comparison(const Options& options) {
  if (options.uses_avx2) simd::set_instruction_set(simd::InstructionSet::kAvx2);
  if (options.timed_count > 0) measure_bandwidth();
  RETURN_IF_ERROR(create_directories_durably(options.directory));
  ASSIGN_OR_RETURN(Corpus corpus, load_corpus(options.dataset, options.directory));
  ASSIGN_OR_RETURN(const auto graph, open_graph(corpus.data.rows, options));
  assign_attributes(corpus.data.rows, options.dataset.thread_count);
  Benchmark(options, corpus, *graph).run_benchmark();
  return {};
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("--directory", options.directory,
                 "Keeps the graph index and the queries of one data set between runs")
      ->required();
  app.add_option("--dataset", options.dataset.name, "See bench/dataset/dataset.h");
  app.add_option("--rows", options.dataset.row_count);
  app.add_option("--threads", options.dataset.thread_count)->check(CLI::PositiveNumber);
  app.add_flag("--cold", options.is_cold, "Compare with the cold index instead of the hot one");
  app.add_flag("--avx2", options.uses_avx2, "Avoid AVX-512");
  app.add_flag("--graph-match", options.measures_graph_match,
               "Also measure the graph's own search for the best match");
  app.add_flag("--local-gaps", options.ignores_own_partition,
               "A neighbor does not learn the base distances of the own partition");
  app.add_option("--designs", options.design_names)
      ->delimiter(',')
      ->check(CLI::IsMember(list_design_names()));
  app.add_option("--classes", options.class_names)
      ->delimiter(',')
      ->check(CLI::IsMember(list_class_names()));
  app.add_option("--modes", options.mode_names)->delimiter(',')->check(CLI::IsMember(kModeNames));
  app.add_option("--miss-scales", options.miss_scales, "See index/cells/calibration.h")
      ->delimiter(',')
      ->check(CLI::Range(0.0, 50.0));
  app.add_option("--stored-probes", options.calibration.stored_count);
  app.add_option("--far-probes", options.calibration.far_count);
  app.add_option("--first-trial", options.first_trial, "See benchmark/query_classes.h");
  app.add_option("--timed-queries", options.timed_count, "See benchmark/measurement.h");
  app.add_option("--proof-queries", options.proof_count, "The query count of the exact modes")
      ->check(CLI::PositiveNumber);
}

}  // namespace
}  // namespace kestrel::cells

int main(int argc, char** argv) {
  kestrel::cells::Options options;
  CLI::App app("Compares cell designs on one partition");
  kestrel::cells::add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  const kestrel::Status status = kestrel::cells::run_comparison(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", kestrel::get_message(status));
  return status.ok() ? 0 : 1;
}
