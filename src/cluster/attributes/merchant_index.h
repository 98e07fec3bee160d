#pragma once

#include <array>
#include <deque>
#include <shared_mutex>

#include "base/merchant_filter.h"
#include "cluster/attributes/merchant_values.h"

namespace kestrel::attributes {

// Evaluates a filter for all merchants at any recent log position. It holds the newest values as
// columns by merchant ordinal, and the values that recent changes have replaced. One thread at a
// time calls the non-const methods, and any thread the const ones.
class MerchantIndex {
 public:
  // Records that `values` hold from `position` on. Positions must not decrease. Does nothing if
  // `values` is already the newest version, so it can be called for every record.
  void add_version(LogPosition position, SharedMerchantValues values);
  // Drops the changes that only positions before `oldest_position` need.
  void expire_versions(LogPosition oldest_position);
  // Returns the argument of expire_versions after which the history fits in `max_bytes`, or 0 if it
  // fits already.
  LogPosition find_expiry_position(std::uint64_t max_bytes) const;

  // Removes the merchants that fail `filter` at `read_position`, or all if that precedes the
  // history. The caller must know that every record up to `read_position` has been added.
  void apply_filter(LogPosition read_position, const pb::AttributeFilter& filter,
                    MerchantFilter& merchants) const;

 private:
  using Bitmap = std::vector<std::uint64_t>;  // By ordinal. Words beyond its end are 0.

  struct Column {
    Bitmap is_set;                      // Of an integer or boolean.
    std::vector<std::int32_t> numbers;  // 64 for each word of is_set.
    std::vector<Bitmap> tag_holders;    // By tag.
  };

  struct Change {
    LogPosition position;
    MerchantOrdinal ordinal;
    std::shared_ptr<const pb::AttributeChange> previous;  // Null for a merchant's first change.

    std::uint64_t estimate_bytes() const {
      return sizeof(Change) + estimate_entry_bytes(previous.get());
    }
  };

  // The next three methods require the lock. This one adds the values if they are absent.
  void toggle_values(MerchantOrdinal ordinal, const pb::AttributeChange& change);
  static void apply_range(const Column& column, const pb::RangeCondition& range, Bitmap& passes);
  static void apply_tags(const Column& column, const pb::TagCondition& tags, Bitmap& passes);

  SharedMerchantValues values_;  // Used only by add_version.

  mutable std::shared_mutex mutex_;  // Guards the fields below.
  LogPosition oldest_position_ = UINT64_MAX;
  std::size_t word_count_ = 0;  // Covers every ordinal in columns_ and changes_.
  std::array<Column, kMaxAttributeCount> columns_;
  std::deque<Change> changes_;
  std::uint64_t change_bytes_ = 0;
};

}  // namespace kestrel::attributes
