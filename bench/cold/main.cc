// Measures the build time, size, recall, reads and CPU time of the cold index.
#include <numeric>
#include <unordered_map>

#include "base/parallel.h"
#include "cluster/routing/router.h"
#include "cluster/routing/training.h"
#include "cold/measurement.h"
#include "index/cold/cold_segment.h"
#include "index/cold/segment_builder.h"

namespace kestrel::cold {
namespace {

using index::SearchQuery;

struct Options : BenchmarkOptions {
  std::size_t partition_count = 1;
  std::size_t node_count = 1;
  bool measures_filters = false;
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
    const double row_count = usage.row_count;
    fmt::print(
        "{{\"open_seconds\": {:.2f}, \"memory_bytes_per_row\": {:.2f}, "
        "\"disk_bytes_per_row\": {:.1f}, \"scan_width\": {:.2f}}}\n",
        std::chrono::duration<double>(Clock::now() - start_time).count(),
        usage.memory_bytes / row_count, usage.disk_bytes / row_count,
        tier.segments.back()->get_scan_width());
  }
  return tier;
}

// Routes and widens as a gateway does. Nodes share no bound, and their statistics are added up.
Result<index::SearchStatistics> search_tier(const OpenTier& tier, const SearchQuery& query,
                                            index::HitCollector& hits) {
  const routing::Route route = tier.router->route_query(encode_half_vector(query.vector));
  index::SearchStatistics statistics;
  const auto search_partitions = [&](std::size_t begin, std::size_t end) {
    std::vector<std::vector<index::SearchTarget>> targets_by_node(tier.node_count);
    for (const auto& [id, gap, min_hit_distance] :
         std::span(route.partitions).subspan(begin, end - begin)) {
      targets_by_node[id * tier.node_count / tier.segments.size()].push_back(
          {tier.segments[id].get(), gap});
    }
    for (auto& targets : targets_by_node) {
      if (targets.empty()) continue;
      index::HitCollector node_hits(query.limit, query.group_by_product);
      add_statistics(search_segments(query, targets, node_hits), statistics);
      for (const index::SearchTarget& target : targets) RETURN_IF_ERROR(target.status);
      for (const index::Hit& hit : node_hits.get_hits()) hits.add_hit(hit);
    }
    return Status();
  };
  RETURN_IF_ERROR(search_partitions(0, route.initial_count));
  const std::size_t widened_count =
      hits.is_full() ? route.get_widened_count(hits.get_score_bound()) : route.partitions.size();
  RETURN_IF_ERROR(search_partitions(route.initial_count, widened_count));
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

Status measure_filters(const dataset::Dataset& data, const Options& options, const OpenTier& tier,
                       const Searcher& search) {
  for (const double share : {0.8, 0.5, 0.1, 0.01, 0.0001}) {
    const dataset::SampledMerchantFilter visibility(share);
    RETURN_IF_ERROR(measure_searches(fmt::format("visible share {}", share), data, options,
                                     {.visibility = &visibility}, search));
  }
  const dataset::SampledMerchantFilter visibility;
  const std::vector<MerchantId> merchant_ids = rank_merchants(data.rows);
  for (const std::size_t rank : {1, 30, 100, 20'000}) {
    const MerchantId id = merchant_ids[std::min(rank, merchant_ids.size()) - 1];
    RETURN_IF_ERROR(measure_searches(fmt::format("merchant of rank {}", rank), data, options,
                                     {.visibility = &visibility, .merchant_ids = {&id, 1}},
                                     search));
  }
  for (const double share : {0.1, 0.003, 0.001, 0.00001}) {
    const auto max_time_ms = static_cast<TimeMs>(share * data.rows.size());
    RETURN_IF_ERROR(measure_searches(fmt::format("time share {}", share), data, options,
                                     {.visibility = &visibility, .max_uploaded_at_ms = max_time_ms},
                                     search));
  }
  RETURN_IF_ERROR(measure_searches("limit 100", data, options,
                                   {.limit = 100, .visibility = &visibility}, search));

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
  ASSIGN_OR_RETURN(const dataset::Dataset data, dataset::make_dataset(options.dataset));
  ASSIGN_OR_RETURN(const OpenTier tier, open_tier(data.rows, options));
  const Searcher search = std::bind_front(search_tier, std::cref(tier));
  const dataset::SampledMerchantFilter visibility;
  RETURN_IF_ERROR(
      measure_searches("unfiltered", data, options, {.visibility = &visibility}, search));
  return options.measures_filters ? measure_filters(data, options, tier, search) : Status();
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
  app.add_flag("--filters", options.measures_filters, "Also measure filtered searches");
  CLI11_PARSE(app, argc, argv);
  return kestrel::cold::report_status(run_benchmark(options));
}
