#include "roles/search_node/cpu_budget.h"

#include <algorithm>
#include <utility>

namespace kestrel::search_node {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kAveragingTime{0.2};
// With this, an occasional expensive search completes under load.
constexpr Seconds kMaxBackgroundCredit{0.25};
// A time slice lasts longer only if the kernel preempts it, which must not cause a long pause.
constexpr Seconds kMaxBackgroundDebt{0.0005};
// Well below the period of a CPU quota.
constexpr Seconds kMaxThreadCredit{0.02};
// At this load a thread is no longer idle, and background reads get only kMinShare of it. It is low
// because a search needs idle capacity on all of its nodes, or the work of each is wasted.
constexpr double kMaxIdleLoad = 0.1;
constexpr double kMinShare = 0.02;
// An expensive search is rare if the thread has had no other one for this long.
constexpr std::chrono::seconds kRareSearchInterval{1};
// The rest of a CPU quota is left for sockets, the log and bursts.
constexpr double kUsableQuotaShare = 0.9;
// What a thread that yields keeps of a core that another process would use entirely. It pauses four
// times as long as it has waited for the core.
constexpr double kMinYieldingShare = 0.2;
constexpr double kYieldingFactor = 1 / kMinYieldingShare - 1;
// The thread's share changes by at most this much per second, so that a machine that is saturated
// only for moments, as it is near its capacity, loses no time to pauses.
constexpr double kYieldingShareRate = 0.8;
// With more idle time than this, run-queue delay comes from bursts, and a pause helps no process.
constexpr double kSaturatedIdleShare = 0.05;
// While a builder gets more than this, it is the process that a pause would help.
constexpr double kMaxLowPriorityShare = 0.25;

}  // namespace

CpuBudget::CpuBudget(const Options& options)
    : capacity_(std::min(1.0, kUsableQuotaShare * options.quota_share)),
      yields_cpu_(options.yields_cpu),
      has_quota_(options.quota_share < 1),
      background_credit_(kMaxBackgroundCredit),
      thread_credit_(kMaxThreadCredit) {}

void CpuBudget::advance_time(Clock::time_point now) {
  const Seconds elapsed = now - std::exchange(updated_at_, now);
  const double decay = std::exp(-elapsed / kAveragingTime);
  foreground_load_ *= decay;
  ordinary_load_ *= decay;
  delay_load_ *= decay;
  background_credit_ =
      std::min(kMaxBackgroundCredit, background_credit_ + get_background_share() * elapsed);
  const double share_change = (is_yielding_ ? -1 : 1) * kYieldingShareRate * elapsed.count();
  min_yielding_share_ = std::clamp(min_yielding_share_ + share_change, kMinYieldingShare, 1.0);
  const double yielding_share =
      is_yielding_ ? std::max(min_yielding_share_, 1 - kYieldingFactor * delay_load_) : 1;
  thread_credit_ =
      std::min(kMaxThreadCredit, thread_credit_ + std::min(capacity_, yielding_share) * elapsed);
}

void CpuBudget::charge_foreground_time(Clock::duration duration) {
  foreground_load_ += duration / kAveragingTime;
}

void CpuBudget::charge_background_time(Clock::duration duration) {
  background_credit_ = std::max<Seconds>(-kMaxBackgroundDebt, background_credit_ - duration);
}

void CpuBudget::add_ordinary_time(Clock::duration duration) {
  ordinary_load_ += duration / kAveragingTime;
}

void CpuBudget::add_thread_times(Clock::duration cpu_time, Clock::duration run_queue_delay) {
  delay_load_ += run_queue_delay / kAveragingTime;
  if (has_quota_ || is_yielding_) thread_credit_ -= cpu_time;
}

void CpuBudget::set_machine_load(const MachineLoad& load) {
  is_yielding_ = yields_cpu_ && load.idle_share < kSaturatedIdleShare &&
                 load.low_priority_share < kMaxLowPriorityShare;
}

Clock::duration CpuBudget::predict_background_duration(Clock::duration cpu_time) const {
  return std::chrono::duration_cast<Clock::duration>(
      std::max<Seconds>((cpu_time - background_credit_) / get_background_share(),
                        cpu_time / std::max(kMinShare, 1 - foreground_load_)));
}

bool CpuBudget::admit_expensive_search(Clock::duration cpu_time, Clock::duration timeout) {
  const bool is_rare =
      updated_at_ >= std::exchange(next_rare_search_at_, updated_at_ + kRareSearchInterval);
  return is_rare || ordinary_load_ + delay_load_ < kMaxIdleLoad || cpu_time < kMinShare * timeout;
}

double CpuBudget::get_background_share() const {
  const double idleness = 1 - (ordinary_load_ + delay_load_) / kMaxIdleLoad;
  return std::max(kMinShare, capacity_ * idleness - foreground_load_);
}

}  // namespace kestrel::search_node
