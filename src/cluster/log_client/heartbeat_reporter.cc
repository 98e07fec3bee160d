#include "cluster/log_client/heartbeat_reporter.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <ctime>
#include <random>

#include "base/resident_memory.h"
#include "base/version.h"
#include "io/rpc/descriptor_limit.h"

namespace kestrel::log_client {
namespace {

std::uint64_t make_incarnation() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

}  // namespace

HeartbeatReporter::HeartbeatReporter(LogClient& client, config::NodeContext context,
                                     StatusFiller fill_status)
    : client_(client),
      context_(std::move(context)),
      fill_status_(std::move(fill_status)),
      incarnation_(make_incarnation()),
      probe_thread_([this](const std::stop_token& stop_token) { probe_outputs(stop_token); }),
      thread_([this](const std::stop_token& stop_token) { send_heartbeats(stop_token); }) {}

void HeartbeatReporter::request_heartbeat() {
  const std::lock_guard lock(mutex_);
  is_heartbeat_requested_ = true;
  condition_.notify_one();
}

void HeartbeatReporter::send_heartbeats(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    client_.send_heartbeat(collect_status(), make_deadline(2 * kHeartbeatInterval));
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, stop_token, kHeartbeatInterval,
                        [this] { return is_heartbeat_requested_; });
    is_heartbeat_requested_ = false;
  }
}

// Blocks whenever the node's other threads would block in a write. Errors do not block.
void HeartbeatReporter::probe_outputs(const std::stop_token& stop_token) {
  constexpr auto kProbeInterval = std::chrono::seconds(1);
  std::mutex mutex;
  std::condition_variable_any stop_condition;
  for (std::unique_lock lock(mutex); !stop_token.stop_requested();) {
    probed_output_ = "disk";
    ::utimensat(AT_FDCWD, context_.node.data_directory.c_str(), nullptr, 0);
    probed_output_ = "standard error output";
    spdlog::default_logger()->flush();
    probe_timer_.record_progress();
    stop_condition.wait_for(lock, stop_token, kProbeInterval, [] { return false; });
  }
}

pb::NodeStatus HeartbeatReporter::collect_status() const {
  pb::NodeStatus status;
  status.set_name(context_.node.name);
  status.set_role(std::string(config::get_role_name(context_.node.role)));
  status.set_address(context_.node.address);
  status.set_machine(context_.node.machine);
  status.set_zone(context_.node.settings.node_zone);
  status.set_incarnation(incarnation_);
  status.set_thread_count(context_.node.settings.node_threads);
  status.set_memory_capacity_bytes(context_.node.settings.node_memory_mb << 20);
  status.set_resident_bytes(measure_resident_bytes());
  std::error_code error;
  const auto space = std::filesystem::space(context_.node.data_directory, error);
  status.set_disk_free_bytes(error ? 0 : space.available);
  status.set_disk_size_bytes(error ? 0 : space.capacity);
  struct stat directory = {};
  if (::stat(context_.node.data_directory.c_str(), &directory) == 0) {
    status.set_disk_id(directory.st_dev);
  }
  status.set_shares_memory(context_.node.shares_memory);
  status.set_cpu_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  status.set_version(std::string(get_version()));
  if (context_.store) status.set_store_error(context_.store->get_current_error());
  fill_status_(status);
  if (probe_timer_.is_stalled()) status.set_stalled_component(probed_output_.load());
  if (rpc::has_descriptor_shortage())
    status.set_exhausted_descriptor_limit(rpc::get_descriptor_limit());
  // The readiness expires, because this thread can block too.
  const bool is_ready =
      status.is_ready() && !status.is_draining() && status.stalled_component().empty();
  *context_.readiness_deadline = is_ready ? Clock::now() + kStallTimeout : Clock::time_point();
  return status;
}

}  // namespace kestrel::log_client
