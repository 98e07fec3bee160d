// Runs a simulation for a range of seeds. Exits with 1 if any seed violates a property.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <mutex>

#include "base/parallel.h"
#include "simulation/cluster_simulation.h"
#include "simulation/log_simulation.h"

int main(int argc, char** argv) {
  using namespace kestrel::simulation;
  const std::map<std::string, Counters (*)(std::uint64_t)> simulations{
      {"log", simulate_log},
      {"membership", simulate_membership},
      {"replacement", simulate_replacement},
      {"deletion", simulate_deletion},
      {"catalog", simulate_catalog},
      {"erasure", simulate_erasure},
      {"cluster", simulate_cluster},
      {"site", simulate_site}};
  std::string name;
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1000;
  std::size_t thread_count = std::thread::hardware_concurrency();
  bool should_keep_going = false;
  bool should_log = false;
  CLI::App app("Seeded deterministic simulation");
  app.add_option("simulation", name)->required()->check(CLI::IsMember(simulations));
  app.add_option("--first-seed", first_seed)->capture_default_str();
  app.add_option("--seeds", seed_count)->capture_default_str();
  app.add_option("--threads", thread_count)->capture_default_str();
  app.add_flag("--keep-going", should_keep_going, "Do not stop at the first violation");
  app.add_flag("--verbose", should_log, "Print the log messages of the simulated nodes");
  CLI11_PARSE(app, argc, argv);

  spdlog::set_level(should_log ? spdlog::level::info : spdlog::level::off);
  std::mutex mutex;
  Counters totals;
  std::atomic<std::uint64_t> violation_count = 0;
  kestrel::run_in_parallel(thread_count, seed_count, 1, [&](std::size_t offset, auto, auto) {
    if (violation_count > 0 && !should_keep_going) return;
    try {
      const Counters counters = simulations.at(name)(first_seed + offset);
      const std::lock_guard lock(mutex);
      ++totals["passed_seeds"];
      for (const auto& [counter, count] : counters) totals[counter] += count;
    } catch (const Violation& violation) {
      ++violation_count;
      fmt::print("violation: {}; replay with: {} {} --first-seed {} --seeds 1\n", violation.what(),
                 argv[0], name, first_seed + offset);
      std::fflush(stdout);
    }
  });
  for (const auto& [counter, count] : totals) fmt::print("{:<32}{}\n", counter, count);
  fmt::print("{:<32}{}\n", "violations", violation_count.load());
  return violation_count > 0 ? 1 : 0;
}
