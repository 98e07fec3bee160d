#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/types.h"

namespace kestrel::gateway {

// The search nodes that have answered no event loop's probes for 3 s. Thread-safe.
class ReachabilityTable {
 public:
  void start_probe(const std::string& node_name, Clock::time_point now, Deadline deadline);
  void finish_probe(const std::string& node_name, bool has_response, Clock::time_point now);
  std::vector<std::string> list_unreachable_nodes(Clock::time_point now);

 private:
  struct Silence {
    Clock::time_point start_time;
    Deadline expiry;  // Unless another probe follows.
  };

  Mutex mutex_;
  std::map<std::string, Silence> silences_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace kestrel::gateway
