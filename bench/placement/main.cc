// Trains one tier's routing on the reference corpus and prints the balance of its partitions. Then
// simulates Zipf-distributed searches on several arrangements of two replicas, and prints messages
// per search and the busiest machine's load, healthy and after the worst loss of a machine.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <random>

#include "base/bytes.h"
#include "cluster/routing/router.h"
#include "cluster/routing/training.h"
#include "roles/controller/planner/replica_graph.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::planner {
namespace {

constexpr std::uint64_t kImageCount = 750'000'000;
constexpr std::size_t kTestRowCount = 2'000'000;
constexpr std::size_t kSearchCount = 40'000;
// In units of the search of one partition.
constexpr double kMessageCost = 0.5;

struct Options {
  int partition_count = 99;
  int machine_count = 42;
  float last_hit_score = 0.85F;
  // Near saturation, latency and with it a gateway's preference change steeply with load.
  double load_exponent = 2;
};

// The partitions of one search, its own first.
using Search = std::vector<int>;

struct Outcome {
  double messages_per_search = 0;
  double load_ratio = 0;  // The busiest machine over the mean of those that run.
};

HalfVector make_row(std::uint64_t index) {
  return encode_half_vector(synthetic::embed_image(mix_bits(index) % kImageCount));
}

pb::TierLayout train_layout(int partition_count) {
  std::vector<HalfVector> sample(routing::kTrainingSampleSize);
  for (std::size_t index = 0; index < sample.size(); ++index) sample[index] = make_row(index);
  std::vector<PartitionId> ids(partition_count);
  std::iota(ids.begin(), ids.end(), 0);
  pb::TierLayout layout;
  layout.mutable_routing()->set_root_id(partition_count);
  const std::clock_t start = std::clock();
  *layout.mutable_routing()->add_nodes() =
      routing::train_routing_node(partition_count, ids, sample, 1, kImageCount).value();
  fmt::print("training_s={:.1f} ", static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
  for (const PartitionId id : ids) layout.add_partitions()->set_id(id);
  return layout;
}

void print_balance(const routing::Router& router) {
  std::vector<double> ratios(router.get_partition_ids().size());
  for (std::size_t index = 0; index < kTestRowCount; ++index) {
    ratios[router.assign_partition(make_row(routing::kTrainingSampleSize + index))] +=
        static_cast<double>(ratios.size()) / kTestRowCount;
  }
  fmt::print("largest={:.3f} smallest={:.3f} ", std::ranges::max(ratios), std::ranges::min(ratios));
}

std::vector<Search> make_searches(const routing::Router& router, float last_hit_score) {
  std::mt19937_64 random(1);
  std::vector<Search> searches(kSearchCount);
  double partition_count = 0;
  for (Search& search : searches) {
    const std::uint64_t rank =
        std::pow(kImageCount / 4.0, std::generate_canonical<double, 53>(random));
    const routing::Route route = router.route_query(
        encode_half_vector(synthetic::embed_query(mix_bits(rank) % kImageCount, random())));
    for (std::size_t index = 0; index < route.get_widened_count(last_hit_score); ++index) {
      search.push_back(route.partitions[index].partition_id);
    }
    partition_count += search.size();
  }
  fmt::print("partitions_per_search={:.2f}\n", partition_count / kSearchCount);
  return searches;
}

// Like a gateway, prefers the replica that covers the most partitions per unit of its recent load.
Outcome simulate_searches(const ReplicaGraph& graph, int machine_count, int lost_machine,
                          double load_exponent, const std::vector<Search>& searches) {
  std::vector<double> loads(machine_count, 10);
  double message_count = 0;
  for (Search remaining : searches) {
    for (; !remaining.empty(); ++message_count) {
      const auto is_on = [&](int machine) {
        return [&, machine](int partition) {
          return std::ranges::count(graph.get_hosts(partition), machine) > 0;
        };
      };
      const int machine = std::ranges::max(graph.get_hosts(remaining[0]), {}, [&](int machine) {
        return machine == lost_machine ? 0
                                       : std::ranges::count_if(remaining, is_on(machine)) /
                                             std::pow(loads[machine], load_exponent);
      });
      loads[machine] += kMessageCost + std::erase_if(remaining, is_on(machine));
    }
  }
  const double mean_load =
      std::reduce(loads.begin(), loads.end()) / (machine_count - (lost_machine >= 0));
  return {message_count / searches.size(), std::ranges::max(loads) / mean_load};
}

void print_outcomes(std::string_view name, const ReplicaGraph& graph, const Options& options,
                    const std::vector<Search>& searches) {
  const auto simulate_loss = [&](int machine) {
    return simulate_searches(graph, options.machine_count, machine, options.load_exponent,
                             searches);
  };
  const Outcome healthy = simulate_loss(-1);
  std::vector<double> ratios(options.machine_count);
  for (int machine = 0; machine < options.machine_count; ++machine) {
    ratios[machine] = simulate_loss(machine).load_ratio;
  }
  fmt::print("{:28} messages={:.2f} load={:.2f} after_loss_mean={:.2f} after_loss_worst={:.2f}\n",
             name, healthy.messages_per_search, healthy.load_ratio,
             std::reduce(ratios.begin(), ratios.end()) / ratios.size(), std::ranges::max(ratios));
}

// Runs of partitions in training order. The second replica starts half a run later.
ReplicaGraph arrange_in_runs(const pb::TierLayout& layout, int machine_count,
                             ArrangementWeights weights) {
  std::vector<FailureDomains> machines(machine_count);
  for (int machine = 0; machine < machine_count; ++machine) machines[machine] = {machine};
  ReplicaGraph graph(layout, machines, weights);
  const int count = layout.partitions_size();
  const int offset = std::lround(static_cast<double>(count) / machine_count);
  for (int slot = 0; slot < 2 * count; ++slot) {
    const int partition = (slot < count ? slot : slot + offset) % count;
    const int machine = slot * machine_count / (2 * count);
    graph.add_replica(partition,
                      graph.has_replica_on_machine(partition, machine) ? machine + 1 : machine);
  }
  return graph;
}

void run_benchmark(const Options& options) {
  const pb::TierLayout layout = train_layout(options.partition_count);
  const auto router = routing::Router::create(layout.routing()).value();
  print_balance(*router);
  const std::vector<Search> searches = make_searches(*router, options.last_hit_score);
  print_outcomes("runs", arrange_in_runs(layout, options.machine_count, {}), options, searches);
  for (const ArrangementWeights weights :
       {ArrangementWeights{0, 1}, {1, 0}, {1, 0.04}, {1, 0.1}, {1, 0.25}, {1, 1}}) {
    ReplicaGraph graph = arrange_in_runs(layout, options.machine_count, weights);
    graph.optimize_arrangement();
    print_outcomes(fmt::format("co_access={} overlap={}", weights.co_access, weights.overlap),
                   graph, options, searches);
  }
}

}  // namespace
}  // namespace kestrel::planner

int main(int argc, char** argv) {
  kestrel::planner::Options options;
  CLI::App app("Simulates the placement of one tier");
  app.add_option("--partitions", options.partition_count)->check(CLI::Range(2, 10'000));
  app.add_option("--machines", options.machine_count)->check(CLI::Range(3, 1000));
  app.add_option("--last-hit-score", options.last_hit_score, "Sets the partitions per search");
  app.add_option("--load-exponent", options.load_exponent, "How strongly gateways avoid load");
  CLI11_PARSE(app, argc, argv);
  kestrel::planner::run_benchmark(options);
}
