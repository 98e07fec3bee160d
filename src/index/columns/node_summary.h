// A copy of the newest attribute values in the order of an index's nodes, so that a search can
// reject a node before it reads the node's vector or rows. See journal/filter-speed.md.
//
// A node has the values of its rows, or is mixed and passes every filter. An integer is rounded to
// a 16-bit key. So the summary admits a superset, and the AttributeStore decides for each row. It
// keeps no earlier values: a reader also admits the nodes that changed after its read position.
//
// One writer at a time calls the non-const methods, and any threads the const ones meanwhile.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "base/mutex.h"
#include "base/types.h"
#include "index/columns/column.h"
#include "index/simd/growing_array.h"

namespace kestrel::columns {

inline constexpr std::size_t kKeyBits = 16;
inline constexpr std::uint16_t kUnsetKey = 0;
// Never decreases with `value`, and exceeds kUnsetKey. Keeps the highest 11 bits of the magnitude.
std::uint16_t encode_key(std::int32_t value);

class NodeSummary {
 public:
  explicit NodeSummary(std::uint32_t max_node_count);

  // Speeds up the writes of that many nodes.
  void reserve_nodes(std::uint32_t node_count);
  // Sets a node's values from `position` on. Without `values`, it is mixed. Positions never fall.
  void store_node(std::uint32_t node_index, std::optional<AttributeSpan> values,
                  LogPosition position);
  // Declares that the nodes of this many first rows of the index are stored. The summary has no
  // readers until the first call, and a node's values must not change before it.
  void publish_rows(std::uint32_t row_count) {
    row_count_ = row_count;
    is_published_ = true;
  }
  // Frees what only reads before `position` need.
  void expire_history(LogPosition position);

  bool is_published() const { return is_published_; }
  std::uint32_t get_row_count() const { return row_count_; }
  std::uint32_t get_mixed_count() const { return mixed_count_; }
  Plane get_mixed_plane() const { return {const_cast<Word*>(mixed_words_.data())}; }
  // Both are null if no node has had the attribute with such a kind.
  const std::uint16_t* find_keys(std::size_t attribute) const { return keys_[attribute]; }
  const Column* find_flags(std::size_t attribute) const { return flags_[attribute]; }
  // Returns the nodes that may have had other values at `read_position`. Call it after reading.
  std::vector<std::uint32_t> list_changed_nodes(LogPosition read_position) const;
  std::size_t count_changed_nodes(LogPosition read_position) const;
  std::uint64_t get_memory_bytes() const;

 private:
  struct Change {
    LogPosition position;
    std::uint32_t node_index;
  };

  void create_columns(AttributeSpan values);
  std::deque<Change>::const_iterator find_first_change(LogPosition read_position) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::uint32_t max_node_count_;
  WordArray mixed_words_;
  std::array<std::atomic<std::uint16_t*>, kAttributeSlotCount> keys_{};
  std::array<std::atomic<Column*>, kAttributeSlotCount> flags_{};
  std::atomic<std::uint32_t> node_count_ = 0;
  std::atomic<std::uint32_t> row_count_ = 0;
  std::atomic<bool> is_published_ = false;
  std::atomic<std::uint32_t> mixed_count_ = 0;
  // Only the writer uses the next three fields.
  std::vector<std::uint8_t> attributes_;  // Those with keys or flags.
  std::deque<simd::GrowingArray<std::uint16_t>> owned_keys_;
  std::deque<Column> owned_flags_;

  mutable Mutex mutex_;
  std::deque<Change> changes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace kestrel::columns
