// The deletes and listing changes of one segment since its build.
//
// A change that affects every row of an owner (see RowTag) is recorded once for the owner, so its
// cost does not depend on the row count. Other changes are recorded for each row. Thread safety is
// that of index::RowStates.
#pragma once

#include <deque>
#include <mutex>

#include "index/cold/search/segment_file.h"
#include "index/common/row_states.h"
#include "index/common/segment_index.h"

namespace kestrel::cold {

class SegmentMasks {
 public:
  // Borrows `file`. Starts with the listing state of the build.
  explicit SegmentMasks(const SegmentFile& file);

  // Reads each lookup table at most once, and one more for each run with kept_ids.
  // Changes nothing if a read fails.
  Status apply_batch(std::span<const index::RowChangeRun> batch);
  void expire_history(LogPosition position);

  index::RowState get_state(std::uint32_t row_index, LogPosition read_position) const;
  bool is_searchable(std::uint32_t row_index, std::uint32_t owner_index,
                     LogPosition read_position) const {
    return row_states_.is_searchable(row_index, read_position) &&
           owner_states_.is_searchable(owner_index, read_position);
  }
  void prefetch_row(std::uint32_t row_index) const { row_states_.prefetch_row(row_index); }
  std::uint64_t count_masked(LogPosition read_position) const;
  std::uint64_t get_memory_bytes() const;

  // Returns the state of every row, as index::RowStates::encode_flags does.
  std::string encode_flags(LogPosition read_position) const;
  // Requires that nothing has changed, and that there is no reader yet.
  void restore_flags(std::string_view encoded_flags);

 private:
  // The lookup entries of a batch's IDs.
  struct Matches {
    std::vector<LookupEntry> entries;
    std::vector<LogPosition> positions;  // Of each entry's row. Read only if a mask needs them.
  };

  struct OwnerMask {
    LogPosition position;
    std::uint32_t row_count;  // The rows that were not masked before.
  };

  // True if a mask at `position` affects every row that has its ID.
  bool follows_every_row(LogPosition position) const {
    return position > file_.header.max_position;
  }
  bool is_in_large_product(std::uint32_t row_index) const {
    return file_.resident.find_large_product(file_.resident.get_tag(row_index).owner_index) !=
           nullptr;
  }
  bool applies_to_owners(const index::RowChangeRun& run) const;
  Result<Matches> find_matches(LookupKind kind, std::span<const index::RowChangeRun> runs) const;
  // `kept_rows` are ascending row indexes.
  void change_rows(RowChange change, std::uint64_t id, LogPosition position, const Matches& matches,
                   std::span<const std::uint32_t> kept_rows);
  Result<std::vector<std::uint32_t>> find_kept_rows(const index::RowChangeRun& run) const;
  void change_owners(RowChange change, std::uint64_t id, LogPosition position);
  void mask_row(std::uint32_t row_index, LogPosition position);
  void mask_owner(std::uint32_t owner_index, LogPosition position);

  const SegmentFile& file_;
  index::RowStates row_states_;
  index::RowStates owner_states_;  // The listing state of a large product is only here.
  std::vector<std::uint32_t> large_products_by_merchant_;
  std::vector<std::uint32_t> unmasked_row_counts_;  // By owner. Only the writer uses it.

  mutable std::mutex mutex_;  // Guards the fields below.
  std::deque<OwnerMask> recent_owner_masks_;
  std::uint64_t owner_masked_row_count_ = 0;
};

}  // namespace kestrel::cold
