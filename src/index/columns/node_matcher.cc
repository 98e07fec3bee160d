#include "index/columns/node_matcher.h"

#include <algorithm>
#include <bit>

namespace kestrel::columns {

NodeMatcher::NodeMatcher(const NodeSummary& summary, std::span<const Condition> conditions)
    : mixed_(summary.get_mixed_plane()), matches_unset_(satisfies_conditions({}, conditions)) {
  for (const Condition& condition : conditions) {
    const std::uint16_t* const keys = summary.find_keys(condition.attribute);
    if (keys != nullptr && !condition.tests_tags && condition.min <= condition.max) {
      add_key_test(condition, keys);
    } else {
      flags_.add_condition(condition, summary.find_flags(condition.attribute));
    }
  }
  plane_count_ = flags_.list_planes().size() + 1;
}

void NodeMatcher::add_key_test(const Condition& condition, const std::uint16_t* keys) {
  const std::vector<std::int32_t>& values = condition.values;
  KeyTest test{keys,
               {encode_key(values.empty() ? condition.min : values.front()),
                encode_key(values.empty() ? condition.max : values.back())}};
  if (!values.empty()) test.listed_keys.resize(test.range.max - test.range.min + 1);
  for (const std::int32_t value : values) {
    if (condition.accepts_number(value))
      test.listed_keys[encode_key(value) - test.range.min] = true;
  }
  key_tests_.push_back(std::move(test));
}

// Each pass has no unpredictable branch, so its cache misses overlap.
void NodeMatcher::filter_nodes(std::vector<std::uint32_t>& node_indexes) const {
  const auto keep_nodes = [&node_indexes, mixed = mixed_](const auto& passes) {
    std::uint32_t* end = node_indexes.data();
    for (const std::uint32_t node : node_indexes) {
      *end = node;
      end += (passes(node) | mixed.load_word(node / kRunsPerWord) >> node % kRunsPerWord) & 1;
    }
    node_indexes.resize(end - node_indexes.data());
  };
  for (const KeyTest& test : key_tests_) {
    for (const std::uint32_t node : node_indexes) {
      __builtin_prefetch(&test.keys[node]);
      __builtin_prefetch(&mixed_.words[node / kRunsPerWord]);
    }
    keep_nodes([&](std::uint32_t node) -> std::uint64_t {
      const std::uint16_t key = test.keys[node];
      return test.listed_keys.empty() ? test.range.contains(key) : test.accepts_key(key);
    });
  }
  if (flags_.is_empty()) return;
  keep_nodes([&](std::uint32_t node) {
    return flags_.test_word(node / kRunsPerWord) >> node % kRunsPerWord;
  });
}

void NodeMatcher::test_words(std::size_t first, std::span<std::uint64_t> masks) const {
  std::ranges::fill(masks, UINT64_MAX);
  for (const KeyTest& test : key_tests_)
    simd::filter_keys(test.keys + first * kRunsPerWord, test.range, masks);
  for (std::size_t index = 0; !flags_.is_empty() && index < masks.size(); ++index) {
    if (masks[index] != 0) masks[index] &= flags_.test_word(first + index);
  }
  for (const KeyTest& test : key_tests_) {
    for (std::size_t index = 0; !test.listed_keys.empty() && index < masks.size(); ++index) {
      for (std::uint64_t rest = masks[index]; rest != 0; rest &= rest - 1) {
        const int slot = std::countr_zero(rest);
        if (!test.accepts_key(test.keys[(first + index) * kRunsPerWord + slot]))
          masks[index] ^= std::uint64_t{1} << slot;
      }
    }
  }
}

std::vector<std::uint64_t> NodeMatcher::make_bitmap(std::uint32_t node_count) const {
  std::vector<std::uint64_t> words(count_words(node_count));
  test_words(0, words);
  for (std::size_t index = 0; index < words.size(); ++index)
    words[index] |= mixed_.load_word(index);
  return words;
}

void NodeMatcher::append_nodes(std::uint32_t begin, std::uint32_t end,
                               std::vector<std::uint32_t>& node_indexes) const {
  constexpr std::size_t kBatchWordCount = 256;
  std::array<std::uint64_t, kBatchWordCount> batch;
  const std::size_t end_word = count_words(end);
  for (std::size_t first = begin / kRunsPerWord; first < end_word; first += kBatchWordCount) {
    const std::span masks = std::span(batch).first(std::min(kBatchWordCount, end_word - first));
    test_words(first, masks);
    // Skipping the empty words first saves a mispredicted branch for each of the others.
    std::array<std::uint16_t, kBatchWordCount> used_indexes;
    std::size_t used_count = 0;
    for (std::size_t index = 0; index < masks.size(); ++index) {
      const std::uint64_t mixed = mixed_.load_word(first + index);
      masks[index] = matches_unset_ ? masks[index] | mixed : masks[index] & ~mixed;
      used_indexes[used_count] = index;
      used_count += masks[index] != 0 ? 1 : 0;
    }
    for (const std::size_t index : std::span(used_indexes).first(used_count)) {
      for (std::uint64_t rest = masks[index]; rest != 0; rest &= rest - 1)
        node_indexes.push_back((first + index) * kRunsPerWord + std::countr_zero(rest));
    }
  }
  while (!node_indexes.empty() && node_indexes.back() >= end) node_indexes.pop_back();
}

std::uint64_t NodeMatcher::estimate_filter_ns(std::size_t node_count) const {
  return node_count * (2 + key_tests_.size() + plane_count_ / 2);
}

std::uint64_t NodeMatcher::estimate_scan_ns(std::size_t node_count) const {
  constexpr std::uint64_t kKeyWordNs = 7;
  return count_words(node_count) * (kKeyWordNs * key_tests_.size() + plane_count_);
}

}  // namespace kestrel::columns
