// Hot searches over a network with heavy-tailed round trips, on machines whose hosts steal CPU
// time, in simulated time. The rounds, the fan-out and the delays follow a trace at 3 billion
// images. See journal/slow-network.md.
#include <gtest/gtest.h>

#include "support/fake_search_cluster.h"

namespace kestrel::query {
namespace {

using namespace std::chrono_literals;
using Milliseconds = std::chrono::duration<double, std::milli>;

Clock::duration draw_lognormal(Milliseconds median, double sigma, std::mt19937& random) {
  return std::chrono::duration_cast<Clock::duration>(
      median * std::lognormal_distribution(0.0, sigma)(random));
}

// A machine that stalls for `stolen_share` of the time. A tenth of its stalls take 10 to 50 ms.
class StallingMachine {
 public:
  StallingMachine(double stolen_share, std::uint32_t seed)
      : stolen_share_(stolen_share), random_(seed) {}

  double get_stolen_share() const { return stolen_share_; }
  // Returns when `work` that arrives at `time` ends. `now` is at most `time`, and never decreases.
  Clock::time_point finish_work(Clock::time_point time, Clock::duration work,
                                Clock::time_point now) {
    while (stalls_.size() > 1 && stalls_.front().end < now) stalls_.pop_front();
    for (std::size_t index = 0;; ++index) {
      if (index == stalls_.size()) add_stall();
      const Stall& stall = stalls_[index];
      if (stall.end <= time) continue;
      if (time + work <= stall.start) return time + work;
      work -= std::max(stall.start - time, {});
      time = stall.end;
    }
  }

 private:
  struct Stall {
    Clock::time_point start;
    Clock::time_point end;
  };

  void add_stall() {
    constexpr Milliseconds kMeanStall{4.3};
    const Clock::time_point start =
        stalls_.back().end + std::chrono::duration_cast<Clock::duration>(
                                 kMeanStall * (1 - stolen_share_) / stolen_share_ *
                                 std::exponential_distribution()(random_));
    stalls_.push_back(
        {start, start + std::min<Clock::duration>(draw_lognormal(2ms, 1.3, random_), 50ms)});
  }

  const double stolen_share_;
  std::mt19937 random_;
  std::deque<Stall> stalls_{1};
};

struct NetworkConditions {
  Milliseconds median_round_trip{2.7};
  // Of the machines in turn.
  std::vector<double> stolen_shares = {0.02, 0.5,  0.03, 0.08, 0.01, 0.15, 0.04, 0.02, 0.3,  0.05,
                                       0.01, 0.12, 0.2,  0.03, 0.06, 0.02, 0.33, 0.04, 0.01, 0.07};
  double gateway_stolen_share = 0.04;
  double searches_per_s = 100;        // One of 20 event loops at 2,000 searches per second.
  Clock::duration service_time = {};  // See FakeNode.
};

// A partition stands for about 1.5 of the trace, so that the counts of messages are equal.
class SlowNetworkCluster : public FakeSearchCluster {
 public:
  static constexpr int kMachineCount = 60;
  static constexpr int kPartitionCount = kMachineCount;

  struct Report {
    double p99_ms;
    double extra_attempt_ratio;
  };

  explicit SlowNetworkCluster(const NetworkConditions& conditions)
      : FakeSearchCluster(make_fake_manifest(kMachineCount, 2, kPartitionCount)),
        conditions_(conditions),
        gateway_(conditions.gateway_stolen_share, kMachineCount) {
    for (int index = 0; index < kMachineCount; ++index) {
      const double share = conditions.stolen_shares[index % conditions.stolen_shares.size()];
      FakeNode& node = nodes[fmt::format("hot-{}", index)];
      node.service_time = conditions.service_time;
      node.draw_read_latency =
          [this, &node, link = Link{{share, static_cast<std::uint32_t>(index)}}](
              const pb::ReadRequest& request) mutable { return draw_latency(node, link, request); };
    }
    add_images = [this](const auto& request, auto& response) { search_rows(request, response); };
    run_load(1000);
  }

  // Expects complete answers.
  Report run_load(int search_count) {
    std::vector<double> latencies_ms;
    ReadStatistics total;
    for (int index = 0; index < search_count; ++index) {
      start_read(draw_search(), [&, start = now.steady](const Result<ReadResult>& result) {
        EXPECT_FALSE(result->coverage.is_partial());
        latencies_ms.push_back(Milliseconds(now.steady - start).count());
        total.attempt_count += result->statistics.attempt_count;
        total.extra_attempt_count += result->statistics.extra_attempt_count;
      });
      advance_time(1ns * std::llround(1e9 * std::exponential_distribution(
                                                conditions_.searches_per_s)(workload_random_)));
      for (auto& [name, node] : nodes) node.requests.clear();
    }
    advance_time(400ms);
    std::ranges::sort(latencies_ms);
    return {latencies_ms[search_count * 99 / 100],
            1.0 * total.extra_attempt_count / (total.attempt_count - total.extra_attempt_count)};
  }

 private:
  static constexpr float kHitScore = 0.971F;  // 0.24 from the query.
  static constexpr float kClearMatchScore = 0.99F;

  struct Link {
    StallingMachine machine;
    Clock::time_point last_arrival;  // A connection delivers requests in order.
    Clock::time_point last_sent_at;
  };

  static bool is_pruned(const pb::SegmentTarget& target) {
    return target.has_max_score() && target.max_score() < kHitScore;
  }

  static Milliseconds get_work(const pb::ReadRequest& request) {
    const Milliseconds partition_work{request.search().has_best_score() ? 0.4 : 0.75};
    return partition_work * std::ranges::count(request.targets(), false, is_pruned);
  }

  // The vector's component on a partition's axis decides which round needs that partition. The last
  // component tells the nodes whether the search has a clear match.
  ReadSpec draw_search() {
    const int own_index = workload_random_() % kPartitionCount;
    const bool has_match = std::bernoulli_distribution(0.63)(workload_random_);
    const int hit_count = 1 + std::lognormal_distribution(1.55, 0.7)(workload_random_);
    const int match_count = hit_count + std::lognormal_distribution(2.2, 0.9)(workload_random_);
    // Placement keeps neighboring partitions on few machines.
    std::vector<std::pair<double, int>> neighbors;
    for (int index = 0; index < kPartitionCount; ++index) {
      const int offset = std::abs(index - own_index);
      neighbors.emplace_back(std::min(offset, kMachineCount - offset) +
                                 12 * std::uniform_real_distribution()(workload_random_),
                             index);
    }
    std::ranges::sort(neighbors);
    Vector vector = {};
    for (int rank = 0; rank < kPartitionCount; ++rank)
      vector[neighbors[rank].second] = rank < hit_count     ? 0.3F
                                       : rank < match_count ? 0.05F
                                                            : -0.05F;
    vector[own_index] = 0.35F;
    vector.back() = has_match ? 0.01F : 0;
    ReadSpec spec = make_search(TierSelection::kHotOnly);
    spec.request.mutable_search()->set_vector(vector.data(), sizeof(vector));
    return spec;
  }

  static void search_rows(const pb::ReadRequest& request, pb::ReadResponse& response) {
    response.set_spent_work(get_work(request) / 2ns);
    if (request.search().has_best_score()) return;
    response.set_pruned_target_count(std::ranges::count_if(request.targets(), is_pruned));
    response.mutable_sufficient_best_scores()->Resize(request.targets_size(), kClearMatchScore);
    for (int rank = 0; rank < 10; ++rank) {
      pb::Image& image = *response.add_images();
      image.set_image_id(rank);
      image.set_product_id(rank);
      image.set_position(rank);
      const bool is_match = rank == 0 && request.search().vector().back() != 0;
      image.set_score(is_match ? kClearMatchScore : kHitScore);
    }
  }

  Clock::duration draw_latency(FakeNode& node, Link& link, const pb::ReadRequest& request) {
    const auto draw_transit = [&] {
      return draw_lognormal(conditions_.median_round_trip / 2.6, 0.85, network_random_);
    };
    link.last_arrival = std::max(link.last_arrival, now.steady + draw_transit());
    const Clock::duration work = draw_lognormal(get_work(request), 0.5, network_random_);
    const Clock::time_point replied_at =
        link.machine.finish_work(link.last_arrival, work, now.steady);
    // Every loop is assumed to select alike, so 20 times this work arrives on a node's 2 cores.
    constexpr std::chrono::duration<double> kAveragingTime = 5s;
    node.cpu_share *=
        std::exp((std::exchange(link.last_sent_at, now.steady) - now.steady) / kAveragingTime);
    node.cpu_share += 10 * work / kAveragingTime / (1 - link.machine.get_stolen_share());
    return gateway_.finish_work(replied_at + draw_transit(), {}, now.steady) - now.steady;
  }

  const NetworkConditions conditions_;
  StallingMachine gateway_;
  std::mt19937 workload_random_{1};
  std::mt19937 network_random_{2};
};

// Without early hedges, the p99 is 61 ms.
TEST(SlowNetworkTest, EarlyHedgesShortenTheTail) {
  const auto report = SlowNetworkCluster({}).run_load(8000);
  EXPECT_LT(report.p99_ms, 52);
  EXPECT_LT(report.extra_attempt_ratio, 0.05);
}

TEST(SlowNetworkTest, FastNetworkGetsFewHedges) {
  SlowNetworkCluster cluster(
      {.median_round_trip = 0.2ms, .stolen_shares = {0.001}, .gateway_stolen_share = 0.001});
  EXPECT_LT(cluster.run_load(1000).extra_attempt_ratio, 0.01);
}

TEST(SlowNetworkTest, NodesWithQueuesGetFewHedges) {
  SlowNetworkCluster cluster({.searches_per_s = 1000, .service_time = 4ms});
  EXPECT_LT(cluster.run_load(1000).extra_attempt_ratio, 0.01);
}

TEST(AttemptBudgetTest, EarlyHedgesAreBoundedAndLeaveCreditForOthers) {
  for (const std::uint64_t first_count : {100, 1000, 10'000, 1'000'000}) {
    AttemptBudget budget;
    const auto spend_credit = [&](AttemptKind kind, std::uint64_t max_count) {
      std::uint64_t count = 0;
      for (; count < max_count && budget.allows_attempt(kind, {}); ++count)
        budget.record_attempt(kind, {});
      return count;
    };
    spend_credit(AttemptKind::kFirst, first_count);
    EXPECT_LE(spend_credit(AttemptKind::kEarlyHedge, first_count), 1500);
    EXPECT_GE(spend_credit(AttemptKind::kHedge, first_count), 40) << first_count;
  }
}

}  // namespace
}  // namespace kestrel::query
