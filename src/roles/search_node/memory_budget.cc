#include "roles/search_node/memory_budget.h"

#include <algorithm>

#include "index/common/row_costs.h"

namespace kestrel::search_node {
namespace {

constexpr int kMarginCount = 4;
constexpr auto kPeakWindow = std::chrono::minutes(5);
constexpr auto kMinPeakDuration = std::chrono::seconds(30);

}  // namespace

std::uint64_t compute_buffer_limit_bytes(std::uint64_t process_limit_bytes) {
  return process_limit_bytes / 32 + std::min<std::uint64_t>(process_limit_bytes / 32, 8 << 20);
}

void MemoryBudget::add_sample(Clock::time_point now, std::uint64_t resident_bytes,
                              std::uint64_t index_bytes, bool is_estimate) {
  overhead_bytes_ = std::max(resident_bytes - std::min(resident_bytes, index_bytes),
                             is_estimate ? overhead_bytes_ : 0);
  if (now >= window_end_time_) {
    peak_overhead_bytes_ = {0, peak_overhead_bytes_[0]};
    window_end_time_ = now + kPeakWindow;
  }
  if (recent_samples_.empty() || now - recent_samples_.back().time >= std::chrono::seconds(1))
    recent_samples_.push_back({now, overhead_bytes_});
  Sample& newest = recent_samples_.back();
  newest.overhead_bytes = std::min(newest.overhead_bytes, overhead_bytes_);
  while (recent_samples_.size() > 1 && now - recent_samples_[1].time >= kMinPeakDuration)
    recent_samples_.pop_front();
  peak_overhead_bytes_[0] =
      std::max(peak_overhead_bytes_[0],
               std::ranges::min(recent_samples_, {}, &Sample::overhead_bytes).overhead_bytes);
}

std::uint64_t MemoryBudget::get_index_limit_bytes(int margin_count) const {
  return compute_limit_bytes(overhead_bytes_) + margin_count * get_margin_bytes();
}

std::uint64_t MemoryBudget::get_reserved_bytes() const {
  return std::ranges::max(peak_overhead_bytes_) + kMarginCount * get_margin_bytes();
}

std::uint64_t MemoryBudget::get_staging_limit_bytes() const {
  return compute_limit_bytes(std::max(std::ranges::max(peak_overhead_bytes_), overhead_bytes_));
}

std::uint64_t MemoryBudget::get_burst_bytes() const {
  return compute_limit_bytes(std::ranges::max(peak_overhead_bytes_)) - get_staging_limit_bytes();
}

std::uint64_t MemoryBudget::compute_limit_bytes(std::uint64_t overhead_bytes) const {
  return std::min<std::uint64_t>(
      pool_limit_bytes_,
      index::compute_index_memory_limit(process_limit_bytes_,
                                        overhead_bytes + kMarginCount * get_margin_bytes()));
}

// 9 MB of 256 MB and 136 MB of 32 GB. The fixed part holds two seconds of the fastest uploads.
std::uint64_t MemoryBudget::get_margin_bytes() const {
  const std::uint64_t limit_bytes = std::min(process_limit_bytes_, pool_limit_bytes_);
  return limit_bytes / 256 + std::min<std::uint64_t>(limit_bytes / 32, 8 << 20);
}

}  // namespace kestrel::search_node
