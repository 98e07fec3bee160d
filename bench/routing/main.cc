// Counts the partitions and messages per search for a corpus of any size, and times the gateway's
// share. The router and the read coordinator are real. Nodes are simulated and answer exactly, so
// the recall shows only what routing loses.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <numeric>

#include "base/bytes.h"
#include "base/file.h"
#include "cluster/proto/packed_hit.h"
#include "cluster/routing/training.h"
#include "index/common/hit_collector.h"
#include "neighbors.h"
#include "roles/gateway/query/read_coordinator.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::bench {
namespace {

constexpr std::size_t kQueryCount = 512;
constexpr std::uint32_t kLimit = 10;
constexpr int kRepetitionCount = 20;

struct Options {
  std::uint64_t image_count = 300'000'000;
  PerTier<std::size_t> partition_counts = {9, 21};
  PerTier<std::size_t> node_counts = {6, 6};
  PerTier<std::size_t> replica_counts = {2, 2};
  std::size_t thread_count = 4;
  Path cache_path;
};

// A photo near a query. Each partition has one segment with the same ID.
struct Photo {
  PartitionId partition_id;
  index::Hit hit;
};

struct Query {
  Vector vector;
  PerTier<std::vector<Photo>> photos;  // Best first.
};

// The products of a tier. The newest quarter is hot.
std::pair<ProductId, ProductId> get_product_range(const Options& options, Tier tier) {
  const ProductId end = options.image_count / synthetic::kImagesPerProduct;
  return tier == kHot ? std::pair(end * 3 / 4, end) : std::pair(ProductId{0}, end * 3 / 4);
}

// Replicas form sequences of runs, each shifted by a fraction of a run.
void add_layout(const Options& options, Tier tier, pb::Manifest& manifest) {
  const auto [begin, end] = get_product_range(options, tier);
  std::vector<HalfVector> sample(routing::kTrainingSampleSize);
  for (std::size_t index = 0; index < sample.size(); ++index) {
    const ProductId product_id = begin + mix_bits(index) % (end - begin);
    sample[index] =
        encode_half_vector(synthetic::embed_image(product_id * synthetic::kImagesPerProduct));
  }
  const PartitionId root_id = 100'000 * (tier + 1);
  std::vector<PartitionId> ids(options.partition_counts[tier]);
  std::iota(ids.begin(), ids.end(), root_id + 1);
  pb::TierLayout& layout = tier == kHot ? *manifest.mutable_hot() : *manifest.mutable_cold();
  layout.mutable_routing()->set_root_id(root_id);
  *layout.mutable_routing()->add_nodes() =
      routing::train_routing_node(root_id, ids, sample, options.thread_count,
                                  (end - begin) * synthetic::kImagesPerProduct)
          .value();
  const std::size_t node_count = options.node_counts[tier];
  const std::size_t replica_count = std::min(options.replica_counts[tier], node_count);
  const auto get_name = [&](std::size_t index) {
    return fmt::format("{}-{}", get_tier_name(tier), index % node_count);
  };
  for (std::size_t index = 0; index < node_count; ++index)
    manifest.add_nodes()->set_name(get_name(index));
  for (std::size_t index = 0; index < ids.size(); ++index) {
    pb::Partition& partition = *layout.add_partitions();
    partition.set_id(ids[index]);
    partition.add_segments()->set_id(ids[index]);
    for (std::size_t replica = 0; replica < replica_count; ++replica) {
      const std::size_t first_index =
          (index * node_count + replica * ids.size() / replica_count) / ids.size();
      std::size_t node_index = first_index + replica * node_count / replica_count;
      while (std::ranges::count(partition.replicas(), get_name(node_index)) > 0) ++node_index;
      partition.add_replicas(get_name(node_index));
    }
  }
}

// A tenth of the queries have no match.
std::vector<Query> make_queries(const Options& options, const query::Topology& topology) {
  std::vector<Vector> vectors;
  for (std::size_t index = 0; index < kQueryCount; ++index) {
    const ImageId offset = index % 10 == 9 ? options.image_count : 0;
    vectors.push_back(
        synthetic::embed_query(mix_bits(index) % options.image_count + offset, index));
  }
  std::string cache = read_file(options.cache_path).value_or("");
  for (const Tier tier : cache.empty() ? std::span<const Tier>(kTiers) : std::span<const Tier>()) {
    const auto [begin, end] = get_product_range(options, tier);
    cache += view_array_bytes(find_neighbors(vectors, begin, end, options.thread_count));
    if (tier == kCold)
      KESTREL_CHECK(write_file_atomically(options.cache_path, cache).ok(), "cannot write --cache");
  }
  std::vector<ProductId> product_ids(2 * kQueryCount * kNeighborCount);
  KESTREL_CHECK(cache.size() == view_array_bytes(product_ids).size(), "--cache has {} bytes",
                cache.size());
  std::memcpy(product_ids.data(), cache.data(), cache.size());

  std::vector<Query> queries(kQueryCount);
  for (std::size_t list = 0; list < 2 * kQueryCount; ++list) {
    const Tier tier = kTiers[list / kQueryCount];
    Query& query = queries[list % kQueryCount];
    query.vector = vectors[list % kQueryCount];
    for (const ProductId id :
         std::span(product_ids).subspan(list * kNeighborCount, kNeighborCount)) {
      for (std::size_t photo = 0; photo < synthetic::kImagesPerProduct; ++photo) {
        const ImageId image_id = id * synthetic::kImagesPerProduct + photo;
        const Vector vector = synthetic::embed_image(image_id);
        query.photos[tier].push_back(
            {topology.layouts[tier].router->assign_partition(encode_half_vector(vector)),
             {image_id, id, 1, image_id + 1, 1, compute_dot_product(query.vector, vector)}});
      }
    }
    std::ranges::sort(query.photos[tier], index::HitCollector::ranks_before, &Photo::hit);
  }
  return queries;
}

struct Totals {
  PerTier<double> partition_counts = {};
  PerTier<double> message_counts = {};
  double round_count = 0;
  double recall = 0;
  Clock::duration gateway_time = {};
};

class Simulation : private query::Transport {
 public:
  explicit Simulation(std::shared_ptr<const query::Topology> topology) {
    coordinator_.set_topology(std::move(topology));
    coordinator_.get_history().add_record({kPosition, now_.wall_ms, now_.steady});
    coordinator_.get_freshness().add_confirmation({kPosition, now_.wall_ms, now_});
  }

  void run_search(const Query& query, query::ReadSpec spec, Totals& totals) {
    pb::SearchOperation& search = *spec.request.mutable_search();
    search.set_vector(query.vector.data(), sizeof(query.vector));
    search.set_limit(kLimit);
    search.set_group_by_product(true);
    spec.received_at = now_.steady;
    index::HitCollector expected(kLimit, true);
    for (const Tier tier : kTiers) {
      if (tier == kCold && spec.tiers == query::TierSelection::kHotOnly) continue;
      for (const Photo& photo : query.photos[tier]) expected.add_hit(photo.hit);
    }
    const auto count_hits = [&](const Result<query::ReadResult>& result) {
      for (const query::Image& hit : result.value().images)
        totals.recall += hit.score >= expected.get_score_bound() ? 1.0 / kLimit : 0;
    };
    Clock::time_point start = Clock::now();
    coordinator_.start_read(std::move(spec), count_hits, now_);
    totals.gateway_time += Clock::now() - start;
    for (; !messages_.empty(); ++totals.round_count) {
      for (const auto& [attempt_id, bytes] : std::exchange(messages_, {})) {
        const Result<pb::ReadResponse> response = answer_request(query, bytes, totals);
        start = Clock::now();
        coordinator_.handle_read_response(attempt_id, response, now_);
        totals.gateway_time += Clock::now() - start;
      }
    }
  }

 private:
  static constexpr LogPosition kPosition = 100;

  static pb::ReadResponse answer_request(const Query& query, const std::string& bytes,
                                         Totals& totals) {
    pb::ReadRequest request;
    request.ParseFromString(bytes);
    const Tier tier = kTiers[request.targets(0).segment_id() / 100'000 - 1];
    ++totals.message_counts[tier];
    index::HitCollector hits(kLimit, true);
    for (int index = 0; index < request.search().seed_keys_size(); ++index) {
      hits.add_seed(request.search().seed_keys(index), request.search().seed_scores(index));
    }
    pb::ReadResponse response;
    response.set_applied_position(kPosition);
    for (const pb::SegmentTarget& target : request.targets()) {
      response.add_outcomes(pb::TARGET_OUTCOME_COMPLETE);
      if (target.has_max_score() && hits.get_score_bound() > target.max_score()) {
        response.set_pruned_target_count(response.pruned_target_count() + 1);
        continue;
      }
      ++totals.partition_counts[tier];
      for (const Photo& photo : query.photos[tier]) {
        if (photo.partition_id == target.segment_id()) hits.add_hit(photo.hit);
      }
      // A real partition fills the result with products beyond the known neighbors.
      index::Hit filler = query.photos[tier][query.photos[tier].size() / 2].hit;
      for (filler.product_id = UINT64_MAX; !hits.is_full(); --filler.product_id)
        hits.add_hit(filler);
    }
    for (const index::Hit& hit : hits.list_candidates()) {
      const PackedHit packed{
          .product_id = hit.product_id, .position = hit.position, .score = hit.score};
      *response.mutable_packed_hits() += view_array_bytes(std::span(&packed, 1));
    }
    return response;
  }

  void send_read(const query::NodeEndpoint&, query::AttemptId attempt_id,
                 const pb::ReadRequest& request) override {
    messages_.emplace_back(attempt_id, request.SerializeAsString());
  }
  void send_probe(const query::NodeEndpoint&) override {}

  const query::Instant now_ = {Clock::time_point(std::chrono::seconds(10)), 10'000, 10'000};
  query::ReadCoordinator coordinator_{*this, 1};
  std::vector<std::pair<query::AttemptId, std::string>> messages_;
};

void run_benchmark(const Options& options) {
  pb::Manifest manifest;
  manifest.set_version(1);
  manifest.set_watermark(1);
  for (const Tier tier : kTiers) add_layout(options, tier, manifest);
  const auto topology = query::Topology::create(std::make_shared<pb::Manifest>(manifest)).value();
  const std::vector<Query> queries = make_queries(options, *topology);
  fmt::print(
      "| Tiers | Order | Recall | Hot partitions | Hot messages | Cold partitions | Cold messages "
      "| Round trips | Gateway us |\n|---|---|---|---|---|---|---|---|---|\n");
  const auto print_row = [&](std::string_view name, const query::ReadSpec& spec) {
    Simulation simulation(topology);
    Totals totals;
    for (int repetition = 0; repetition < kRepetitionCount; ++repetition) {
      for (const Query& query : queries) simulation.run_search(query, spec, totals);
    }
    const double count = kRepetitionCount * kQueryCount;
    fmt::print("| {} | {:.4f} | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {:.1f} |\n", name,
               totals.recall / count, totals.partition_counts[kHot] / count,
               totals.message_counts[kHot] / count, totals.partition_counts[kCold] / count,
               totals.message_counts[kCold] / count, totals.round_count / count,
               totals.gateway_time.count() / count / 1000);
  };
  constexpr auto kHotOnly = query::TierSelection::kHotOnly;
  print_row("hot | parallel", {.tiers = kHotOnly, .has_parallel_partitions = true});
  print_row("hot | nearest first", {.tiers = kHotOnly});
  print_row("all | parallel", {.has_parallel_partitions = true});
  print_row("all | nearest first", {});
}

}  // namespace
}  // namespace kestrel::bench

int main(int argc, char** argv) {
  using kestrel::kCold, kestrel::kHot;
  kestrel::bench::Options options;
  CLI::App app("Simulates the fan-out of searches in the synthetic corpus.");
  app.option_defaults()->always_capture_default();
  app.add_option("--images", options.image_count)->check(CLI::Range(1e5, 1e11));
  app.add_option("--hot-partitions", options.partition_counts[kHot])->check(CLI::Range(2, 10'000));
  app.add_option("--cold-partitions", options.partition_counts[kCold])
      ->check(CLI::Range(2, 10'000));
  app.add_option("--hot-nodes", options.node_counts[kHot])->check(CLI::Range(2, 1000));
  app.add_option("--cold-nodes", options.node_counts[kCold])->check(CLI::Range(2, 1000));
  app.add_option("--hot-replicas", options.replica_counts[kHot])->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--cache", options.cache_path, "A file of the neighbors for this --images")
      ->required();
  CLI11_PARSE(app, argc, argv);
  kestrel::bench::run_benchmark(options);
}
