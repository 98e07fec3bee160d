// A search's attribute conditions, compiled for the columns of one store and one read position.
#pragma once

#include "index/columns/attribute_store.h"
#include "index/columns/condition.h"

namespace kestrel::columns {

// Borrows its arguments. The const methods are thread-safe.
class AttributeMatcher {
 public:
  // A null `store` has no values.
  AttributeMatcher(const AttributeStore* store, std::span<const Condition> conditions,
                   LogPosition read_position);

  bool matches_row(std::uint32_t row_index) const {
    if (row_index >= row_count_) return matches_unset_;
    const std::uint32_t run_index = store_->get_runs().find_run(row_index);
    return select_runs(run_index / kRunsPerWord, std::uint64_t{1} << run_index % kRunsPerWord) != 0;
  }
  // matches_row has two dependent stages of cache misses. Call these in turn, some time apart.
  void prefetch_run_index(std::uint32_t row_index) const {
    if (row_index < row_count_) store_->get_runs().prefetch_row(row_index);
  }
  void prefetch_values(std::uint32_t row_index) const;

  // Returns the share of `rows` that match, from a sample of at most 16,384 runs. Never 0.
  float estimate_share(RowRange rows) const;
  // Appends those of `rows` that match, in ascending order.
  void append_rows(RowRange rows, std::vector<std::uint32_t>& row_indexes) const;
  // The time that append_rows takes to test `rows`, without that for its result.
  std::uint64_t estimate_scan_ns(RowRange rows) const;

 private:
  struct TagTest {
    std::vector<Plane> any_planes;  // Empty if the test needs none.
    std::vector<Plane> required_planes;
    std::vector<Plane> excluded_planes;
  };

  // Inclusive bounds on the magnitudes of the values with one sign.
  struct MagnitudeRange {
    std::uint32_t min;
    std::uint32_t max;
    bool is_negative;
  };

  struct NumberTest {
    Plane is_set;
    Plane is_negative;
    std::vector<Plane> magnitude_planes;   // The lowest bit first.
    std::vector<MagnitudeRange> ranges;    // The value must lie in one of them,
    std::span<const std::int32_t> values;  // and be among these, unless there are none.
  };

  // Both return false if no run can pass.
  bool add_tag_test(const Condition& condition, const Column* column);
  bool add_number_test(const Condition& condition, const Column* column);
  // These return those of `runs`, a mask of the word's 64 runs, that pass.
  std::uint64_t select_runs(std::size_t word_index, std::uint64_t runs) const;
  std::uint64_t test_columns(std::size_t word_index, std::uint64_t runs) const;
  static std::uint64_t test_number(const NumberTest& test, std::size_t word_index,
                                   std::uint64_t runs);

  const AttributeStore* store_;
  std::span<const Condition> conditions_;
  LogPosition read_position_;
  std::uint32_t row_count_;  // Later rows have no values at read_position_.
  bool matches_unset_;
  bool may_columns_match_ = true;
  std::vector<TagTest> tag_tests_;
  std::vector<NumberTest> number_tests_;  // The narrowest first.
  std::vector<Plane> line_planes_;        // One for each cache line that a test of a run may read.
};

}  // namespace kestrel::columns
