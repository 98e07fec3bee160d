// The conditions on tags and booleans of one search, which test 64 elements of their columns at a
// time.
#pragma once

#include "index/columns/column.h"
#include "index/columns/condition.h"

namespace kestrel::columns {

// Borrows the columns. The const methods are thread-safe.
class FlagMatcher {
 public:
  // `column` is null if no element has had the attribute. No element passes a condition that its
  // column's kind does not suit, or one on integers.
  void add_condition(const Condition& condition, const Column* column);

  // True if every element passes.
  bool is_empty() const { return !has_conditions_; }
  // Returns the elements of a word that pass.
  std::uint64_t test_word(std::size_t word_index) const {
    std::uint64_t bits = may_match_ ? UINT64_MAX : 0;
    for (const Plane& plane : required_planes_) bits &= plane.load_word(word_index);
    for (const Plane& plane : excluded_planes_) bits &= ~plane.load_word(word_index);
    for (const std::vector<Plane>& planes : alternative_planes_) {
      std::uint64_t any_bits = 0;
      for (const Plane& plane : planes) any_bits |= plane.load_word(word_index);
      bits &= any_bits;
    }
    return bits;
  }
  std::vector<Plane> list_planes() const;

 private:
  // These two return false if no element can pass.
  bool add_tag_test(const Condition& condition, const Column* column);
  bool add_boolean_test(const Condition& condition, const Column* column);

  bool has_conditions_ = false;
  bool may_match_ = true;
  std::vector<Plane> required_planes_;
  std::vector<Plane> excluded_planes_;
  std::vector<std::vector<Plane>> alternative_planes_;  // An element needs one of each list.
};

}  // namespace kestrel::columns
