#include "cluster/log_client/heartbeat_reporter.h"

#include <unistd.h>

#include <ctime>
#include <fstream>
#include <random>

namespace kestrel::log_client {
namespace {

std::uint64_t make_incarnation() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

std::uint64_t get_resident_bytes() {
  std::uint64_t virtual_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return resident_page_count * ::sysconf(_SC_PAGESIZE);
}

}  // namespace

HeartbeatReporter::HeartbeatReporter(LogClient& client, config::NodeConfig node,
                                     StatusFiller fill_status)
    : client_(client),
      node_(std::move(node)),
      fill_status_(std::move(fill_status)),
      incarnation_(make_incarnation()),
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

pb::NodeStatus HeartbeatReporter::collect_status() const {
  pb::NodeStatus status;
  status.set_name(node_.name);
  status.set_role(std::string(config::get_role_name(node_.role)));
  status.set_address(node_.address);
  status.set_machine(node_.machine);
  status.set_incarnation(incarnation_);
  status.set_memory_capacity_bytes(node_.settings.node_memory_mb << 20);
  status.set_resident_bytes(get_resident_bytes());
  std::error_code error;
  const auto space = std::filesystem::space(node_.data_directory, error);
  status.set_disk_free_bytes(error ? 0 : space.available);
  status.set_cpu_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  fill_status_(status);
  return status;
}

}  // namespace kestrel::log_client
