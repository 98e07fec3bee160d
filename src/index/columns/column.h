// One attribute's value for each run, as bit planes, so that one operation tests 64 runs. A plane
// takes memory only once a bit of it is set: a column is as wide as its values need.
//
// A set has one plane for each tag. A number has the planes below, where the magnitude of a
// negative value is its bitwise complement. Four planes of an integer's magnitude share cache
// lines, so that a test of one run reads few of them.
//
// One writer at a time calls the non-const methods. Any threads call the const ones meanwhile, and
// may read a mix of old and new bits of a run that is being changed.
#pragma once

#include <array>
#include <vector>

#include "base/attribute_values.h"
#include "index/columns/word_array.h"

namespace kestrel::columns {

inline constexpr std::size_t kIsSetPlane = 0;
inline constexpr std::size_t kIsNegativePlane = 1;
inline constexpr std::size_t kFirstMagnitudePlane = 2;  // The lowest bit.
inline constexpr std::size_t kMaxPlaneCount = kTagWordCount * kTagsPerWord;
inline constexpr std::uint32_t kPlanesPerLine = 4;

// Returns 0 for a kind that no column has.
std::size_t get_max_plane_count(AttributeKind kind);

class Column {
 public:
  Column(AttributeKind kind, std::uint32_t max_run_count)
      : kind_(kind), max_word_count_(count_words(max_run_count) + 1) {}

  // `words` are those of this attribute, and empty to unset it.
  void store_value(std::uint32_t run_index, AttributeSpan words);
  // A faster store_value, for a run whose value is unset or equal.
  void add_value(std::uint32_t run_index, AttributeSpan words);
  // Returns the plane, and allocates it if necessary. Requires index < get_max_plane_count.
  Plane create_plane(std::size_t index);

  AttributeKind get_kind() const { return kind_; }
  // No later plane is allocated. Every plane of a magnitude below it is.
  std::size_t get_plane_count() const { return plane_count_; }
  Plane get_plane(std::size_t index) const {
    return {planes_[index], shares_lines(index) ? kPlanesPerLine : 1};
  }
  void append_value(std::uint32_t run_index, std::uint8_t attribute, AttributeValues& values) const;
  std::size_t get_bits_per_run() const { return bits_per_run_; }
  // Frees the words of the runs below `first_run`, which are undefined afterwards.
  void release_runs(std::uint32_t first_run) const;

 private:
  using PlaneBits = std::array<std::uint64_t, kMaxPlaneCount / 64>;

  PlaneBits encode_value(AttributeSpan words) const;
  bool shares_lines(std::size_t index) const {
    return kind_ == AttributeKind::kInteger && index >= kFirstMagnitudePlane;
  }

  const AttributeKind kind_;
  const std::size_t max_word_count_;
  std::array<std::atomic<Word*>, kMaxPlaneCount> planes_{};
  std::atomic<std::size_t> plane_count_ = 0;
  std::atomic<std::size_t> bits_per_run_ = 0;
  std::vector<WordArray> arrays_;  // Only the writer uses it.
};

}  // namespace kestrel::columns
