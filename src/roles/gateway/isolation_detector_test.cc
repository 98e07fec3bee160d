#include "roles/gateway/isolation_detector.h"

#include <gtest/gtest.h>

#include <random>

#include "support/fake_search_cluster.h"

namespace kestrel::gateway {
namespace {

// Two gateways in steps of 10 ms, with the probes and heartbeats of real ones.
class IsolationDetectorTest : public testing::Test {
 protected:
  struct SimulatedGateway {
    explicit SimulatedGateway(const std::string& name) : detector(name) {}

    IsolationDetector detector;
    std::function<bool(int time_ms)> is_running = [](int) { return true; };
    // When a probe that is sent at `time_ms` is answered. It times out after 5 s.
    std::function<int(const std::string& node, int time_ms)> get_response_time_ms =
        [](const std::string&, int time_ms) { return time_ms; };
    std::map<std::string, std::pair<int, int>> probes;  // The times of sending and response.
    int tick_time_ms = 0;
    int probe_time_ms = 0;
    int heartbeat_time_ms = -1000;
    pb::NodeStatus heartbeat;
    bool reaches_log = true;
    Clock::time_point confirmed_at;
    bool was_isolated = false;
  };

  static Clock::time_point make_time(int time_ms) {
    return Clock::time_point(std::chrono::milliseconds(time_ms));
  }
  static int drop_probe(const std::string& /*node*/, int /*time_ms*/) { return INT_MAX; }
  static bool runs_briefly(int time_ms) { return time_ms % 500 < 20; }

  void run_for_ms(int duration_ms) {
    for (const int end_ms = time_ms + duration_ms; time_ms < end_ms; time_ms += 10) {
      for (int index : {0, 1}) {
        if (gateways[index].is_running(time_ms)) run_step(gateways[index], gateways[1 - index]);
      }
      ASSERT_FALSE(is_isolated(0) && is_isolated(1)) << time_ms;
    }
  }

  // The tick comes first, as if the responses were still unread after a stall.
  void run_step(SimulatedGateway& gateway, const SimulatedGateway& peer) {
    const Clock::time_point now{std::chrono::milliseconds(time_ms)};
    if (gateway.reaches_log) gateway.confirmed_at = now;
    if (time_ms >= gateway.tick_time_ms) {
      gateway.tick_time_ms = time_ms + StallHistory::kTickInterval.count();
      gateway.detector.record_tick(topology, gateway.confirmed_at, now);
    }
    if (time_ms >= gateway.probe_time_ms) {
      gateway.probe_time_ms = time_ms + IsolationDetector::kProbeInterval.count();
      for (const auto& node : topology->nodes)
        gateway.probes.try_emplace(node.name, time_ms,
                                   gateway.get_response_time_ms(node.name, time_ms));
      if (gateway.detector.is_steady(now)) steady_probe_time_ms = time_ms;
      pb::ClusterStatus status;
      status.set_leader_age_ms(time_ms);
      *status.add_nodes() = peer.heartbeat;
      status.mutable_nodes(0)->set_age_ms(time_ms - peer.heartbeat_time_ms);
      if (gateway.reaches_log && gateway.detector.needs_peer_statuses(now))
        gateway.detector.compare_with_peers(status, now, now);
      gateway.was_isolated |= gateway.detector.is_isolated();
    }
    std::erase_if(gateway.probes, [&](const auto& probe) {
      const auto [sent_ms, response_ms] = probe.second;
      if (response_ms <= time_ms)
        gateway.detector.record_response(probe.first, time_ms - steady_probe_time_ms < 500,
                                         make_time(sent_ms), now);
      return response_ms <= time_ms || time_ms - sent_ms > 5000;
    });
    if (time_ms - gateway.heartbeat_time_ms >= 500) {
      gateway.heartbeat_time_ms = time_ms;
      gateway.heartbeat.set_is_ready(!gateway.detector.is_isolated());
      *gateway.heartbeat.mutable_reach() = gateway.detector.measure_reach(now);
    }
  }

  bool is_isolated(int index) const { return gateways[index].detector.is_isolated(); }
  bool was_any_isolated() const { return gateways[0].was_isolated || gateways[1].was_isolated; }
  void SetUp() override { run_for_ms(5000); }

  const std::shared_ptr<const query::Topology> topology =
      query::Topology::create(std::make_shared<pb::Manifest>(query::make_fake_manifest(4))).value();
  SimulatedGateway gateways[2] = {SimulatedGateway("a"), SimulatedGateway("b")};
  int time_ms = 0;
  int steady_probe_time_ms = -1000;
};

TEST_F(IsolationDetectorTest, CutOffGatewayIsIsolatedWithin2SecondsUntilItIsSteadyAgain) {
  for (int offset_ms = 0; offset_ms < 500; offset_ms += 70) {
    run_for_ms(offset_ms);
    const auto answer_probe = std::exchange(gateways[0].get_response_time_ms, drop_probe);
    for (const int duration_ms : {2000, 10'000}) {
      run_for_ms(duration_ms);
      ASSERT_TRUE(is_isolated(0));
    }
    gateways[0].get_response_time_ms = answer_probe;
    run_for_ms(2500);
    ASSERT_TRUE(is_isolated(0));
    run_for_ms(7000);
    ASSERT_FALSE(is_isolated(0));
  }
  EXPECT_FALSE(gateways[1].was_isolated);
}

TEST_F(IsolationDetectorTest, GatewayWithoutTheLogIsIsolatedWhileAnotherReachesIt) {
  gateways[0].reaches_log = false;
  for (const int duration_ms : {2000, 10'000}) {
    run_for_ms(duration_ms);
    ASSERT_TRUE(is_isolated(0));
  }
  gateways[1].reaches_log = false;
  run_for_ms(2200);
  ASSERT_FALSE(is_isolated(0));
  gateways[1].reaches_log = true;
  run_for_ms(2000);
  gateways[0].reaches_log = true;
  run_for_ms(2500);
  ASSERT_TRUE(is_isolated(0));
  run_for_ms(1000);
  EXPECT_FALSE(is_isolated(0) || gateways[1].was_isolated);
}

TEST_F(IsolationDetectorTest, ElectionIsolatesNoGateway) {
  for (int election_ms = 300; election_ms < 5000; election_ms += 230) {
    gateways[0].reaches_log = gateways[1].reaches_log = false;
    run_for_ms(election_ms);
    for (SimulatedGateway& gateway : gateways) {
      gateway.reaches_log = true;
      run_for_ms(400);
    }
  }
  EXPECT_FALSE(was_any_isolated());
}

TEST_F(IsolationDetectorTest, OwnDelayedProbeDoesNotIsolateTheOnlyGateway) {
  // The log fails at time 0. One search node then reads a steady probe at `read_time_ms`, another
  // `offset_ms` later, and each relays that for 500 ms. A response arrives `delay_ms` late.
  const auto becomes_isolated = [&](int read_time_ms, int offset_ms, int delay_ms) {
    IsolationDetector detector("only");
    const Clock::time_point confirmed_at = make_time(time_ms);
    for (int elapsed_ms = 0; elapsed_ms < 9000 && !detector.is_isolated(); elapsed_ms += 50) {
      const Clock::time_point now = make_time(time_ms + elapsed_ms);
      detector.record_tick(topology, confirmed_at, now);
      for (const int index : {0, 1}) {
        const std::string& name = topology->nodes[index].name;
        if (elapsed_ms == 0) detector.record_response(name, true, now, now);
        const int report_age_ms = elapsed_ms - read_time_ms - offset_ms * index - delay_ms;
        if (report_age_ms >= 0 && report_age_ms % 200 == 0) {
          detector.record_response(name, report_age_ms < 500,
                                   now - std::chrono::milliseconds(delay_ms), now);
        }
      }
    }
    return detector.is_isolated();
  };
  for (const int read_time_ms : {0, 400, 700, 1200, 6000}) {
    for (const int offset_ms : {0, 400, 900}) {
      for (const int delay_ms : {0, 150}) {
        EXPECT_FALSE(becomes_isolated(read_time_ms, offset_ms, delay_ms))
            << read_time_ms << " " << offset_ms << " " << delay_ms;
      }
    }
  }
}

TEST_F(IsolationDetectorTest, PauseOfSearchNodesHardlyDelaysIsolationWithoutTheLog) {
  const auto pause_nodes = [&] {
    gateways[0].get_response_time_ms = [end_ms = time_ms + 800](const std::string&, int time_ms) {
      return std::max(time_ms, end_ms);
    };
  };
  gateways[0].reaches_log = false;
  pause_nodes();
  for (const int duration_ms : {2500, 2000}) {
    run_for_ms(duration_ms);
    EXPECT_TRUE(is_isolated(0));
    pause_nodes();
  }
}

TEST_F(IsolationDetectorTest, NewGatewayIsNotSteadyBeforeAnyResponse) {
  IsolationDetector detector("new");
  const Clock::time_point now{std::chrono::milliseconds(time_ms)};
  detector.record_tick(topology, now, now);
  EXPECT_EQ(detector.measure_reach(now).unsteady_partition_count(), 2 * query::kFakePartitionCount);
}

TEST_F(IsolationDetectorTest, OneReachableReplicaSuffices) {
  gateways[0].get_response_time_ms = [&](const std::string& node, int time_ms) {
    return node == topology->nodes[0].name ? INT_MAX : time_ms;
  };
  run_for_ms(20'000);
  EXPECT_FALSE(was_any_isolated());
}

TEST_F(IsolationDetectorTest, LastGatewayIsNotIsolated) {
  gateways[0].get_response_time_ms = drop_probe;
  for (const std::string_view fault : {"drain", "pause", "partition"}) {
    run_for_ms(5000);
    ASSERT_TRUE(is_isolated(0)) << fault;
    gateways[1].heartbeat.set_is_draining(fault == "drain");
    gateways[1].is_running = [=](int) { return fault != "pause"; };
    if (fault == "partition") gateways[1].get_response_time_ms = drop_probe;
    run_for_ms(2300);
    EXPECT_FALSE(is_isolated(0)) << fault;
    gateways[1].heartbeat.set_is_draining(false);
    gateways[1].is_running = [](int) { return true; };
  }
  run_for_ms(20'000);
  EXPECT_FALSE(is_isolated(0) || gateways[1].was_isolated);
}

TEST_F(IsolationDetectorTest, PauseOfAllSearchNodesIsolatesNoGateway) {
  for (int pause_ms = 500; pause_ms < 8000; pause_ms += 370) {
    for (int index : {0, 1}) {
      gateways[index].get_response_time_ms = [end_ms = time_ms + pause_ms + 400 * index](
                                                 const std::string&, int time_ms) {
        return std::max(time_ms, end_ms);
      };
    }
    run_for_ms(pause_ms + 10'000);
  }
  EXPECT_FALSE(was_any_isolated());
}

TEST_F(IsolationDetectorTest, OverloadedSearchNodesIsolateNoGateway) {
  std::mt19937 random(1);
  for (const int max_latency_ms : {400, 800, 1600, 3200}) {
    for (SimulatedGateway& gateway : gateways) {
      gateway.get_response_time_ms = [&](const std::string&, int time_ms) {
        return time_ms + static_cast<int>(random() % max_latency_ms);
      };
    }
    run_for_ms(120'000);
  }
  EXPECT_FALSE(was_any_isolated());
}

TEST_F(IsolationDetectorTest, OnePauseOfGatewayDoesNotIsolateIt) {
  gateways[0].get_response_time_ms = [](const std::string&, int time_ms) { return time_ms + 50; };
  gateways[0].is_running = [](int time_ms) { return time_ms < 5020 || time_ms > 9000; };
  run_for_ms(20'000);
  EXPECT_FALSE(was_any_isolated());
}

TEST_F(IsolationDetectorTest, RepeatedStallsIsolateGateway) {
  for (const int period_ms : {200, 500, 1000}) {
    gateways[0].is_running = [=](int time_ms) { return time_ms % period_ms < 20; };
    for (const int duration_ms : {std::max(2100, 3 * period_ms + 100), 10'000}) {
      run_for_ms(duration_ms);
      EXPECT_TRUE(is_isolated(0)) << period_ms;
    }
    gateways[0].is_running = [](int) { return true; };
    run_for_ms(20'000 - time_ms % 10'000);
    EXPECT_FALSE(is_isolated(0)) << period_ms;
  }
}

TEST_F(IsolationDetectorTest, CpuQuotaDoesNotIsolateGateway) {
  gateways[0].is_running = [](int time_ms) { return time_ms % 100 < 10; };
  run_for_ms(20'000);
  EXPECT_FALSE(was_any_isolated());
}

TEST_F(IsolationDetectorTest, StallsOfAllGatewaysIsolateNone) {
  gateways[0].is_running = runs_briefly;
  gateways[1].is_running = [](int time_ms) { return runs_briefly(time_ms + 130); };
  run_for_ms(20'000);
  EXPECT_FALSE(was_any_isolated());
}

}  // namespace
}  // namespace kestrel::gateway
