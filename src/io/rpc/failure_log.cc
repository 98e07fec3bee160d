#include "io/rpc/failure_log.h"

#include <spdlog/spdlog.h>

#include <map>
#include <mutex>
#include <string>

#include "base/types.h"

namespace kestrel::rpc {

void log_repeated_warning(const std::string& message) {
  constexpr std::chrono::seconds kRepeatInterval(30);
  constexpr std::size_t kMaxMessageCount = 1000;
  static std::mutex mutex;
  // Never destroyed, because event loops may still run during exit.
  static auto& expiry_times = *new std::map<std::string, Deadline>();

  {
    const std::lock_guard lock(mutex);
    const Deadline now = Clock::now();
    const auto entry = expiry_times.find(message);
    if (entry != expiry_times.end() && now < entry->second) return;
    std::erase_if(expiry_times, [now](const auto& other) { return now >= other.second; });
    if (expiry_times.size() >= kMaxMessageCount) return;
    expiry_times[message] = now + kRepeatInterval;
  }
  spdlog::warn("{}", message);
}

void log_unreachable_peer(std::string_view address, std::string_view reason) {
  log_repeated_warning(fmt::format("cannot reach address={}: {}", address, reason));
}

}  // namespace kestrel::rpc
