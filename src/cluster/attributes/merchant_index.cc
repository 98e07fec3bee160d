#include "cluster/attributes/merchant_index.h"

#include <bitset>
#include <cstring>
#include <mutex>

namespace kestrel::attributes {
namespace {

void toggle_bit(MerchantOrdinal ordinal, std::vector<std::uint64_t>& bitmap) {
  if (bitmap.size() <= ordinal / 64) bitmap.resize(ordinal / 64 + 1);
  bitmap[ordinal / 64] ^= std::uint64_t{1} << ordinal % 64;
}

// Returns a word whose bit i tells whether numbers[i] lies in [min, max]. Requires min <= max.
std::uint64_t compare_numbers(const std::int32_t* numbers, std::int32_t min, std::int32_t max) {
  const auto offset = static_cast<std::uint32_t>(min);
  const std::uint32_t width = static_cast<std::uint32_t>(max) - offset;
  // The compiler vectorizes a comparison into bytes, but not one into bits.
  std::array<std::uint8_t, 64> flags;
  for (std::size_t index = 0; index < flags.size(); ++index)
    flags[index] = static_cast<std::uint32_t>(numbers[index]) - offset <= width ? 1 : 0;
  std::uint64_t word = 0;
  for (std::size_t first = 0; first < flags.size(); first += 8) {
    std::uint64_t bytes = 0;
    std::memcpy(&bytes, &flags[first], sizeof(bytes));
    word |= (bytes * 0x0102040810204080ULL >> 56) << first;  // Gathers the low bit of each byte.
  }
  return word;
}

// Tests numbers against RangeCondition.values by their low 16 bits, which decide if the range is
// narrow. A binary search for each number costs 15 to 40 times as much.
class ValueListMatcher {
 public:
  explicit ValueListMatcher(const pb::RangeCondition& range)
      : values_(range.values()),
        is_exact_(std::int64_t{std::max(range.max(), *values_.rbegin())} -
                      std::min(range.min(), values_[0]) <=
                  UINT16_MAX) {
    for (const std::int32_t value : values_) low_bits_.set(static_cast<std::uint16_t>(value));
  }

  // Returns those bits of `word` whose numbers, which lie in the range, are listed.
  std::uint64_t select_numbers(const std::int32_t* numbers, std::uint64_t word) const {
    std::uint64_t candidates = 0;
    for (int bit = 0; bit < 64; ++bit)
      candidates |= std::uint64_t{low_bits_[static_cast<std::uint16_t>(numbers[bit])]} << bit;
    word &= candidates;
    for (std::uint64_t rest = is_exact_ ? 0 : word; rest != 0; rest &= rest - 1) {
      const int bit = std::countr_zero(rest);
      if (!std::ranges::binary_search(values_, numbers[bit])) word ^= std::uint64_t{1} << bit;
    }
    return word;
  }

 private:
  const google::protobuf::RepeatedField<std::int32_t>& values_;
  const bool is_exact_;
  std::bitset<UINT16_MAX + 1> low_bits_;
};

}  // namespace

void MerchantIndex::add_version(LogPosition position, SharedMerchantValues values) {
  if (values == values_) return;
  const MerchantValues no_values;
  MerchantValues::EntrySet::visit_unshared_items(
      (values_ ? *values_ : no_values).get_entries(), values->get_entries(),
      [&](const MerchantValues::Entry* old_entry, const MerchantValues::Entry* new_entry) {
        const auto previous = old_entry != nullptr ? old_entry->change : nullptr;
        if (previous == new_entry->change) return;  // No entry is ever removed.
        const MerchantOrdinal ordinal = assign_merchant_ordinal(new_entry->merchant_id);
        const std::lock_guard lock(mutex_);
        word_count_ = std::max<std::size_t>(word_count_, ordinal / 64 + 1);
        if (previous) toggle_values(ordinal, *previous);
        toggle_values(ordinal, *new_entry->change);
        if (values_)
          change_bytes_ +=
              changes_.emplace_back(Change{position, ordinal, previous}).estimate_bytes();
      });
  if (!values_) {
    const std::lock_guard lock(mutex_);
    oldest_position_ = position;
  }
  values_ = std::move(values);
}

void MerchantIndex::expire_versions(LogPosition oldest_position) {
  const std::lock_guard lock(mutex_);
  for (; !changes_.empty() && changes_.front().position <= oldest_position; changes_.pop_front()) {
    oldest_position_ = changes_.front().position;
    change_bytes_ -= changes_.front().estimate_bytes();
  }
}

LogPosition MerchantIndex::find_expiry_position(std::uint64_t max_bytes) const {
  const std::shared_lock lock(mutex_);
  LogPosition position = 0;
  auto change = changes_.begin();
  for (std::uint64_t byte_count = change_bytes_; byte_count > max_bytes; ++change) {
    position = change->position;
    byte_count -= change->estimate_bytes();
  }
  return position;
}

void MerchantIndex::toggle_values(MerchantOrdinal ordinal, const pb::AttributeChange& change) {
  for (const pb::AttributeValue& value : change.values()) {
    Column& column = columns_.at(value.attribute());
    if (value.has_tags()) {
      for (const TagIndex tag : list_tags(value.tags())) {
        if (column.tag_holders.size() <= tag) column.tag_holders.resize(tag + 1);
        toggle_bit(ordinal, column.tag_holders[tag]);
      }
    } else if (is_set(value)) {
      toggle_bit(ordinal, column.is_set);
      column.numbers.resize(64 * column.is_set.size());
      column.numbers[ordinal] = get_number(value);
    }
  }
}

void MerchantIndex::apply_range(const Column& column, const pb::RangeCondition& range,
                                Bitmap& passes) {
  const std::size_t set_count = range.min() <= range.max() ? column.is_set.size() : 0;
  std::ranges::fill(std::span(passes).subspan(set_count), 0);
  const auto matcher = range.values().empty() ? nullptr : std::make_unique<ValueListMatcher>(range);
  for (std::size_t index = 0; index < set_count; ++index) {
    const std::int32_t* numbers = &column.numbers[64 * index];
    std::uint64_t& word = passes[index];
    word &= column.is_set[index];
    if (word != 0) word &= compare_numbers(numbers, range.min(), range.max());
    if (word != 0 && matcher) word = matcher->select_numbers(numbers, word);
  }
}

void MerchantIndex::apply_tags(const Column& column, const pb::TagCondition& tags, Bitmap& passes) {
  // Keeps the merchants that hold one of the tags, or those that hold none.
  const auto keep_merchants = [&](std::span<const TagIndex> indexes, bool keeps_holders) {
    Bitmap holders(passes.size());
    for (const TagIndex tag : indexes) {
      if (tag >= column.tag_holders.size()) continue;
      std::ranges::transform(column.tag_holders[tag], holders, holders.begin(), std::bit_or());
    }
    for (std::size_t index = 0; index < passes.size(); ++index)
      passes[index] &= keeps_holders ? holders[index] : ~holders[index];
  };
  if (!tags.any().empty()) keep_merchants(list_tags(tags.any()), true);
  if (!tags.none().empty()) keep_merchants(list_tags(tags.none()), false);
  for (const TagIndex tag : list_tags(tags.all())) keep_merchants({&tag, 1}, true);
}

void MerchantIndex::apply_filter(LogPosition read_position, const pb::AttributeFilter& filter,
                                 MerchantFilter& merchants) const {
  if (filter.conditions().empty()) return;
  const std::shared_lock lock(mutex_);
  if (read_position < oldest_position_) return merchants.keep_ordinals({}, false);
  Bitmap passes(word_count_, UINT64_MAX);
  for (const pb::AttributeCondition& condition : filter.conditions()) {
    if (condition.attribute() >= columns_.size()) return merchants.keep_ordinals({}, false);
    const Column& column = columns_[condition.attribute()];
    condition.has_tags() ? apply_tags(column, condition.tags(), passes)
                         : apply_range(column, condition.range(), passes);
  }
  const bool passes_without_values = satisfies_filter({}, filter);
  for (auto later = changes_.rbegin(); later != changes_.rend() && later->position > read_position;
       ++later) {
    const bool has_passed = later->previous ? satisfies_filter(later->previous->values(), filter)
                                            : passes_without_values;
    if (has_passed != ((passes[later->ordinal / 64] >> later->ordinal % 64 & 1) != 0))
      toggle_bit(later->ordinal, passes);
  }
  merchants.keep_ordinals(passes, passes_without_values);
}

}  // namespace kestrel::attributes
