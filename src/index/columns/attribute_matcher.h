// A search's attribute conditions, compiled for the columns of one store and one read position.
#pragma once

#include <utility>

#include "index/columns/attribute_store.h"
#include "index/columns/flag_matcher.h"
#include "index/columns/integer_matcher.h"

namespace kestrel::columns {

// Borrows its arguments. Not thread-safe.
class AttributeMatcher {
 public:
  // A null `store` has no values.
  AttributeMatcher(const AttributeStore* store, std::span<const Condition> conditions,
                   LogPosition read_position);

  bool matches_row(std::uint32_t row_index) const {
    if (row_index >= row_count_) return matches_unset_;
    const std::uint32_t run_index = store_->get_runs().find_run(row_index);
    if (std::exchange(last_run_index_, run_index) != run_index)
      does_last_run_match_ = matches_run(run_index);
    return does_last_run_match_;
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
  bool matches_run(std::uint32_t run_index) const;
  // Like IntegerMatcher::filter_runs, for all conditions at the read position.
  void filter_runs(std::size_t first_word, std::span<std::uint64_t> masks) const;
  // Returns the result for the values that a later change of the run has replaced, if any.
  std::optional<bool> match_replaced_values(std::uint32_t run_index) const;

  const AttributeStore* store_;
  std::span<const Condition> conditions_;
  LogPosition read_position_;
  std::uint32_t row_count_;  // Later rows have no values at read_position_.
  bool matches_unset_;
  // The photos of a product are tested in turn.
  mutable std::uint32_t last_run_index_ = UINT32_MAX;
  mutable bool does_last_run_match_ = false;
  FlagMatcher flags_;
  std::vector<IntegerMatcher> integer_matchers_;  // The cheapest first.
  std::vector<Plane> line_planes_;  // One for each cache line that a test of a run may read.
};

}  // namespace kestrel::columns
