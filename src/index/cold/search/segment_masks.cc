#include "index/cold/search/segment_masks.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>

namespace kestrel::cold {
namespace {

LookupKind get_lookup_kind(RowChange change) {
  if (change == RowChange::kMaskImage) return kByImage;
  return change == RowChange::kMaskMerchant ? kByMerchant : kByProduct;
}

bool is_mask(RowChange change) {
  return change != RowChange::kDelistProduct && change != RowChange::kRelistProduct;
}

// Clang 14 cannot compile std::ranges::equal_range.
template <typename Array, typename Key, typename Projection>
auto find_equal_range(const Array& array, Key key, Projection projection) {
  return std::span(std::ranges::lower_bound(array, key, {}, projection),
                   std::ranges::upper_bound(array, key, {}, projection));
}

// The layout of index::RowStates::encode_flags.
constexpr unsigned kMaskedFlag = 1;
constexpr unsigned kDelistedFlag = 2;

unsigned read_flags(std::string_view encoded_flags, std::uint32_t index) {
  return static_cast<unsigned char>(encoded_flags[index / 4]) >> (index % 4 * 2) & 3;
}

void toggle_flags(std::uint32_t index, unsigned flags, std::string& encoded_flags) {
  encoded_flags[index / 4] ^= flags << (index % 4 * 2);
}

std::string make_empty_flags(std::uint32_t count) {
  std::string encoded_flags(index::RowStates::get_encoded_size(count), '\0');
  return encoded_flags;
}

}  // namespace

SegmentMasks::SegmentMasks(const SegmentFile& file)
    : file_(file),
      row_states_(file.get_row_count()),
      owner_states_(file.resident.get_owner_count() + 1),
      large_products_by_merchant_(file.resident.large_products.size()) {
  const ResidentSections& resident = file.resident;
  std::iota(large_products_by_merchant_.begin(), large_products_by_merchant_.end(),
            resident.merchant_ids.size());
  std::ranges::sort(large_products_by_merchant_, {},
                    [&](std::uint32_t owner) { return resident.get_merchant_index(owner); });
  unmasked_row_counts_.reserve(resident.get_owner_count() + 1);
  unmasked_row_counts_.assign(resident.merchant_row_counts.begin(),
                              resident.merchant_row_counts.end());
  for (const LargeProduct& product : resident.large_products) {
    unmasked_row_counts_[product.merchant_index] -= product.row_count;
    unmasked_row_counts_.push_back(product.row_count);
  }
  unmasked_row_counts_.push_back(0);

  std::string encoded_flags = make_empty_flags(file.get_row_count());
  for (std::uint32_t word = 0; word < resident.delisted_masks.size(); ++word) {
    for (std::uint32_t mask = resident.delisted_masks[word]; mask != 0; mask &= mask - 1) {
      toggle_flags(32 * word + std::countr_zero(mask), kDelistedFlag, encoded_flags);
    }
  }
  restore_flags(encoded_flags);
}

bool SegmentMasks::applies_to_owners(const index::RowChangeRun& run) const {
  return run.change != RowChange::kMaskImage && run.kept_ids.empty() &&
         (!is_mask(run.change) || follows_every_row(run.first_position));
}

Result<std::vector<std::uint32_t>> SegmentMasks::find_kept_rows(
    const index::RowChangeRun& run) const {
  const LookupTable table =
      file_.get_lookup_table(run.change == RowChange::kMaskMerchant ? kByProduct : kByImage);
  std::vector<KeyRange> ranges;
  for (const std::uint64_t id : run.kept_ids) {
    if (table.may_contain(id)) ranges.push_back({id, id});
  }
  std::vector<std::uint32_t> row_indexes;
  if (ranges.empty()) return row_indexes;
  ASSIGN_OR_RETURN(const std::vector<LookupEntry> entries, table.find_entries(ranges));
  for (const LookupEntry& entry : entries) row_indexes.push_back(entry.row_index);
  std::ranges::sort(row_indexes);
  return row_indexes;
}

Result<SegmentMasks::Matches> SegmentMasks::find_matches(
    LookupKind kind, std::span<const index::RowChangeRun> runs) const {
  const LookupTable table = file_.get_lookup_table(kind);
  std::vector<KeyRange> ranges;
  bool needs_positions = false;
  for (const index::RowChangeRun& run : runs) {
    if (get_lookup_kind(run.change) != kind) continue;
    if (kind == kByMerchant && applies_to_owners(run)) continue;
    needs_positions |= is_mask(run.change) && !follows_every_row(run.first_position);
    for (const std::uint64_t id : run.ids) {
      if (table.may_contain(id)) ranges.push_back({id, id});
    }
  }
  std::ranges::sort(ranges, {}, &KeyRange::min_key);
  Matches matches;
  ASSIGN_OR_RETURN(matches.entries, table.find_entries(ranges));
  if (needs_positions) {
    ASSIGN_OR_RETURN(const auto rows, file_.read_rows(matches.entries));
    for (const StoredRow& row : rows) matches.positions.push_back(row.hit.position);
  } else if (kind == kByProduct) {
    std::erase_if(matches.entries,
                  [&](const LookupEntry& entry) { return is_in_large_product(entry.row_index); });
  }
  return matches;
}

Status SegmentMasks::apply_batch(std::span<const index::RowChangeRun> batch) {
  std::vector<index::RowChangeRun> runs(batch.begin(), batch.end());
  std::vector<std::vector<std::uint32_t>> kept_rows;  // By run.
  for (index::RowChangeRun& run : runs) {
    ASSIGN_OR_RETURN(kept_rows.emplace_back(), find_kept_rows(run));
    if (kept_rows.back().empty()) run.kept_ids = {};
  }
  std::array<Matches, kLookupKindCount> matches;
  for (const LookupKind kind : {kByImage, kByProduct, kByMerchant}) {
    ASSIGN_OR_RETURN(matches[kind], find_matches(kind, runs));
  }
  // A product can have many rows outside large products, so a repeat of its last change is skipped.
  absl::flat_hash_map<std::pair<ProductId, bool>, RowChange> last_changes;  // By ID and is_mask.
  const LookupTable products = file_.get_lookup_table(kByProduct);
  for (const index::RowChangeRun& run : runs) {
    const RowChange change = run.change;
    const bool is_idempotent = get_lookup_kind(change) == kByProduct && applies_to_owners(run);
    for (std::size_t index = 0; index < run.ids.size(); ++index) {
      const std::uint64_t id = run.ids[index];
      const LogPosition position = run.first_position + index;
      if (is_idempotent) {
        if (!products.may_contain(id)) continue;
        const auto [last, is_first] = last_changes.try_emplace({id, is_mask(change)}, change);
        if (!is_first && std::exchange(last->second, change) == change) continue;
      }
      if (applies_to_owners(run)) change_owners(change, id, position);
      change_rows(change, id, position, matches[get_lookup_kind(change)],
                  kept_rows[&run - runs.data()]);
    }
  }
  return {};
}

void SegmentMasks::change_rows(RowChange change, std::uint64_t id, LogPosition position,
                               const Matches& matches, std::span<const std::uint32_t> kept_rows) {
  for (const LookupEntry& entry : find_equal_range(matches.entries, id, &LookupEntry::key)) {
    if (std::ranges::binary_search(kept_rows, entry.row_index)) continue;
    if (!is_mask(change)) {
      if (is_in_large_product(entry.row_index)) continue;
      row_states_.set_delisted(entry.row_index, change == RowChange::kDelistProduct, position);
    } else if (follows_every_row(position) ||
               matches.positions[&entry - matches.entries.data()] < position) {
      mask_row(entry.row_index, position);
    }
  }
}

void SegmentMasks::change_owners(RowChange change, std::uint64_t id, LogPosition position) {
  const ResidentSections& resident = file_.resident;
  if (change == RowChange::kMaskMerchant) {
    const std::optional<std::uint32_t> merchant_index = resident.find_merchant_index(id);
    if (!merchant_index || owner_states_.is_masked(*merchant_index, position)) return;
    mask_owner(*merchant_index, position);
    for (const std::uint32_t owner : find_equal_range(
             large_products_by_merchant_, *merchant_index,
             [&](std::uint32_t other) { return resident.get_merchant_index(other); })) {
      mask_owner(owner, position);
    }
    return;
  }
  for (const LargeProduct& product :
       find_equal_range(resident.large_products, id, &LargeProduct::product_id)) {
    const std::uint32_t owner =
        resident.merchant_ids.size() + (&product - resident.large_products.data());
    if (is_mask(change)) {
      mask_owner(owner, position);
    } else {
      owner_states_.set_delisted(owner, change == RowChange::kDelistProduct, position);
    }
  }
}

void SegmentMasks::mask_row(std::uint32_t row_index, LogPosition position) {
  if (get_state(row_index, position).is_masked) return;
  row_states_.mask_row(row_index, position);
  --unmasked_row_counts_[file_.resident.get_tag(row_index).owner_index];
}

void SegmentMasks::mask_owner(std::uint32_t owner_index, LogPosition position) {
  const std::uint32_t row_count = std::exchange(unmasked_row_counts_[owner_index], 0);
  owner_states_.mask_row(owner_index, position);
  if (row_count == 0) return;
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
  const index::RowState row = row_states_.get_state(row_index, read_position);
  const index::RowState owner =
      owner_states_.get_state(file_.resident.get_tag(row_index).owner_index, read_position);
  return {.is_masked = row.is_masked || owner.is_masked,
          .is_delisted = row.is_delisted || owner.is_delisted};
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
         view_array_bytes(unmasked_row_counts_).size() +
         view_array_bytes(large_products_by_merchant_).size();
}

std::string SegmentMasks::encode_flags(LogPosition read_position) const {
  std::string encoded_flags = make_empty_flags(file_.get_row_count());
  for (std::uint32_t row = 0; row < file_.get_row_count(); ++row) {
    const index::RowState state = get_state(row, read_position);
    toggle_flags(row, (state.is_masked ? kMaskedFlag : 0) | (state.is_delisted ? kDelistedFlag : 0),
                 encoded_flags);
  }
  return encoded_flags;
}

void SegmentMasks::restore_flags(std::string_view encoded_flags) {
  std::string row_flags(encoded_flags);
  std::string owner_flags = make_empty_flags(unmasked_row_counts_.size());
  for (std::uint32_t row = 0; row < file_.get_row_count(); ++row) {
    const unsigned flags = read_flags(row_flags, row);
    if (flags == 0) continue;
    const std::uint32_t owner = file_.resident.get_tag(row).owner_index;
    if ((flags & kMaskedFlag) != 0) {
      --unmasked_row_counts_[owner];
    } else if (is_in_large_product(row)) {
      toggle_flags(row, kDelistedFlag, row_flags);
      if (read_flags(owner_flags, owner) == 0) toggle_flags(owner, kDelistedFlag, owner_flags);
    }
  }
  row_states_.restore_flags(row_flags);
  owner_states_.restore_flags(owner_flags);
}

}  // namespace kestrel::cold
