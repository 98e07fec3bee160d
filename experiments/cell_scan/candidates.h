// Unordered sets of estimated distances, which are partitioned by thresholds instead of sorted.
#pragma once

#include <cstdint>
#include <limits>
#include <vector>

namespace kestrel::cell_scan {

inline constexpr float kInfinity = std::numeric_limits<float>::infinity();

// The first `count` elements of both vectors are valid. Distances are squared.
struct Candidates {
  // Makes room for `added_count` more, and for the unused lanes of a last vector store.
  void reserve_more(std::size_t added_count);
  void add_candidate(float distance, std::uint32_t index);

  // Replaces `taken` with the candidates below `threshold`, and drops those from `max_distance` on.
  void take_below(float threshold, float max_distance, Candidates& taken);
  // The same for about the `taken_count` nearest.
  void take_nearest(std::size_t taken_count, float max_distance, Candidates& taken);

  std::vector<float> distances;
  std::vector<std::uint32_t> indexes;
  std::size_t count = 0;
};

}  // namespace kestrel::cell_scan
