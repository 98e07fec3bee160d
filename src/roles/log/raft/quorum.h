#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <string>

#include "cluster/proto/raft.pb.h"

namespace kestrel::raft {

// Returns the highest value that get_value(name) reaches for a majority of the voters.
template <typename Function>
auto get_majority_value(const wire::Configuration& configuration, Function get_value) {
  using Value = decltype(get_value(std::string()));
  absl::InlinedVector<Value, 8> values;
  for (const wire::Member& member : configuration.members()) {
    if (member.is_voter()) values.push_back(get_value(member.name()));
  }
  if (values.empty()) return Value();
  const auto median = values.begin() + values.size() / 2;
  std::nth_element(values.begin(), median, values.end(), std::greater<>());
  return *median;
}

}  // namespace kestrel::raft
