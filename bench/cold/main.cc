// Measures the build time, size, recall, reads and CPU time of the cold index.
#include <fmt/ranges.h>

#include <numeric>
#include <random>
#include <unordered_map>

#include "base/parallel.h"
#include "cluster/routing/router.h"
#include "cluster/routing/training.h"
#include "cold/measurement.h"
#include "index/cold/search/segment_search.h"
#include "index/cold/segment_builder.h"

namespace kestrel::cold {
namespace {

using index::SearchQuery;

struct Options : BenchmarkOptions {
  std::size_t partition_count = 1;
  std::size_t node_count = 1;
  std::size_t category_count = 1;
};

// Partition i is segments[i]. Each node holds a range of the partitions.
struct OpenTier {
  std::shared_ptr<const routing::Router> router;
  std::vector<std::unique_ptr<ColdSegment>> segments;
  std::size_t node_count;
};

Result<std::shared_ptr<const routing::Router>> train_router(std::span<const ImageRow> rows,
                                                            const Options& options) {
  pb::RoutingTree tree;
  if (options.partition_count > 1) {
    std::vector<PartitionId> child_ids(options.partition_count);
    std::iota(child_ids.begin(), child_ids.end(), 0);
    std::vector<HalfVector> sample(routing::kTrainingSampleSize);
    for (std::size_t index = 0; index < sample.size(); ++index)
      sample[index] = rows[mix_bits(index) % rows.size()].vector;
    tree.set_root_id(options.partition_count);
    ASSIGN_OR_RETURN(*tree.add_nodes(),
                     routing::train_routing_node(tree.root_id(), child_ids, sample,
                                                 options.dataset.thread_count));
  }
  return routing::Router::create(tree);
}

// Builds the segment files that do not exist yet.
Result<OpenTier> open_tier(std::span<const ImageRow> rows, const Options& options) {
  OpenTier tier{.node_count = options.node_count};
  ASSIGN_OR_RETURN(tier.router, train_router(rows, options));
  for (PartitionId id = 0; id < options.partition_count; ++id) {
    const Path path = options.partition_count == 1 ? options.index_path
                                                   : fmt::format("{}.{}", options.index_path, id);
    if (!std::filesystem::exists(path)) {
      std::vector<ImageRow> members;
      std::ranges::copy_if(rows, std::back_inserter(members), [&](const ImageRow& row) {
        return tier.router->assign_partition(row.vector) == id;
      });
      RETURN_IF_ERROR(measure_build(members.size(), [&] {
        return build_segment(members, path, options.dataset.thread_count);
      }));
    }
    const auto start_time = Clock::now();
    ASSIGN_OR_RETURN(tier.segments.emplace_back(), ColdSegment::open(path));
    const index::IndexUsage usage = tier.segments.back()->get_usage();
    const SegmentFile& file = tier.segments.back()->get_file();
    const Codebook& codebook = file.resident.codebook[0];
    const double row_count = usage.row_count;
    fmt::print(
        "{{\"open_seconds\": {:.2f}, \"memory_bytes_per_row\": {:.2f}, "
        "\"disk_bytes_per_row\": {:.1f}, \"nodes_per_row\": {:.2f}, \"radius_bytes\": {}, "
        "\"node_fine_bytes\": {}, \"member_fine_bytes\": {}, "
        "\"first_hit_factors\": [{:.2f}], \"last_hit_factors\": [{:.2f}]}}\n",
        std::chrono::duration<double>(Clock::now() - start_time).count(),
        usage.memory_bytes / row_count, usage.disk_bytes / row_count,
        file.resident.get_node_count() / row_count, codebook.radius_bytes,
        codebook.nodes.format.fine_bytes, codebook.members.format.fine_bytes,
        fmt::join(file.header.calibration.rules.first_hit.near_factors, ", "),
        fmt::join(file.header.calibration.rules.last_hit.near_factors, ", "));
  }
  return tier;
}

// Routes and widens as a gateway does. Nodes share only the initial `hits`.
Result<index::SearchStatistics> search_tier(const OpenTier& tier, const SearchQuery& query,
                                            index::HitCollector& hits) {
  const routing::Route route = tier.router->route_query(encode_half_vector(query.vector),
                                                        query.merchant_ids.empty() ? 1 : HUGE_VALF);
  const index::HitCollector seeds = hits;
  index::SearchStatistics statistics;
  const auto search_partitions = [&](std::size_t begin, std::size_t end) {
    std::vector<std::vector<index::SearchTarget>> targets_by_node(tier.node_count);
    for (const auto& partition : std::span(route.partitions).subspan(begin, end - begin)) {
      const PartitionId id = partition.partition_id;
      targets_by_node[id * tier.node_count / tier.segments.size()].push_back(
          {tier.segments[id].get(), partition.gap});
    }
    for (auto& targets : targets_by_node) {
      if (targets.empty()) continue;
      index::HitCollector node_hits = seeds;
      add_statistics(search_segments(query, targets, node_hits), statistics);
      for (const index::SearchTarget& target : targets) RETURN_IF_ERROR(target.status);
      for (const index::Hit& hit : node_hits.get_hits()) hits.add_hit(hit);
    }
    return Status();
  };
  RETURN_IF_ERROR(search_partitions(0, route.initial_count));
  const std::size_t widened_count =
      hits.is_full() ? route.get_widened_count(hits.get_score_bound()) : route.partitions.size();
  RETURN_IF_ERROR(
      search_partitions(route.initial_count, std::max(route.initial_count, widened_count)));
  return statistics;
}

// Returns the merchants by descending row count.
std::vector<MerchantId> rank_merchants(std::span<const ImageRow> rows) {
  std::unordered_map<MerchantId, std::size_t> row_counts;
  std::vector<MerchantId> ids;
  for (const ImageRow& row : rows) {
    if (++row_counts[row.merchant_id] == 1) ids.push_back(row.merchant_id);
  }
  std::ranges::stable_sort(ids, std::greater(), [&](MerchantId id) { return row_counts[id]; });
  return ids;
}

Status measure_merchants(std::string_view case_name, const dataset::Dataset& data,
                         const Options& options, std::vector<MerchantId> ids,
                         const Searcher& search) {
  std::ranges::sort(ids);
  MerchantFilter visibility = MerchantFilter::make_unrestricted();
  visibility.restrict_to(ids);
  return measure_searches(case_name, data, options,
                          {.visibility = &visibility, .merchant_ids = ids}, search);
}

Status measure_filters(const dataset::Dataset& data, const Options& options,
                       const Searcher& search) {
  for (const double share : {0.8, 0.5, 0.1, 0.01, 0.0001}) {
    const dataset::SampledMerchantFilter visibility(share);
    RETURN_IF_ERROR(measure_searches(fmt::format("visible share {}", share), data, options,
                                     {.visibility = &visibility}, search));
  }
  const std::vector<MerchantId> merchant_ids = rank_merchants(data.rows);
  for (const std::size_t rank : {1, 2, 10, 30, 100, 20'000}) {
    RETURN_IF_ERROR(measure_merchants(fmt::format("merchant of rank {}", rank), data, options,
                                      {merchant_ids[std::min(rank, merchant_ids.size()) - 1]},
                                      search));
  }
  std::vector<MerchantId> sampled_ids(20);
  for (std::size_t index = 0; index < sampled_ids.size(); ++index) {
    sampled_ids[index] = merchant_ids[mix_bits(index) % merchant_ids.size()];
  }
  RETURN_IF_ERROR(measure_merchants("20 merchants", data, options, sampled_ids, search));
  const dataset::SampledMerchantFilter visibility;
  for (const double share : {0.1, 0.003, 0.001, 0.00001}) {
    const auto max_time_ms = static_cast<TimeMs>(share * data.rows.size());
    RETURN_IF_ERROR(measure_searches(fmt::format("time share {}", share), data, options,
                                     {.visibility = &visibility, .max_uploaded_at_ms = max_time_ms},
                                     search));
  }
  for (const std::size_t count : {100, 10, 1}) {
    if (count >= options.category_count) continue;
    std::vector<CategoryId> ids(count);
    std::iota(ids.begin(), ids.end(), 0);
    RETURN_IF_ERROR(measure_searches(fmt::format("categories {}", count), data, options,
                                     {.visibility = &visibility, .category_ids = ids}, search));
  }
  return {};
}

// The collector starts with the exact hits among a fourth of the products, as if the hot tier held
// them. The cold tier must not return those products.
Status measure_seeded(const dataset::Dataset& data, const Options& options,
                      const Searcher& search) {
  if (!is_case_selected("seeded", options)) return {};
  const auto is_hot = [](MerchantId merchant_id) { return mix_bits(~merchant_id) % 4 == 0; };
  const auto seeds =
      dataset::search_exactly(data, options.dataset.thread_count, 10,
                              [&](const ImageRow& row) { return is_hot(row.merchant_id); });
  const MerchantFilter cold_merchants = MerchantFilter::select_merchants(std::not_fn(is_hot));
  const dataset::SampledMerchantFilter visibility;
  std::size_t search_count = 0;
  return measure_searches("seeded", data, options, {.visibility = &visibility},
                          [&](SearchQuery query, index::HitCollector& hits) {
                            for (const auto& hit : seeds[search_count++ % seeds.size()]) {
                              hits.add_hit(hit);
                            }
                            query.visibility = &cold_merchants;
                            return search(query, hits);
                          });
}

// min_score lies just below each query's best score, so no other hit widens the search.
Status measure_min_score(const dataset::Dataset& data, const Options& options,
                         const Searcher& search) {
  if (!is_case_selected("min score", options)) return {};
  const auto best_hits = dataset::search_exactly(data, options.dataset.thread_count, 1);
  const dataset::SampledMerchantFilter visibility;
  std::size_t search_count = 0;
  return measure_searches("min score", data, options, {.limit = 1, .visibility = &visibility},
                          [&](SearchQuery query, index::HitCollector& hits) {
                            const float score =
                                best_hits[search_count++ % best_hits.size()][0].score;
                            query.min_score = score - 0.05F * (1 - score) - 1e-5F;
                            return search(query, hits);
                          });
}

// Replaces the queries with uniformly distributed vectors.
Status measure_random_queries(dataset::Dataset& data, const Options& options,
                              const Searcher& search) {
  std::vector<Vector> queries(std::min<std::size_t>(data.queries.size(), 200));
  std::mt19937_64 generator(options.dataset.query_seed);
  for (Vector& query : queries) {
    std::array<double, kDimension> components;
    for (double& component : components) component = std::normal_distribution()(generator);
    ASSIGN_OR_RETURN(query, normalize_vector(components));
  }
  data.queries.swap(queries);
  const dataset::SampledMerchantFilter visibility;
  Status status =
      measure_searches("random vectors", data, options, {.visibility = &visibility}, search);
  data.queries.swap(queries);
  return status;
}

// Changes `tier`, so it must be the last case.
Status measure_delisted(const dataset::Dataset& data, const Options& options, const OpenTier& tier,
                        const Searcher& search) {
  if (!is_case_selected("delisted neighborhood", options)) return {};
  const dataset::SampledMerchantFilter visibility;
  constexpr std::uint32_t kDelistedNeighborCount = 200;
  std::vector<ProductId> ids;
  for (const auto& hits :
       dataset::search_exactly(data, options.dataset.thread_count, kDelistedNeighborCount)) {
    std::ranges::transform(hits, std::back_inserter(ids), &index::Hit::product_id);
  }
  std::ranges::sort(ids);
  for (const auto& segment : tier.segments) {
    RETURN_IF_ERROR(segment->apply_changes(RowChange::kDelistProduct, ids, data.rows.size() + 1));
  }
  return measure_searches("delisted neighborhood", data, options, {.visibility = &visibility},
                          search, ids);
}

Status run_benchmark(const Options& options) {
  ASSIGN_OR_RETURN(dataset::Dataset data, dataset::make_dataset(options.dataset));
  for (ImageRow& row : data.rows) {
    row.category_id = mix_bits(row.product_id + 1) % options.category_count;
  }
  ASSIGN_OR_RETURN(const OpenTier tier, open_tier(data.rows, options));
  const Searcher search = std::bind_front(search_tier, std::cref(tier));
  const dataset::SampledMerchantFilter visibility;
  RETURN_IF_ERROR(
      measure_searches("unfiltered", data, options, {.visibility = &visibility}, search));
  RETURN_IF_ERROR(measure_searches("limit 100", data, options,
                                   {.limit = 100, .visibility = &visibility}, search));
  RETURN_IF_ERROR(
      measure_searches("best hit", data, options, {.limit = 1, .visibility = &visibility}, search));
  RETURN_IF_ERROR(measure_searches("exhaustive", data, options,
                                   {.visibility = &visibility, .is_exhaustive = true}, search));
  RETURN_IF_ERROR(measure_min_score(data, options, search));
  RETURN_IF_ERROR(measure_filters(data, options, search));
  RETURN_IF_ERROR(measure_seeded(data, options, search));
  RETURN_IF_ERROR(measure_random_queries(data, options, search));
  return measure_delisted(data, options, tier, search);
}

}  // namespace
}  // namespace kestrel::cold

int main(int argc, char** argv) {
  kestrel::cold::Options options;
  CLI::App app("Measures the cold index. Existing index files are reused.");
  add_benchmark_options(app, options);
  app.add_option("--partitions", options.partition_count)->check(CLI::PositiveNumber);
  app.add_option("--nodes", options.node_count, "Simulated nodes that share the partitions")
      ->check(CLI::PositiveNumber);
  app.add_option("--categories", options.category_count, "Spread evenly over the products")
      ->check(CLI::Range(1, 65536));
  CLI11_PARSE(app, argc, argv);
  return kestrel::cold::report_status(run_benchmark(options));
}
