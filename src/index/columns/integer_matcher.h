// A condition on an integer column, which tests 64 runs at a time.
#pragma once

#include <absl/container/inlined_vector.h>

#include "index/columns/column.h"
#include "index/columns/condition.h"

namespace kestrel::columns {

// Borrows its arguments. The const methods are thread-safe.
class IntegerMatcher {
 public:
  static constexpr std::size_t kMaxBatchWordCount = 128;

  // `column` must hold integers, and have had a value.
  IntegerMatcher(const Column& column, const Condition& condition);

  // Removes the runs that fail from `masks`, where masks[i] has a bit for each run of the word
  // first_word + i. Takes at most kMaxBatchWordCount masks.
  void filter_runs(std::size_t first_word, std::span<std::uint64_t> masks) const;

  bool matches_run(std::uint32_t run_index) const;

  // One plane for each cache line that the test of a run may read.
  void append_line_planes(std::vector<Plane>& planes) const;
  std::uint64_t estimate_word_ns() const;

 private:
  // Inclusive bounds on the magnitudes of the values with one sign.
  struct MagnitudeRange {
    std::uint32_t min;
    std::uint32_t max;
    bool is_negative;
  };

  void add_range(std::int32_t min, std::int32_t max);
  // Sets `masks` to the runs whose magnitude is at least `bound`.
  void select_at_least(std::uint64_t bound, std::size_t first_word,
                       std::span<std::uint64_t> masks) const;
  // Requires that the run's value is set.
  std::int32_t load_value(std::size_t word_index, unsigned slot) const;
  std::uint64_t load_negative_runs(std::size_t word_index) const {
    return is_negative_.words != nullptr ? is_negative_.load_word(word_index) : 0;
  }

  const Condition* condition_;
  Plane is_set_;
  Plane is_negative_;
  std::size_t bit_count_;                          // Of the magnitudes.
  absl::InlinedVector<Word*, 8> lines_;            // Of each 4 planes, the lowest bits first.
  absl::InlinedVector<MagnitudeRange, 2> ranges_;  // A matching value lies in one of them.
  bool are_ranges_exact_ = true;                   // Otherwise other values lie in them too.
};

}  // namespace kestrel::columns
