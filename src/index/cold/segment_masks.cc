#include "index/cold/segment_masks.h"

namespace kestrel::cold {
namespace {

LookupKind get_lookup_kind(RowChange change) {
  if (change == RowChange::kMaskImage) return kByImage;
  return change == RowChange::kMaskMerchant ? kByMerchant : kByProduct;
}

bool is_mask(RowChange change) {
  return change != RowChange::kDelistProduct && change != RowChange::kRelistProduct;
}

}  // namespace

SegmentMasks::SegmentMasks(const SegmentFile& file)
    : file_(file),
      row_states_(file.get_row_count()),
      owner_states_(kMerchantClassCount),
      unmasked_row_counts_(kMerchantClassCount) {
  const auto& row_counts = file.resident.merchant_row_counts;
  for (std::size_t index = 0; index < row_counts.size(); ++index) {
    unmasked_row_counts_[index % kMerchantClassCount] += row_counts[index];
  }
  const auto& masks = file.resident.delisted_masks;
  for (std::uint32_t page = 0; page < masks.size(); ++page) {
    for (std::uint32_t mask = masks[page]; mask != 0; mask &= mask - 1) {
      row_states_.initialize_delisted(page * kRowsPerPage + std::countr_zero(mask));
    }
  }
}

bool SegmentMasks::is_owner_change(RowChange change, LogPosition position) const {
  return change == RowChange::kMaskMerchant && follows_every_row(position) &&
         file_.resident.merchant_ids.size() <= kMerchantClassCount;
}

Result<SegmentMasks::Matches> SegmentMasks::find_matches(
    LookupKind kind, std::span<const index::RowChangeRun> runs) const {
  const LookupTable table = file_.get_lookup_table(kind);
  std::vector<KeyRange> ranges;
  bool needs_positions = false;
  for (const auto& [change, ids, first_position] : runs) {
    if (get_lookup_kind(change) != kind || is_owner_change(change, first_position)) continue;
    needs_positions |= is_mask(change) && !follows_every_row(first_position);
    for (const std::uint64_t id : ids) {
      if (table.may_contain(id)) ranges.push_back({id, id});
    }
  }
  std::ranges::sort(ranges, {}, &KeyRange::min_key);
  Matches matches;
  ASSIGN_OR_RETURN(matches.entries, table.find_entries(ranges));
  if (needs_positions) {
    ASSIGN_OR_RETURN(const auto rows, file_.read_rows(matches.entries));
    for (const StoredRow& row : rows) matches.positions.push_back(row.hit.position);
  }
  return matches;
}

Status SegmentMasks::apply_batch(std::span<const index::RowChangeRun> runs) {
  std::array<Matches, kLookupKindCount> matches;
  for (const LookupKind kind : {kByImage, kByProduct, kByMerchant}) {
    ASSIGN_OR_RETURN(matches[kind], find_matches(kind, runs));
  }
  const auto& merchant_ids = file_.resident.merchant_ids;
  for (const auto& [change, ids, first_position] : runs) {
    LogPosition position = first_position;
    for (const std::uint64_t id : ids) {
      if (!is_owner_change(change, first_position)) {
        change_rows(change, id, position, matches[get_lookup_kind(change)]);
      } else if (const MerchantId* stored_id = std::ranges::lower_bound(merchant_ids, id);
                 stored_id != merchant_ids.end() && *stored_id == id) {
        mask_owner(stored_id - merchant_ids.begin(), position);
      }
      ++position;
    }
  }
  return {};
}

void SegmentMasks::change_rows(RowChange change, std::uint64_t id, LogPosition position,
                               const Matches& matches) {
  for (const LookupEntry& entry :
       std::ranges::equal_range(matches.entries, id, {}, &LookupEntry::key)) {
    if (!is_mask(change)) {
      row_states_.set_delisted(entry.row_index, change == RowChange::kDelistProduct, position);
    } else if (follows_every_row(position) ||
               matches.positions[&entry - matches.entries.data()] < position) {
      mask_row(entry.row_index, position);
    }
  }
}

void SegmentMasks::mask_row(std::uint32_t row_index, LogPosition position) {
  if (get_state(row_index, position).is_masked) return;
  row_states_.mask_row(row_index, position);
  --unmasked_row_counts_[file_.resident.get_tag(row_index).merchant_class];
}

void SegmentMasks::mask_owner(std::uint32_t owner_index, LogPosition position) {
  const std::uint32_t row_count = std::exchange(unmasked_row_counts_[owner_index], 0);
  if (row_count == 0) return;
  owner_states_.mask_row(owner_index, position);
  const std::lock_guard lock(mutex_);
  recent_owner_masks_.push_back({position, row_count});
  owner_masked_row_count_ += row_count;
}

void SegmentMasks::expire_history(LogPosition position) {
  row_states_.expire_history(position);
  owner_states_.expire_history(position);
  const std::lock_guard lock(mutex_);
  while (!recent_owner_masks_.empty() && recent_owner_masks_.front().position <= position) {
    recent_owner_masks_.pop_front();
  }
}

index::RowState SegmentMasks::get_state(std::uint32_t row_index, LogPosition read_position) const {
  index::RowState state = row_states_.get_state(row_index, read_position);
  const RowTag tag = file_.resident.get_tag(row_index);
  state.is_masked |= tag.scale != 0 && owner_states_.is_masked(tag.merchant_class, read_position);
  return state;
}

std::uint64_t SegmentMasks::count_masked(LogPosition read_position) const {
  std::uint64_t row_count = row_states_.count_masked(read_position);
  const std::lock_guard lock(mutex_);
  row_count += owner_masked_row_count_;
  for (auto mask = recent_owner_masks_.rbegin();
       mask != recent_owner_masks_.rend() && mask->position > read_position; ++mask) {
    row_count -= mask->row_count;
  }
  return row_count;
}

std::uint64_t SegmentMasks::get_memory_bytes() const {
  return row_states_.get_memory_bytes(file_.get_row_count()) +
         owner_states_.get_memory_bytes(unmasked_row_counts_.size()) +
         view_array_bytes(unmasked_row_counts_).size();
}

std::string SegmentMasks::encode_flags(LogPosition read_position) const {
  std::string encoded_flags(index::RowStates::get_encoded_size(file_.get_row_count()), '\0');
  for (std::uint32_t row = 0; row < file_.get_row_count(); ++row) {
    const index::RowState state = get_state(row, read_position);
    encoded_flags[row / 4] |= (int{state.is_masked} | int{state.is_delisted} << 1) << (row % 4 * 2);
  }
  return encoded_flags;
}

void SegmentMasks::restore_flags(std::string_view encoded_flags) {
  row_states_.restore_flags(encoded_flags);
  for (std::uint32_t row = 0; row < file_.get_row_count(); ++row) {
    if (row_states_.is_masked(row, 0)) {
      --unmasked_row_counts_[file_.resident.get_tag(row).merchant_class];
    }
  }
}

}  // namespace kestrel::cold
