#include "index/columns/integer_matcher.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace kestrel::columns {
namespace {

// A longer list of values is tested run by run.
constexpr std::size_t kMaxRangeCount = 8;

// The runs of a word whose higher bits equal those of a bound.
struct Ties {
  std::uint64_t with_min;
  std::uint64_t with_max;
  std::size_t mask_index;
};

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

// Compares from the highest bits down. Only the words that still have ties need their next line,
// and listing those costs no mispredicted branch.
void IntegerMatcher::filter_range(const MagnitudeRange& range, std::size_t first_word,
                                  std::span<std::uint64_t> masks) const {
  const std::uint64_t has_min = range.min > 0 ? UINT64_MAX : 0;
  const std::uint64_t has_max = range.max < (1U << bit_count_) - 1 ? UINT64_MAX : 0;
  std::array<Ties, kMaxBatchWordCount> ties;
  std::size_t tie_count = 0;
  for (std::size_t index = 0; index < masks.size(); ++index) {
    const std::uint64_t negative_runs = load_negative_runs(first_word + index);
    masks[index] &= range.is_negative ? negative_runs : ~negative_runs;
    ties[tie_count] = {masks[index] & has_min, masks[index] & has_max, index};
    tie_count += (masks[index] & (has_min | has_max)) != 0 ? 1 : 0;
  }
  for (std::size_t line = lines_.size(); line-- > 0 && tie_count > 0;) {
    const std::size_t first_bit = line * kPlanesPerLine;
    const std::size_t plane_count = std::min<std::size_t>(kPlanesPerLine, bit_count_ - first_bit);
    std::array<std::uint64_t, kPlanesPerLine> min_bits;
    std::array<std::uint64_t, kPlanesPerLine> max_bits;
    for (std::size_t plane = 0; plane < plane_count; ++plane) {
      min_bits[plane] = -std::uint64_t{range.min >> (first_bit + plane) & 1};
      max_bits[plane] = -std::uint64_t{range.max >> (first_bit + plane) & 1};
    }
    const Word* const words = lines_[line] + first_word * kPlanesPerLine;
    const Word* const next_words = lines_[line - (line > 0 ? 1 : 0)] + first_word * kPlanesPerLine;
    const std::size_t previous_count = std::exchange(tie_count, 0);
    for (std::size_t rank = 0; rank < previous_count; ++rank) {
      Ties tie = ties[rank];
      const std::size_t offset = tie.mask_index * kPlanesPerLine;
      std::uint64_t failed = 0;
      for (std::size_t plane = plane_count; plane-- > 0;) {
        const std::uint64_t bits = words[offset + plane].load(std::memory_order_acquire);
        const std::uint64_t leaves_min = tie.with_min & (bits ^ min_bits[plane]);
        const std::uint64_t leaves_max = tie.with_max & (bits ^ max_bits[plane]);
        failed |= (leaves_min & min_bits[plane]) | (leaves_max & bits);
        tie.with_min ^= leaves_min;
        tie.with_max ^= leaves_max;
      }
      masks[tie.mask_index] &= ~failed;
      const bool has_ties = ((tie.with_min | tie.with_max) & ~failed) != 0;
      __builtin_prefetch((has_ties ? next_words : words) + offset);
      ties[tie_count] = tie;
      tie_count += has_ties ? 1 : 0;
    }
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
  std::array<std::uint64_t, kMaxBatchWordCount> candidates;
  for (std::size_t index = 0; index < masks.size(); ++index)
    candidates[index] = std::exchange(masks[index], 0) & is_set_.load_word(first_word + index);
  for (const MagnitudeRange& range : ranges_) {
    std::array<std::uint64_t, kMaxBatchWordCount> selected;
    for (std::size_t index = 0; index < masks.size(); ++index) selected[index] = candidates[index];
    filter_range(range, first_word, {selected.data(), masks.size()});
    for (std::size_t index = 0; index < masks.size(); ++index) masks[index] |= selected[index];
  }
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
  constexpr std::uint64_t kLineNs = 7;
  constexpr std::uint64_t kListedValueNs = 30;
  return ranges_.size() * lines_.size() * kLineNs +
         (are_ranges_exact_ ? 0 : kRunsPerWord * kListedValueNs);
}

}  // namespace kestrel::columns
