// What empty replicas log while no log has been created.
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "simulation/simulated_log.h"

namespace kestrel::simulation {
namespace {

// The third replica's check of the store does not succeed, which delays the creation.
TEST(RecoveryReportTest, ReplicasThatKnowTheClusterToBeNewReportNoError) {
  std::ostringstream output;
  const auto previous_logger = spdlog::default_logger();
  const auto logger = std::make_shared<spdlog::logger>(
      "capture", std::make_shared<spdlog::sinks::ostream_sink_mt>(output));
  logger->set_level(spdlog::level::warn);
  spdlog::set_default_logger(logger);
  Scheduler scheduler(1);
  SimulatedLog log(scheduler, 3, 0);
  log.replace_disk(2, {});
  log.get_machine(2).edit_options = [](auto& options) {
    options.is_cluster_new = [] { return false; };
  };
  log.start_replica(2);
  scheduler.run_for(15'000);
  spdlog::set_default_logger(previous_logger);

  const std::vector<std::string> lines = absl::StrSplit(output.str(), '\n', absl::SkipEmpty());
  const auto is_warning = testing::HasSubstr("[warning] log recovery is waiting");
  EXPECT_THAT(lines, testing::UnorderedElementsAre(is_warning, is_warning,
                                                   testing::HasSubstr("not known to be new")));
}

}  // namespace
}  // namespace kestrel::simulation
