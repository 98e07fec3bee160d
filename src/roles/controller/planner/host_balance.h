// Measures how evenly one tier's bytes and searches are spread over its hosts. Not thread-safe.
//
// The imbalance is a sum over hosts of squares: bytes per memory, and searches per thread. A move
// is due only if it lowers that sum by a margin, so rebalancing ends unless sizes or shares change.
#pragma once

#include <vector>

namespace kestrel::planner {

// Of one replica, or of all on a host.
struct Load {
  double byte_count = 0;
  double search_share = 0;
};

class HostBalance {
 public:
  // Hosts are numbered in the order of these calls.
  void add_host(double memory_bytes, double thread_count);
  // Call it once for each partition, with the bytes of all the replicas that it should have.
  void expect_bytes(double byte_count) { total_byte_count_ += byte_count; }

  void add_load(int host, const Load& load);
  void remove_load(int host, const Load& load);

  // How much the imbalance grows if `host` gets `load`.
  double compute_cost(int host, const Load& load) const;
  // How much it shrinks if `host` loses it.
  double compute_saving(int host, const Load& load) const;
  // Costs that differ by less than this count as equal.
  double compute_margin(int host, const Load& load) const;
  // True if moving `load` lowers the imbalance by the margin.
  bool is_move_useful(int source, int target, const Load& load) const;
  // True if the host has more searches than gateways can direct to other replicas.
  bool is_overloaded(int host) const;

 private:
  struct Host {
    double memory_bytes;
    double thread_count;
    Load load;
  };

  // The slope of the imbalance for `load`, where `host` has `offset` times `load` more than now.
  double compute_slope(int host, const Load& load, double offset) const;

  std::vector<Host> hosts_;
  double total_memory_bytes_ = 0;
  double total_thread_count_ = 0;
  double total_byte_count_ = 1;
};

}  // namespace kestrel::planner
