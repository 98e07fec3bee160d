#include "io/rpc/descriptor_limit.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <atomic>

#include "base/types.h"

namespace kestrel::rpc {
namespace {

constexpr auto kShortageDuration = std::chrono::seconds(10);
constexpr auto kWarningInterval = std::chrono::seconds(30);

std::atomic<Deadline> shortage_end_time;
std::atomic<Deadline> next_warning_time;

}  // namespace

std::size_t get_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

bool is_reserved_descriptor(const Descriptor& descriptor) {
  return std::cmp_greater_equal(descriptor.get_value(), get_descriptor_limit() / 4 * 3);
}

void record_descriptor_shortage() {
  const Clock::time_point now = Clock::now();
  shortage_end_time = now + kShortageDuration;
  if (now < next_warning_time.load()) return;
  next_warning_time = now + kWarningInterval;
  spdlog::warn("refusing connections because RLIMIT_NOFILE={} is too low", get_descriptor_limit());
}

bool has_descriptor_shortage() {
  const Descriptor lowest_free(::eventfd(0, EFD_CLOEXEC));
  return !lowest_free.is_open() || is_reserved_descriptor(lowest_free) ||
         Clock::now() < shortage_end_time.load();
}

}  // namespace kestrel::rpc
