// The versions that clients give their writes. See pb::Write.versions.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/persistent_set.h"
#include "base/types.h"
#include "cluster/record/decoding.h"
#include "roles/log/state/replacement_index.h"
#include "roles/log/state/snapshot_sink.h"

namespace kestrel::log {

// At most about 920 MB of heap. 5M versioned writes a day keep 35.4M.
inline constexpr std::size_t kMaxVersionCount = 44'000'000;

// One copy of an image.
struct ImageLocation {
  ImageId image_id;
  ProductId product_id;
  MerchantId merchant_id;
  LogPosition position;
};

// Keeps a version for 169 to 170 hours after its write, at about 19 bytes. Deterministic: expired
// versions are freed gradually, but no result depends on that. A snapshot shares its memory. Not
// thread-safe.
//
// A removal must apply even if its version does not fit. The table then keeps only the highest such
// version in each of about a million hash buckets, as VERSION_KIND_OVERFLOW. A write that one of
// those removals may supersede is refused, because it is not known to be either stale or new.
class VersionTable {
 public:
  explicit VersionTable(std::size_t max_count = kMaxVersionCount) : max_count_(max_count) {}

  // Call it with the time of each command, before the other methods. A step of more than 30
  // minutes is a corrected clock or an outage, and counts as 30 minutes.
  void advance_time(TimeMs time_ms);
  // Call it after advance_time. Without overflow, a full table refuses removals too.
  void set_allows_overflow(bool allows_overflow) { allows_overflow_ = allows_overflow; }
  // Call it after advance_time, to order deletions of images and merchants against replacements.
  // The first call reads the whole table.
  void enable_replacement_index();
  // Call it after that, with the log's position. A version then spares no later upload without one:
  // an unindexed version spares only the images that precede it, or the first call.
  void enable_positions(LogPosition position);
  // Returns the ascending indexes of the items whose version is not above the stored one, or above
  // that of an earlier item, and of the images that a higher version has saved. Returns
  // kInvalidArgument if the versions do not match the items, and kResourceExhausted if the others
  // do not fit or may precede an overflowed removal. The last sixteenth of the table takes no
  // uploads. Every item counts as having at least `snapshot_version`.
  Result<std::vector<std::uint32_t>> find_stale_items(
      const pb::Write& write, std::optional<std::uint64_t> snapshot_version = std::nullopt) const;
  // Returns the argument of record::remove_superseded_parts.
  std::vector<std::uint32_t> find_superseded_parts(const pb::Write& write) const;
  // Whether `write` deletes an image or merchant with a version below that of a product whose
  // images are not indexed. Only pb::Write.product_owners can then order the two.
  bool may_precede_unindexed_product(const pb::Write& write) const;
  // Whether a version above `version` may have saved an image of the merchant.
  bool may_have_newer_images(MerchantId merchant_id, std::uint64_t version) const;
  // Returns the version that has saved an undeleted image, or 0. Requires enable_positions.
  std::uint64_t find_saved_version(const ImageLocation& image) const;
  std::optional<std::uint64_t> find_product_version(ProductId product_id) const;
  // Null before enable_replacement_index.
  const ReplacementIndex* get_replacements() const {
    return replacements_ ? &*replacements_ : nullptr;
  }
  // Whether a stored version is above that of an item of `write`, or supersedes a part of it. For
  // a replacement an equal one counts too, because another product may have taken an image since.
  bool has_higher_version(const pb::Write& write) const;
  // Returns kResourceExhausted if the versions that a valid `list` would add do not fit.
  Status check_import(const pb::VersionList& list) const;
  // Stores the versions of a record's write. Only those that may overflow obey the limit. No image
  // that they have saved follows `max_saved_position`, which is 0 before enable_positions.
  void add_versions(const pb::Write& write, LogPosition max_saved_position = 0);

  std::size_t get_size() const { return size_; }
  class View;
  View get_view() const;

  // Writes at least one block if `is_staged`.
  SnapshotPart capture_snapshot(bool is_staged = false) const;
  void restore_block(const pb::VersionBlock& block);
  void clear_versions() { *this = VersionTable(max_count_); }

 private:
  static constexpr int kHourBitCount = 13;
  static constexpr std::size_t kRetentionHours = 170;

  struct [[gnu::packed]] Entry {
    std::uint64_t id = 0;
    std::uint64_t version = 0;
    std::uint16_t kind : 3 = 0;
    std::uint16_t hour : kHourBitCount = 0;  // The low bits of get_hour() at its write.

    std::size_t get_age_hours(std::uint16_t current_hour) const {
      return (current_hour - hour) & ((1 << kHourBitCount) - 1);
    }
    bool operator<(const Entry& other) const {
      return kind != other.kind ? kind < other.kind : id < other.id;
    }
  };
  struct Leaf : PlainLeaf<Entry> {
    using PlainLeaf::PlainLeaf;
    static constexpr std::size_t kMaxSize = 256;
  };
  using EntrySet = PersistentSet<Entry, Leaf>;

  // Returns one entry for each version of `write`, or none if they do not match its items.
  std::vector<Entry> make_entries(const pb::Write& write) const;
  // Returns the unexpired entries of `list` that the table would store.
  std::vector<Entry> make_imported_entries(const pb::VersionList& list) const;
  // Returns the entries that supersede a part of a replacement, each with the index of that part.
  static std::vector<std::pair<Entry, std::uint32_t>> make_part_entries(const pb::Write& write);
  static Entry make_overflow_entry(Entry entry);
  // Replaces the entries that do not fit with those of their buckets.
  std::vector<Entry> replace_excess_entries(std::vector<Entry> entries) const;
  Status check_overflow(const pb::Write& write, std::vector<Entry> entries) const;
  // Returns the unindexed version that may have saved each image of write.product_owners.
  absl::flat_hash_map<ImageId, std::uint64_t> find_unindexed_versions(const pb::Write& write) const;
  void index_imported_images(const pb::ImageUpload& upload, LogPosition position);
  void index_replacements(const pb::Write& write, const std::vector<Entry>& entries,
                          LogPosition position);
  // Returns the stored version that the version of `entry` must exceed.
  std::optional<std::uint64_t> find_version(const Entry& entry) const;
  Status check_capacity(std::size_t new_count, std::size_t max_count) const;
  std::uint16_t get_hour() const;
  std::size_t get_age_hours(const Entry& entry) const { return entry.get_age_hours(get_hour()); }
  bool is_expired(const Entry& entry) const { return get_age_hours(entry) >= kRetentionHours; }
  std::optional<Entry> find_entry(const Entry& key) const;
  void count_entry(const Entry& entry);
  // Frees the expired ones of the next `entry_count` entries.
  void sweep_entries(std::size_t entry_count);

  std::size_t max_count_;
  bool allows_overflow_ = false;
  bool has_positions_ = false;
  EntrySet entries_;
  std::optional<ReplacementIndex> replacements_;
  std::size_t sweep_index_ = 0;
  // The unexpired entries, by age and in total.
  std::deque<std::size_t> hour_counts_ = std::deque<std::size_t>(kRetentionHours);
  std::size_t size_ = 0;
  TimeMs elapsed_ms_ = 0;  // Since the table was last empty.
  TimeMs last_time_ms_ = 0;
};

// The versions at one time. Cheap to copy, and thread-safe.
class VersionTable::View {
 public:
  // Returns the unexpired versions with the `limit` lowest IDs >= min_id.
  pb::VersionList list_versions(pb::VersionKind kind, std::uint64_t min_id,
                                std::size_t limit) const;

 private:
  friend class VersionTable;

  EntrySet entries_;
  std::uint16_t hour_ = 0;
};

}  // namespace kestrel::log
