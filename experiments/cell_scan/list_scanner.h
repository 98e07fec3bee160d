// Estimates a query's distances to the points of CodedLists, 16 at a time, with byte shuffles.
#pragma once

#include "cell_scan/candidates.h"
#include "cell_scan/coded_lists.h"

namespace kestrel::cell_scan {

// For one thread. Borrows `lists`.
class ListScanner {
 public:
  explicit ListScanner(const CodedLists& lists) : lists_(lists) {}

  void set_query(const Vector& query);
  // `parents` holds list indexes, with the distances of their parents. Appends the slots whose
  // estimate is below `max_distance` to `output`.
  void scan_lists(const Candidates& parents, float max_distance, Candidates& output);
  // Replaces each slot with the index of its point.
  void resolve_slots(Candidates& slots) const;

  std::uint64_t get_code_count() const { return code_count_; }

 private:
  struct BlockTask {
    std::uint32_t block_index;
    std::uint32_t slot_count;
    float base_distance;
  };

  template <std::size_t kSubspaceCount>
  void scan_blocks(float max_distance, Candidates& output) const;

  const CodedLists& lists_;
  // -2 * query . codeword, in units of step_ above the minimum of its subspace.
  std::array<std::array<std::uint8_t, kCodewordCount>, kDimension> tables_{};
  float step_ = 0;
  float offset_ = 0;
  std::vector<BlockTask> tasks_;
  std::uint64_t code_count_ = 0;
};

}  // namespace kestrel::cell_scan
