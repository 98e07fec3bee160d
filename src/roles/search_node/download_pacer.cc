#include "roles/search_node/download_pacer.h"

#include <thread>

namespace kestrel::search_node {
namespace {

constexpr auto kWindow = std::chrono::seconds(1);
// Above what the recall monitor sends to an idle node.
constexpr std::uint64_t kMinBusySearchesPerWindow = 50;
constexpr auto kBusyPeriod = std::chrono::seconds(5);
// A reply arrives at the link's full rate, and searches queue behind it.
constexpr std::uint64_t kRequestBytes = 1 << 20;

}  // namespace

void DownloadPacer::record_search_count(std::uint64_t search_count, Clock::time_point now) {
  const MutexLock lock(mutex_);
  if (now < window_start_time_ + kWindow) return;
  if (search_count >= window_search_count_ + kMinBusySearchesPerWindow) {
    busy_end_time_ = now + kBusyPeriod;
  }
  window_search_count_ = search_count;
  window_start_time_ = now;
}

bool DownloadPacer::is_busy(Clock::time_point now) {
  const MutexLock lock(mutex_);
  return now < busy_end_time_;
}

void DownloadPacer::set_urgent_keys(absl::flat_hash_set<std::string> keys) {
  const MutexLock lock(mutex_);
  urgent_keys_ = std::move(keys);
}

bool DownloadPacer::is_urgent(const std::string& key) {
  const MutexLock lock(mutex_);
  return urgent_keys_.contains(key);
}

Clock::time_point DownloadPacer::reserve_bytes(std::uint64_t size_bytes, Clock::time_point now) {
  if (!is_busy(now)) return now;
  const MutexLock lock(mutex_);
  const Clock::time_point start_time = std::max(now, next_start_time_);
  next_start_time_ = start_time + std::chrono::duration_cast<Clock::duration>(
                                      std::chrono::duration<double>(size_bytes / kBytesPerSecond));
  return start_time;
}

Result<std::string> DownloadPacer::read_range(const store::RangeReader& source,
                                              const std::string& key, std::uint64_t offset,
                                              std::uint64_t size_bytes) {
  if (!is_busy(Clock::now()) || is_urgent(key)) return source(offset, size_bytes);
  std::string bytes;
  bytes.reserve(size_bytes);
  for (std::uint64_t begin = 0; begin < size_bytes; begin += kRequestBytes) {
    const std::uint64_t request_bytes = std::min(kRequestBytes, size_bytes - begin);
    std::this_thread::sleep_until(reserve_bytes(request_bytes, Clock::now()));
    ASSIGN_OR_RETURN(const std::string part, source(offset + begin, request_bytes));
    bytes += part;
  }
  return bytes;
}

}  // namespace kestrel::search_node
