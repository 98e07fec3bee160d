// Times three replicas in one process, over loopback TLS, with their files in TMPDIR.
#include <spdlog/spdlog.h>

#include <condition_variable>

#include "support/replica_cluster.h"

namespace kestrel::replica {
namespace {

using namespace std::chrono_literals;

double get_elapsed_ms(Clock::time_point start) { return (Clock::now() - start) / 1.0ms; }

struct Load {
  // 0 selects confirmed reads.
  std::size_t command_bytes;
  std::size_t operation_count;
  // If positive, the load is open-loop and latency counts from the scheduled time.
  Clock::duration interval{};
  std::size_t max_outstanding = SIZE_MAX;
};

void measure_load(ReplicaCluster& cluster, std::string_view name, const Load& load) {
  Replica& leader = cluster.get_replica(cluster.wait_for_leader());
  std::mutex mutex;
  std::condition_variable completion;
  std::vector<double> latencies_ms;
  std::size_t failure_count = 0;
  const auto wait_for_completions = [&](std::size_t count) {
    std::unique_lock lock(mutex);
    completion.wait(lock, [&] { return latencies_ms.size() >= count; });
  };
  const auto start = Clock::now();
  for (std::size_t index = 0; index < load.operation_count; ++index) {
    if (index >= load.max_outstanding) wait_for_completions(index - load.max_outstanding + 1);
    const Deadline send_time =
        load.interval > 0s ? Deadline(start + index * load.interval) : Clock::now();
    std::this_thread::sleep_until(send_time);
    const auto done = [&, send_time](const auto& result) {
      const std::lock_guard lock(mutex);
      latencies_ms.push_back(get_elapsed_ms(send_time));
      failure_count += !result.ok();
      completion.notify_one();
    };
    load.command_bytes > 0 ? leader.propose(std::string(load.command_bytes, 'x'), done)
                           : leader.confirm_read(done, /*may_wait=*/false);
  }
  wait_for_completions(load.operation_count);
  const double rate = load.operation_count * 1000 / get_elapsed_ms(start);
  std::sort(latencies_ms.begin(), latencies_ms.end());
  fmt::print("{:<34}{:>8.0f}/s  p50={:.2f} ms  p99={:.2f} ms  failures={}\n", name, rate,
             latencies_ms[load.operation_count / 2], latencies_ms[load.operation_count * 99 / 100],
             failure_count);
}

void measure_failures(ReplicaCluster& cluster, bool should_remove_disk) {
  const int index = cluster.wait_for_leader();
  const std::uint64_t log_bytes = cluster.get_replica(index).get_status().log_bytes;
  auto start = Clock::now();
  cluster.stop_replicas({index});
  wait_until([&] { return cluster.propose_command(cluster.wait_for_leader(), "x").ok(); });
  fmt::print("writes resumed after {:.0f} ms; ", get_elapsed_ms(start));
  if (should_remove_disk) std::filesystem::remove_all(cluster.get_directory(index));
  start = Clock::now();
  cluster.start_replicas({index});
  KESTREL_CHECK(wait_until([&] { return !cluster.get_replica(index).get_status().is_recovering; }),
                "recovery timed out");
  fmt::print("recovered {} MB from {} disk in {:.0f} ms\n", log_bytes / 1'000'000,
             should_remove_disk ? "an empty" : "its own", get_elapsed_ms(start));
}

void run_benchmark() {
  ReplicaCluster cluster;
  cluster.start_replicas({0, 1, 2});
  measure_load(cluster, "160 B commands, open loop", {160, 15'000, 667us});
  measure_load(cluster, "confirmed reads, open loop", {0, 2500, 2ms});
  measure_load(cluster, "160 B commands, 500 outstanding", {160, 300'000, {}, 500});
  measure_load(cluster, "80 kB commands, 16 outstanding", {80'000, 2000, {}, 16});
  for (const bool should_remove_disk : {false, true}) measure_failures(cluster, should_remove_disk);
}

}  // namespace
}  // namespace kestrel::replica

int main() {
  spdlog::set_level(spdlog::level::warn);
  kestrel::replica::run_benchmark();
}
