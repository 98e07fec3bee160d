#include "tools/load/trial.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "tools/load/report.h"
#include "tools/load/search_group.h"
#include "tools/load/write_driver.h"

namespace kestrel::load {
namespace {

constexpr auto kInterruptCheckInterval = std::chrono::milliseconds(50);
constexpr auto kStatusInterval = std::chrono::seconds(1);
// The share of the measured interval that precedes the handoff request.
constexpr double kHandoffStartShare = 0.1;

// Returns false if it was interrupted.
bool sleep_until(Clock::time_point time, const std::atomic<bool>& is_interrupted) {
  while (!is_interrupted && Clock::now() < time) {
    std::this_thread::sleep_until(std::min(time, make_deadline(kInterruptCheckInterval)));
  }
  return !is_interrupted;
}

// Moves the watermark up by `position_count`. Reports the seconds until it has moved, and until hot
// memory is free, unless that is after `end_time`.
void run_handoff(ClusterApi& api, std::uint64_t position_count, Clock::time_point end_time,
                 const std::atomic<bool>& is_interrupted, pb::LoadReport& report) {
  const Clock::time_point start_time = Clock::now();
  LogPosition requested_position = 0;
  do {
    const Result<ClusterStatus> status = api.get_status(kStatusInterval);
    if (!status.ok()) continue;
    if (requested_position == 0) {
      const LogPosition start_position = std::max(status->watermark, status->first_position - 1);
      const LogPosition position =
          std::min(start_position + position_count, status->commit_position);
      const auto reply = api.send_request(
          {"POST", "/v1/admin/handoff", fmt::format(R"({{"up_to_position":"{}"}})", position)},
          kStatusInterval);
      spdlog::info("handoff request: up_to_position={}: {}", position, reply.status().ToString());
      if (reply.ok()) requested_position = position;
    } else if (status->watermark >= requested_position) {
      const double elapsed_s = convert_to_ms(Clock::now() - start_time) / 1000;
      if (!report.has_handoff_s()) {
        spdlog::info("handoff finished: watermark={}", status->watermark);
        report.set_handoff_s(elapsed_s);
      }
      if (status->evicted_position >= requested_position) return report.set_eviction_s(elapsed_s);
    }
  } while (Clock::now() < end_time &&
           sleep_until(std::min(end_time, make_deadline(kStatusInterval)), is_interrupted));
}

void report_server_cpu(const ClusterStatus& first, const ClusterStatus& last, double search_count,
                       pb::LoadReport& report) {
  for (const auto& [name, node] : last.nodes_by_name) {
    const auto earlier = first.nodes_by_name.find(name);
    // The CPU time of a node that restarted begins again at 0.
    const bool has_baseline =
        earlier != first.nodes_by_name.end() && earlier->second.cpu_seconds <= node.cpu_seconds;
    const double cpu_seconds = node.cpu_seconds - (has_baseline ? earlier->second.cpu_seconds : 0);
    for (const std::string& role : {node.role, std::string("total")}) {
      (*report.mutable_server_cpu_us_per_search())[role] += 1e6 * cpu_seconds / search_count;
      (*report.mutable_server_cores())[role] += cpu_seconds / report.duration_s();
    }
  }
}

std::vector<CatalogWrite> list_unresolved_writes(const StateFile& state_file) {
  std::vector<CatalogWrite> writes;
  for (const auto& [write, outcome] : state_file.get_writes()) {
    if (outcome == kOutcomeUnknown) writes.push_back(write);
  }
  return writes;
}

}  // namespace

Result<TrialResult> run_trial(BenchContext& context, WorkerPool& workers,
                              const BenchOptions& options,
                              const std::atomic<bool>& is_interrupted) {
  ASSIGN_OR_RETURN(const ClusterStatus initial_status, context.api.get_status());
  WriteDriver write_driver(context);
  BenchOptions share = options;
  share.search_rate /= 1 + workers.get_worker_count();
  SearchGroup searches(context, share, initial_status.watermark);
  RETURN_IF_ERROR(workers.prepare_trial(share, initial_status.watermark));
  RETURN_IF_ERROR(workers.start_searches());
  const TrialSchedule schedule = make_schedule(options);
  write_driver.start_writes(options, schedule);
  searches.start_searches(schedule);
  // Fault injection scripts wait for this message, so it must follow the connection setup.
  spdlog::info("running search_rate={:.0f} duration_s={}", options.search_rate, options.duration_s);

  TrialResult result;
  pb::LoadReport& report = result.report;
  sleep_until(schedule.measurement_time, is_interrupted);
  report.set_started_at_unix_s(get_wall_time_ms() / 1000.0);
  const Result<ClusterStatus> first_status = context.api.get_status(kStatusInterval);
  const auto handoff_delay = convert_seconds(kHandoffStartShare * options.duration_s);
  if (options.handoff_image_count > 0 &&
      sleep_until(schedule.measurement_time + handoff_delay, is_interrupted)) {
    run_handoff(context.api, options.handoff_image_count, schedule.end_time, is_interrupted,
                report);
  }
  sleep_until(schedule.end_time, is_interrupted);

  const Clock::time_point end_time = std::min(Clock::now(), schedule.end_time);
  write_driver.stop_writes(end_time);
  searches.stop_searches(end_time);
  const Status stop_status = workers.stop_searches();
  const Result<ClusterStatus> last_status = context.api.get_status(kStatusInterval);
  result.searches = searches.collect_results();
  ASSIGN_OR_RETURN(*report.mutable_writes(), write_driver.collect_report());
  RETURN_IF_ERROR(stop_status);

  const std::vector<CatalogWrite> unresolved_writes = list_unresolved_writes(context.state_file);
  context.checker.report_violations(unresolved_writes, report);
  RETURN_IF_ERROR(workers.collect_results(unresolved_writes, result.searches, report));
  result.searches.fill_report(report);
  report.set_search_rate(options.search_rate);
  report.set_duration_s(std::max(0.0, convert_to_ms(end_time - schedule.measurement_time) / 1000));
  const double complete_count = count_complete_searches(report);
  if (complete_count == 0) return result;
  report.set_complete_searches_per_second(complete_count / report.duration_s());
  if (first_status.ok() && last_status.ok()) {
    report_server_cpu(*first_status, *last_status, complete_count, report);
  }
  return result;
}

}  // namespace kestrel::load
