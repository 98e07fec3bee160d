// The versions of products' attribute changes. See pb::AttributeChange.version.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "base/types.h"
#include "cluster/attributes/values.h"
#include "roles/log/state/snapshot_sink.h"

namespace kestrel::log {

// About 26 million changes of one attribute.
inline constexpr std::size_t kMaxAttributeVersionBytes = 1 << 30;

// Redacts the values of the entries for which is_erased(product_id, offset in the block) holds.
void redact_attribute_versions(pb::AttributeVersionBlock& block,
                               absl::FunctionRef<bool(ProductId, std::size_t)> is_erased);

// Holds each product's highest version, and the last value of each attribute that a versioned
// change has named, which a late replacement must keep. Entries are appended to generations. A
// generation expires after 170 hours, or earlier if the table would exceed its size, so no write is
// ever refused for it. Deterministic. Not thread-safe.
class AttributeVersions {
 public:
  explicit AttributeVersions(std::size_t max_bytes = kMaxAttributeVersionBytes)
      : max_bytes_(max_bytes) {}

  // As in VersionTable.
  void advance_time(TimeMs time_ms);
  // `images_version` is the version of the product's images, if any. A replacement must exceed it,
  // so the values of versions up to it are dropped.
  void add_change(const pb::AttributeChange& change, std::optional<std::uint64_t> images_version);
  // Forgets the product's values, but not its version. Later snapshots have them redacted.
  void erase_values(ProductId product_id);

  std::optional<std::uint64_t> find_version(ProductId product_id) const;
  // Returns what changes with a version above `version` have set and unset.
  attributes::ValueList list_newer_values(ProductId product_id, std::uint64_t version) const;

  std::size_t get_memory_bytes() const { return memory_bytes_; }
  // How long ago the oldest stored change was written, or 0.
  TimeMs get_oldest_age_ms() const {
    return generations_.empty() ? 0 : elapsed_ms_ - generations_.front().first_time_ms;
  }

  SnapshotPart capture_snapshot() const;
  void restore_block(const pb::AttributeVersionBlock& block);
  void clear_versions() { *this = AttributeVersions(max_bytes_); }

 private:
  struct Generation {
    TimeMs first_time_ms = 0;
    TimeMs last_time_ms = 0;
    // Immutable once a later generation exists, so that snapshots share it.
    std::shared_ptr<std::string> entries = std::make_shared<std::string>();
    absl::flat_hash_map<ProductId, std::uint32_t> offsets;  // Of each product's last entry.
    // The entries of each product before this offset hold erased values.
    absl::flat_hash_map<ProductId, std::uint32_t> erased_ends;

    std::size_t get_memory_bytes() const { return entries->size() + 24 * offsets.size(); }
  };

  // Returns the bytes that start with the product's entry, or none.
  std::string_view find_entry(ProductId product_id) const;
  void append_entry(ProductId product_id, std::string_view entry);
  void remove_oldest_generation();

  std::size_t max_bytes_;
  std::deque<Generation> generations_;  // The oldest first.
  std::size_t memory_bytes_ = 0;
  TimeMs elapsed_ms_ = 0;  // Since the table was last empty.
  TimeMs log_time_ms_ = 0;
};

}  // namespace kestrel::log
