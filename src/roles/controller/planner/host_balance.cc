#include "roles/controller/planner/host_balance.h"

#include <algorithm>

namespace kestrel::planner {
namespace {

// Searches count more than bytes, which also have a hard limit.
constexpr double kSearchWeight = 6;
// A move must leave the target this fraction of the partition below the source's former bytes,
constexpr double kByteMargin = 0.25;
// and this fraction of the mean load below its searches. Gateways even out smaller differences.
constexpr double kSearchMargin = 0.1;
constexpr double kOverloadedSearchLevel = 1.25;

}  // namespace

void HostBalance::add_host(double memory_bytes, double thread_count) {
  const Host& host =
      hosts_.emplace_back(Host{std::max(memory_bytes, 1.0), std::max(thread_count, 1.0), {}});
  total_memory_bytes_ += host.memory_bytes;
  total_thread_count_ += host.thread_count;
}

void HostBalance::add_load(int host, const Load& load) {
  hosts_[host].load.byte_count += load.byte_count;
  hosts_[host].load.search_share += load.search_share;
}

void HostBalance::remove_load(int host, const Load& load) {
  add_load(host, {-load.byte_count, -load.search_share});
}

double HostBalance::compute_slope(int host, const Load& load, double offset) const {
  const Host& entry = hosts_[host];
  // Both levels are 1 on every host of a balanced tier.
  const double byte_level = (entry.load.byte_count + offset * load.byte_count) / total_byte_count_ *
                            total_memory_bytes_ / entry.memory_bytes;
  const double search_level = (entry.load.search_share + offset * load.search_share) *
                              total_thread_count_ / entry.thread_count;
  return load.byte_count / total_byte_count_ * byte_level +
         kSearchWeight * load.search_share * search_level;
}

double HostBalance::compute_cost(int host, const Load& load) const {
  return compute_slope(host, load, 0.5);
}

double HostBalance::compute_saving(int host, const Load& load) const {
  return compute_slope(host, load, -0.5);
}

double HostBalance::compute_margin(int host, const Load& load) const {
  const double byte_share = load.byte_count / total_byte_count_;
  return kByteMargin * byte_share * byte_share * total_memory_bytes_ / hosts_[host].memory_bytes +
         kSearchMargin * kSearchWeight * load.search_share;
}

bool HostBalance::is_move_useful(int source, int target, const Load& load) const {
  return compute_cost(target, load) + compute_margin(target, load) < compute_saving(source, load);
}

bool HostBalance::is_overloaded(int host) const {
  return hosts_[host].load.search_share * total_thread_count_ >
         kOverloadedSearchLevel * hosts_[host].thread_count;
}

}  // namespace kestrel::planner
