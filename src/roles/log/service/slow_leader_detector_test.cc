#include "roles/log/service/slow_leader_detector.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace kestrel::log {
namespace {

// Five replicas in steps of 10 ms. Replica 0 leads, and keeps leading.
class SlowLeaderDetectorTest : public testing::Test {
 protected:
  static constexpr int kReplicaCount = 5;

  struct Ping {
    int arrival_time_ms;
    int return_duration_ms;
    std::optional<pb::ReplicaDescription> response;
  };

  // Returns how long the leader took to decide on a resignation, if it did.
  std::optional<int> run_for_ms(int duration_ms) {
    for (const int start_ms = time_ms; time_ms < start_ms + duration_ms; time_ms += 10) {
      for (int index = 0; index < kReplicaCount; ++index) {
        if (is_running(index) && run_step(index)) return time_ms - start_ms;
      }
    }
    return std::nullopt;
  }

  bool run_step(int index) {
    const Clock::time_point now{std::chrono::milliseconds(time_ms)};
    SlowLeaderDetector& detector = detectors[index];
    for (auto& [peer, ping] : pings[index]) {
      if (!ping.response && ping.arrival_time_ms <= time_ms && is_running(peer)) {
        ping.response.emplace().set_is_steady(detectors[peer].is_steady(now));
        ping.arrival_time_ms = time_ms + ping.return_duration_ms;
      }
    }
    std::erase_if(pings[index], [&](const auto& entry) {
      const auto& [peer, ping] = entry;
      if (!ping.response || ping.arrival_time_ms > time_ms) return false;
      detector.finish_ping(std::to_string(peer), &*ping.response, now);
      return true;
    });
    if (time_ms < tick_times_ms[index]) return false;
    tick_times_ms[index] = time_ms + StallHistory::kTickInterval.count();
    std::set<std::string> names = {"0", "1", "2", "3", "4"};
    names.erase(std::to_string(index));
    detector.record_tick(names, index == 0 ? term : 0, now);
    for (const std::string& name : names) {
      const int peer = std::stoi(name);
      if (detector.start_ping(name, now))
        pings[index][peer] = {time_ms + get_delay_ms(index), get_delay_ms(peer), {}};
    }
    return detector.should_resign(now);
  }

  void SetUp() override { ASSERT_FALSE(run_for_ms(5000)); }

  std::function<bool(int index)> is_running = [](int) { return true; };
  std::function<int(int sender_index)> get_delay_ms = [](int) { return 0; };
  std::array<SlowLeaderDetector, kReplicaCount> detectors;
  std::array<std::map<int, Ping>, kReplicaCount> pings;
  std::array<int, kReplicaCount> tick_times_ms = {0, 30, 70, 110, 190};
  std::uint64_t term = 1;
  int time_ms = 0;
};

TEST_F(SlowLeaderDetectorTest, LeaderWithSlowLinkResigns) {
  get_delay_ms = [](int index) { return index == 0 ? 300 : 0; };
  EXPECT_TRUE(run_for_ms(1600));
}

TEST_F(SlowLeaderDetectorTest, LeaderThatStallsRepeatedlyResigns) {
  is_running = [&](int index) { return index != 0 || time_ms % 500 < 20; };
  EXPECT_TRUE(run_for_ms(2100));
}

TEST_F(SlowLeaderDetectorTest, LeaderStaysAfterOnePause) {
  is_running = [&](int index) { return index != 0 || time_ms < 5010 || time_ms > 7000; };
  EXPECT_FALSE(run_for_ms(10'000));
}

TEST_F(SlowLeaderDetectorTest, LeaderStaysWhenAllAreSlowAlike) {
  std::mt19937 random(1);
  for (const int delay_ms : {40, 100, 300, 1000}) {
    for (const bool is_random : {false, true}) {
      get_delay_ms = [&](int) {
        return is_random ? static_cast<int>(random() % delay_ms) : delay_ms;
      };
      ASSERT_FALSE(run_for_ms(30'000)) << delay_ms;
      get_delay_ms = [](int) { return 0; };
      ASSERT_FALSE(run_for_ms(6000)) << delay_ms;
    }
  }
  is_running = [&](int index) { return (time_ms + 70 * index) % 500 < 20; };
  EXPECT_FALSE(run_for_ms(30'000));
}

TEST_F(SlowLeaderDetectorTest, SlowFollowersDeposeNoLeader) {
  for (const int slow_count : {1, 2, 3, 4}) {
    get_delay_ms = [=](int index) { return index > 0 && index <= slow_count ? 300 : 0; };
    EXPECT_FALSE(run_for_ms(10'000)) << slow_count;
  }
}

TEST_F(SlowLeaderDetectorTest, LeaderStaysIfLeadingSaturatesItsLink) {
  ++term;
  ASSERT_FALSE(run_for_ms(1000));
  get_delay_ms = [](int index) { return index == 0 ? 300 : 0; };
  EXPECT_FALSE(run_for_ms(30'000));
}

}  // namespace
}  // namespace kestrel::log
