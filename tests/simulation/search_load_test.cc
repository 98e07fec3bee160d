// The gateway's and the search nodes' controls together, under the mixed peak in simulated time.
// The relative costs of its classes are those at 300M images: see journal/one-allowance.md.
#include <gtest/gtest.h>

#include "roles/search_node/read_queue.h"
#include "support/fake_search_cluster.h"

namespace kestrel::query {
namespace {

using namespace std::chrono_literals;
using search_node::ReadQueue;

constexpr int kNodeCount = 4;  // Of each tier, with one core each.
constexpr auto kWorkUnitTime = 3ns;
constexpr PerTier<double> kOrdinaryWork = {200'000, 400'000};

struct SearchClass {
  double share;
  PerTier<double> cost;  // In kOrdinaryWork. That of one search is 0.5 to 1.5 times as much.
  int partition_count = 2;
};
// Ordinary, no match, restricted buyer, limit 100, named merchants and random vector.
constexpr SearchClass kClasses[] = {{0.8, {1, 1}},
                                    {0.1, {1.5, 1.5}},
                                    {0.05, {3, 2}},
                                    {0.01, {5, 6}},
                                    {0.02, {9, 9}, kFakePartitionCount},
                                    {0.02, {40, 100}, kFakePartitionCount}};
constexpr std::size_t kRandomClass = std::size(kClasses) - 1;

struct Outcomes {
  double started_count = 0;
  double complete_count = 0;
};

// The parameter is the share of searches with tiers=all, which decides the saturated tier.
class SearchLoadTest : public testing::TestWithParam<double>, public FakeSearchCluster {
 protected:
  SearchLoadTest() : FakeSearchCluster(make_fake_manifest(kNodeCount)) {}

  // Returns false if the gateway refuses the search.
  bool start_search(ClientId client_id, std::size_t class_index, std::function<void()> done = {}) {
    if (!coordinator.can_start_read(client_id, now.steady)) return false;
    const bool has_cold_tier = class_index == kRandomClass || draw_fraction() < GetParam();
    ReadSpec spec = make_search(has_cold_tier ? TierSelection::kAll : TierSelection::kHotOnly);
    Vector vector = {};
    const std::size_t axis = random_() % kFakePartitionCount;
    vector[axis] = 0.71F;
    vector[(axis + 1) % kFakePartitionCount] = 0.704F;
    if (class_index == kRandomClass) spec.timeout = random_timeout;
    spec.request.set_client_id(client_id);
    spec.request.mutable_search()->set_vector(vector.data(), sizeof(vector));
    spec.request.mutable_search()->set_buyer_id(100 * class_index + random_() % 100);
    start_read(std::move(spec), [=, this](const Result<ReadResult>& result) {
      for (Outcomes* outcomes : {&by_class[class_index], &by_client[client_id]}) {
        ++outcomes->started_count;
        outcomes->complete_count += !result->coverage.is_partial();
      }
      if (done) schedule_event(1ms, done);
    });
    return true;
  }

  // Waits for the hot tier's limit until `deadline`, as HTTP admission does.
  void offer_search(ClientId client_id, std::size_t class_index, Deadline deadline) {
    if (start_search(client_id, class_index)) return;
    if (now.steady < deadline)
      return schedule_event(25ms, [=, this] { offer_search(client_id, class_index, deadline); });
    ++by_class[class_index].started_count;
    ++by_client[client_id].started_count;
  }

  std::size_t draw_class() {
    std::size_t index = 0;
    for (double rest = draw_fraction(); index < kRandomClass && rest >= kClasses[index].share;)
      rest -= kClasses[index++].share;
    return index;
  }

  // Returns the complete answers per second of 48 closed-loop clients.
  double measure_capacity() {
    const Deadline end = now.steady + 6s;
    std::function<void()> run_client = [&] {
      if (now.steady < end && !start_search(1, draw_class(), run_client))
        schedule_event(1ms, run_client);
    };
    for (int index = 0; index < 48; ++index) run_client();
    advance_time(2s);
    by_client = {};
    advance_time(4s);
    const double capacity = by_client[1].complete_count / 4;
    advance_time(3s);
    return capacity;
  }

  // Client 1 offers `rate` searches per second, and client 2 `other_rate`, as Poisson processes.
  void run_load(double rate, double other_rate, Clock::duration duration) {
    by_class = {};
    by_client = {};
    cpu_seconds = {};
    for (const Deadline end = now.steady + duration; now.steady < end;) {
      const ClientId client_id = draw_fraction() * (rate + other_rate) < rate ? 1 : 2;
      offer_search(client_id, draw_class(), now.steady + 200ms);
      advance_time(1ns * std::llround(-1e9 * std::log1p(-draw_fraction()) / (rate + other_rate)));
    }
  }

  Clock::duration random_timeout = ReadSpec().timeout;
  std::array<Outcomes, std::size(kClasses)> by_class;
  std::array<Outcomes, 3> by_client;
  std::array<double, std::size(kClasses)> cpu_seconds = {};

 private:
  struct NodeRead : ReadQueue::Entry {
    AttemptId attempt_id;
    std::uint64_t read_id;
    std::size_t class_index;
    index::WorkUnits total_work;
    pb::ReadResponse response;
  };
  struct Core {
    ReadQueue queue{{}};
    std::map<AttemptId, NodeRead> reads;
    bool is_running = false;
  };

  double draw_fraction() { return random_() / 0x1p32; }

  void send_read(const NodeEndpoint& node, AttemptId attempt_id,
                 const pb::ReadRequest& request) override {
    Core& core = cores_[node.id];
    NodeRead& read = core.reads[attempt_id];
    read.attempt_id = attempt_id;
    read.read_id = request.read_id();
    read.client_id = request.client_id();
    read.arrived_at = now.steady;
    read.deadline = now.steady + 1us * request.timeout_us();
    read.allowance = request.work_allowance();
    read.is_concurrent = core.reads.size() > 1;
    read.class_index = request.search().buyer_id() / 100;
    const SearchClass& search_class = kClasses[read.class_index];
    const float score = search_class.partition_count == 2 ? 0.99F : -0.9F;
    const Tier tier = node.name.starts_with("hot") ? kHot : kCold;
    const int pruned_count = std::ranges::count_if(request.targets(), [&](const auto& target) {
      return target.has_max_score() && target.max_score() < score;
    });
    read.total_work = kOrdinaryWork[tier] * search_class.cost[tier] *
                      (0.5 + request.search().buyer_id() % 100 / 100.0) *
                      (request.targets_size() - pruned_count) / search_class.partition_count;
    read.response.set_applied_position(position);
    read.response.set_pruned_target_count(pruned_count);
    read.response.mutable_outcomes()->Resize(request.targets_size(), pb::TARGET_OUTCOME_COMPLETE);
    for (int index = 0; index < 10; ++index) {
      pb::Image& image = *read.response.add_images();
      image.set_position(index);
      image.set_score(score);
    }
    ASSERT_TRUE(core.queue.add_read(read));
    if (!std::exchange(core.is_running, true)) run_core(core);
  }

  void send_cancel(const NodeEndpoint& node, const pb::CancelReadRequest& request) override {
    for (auto& [attempt_id, read] : cores_[node.id].reads) {
      if (read.read_id == request.read_id()) read.stop_reason = pb::TARGET_OUTCOME_TIMEOUT;
    }
  }

  // Runs one time slice, and schedules the next.
  void run_core(Core& core) {
    core.is_running = !core.reads.empty();
    if (!core.is_running) return;
    Clock::duration duration = 100us;
    if (auto* read = static_cast<NodeRead*>(core.queue.take_read(now.steady))) {
      if (read->spent_work == 0)
        read->response.set_queue_delay_us((now.steady - read->arrived_at) / 1us);
      const index::WorkUnits work =
          std::min<index::WorkUnits>(read->stop_reason ? 0 : read->get_time_slice() / kWorkUnitTime,
                                     read->total_work - read->spent_work);
      duration = work * kWorkUnitTime;
      read->spent_work += work;
      core.queue.charge_time(*read, duration);
      cpu_seconds[read->class_index] += duration / 1.0s;
      if (read->stop_reason || read->spent_work == read->total_work)
        finish_read(core, *read, duration);
    }
    schedule_event(duration, [this, &core] { run_core(core); });
  }

  void finish_read(Core& core, NodeRead& read, Clock::duration delay) {
    if (read.stop_reason) std::ranges::fill(*read.response.mutable_outcomes(), *read.stop_reason);
    read.response.set_spent_work(read.spent_work);
    core.queue.remove_read(read);
    schedule_event(delay + 1ms, [this, id = read.attempt_id, response = std::move(read.response)] {
      coordinator.handle_read_response(id, response, now);
    });
    core.reads.erase(AttemptId{read.attempt_id});
  }

  std::map<std::size_t, Core> cores_;
  std::mt19937 random_{1};
};

TEST_P(SearchLoadTest, OrdinaryClassesAreCompleteAtSeventyPercentOfCapacity) {
  const double capacity = measure_capacity();
  run_load(0.7 * capacity, 0, 30s);
  for (std::size_t index = 0; index < kRandomClass; ++index)
    EXPECT_GE(by_class[index].complete_count, 0.999 * by_class[index].started_count) << index;
  const SearchClass& random_class = kClasses[kRandomClass];
  const double full_seconds = by_class[kRandomClass].started_count * (kWorkUnitTime / 1.0s) *
                              (kOrdinaryWork[kHot] * random_class.cost[kHot] +
                               kOrdinaryWork[kCold] * random_class.cost[kCold]);
  EXPECT_LT(cpu_seconds[kRandomClass], full_seconds / 2);
}

TEST_P(SearchLoadTest, OverloadKeepsTheCapacityAndAnotherKeysSearches) {
  const double capacity = measure_capacity();
  for (const double factor : {3, 10}) {
    run_load(factor * capacity, capacity / 10, 2s);
    run_load(factor * capacity, capacity / 10, 3s);
    EXPECT_GE(by_client[1].complete_count + by_client[2].complete_count, 0.8 * 3 * capacity)
        << factor;
    EXPECT_GE(by_client[2].complete_count, 0.95 * by_client[2].started_count) << factor;
  }
}

TEST_P(SearchLoadTest, FloodOfRandomVectorsLeavesMostOfItsKeysOrdinarySearchesComplete) {
  const double capacity = measure_capacity();
  random_timeout = 3s;
  std::function<void()> run_client = [&] {
    if (!start_search(1, kRandomClass, run_client)) schedule_event(25ms, run_client);
  };
  for (int index = 0; index < 64; ++index) run_client();
  run_load(capacity / 2, 0, 6s);
  EXPECT_GE(by_class[0].complete_count, 0.65 * by_class[0].started_count);
}

TEST_P(SearchLoadTest, RandomVectorsAreCompleteOnceTheClusterIsIdle) {
  measure_capacity();
  by_class = {};
  for (int index = 0; index < 20; ++index) {
    start_search(1, kRandomClass);
    advance_time(500ms);
  }
  EXPECT_EQ(by_class[kRandomClass].complete_count, 20);
}

INSTANTIATE_TEST_SUITE_P(ColdShares, SearchLoadTest, testing::Values(0.2, 1));

}  // namespace
}  // namespace kestrel::query
