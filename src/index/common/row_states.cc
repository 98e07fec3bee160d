#include "index/common/row_states.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "base/status.h"
#include "index/common/row_history.h"
#include "index/simd/huge_array.h"

namespace kestrel::index {
namespace {

// A read of an earlier position searches every later bulk mask, so they must be few.
constexpr std::size_t kMinBulkMaskRowCount = 1024;
// Writers of different indexes rarely touch the shared counter.
constexpr std::size_t kChangesPerBlock = 256;
std::atomic<std::uint64_t> retained_block_count = 0;

}  // namespace

std::uint64_t count_retained_row_changes() { return retained_block_count * kChangesPerBlock; }

RowStates::RowStates(std::uint32_t max_row_count)
    : max_row_count_(max_row_count),
      mapping_bytes_((max_row_count / kRowsPerWord + 1) * sizeof(std::uint64_t)) {
  void* mapping = ::mmap(nullptr, mapping_bytes_, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  KESTREL_CHECK(mapping != MAP_FAILED, "mmap failed: size={} errno={}", mapping_bytes_, errno);
  words_ = static_cast<std::atomic<std::uint64_t>*>(mapping);
}

RowStates::~RowStates() {
  retained_block_count -= changes_.size() / kChangesPerBlock;
  ::munmap(words_, mapping_bytes_);
}

void RowStates::initialize_delisted(std::uint32_t row_index) { store_flags(row_index, kDelisted); }

void RowStates::restore_flags(std::string_view encoded_flags) {
  const std::size_t row_count =
      std::min<std::size_t>(encoded_flags.size() * kRowsPerEncodedByte, max_row_count_);
  const std::lock_guard lock(mutex_);
  for (std::uint32_t row_index = 0; row_index < row_count; ++row_index) {
    const auto byte = static_cast<std::uint8_t>(encoded_flags[row_index / kRowsPerEncodedByte]);
    const unsigned flags = (byte >> (row_index % kRowsPerEncodedByte * 2)) & (kMasked | kDelisted);
    if (flags != load_flags(row_index)) store_flags(row_index, flags);
    masked_count_ += flags & kMasked;
  }
}

std::string RowStates::encode_flags(std::uint32_t row_count, LogPosition read_position) const {
  std::string encoded_flags(get_encoded_size(row_count), '\0');
  for (std::uint32_t row_index = 0; row_index < row_count; ++row_index) {
    const unsigned flags = get_flags(row_index, read_position) & (kMasked | kDelisted);
    encoded_flags[row_index / kRowsPerEncodedByte] |= flags
                                                      << (row_index % kRowsPerEncodedByte * 2);
  }
  return encoded_flags;
}

void RowStates::mask_row(std::uint32_t row_index, LogPosition position) {
  change_flags(row_index, (load_flags(row_index) & kDelisted) | kMasked, position);
}

void RowStates::mask_rows(std::vector<std::uint32_t> row_indexes, LogPosition position) {
  std::erase_if(row_indexes, [&](std::uint32_t row) { return (load_flags(row) & kMasked) != 0; });
  if (row_indexes.size() < kMinBulkMaskRowCount) {
    for (const std::uint32_t row_index : row_indexes) mask_row(row_index, position);
    return;
  }
  boost::sort::pdqsort_branchless(row_indexes.begin(), row_indexes.end());
  const std::lock_guard lock(mutex_);
  masked_count_ += row_indexes.size();
  last_change_position_ = std::max(last_change_position_.load(), position);
  for (const std::uint32_t row_index : row_indexes) {
    store_flags(row_index, load_flags(row_index) | kMasked | kInBulkMask);
  }
  bulk_masks_.push_back({position, std::move(row_indexes)});
}

void RowStates::set_delisted(std::uint32_t row_index, bool is_delisted, LogPosition position) {
  change_flags(row_index, is_delisted ? kDelisted : 0, position);
}

void RowStates::store_flags(std::uint32_t row_index, unsigned flags) {
  KESTREL_CHECK(row_index < max_row_count_, "row_index={} max_row_count={}", row_index,
                max_row_count_);
  std::atomic<std::uint64_t>& word = words_[row_index / kRowsPerWord];
  const unsigned shift = get_shift(row_index);
  const std::uint64_t other_rows =
      word.load(std::memory_order_relaxed) & ~(std::uint64_t{kRowMask} << shift);
  word.store(other_rows | (std::uint64_t{flags} << shift), std::memory_order_release);
}

void RowStates::change_flags(std::uint32_t row_index, unsigned flags, LogPosition position) {
  const unsigned previous_flags = load_flags(row_index) & ~kHasHistory;
  if ((previous_flags & kMasked) != 0 || previous_flags == flags) return;

  const std::lock_guard lock(mutex_);
  std::uint64_t& last_sequence = last_sequence_by_row_[row_index];
  changes_.push_back({position, last_sequence, row_index, previous_flags});
  if (changes_.size() % kChangesPerBlock == 0) ++retained_block_count;
  last_sequence = first_sequence_ + changes_.size() - 1;
  masked_count_ += flags & kMasked;
  last_change_position_ = std::max(last_change_position_.load(), position);
  store_flags(row_index, flags | kHasHistory);
}

void RowStates::expire_history(LogPosition position) {
  // Only the writer modifies the history, so it may read it unlocked. Locking for each change
  // keeps readers running while a large record expires.
  while (!changes_.empty() && changes_.front().position <= position) {
    const std::lock_guard lock(mutex_);
    const std::uint32_t row_index = changes_.front().row_index;
    const auto entry = last_sequence_by_row_.find(row_index);
    if (entry->second == first_sequence_) {
      last_sequence_by_row_.erase(entry);
      store_flags(row_index, load_flags(row_index) & ~kHasHistory);
    }
    if (changes_.size() % kChangesPerBlock == 0) --retained_block_count;
    changes_.pop_front();
    ++first_sequence_;
  }
  while (!bulk_masks_.empty() && bulk_masks_.front().position <= position) {
    for (const std::uint32_t row_index : bulk_masks_.front().row_indexes) {
      store_flags(row_index, load_flags(row_index) & ~kInBulkMask);
    }
    const std::lock_guard lock(mutex_);
    bulk_masks_.pop_front();
  }
  if (last_sequence_by_row_.capacity() > 8 * last_sequence_by_row_.size() + 1024) {
    const std::lock_guard lock(mutex_);
    last_sequence_by_row_.rehash(0);
  }
}

unsigned RowStates::find_historical_flags(std::uint32_t row_index,
                                          LogPosition read_position) const {
  const std::lock_guard lock(mutex_);
  unsigned flags = load_flags(row_index);
  for (auto mask = bulk_masks_.rbegin();
       (flags & kInBulkMask) != 0 && mask != bulk_masks_.rend() && mask->position > read_position;
       ++mask) {
    if (std::ranges::binary_search(mask->row_indexes, row_index)) flags &= ~(kMasked | kInBulkMask);
  }
  const auto entry = last_sequence_by_row_.find(row_index);
  if (entry == last_sequence_by_row_.end()) return flags;
  for (std::uint64_t sequence = entry->second; sequence >= first_sequence_;) {
    const Change& change = changes_[sequence - first_sequence_];
    if (change.position <= read_position) break;
    flags = change.previous_flags;
    sequence = change.previous_sequence;
  }
  return flags;
}

void RowStates::visit_final_masks(std::uint32_t begin, std::uint32_t end,
                                  absl::FunctionRef<void(std::uint32_t)> visit) const {
  for (std::uint32_t row_index = begin; row_index < end; ++row_index) {
    if ((words_[row_index / kRowsPerWord].load(std::memory_order_relaxed) & kMaskedBits) == 0) {
      row_index |= kRowsPerWord - 1;
    } else if ((load_flags(row_index) & ~kDelisted) == kMasked) {
      visit(row_index);
    }
  }
}

void RowStates::release_rows(std::uint32_t end) {
  simd::release_pages(words_, end / kRowsPerWord * sizeof(std::uint64_t));
}

std::uint64_t RowStates::count_later_masks(std::uint32_t begin, std::uint32_t end,
                                           LogPosition read_position) const {
  std::uint64_t count = 0;
  for (std::size_t index = changes_.size(); index-- > 0;) {
    const Change& change = changes_[index];
    if (change.position <= read_position) break;
    // A mask is always the last change of its row.
    const bool is_mask = (load_flags(change.row_index) & (kMasked | kInBulkMask)) == kMasked &&
                         last_sequence_by_row_.at(change.row_index) == first_sequence_ + index;
    if (is_mask && change.row_index >= begin && change.row_index < end) ++count;
  }
  for (auto mask = bulk_masks_.rbegin();
       mask != bulk_masks_.rend() && mask->position > read_position; ++mask) {
    count += std::ranges::lower_bound(mask->row_indexes, end) -
             std::ranges::lower_bound(mask->row_indexes, begin);
  }
  return count;
}

std::uint64_t RowStates::count_masked(LogPosition read_position) const {
  const std::lock_guard lock(mutex_);
  return masked_count_ - count_later_masks(0, max_row_count_, read_position);
}

std::uint64_t RowStates::count_masked(std::uint32_t begin, std::uint32_t end,
                                      LogPosition read_position) const {
  const std::lock_guard lock(mutex_);
  std::uint64_t count = 0;
  for (std::uint32_t row_index = begin; row_index < end;) {
    if (row_index % kRowsPerWord == 0 && end - row_index >= kRowsPerWord) {
      count += std::popcount(words_[row_index / kRowsPerWord].load() & kMaskedBits);
      row_index += kRowsPerWord;
    } else {
      count += load_flags(row_index++) & kMasked;
    }
  }
  return count - count_later_masks(begin, end, read_position);
}

std::uint64_t RowStates::get_memory_bytes(std::uint32_t row_count) const {
  const std::lock_guard lock(mutex_);
  std::uint64_t bulk_mask_bytes = 0;
  for (const BulkMask& mask : bulk_masks_)
    bulk_mask_bytes += mask.row_indexes.size() * sizeof(std::uint32_t);
  return std::uint64_t{row_count} * kBitsPerRow / 8 + bulk_mask_bytes +
         changes_.size() * sizeof(Change) +
         last_sequence_by_row_.capacity() * sizeof(decltype(last_sequence_by_row_)::value_type);
}

}  // namespace kestrel::index
