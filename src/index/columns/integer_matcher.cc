#include "index/columns/integer_matcher.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace kestrel::columns {
namespace {

// A longer list of values is tested run by run.
constexpr std::size_t kMaxRangeCount = 8;

// A comparison goes from the lowest bit up, a digit of this many planes at a time.
constexpr std::size_t kDigitBits = 4;

// Before, masks[i] has the runs whose lower bits are at least those of a bound. Afterwards that
// includes the next digit, which is kDigit in the bound. A constant digit makes each plane cost one
// instruction. `words` points to the digit's lowest plane in the first word's line.
template <std::size_t kDigit>
void compare_digit(const Word* words, std::span<std::uint64_t> masks) {
  for (std::uint64_t& mask : masks) {
    std::uint64_t runs = mask;
    for (std::size_t plane = 0; plane < kDigitBits; ++plane) {
      const std::uint64_t bits = words[plane].load(std::memory_order_acquire);
      runs = (kDigit >> plane & 1) != 0 ? runs & bits : runs | bits;
    }
    mask = runs;
    words += kPlanesPerLine;
  }
}

template <std::size_t... kDigits>
constexpr auto list_digit_comparisons(std::index_sequence<kDigits...> /*digits*/) {
  return std::array{&compare_digit<kDigits>...};
}

constexpr auto kDigitComparisons =
    list_digit_comparisons(std::make_index_sequence<1 << kDigitBits>());

}  // namespace

IntegerMatcher::IntegerMatcher(const Column& column, const Condition& condition)
    : condition_(&condition),
      is_set_(column.get_plane(kIsSetPlane)),
      is_negative_(column.get_plane(kIsNegativePlane)),
      bit_count_(std::max(column.get_plane_count(), kFirstMagnitudePlane) - kFirstMagnitudePlane) {
  for (std::size_t bit = 0; bit < bit_count_; bit += kPlanesPerLine)
    lines_.push_back(column.get_plane(kFirstMagnitudePlane + bit).words);
  const auto add_clamped_range = [&](std::int32_t min, std::int32_t max) {
    add_range(std::max(min, condition.min), std::min(max, condition.max));
  };
  if (condition.values.empty()) {
    add_range(condition.min, condition.max);
  } else if (condition.values.size() <= kMaxRangeCount) {
    for (const std::int32_t value : condition.values) add_clamped_range(value, value);
  } else {
    add_clamped_range(condition.values.front(), condition.values.back());
    are_ranges_exact_ = false;
  }
}

void IntegerMatcher::add_range(std::int32_t min, std::int32_t max) {
  const auto add_magnitudes = [&](std::uint32_t lowest, std::uint32_t highest, bool is_negative) {
    const std::uint32_t limit = (1U << bit_count_) - 1;
    if (lowest <= limit) ranges_.push_back({lowest, std::min(highest, limit), is_negative});
  };
  if (min > max) return;
  if (max >= 0) add_magnitudes(std::max(min, 0), max, false);
  if (min < 0 && is_negative_.words != nullptr) add_magnitudes(~std::min(max, -1), ~min, true);
}

void IntegerMatcher::select_at_least(std::uint64_t bound, std::size_t first_word,
                                     std::span<std::uint64_t> masks) const {
  const bool is_reachable = bound >> bit_count_ == 0;
  std::ranges::fill(masks, is_reachable ? UINT64_MAX : 0);
  if (!is_reachable) return;
  // Every run has at least the bound's trailing zeros.
  for (std::size_t bit = std::countr_zero(bound) / kDigitBits * kDigitBits; bit < bit_count_;
       bit += kDigitBits) {
    const Word* const line = lines_[bit / kPlanesPerLine] + first_word * kPlanesPerLine;
    kDigitComparisons[(bound >> bit) % kDigitComparisons.size()](line + bit % kPlanesPerLine,
                                                                 masks);
  }
}

std::int32_t IntegerMatcher::load_value(std::size_t word_index, unsigned slot) const {
  std::uint32_t magnitude = 0;
  for (std::size_t line = lines_.size(); line-- > 0;) {
    const Word* const words = lines_[line] + word_index * kPlanesPerLine;
    for (std::size_t plane = kPlanesPerLine; plane-- > 0;)
      magnitude = 2 * magnitude + (words[plane].load(std::memory_order_acquire) >> slot & 1);
  }
  const bool is_negative = (load_negative_runs(word_index) >> slot & 1) != 0;
  return static_cast<std::int32_t>(is_negative ? ~magnitude : magnitude);
}

bool IntegerMatcher::matches_run(std::uint32_t run_index) const {
  return condition_->accepts_number(
             load_value(run_index / kRunsPerWord, run_index % kRunsPerWord)) &&
         is_set_.load_bit(run_index);
}

void IntegerMatcher::filter_runs(std::size_t first_word, std::span<std::uint64_t> masks) const {
  const std::size_t word_count = masks.size();
  std::array<std::uint64_t, kMaxBatchWordCount> selected;
  std::array<std::uint64_t, kMaxBatchWordCount> from_min;
  std::array<std::uint64_t, kMaxBatchWordCount> above_max;
  std::fill_n(selected.begin(), word_count, 0);
  // A batch's lines come from memory together, instead of digit by digit.
  for (std::size_t index = 0; word_count > 1 && index < word_count; index += 2) {
    for (const Word* line : lines_)
      __builtin_prefetch(line + (first_word + index) * kPlanesPerLine, 0, 2);
  }
  for (const MagnitudeRange& range : ranges_) {
    select_at_least(range.min, first_word, {from_min.data(), word_count});
    select_at_least(std::uint64_t{range.max} + 1, first_word, {above_max.data(), word_count});
    for (std::size_t index = 0; is_negative_.words != nullptr && index < word_count; ++index) {
      const std::uint64_t negative_runs = is_negative_.load_word(first_word + index);
      from_min[index] &= range.is_negative ? negative_runs : ~negative_runs;
    }
    for (std::size_t index = 0; index < word_count; ++index)
      selected[index] |= from_min[index] & ~above_max[index];
  }
  const Plane is_set = is_set_;
  for (std::size_t index = 0; index < word_count; ++index)
    masks[index] &= selected[index] & is_set.load_word(first_word + index);
  if (are_ranges_exact_) return;
  for (std::size_t word = first_word; std::uint64_t & runs : masks) {
    for (std::uint64_t rest = runs; rest != 0; rest &= rest - 1) {
      const int slot = std::countr_zero(rest);
      if (!condition_->accepts_number(load_value(word, slot))) runs ^= std::uint64_t{1} << slot;
    }
    ++word;
  }
}

void IntegerMatcher::append_line_planes(std::vector<Plane>& planes) const {
  planes.push_back(is_set_);
  for (Word* line : lines_) planes.push_back({line, kPlanesPerLine});
}

std::uint64_t IntegerMatcher::estimate_word_ns() const {
  constexpr std::uint64_t kLineNs = 4;
  constexpr std::uint64_t kListedValueNs = 30;
  return ranges_.size() * lines_.size() * kLineNs +
         (are_ranges_exact_ ? 0 : kRunsPerWord * kListedValueNs);
}

}  // namespace kestrel::columns
