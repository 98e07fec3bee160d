#include "index/columns/node_summary.h"

#include <algorithm>
#include <bit>

namespace kestrel::columns {
namespace {

// simd::filter_keys reads the keys with vector loads. See NodeSummary::list_changed_nodes.
[[gnu::noinline, gnu::no_sanitize_thread]] void store_key(std::uint16_t& target,
                                                          std::uint16_t key) {
  __atomic_store_n(&target, key, __ATOMIC_RELEASE);
}

}  // namespace

std::uint16_t encode_key(std::int32_t value) {
  constexpr int kFractionBits = 10;
  constexpr std::uint32_t kZeroKey = 1 << 15;
  const auto magnitude = static_cast<std::uint32_t>(value < 0 ? ~value : value);
  const int shift = std::max<int>(std::bit_width(magnitude), kFractionBits + 1) - kFractionBits - 1;
  const std::uint32_t code = (shift << kFractionBits) + (magnitude >> shift);
  return value < 0 ? kZeroKey - 1 - code : kZeroKey + code;
}

NodeSummary::NodeSummary(std::uint32_t max_node_count)
    : max_node_count_(max_node_count),
      mixed_words_(reserve_words(count_words(max_node_count) + 1)) {}

void NodeSummary::reserve_nodes(std::uint32_t node_count) {
  if (node_count <= node_count_) return;
  node_count_ = node_count;
  for (auto& keys : owned_keys_) keys.resize(node_count);
}

void NodeSummary::create_columns(AttributeSpan values) {
  for (const AttributeWord& word : values) {
    if (keys_[word.attribute] != nullptr || flags_[word.attribute] != nullptr) continue;
    attributes_.push_back(word.attribute);
    if (word.kind == AttributeKind::kInteger) {
      auto& keys = owned_keys_.emplace_back(count_words(max_node_count_) * kRunsPerWord);
      keys.resize(node_count_);
      keys_[word.attribute] = keys.data();
    } else {
      flags_[word.attribute] = &owned_flags_.emplace_back(word.kind, max_node_count_);
    }
  }
}

void NodeSummary::store_node(std::uint32_t node_index, std::optional<AttributeSpan> values,
                             LogPosition position) {
  // A reader that sees any of the stores below then finds the node in the list.
  if (is_published_ && position > 0) {
    const MutexLock lock(mutex_);
    changes_.push_back(
        {std::max(position, changes_.empty() ? 0 : changes_.back().position), node_index});
  }
  reserve_nodes(node_index + 1);
  const Plane mixed = get_mixed_plane();
  if (mixed.load_bit(node_index) == values.has_value()) mixed_count_ += values ? -1 : 1;
  mixed.store_bit(node_index, !values);
  if (!values) return;
  create_columns(*values);
  for (const std::uint8_t attribute : attributes_) {
    const AttributeSpan words = find_attribute_words(*values, attribute);
    if (std::uint16_t* const keys = keys_[attribute]) {
      store_key(keys[node_index],
                words.empty() ? kUnsetKey : encode_key(static_cast<std::int32_t>(words[0].bits)));
    } else if (!is_published_) {
      flags_[attribute].load()->add_value(node_index, words);
    } else {
      flags_[attribute].load()->store_value(node_index, words);
    }
  }
}

std::deque<NodeSummary::Change>::const_iterator NodeSummary::find_first_change(
    LogPosition read_position) const {
  return std::ranges::upper_bound(changes_, read_position, {}, &Change::position);
}

void NodeSummary::expire_history(LogPosition position) {
  const MutexLock lock(mutex_);
  changes_.erase(changes_.begin(), find_first_change(position));
}

std::size_t NodeSummary::count_changed_nodes(LogPosition read_position) const {
  const MutexLock lock(mutex_);
  return changes_.end() - find_first_change(read_position);
}

std::vector<std::uint32_t> NodeSummary::list_changed_nodes(LogPosition read_position) const {
  const MutexLock lock(mutex_);
  const auto first = find_first_change(read_position);
  std::vector<std::uint32_t> node_indexes(changes_.end() - first);
  std::ranges::transform(first, changes_.end(), node_indexes.begin(), &Change::node_index);
  return node_indexes;
}

std::uint64_t NodeSummary::get_memory_bytes() const {
  std::size_t bits_per_node = 1;
  for (std::size_t attribute = 0; attribute < kAttributeSlotCount; ++attribute) {
    if (find_keys(attribute) != nullptr) bits_per_node += kKeyBits;
    if (const Column* const column = find_flags(attribute))
      bits_per_node += column->get_bits_per_run();
  }
  const MutexLock lock(mutex_);
  return count_words(node_count_) * sizeof(Word) * bits_per_node + changes_.size() * sizeof(Change);
}

}  // namespace kestrel::columns
