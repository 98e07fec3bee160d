// A search's attribute conditions, compiled for a NodeSummary. A node that it rejects has no row
// that passes, unless NodeSummary::list_changed_nodes names it afterwards.
#pragma once

#include "index/columns/flag_matcher.h"
#include "index/columns/node_summary.h"
#include "index/simd/key_ranges.h"

namespace kestrel::columns {

// Borrows its arguments. The methods are thread-safe.
class NodeMatcher {
 public:
  NodeMatcher(const NodeSummary& summary, std::span<const Condition> conditions);

  // Removes the nodes that fail, and keeps the order. Mixed nodes pass.
  void filter_nodes(std::vector<std::uint32_t>& node_indexes) const;
  // Appends the nodes in [begin, end) that pass. Mixed nodes pass only if a row without values
  // does: see MixedRuns. `begin` must be a multiple of kRunsPerWord.
  void append_nodes(std::uint32_t begin, std::uint32_t end,
                    std::vector<std::uint32_t>& node_indexes) const;
  // Returns one bit for each of the first `node_count` nodes: whether filter_nodes keeps it.
  std::vector<std::uint64_t> make_bitmap(std::uint32_t node_count) const;
  bool lists_mixed_nodes() const { return matches_unset_; }
  // The times that filter_nodes and the two others take, without that for their results.
  std::uint64_t estimate_filter_ns(std::size_t node_count) const;
  std::uint64_t estimate_scan_ns(std::size_t node_count) const;

 private:
  struct KeyTest {
    bool accepts_key(std::uint16_t key) const {
      return range.contains(key) && (listed_keys.empty() || listed_keys[key - range.min]);
    }

    const std::uint16_t* keys;
    simd::KeyRange range;
    std::vector<bool> listed_keys;  // From range.min on. Empty if the whole range passes.
  };

  // Sets masks[i] to the nodes of the word first + i whose stored values pass.
  void test_words(std::size_t first, std::span<std::uint64_t> masks) const;
  void add_key_test(const Condition& condition, const std::uint16_t* keys);

  const Plane mixed_;
  const bool matches_unset_;
  FlagMatcher flags_;
  std::size_t plane_count_;
  std::vector<KeyTest> key_tests_;
};

}  // namespace kestrel::columns
