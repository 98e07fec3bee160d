#include "index/columns/attribute_matcher.h"

#include <algorithm>
#include <bit>

namespace kestrel::columns {
namespace {

// A sample ends once it has this many matches, or at the larger word count.
constexpr std::size_t kSufficientMatchCount = 64;
constexpr std::size_t kMinSampledWordCount = 8;
constexpr std::size_t kMaxSampledWordCount = 256;

// Returns the runs of a word that lie in [first_run, last_run].
std::uint64_t mask_runs(std::size_t word_index, std::uint32_t first_run, std::uint32_t last_run) {
  std::uint64_t runs = UINT64_MAX;
  if (word_index == first_run / kRunsPerWord) runs &= UINT64_MAX << first_run % kRunsPerWord;
  if (word_index == last_run / kRunsPerWord) runs &= UINT64_MAX >> (63 - last_run % kRunsPerWord);
  return runs;
}

}  // namespace

// A column or plane that appears later belongs to a later row or change, so it can be ignored.
AttributeMatcher::AttributeMatcher(const AttributeStore* store,
                                   std::span<const Condition> conditions, LogPosition read_position)
    : store_(store),
      conditions_(conditions),
      read_position_(read_position),
      row_count_(store != nullptr && !conditions.empty() ? store->get_row_count() : 0),
      matches_unset_(satisfies_conditions({}, conditions)) {
  if (row_count_ == 0) return;
  for (const Condition& condition : conditions) {
    const Column* const column = store->find_column(condition.attribute);
    if (!condition.tests_tags && column != nullptr &&
        column->get_kind() == AttributeKind::kInteger &&
        column->get_plane(kIsSetPlane).words != nullptr) {
      integer_matchers_.emplace_back(*column, condition);
    } else {
      flags_.add_condition(condition, column);
    }
  }
  std::ranges::stable_sort(integer_matchers_, {}, &IntegerMatcher::estimate_word_ns);
  line_planes_ = flags_.list_planes();
  for (const IntegerMatcher& matcher : integer_matchers_) matcher.append_line_planes(line_planes_);
}

std::optional<bool> AttributeMatcher::match_replaced_values(std::uint32_t run_index) const {
  const auto values = store_->find_replaced_values(run_index, read_position_);
  return values ? std::optional(satisfies_conditions(*values, conditions_)) : std::nullopt;
}

void AttributeMatcher::filter_runs(std::size_t first_word, std::span<std::uint64_t> masks) const {
  std::array<std::uint64_t, IntegerMatcher::kMaxBatchWordCount> candidates;
  std::ranges::copy(masks, candidates.begin());
  if (!flags_.is_empty()) {
    for (std::size_t index = 0; index < masks.size(); ++index)
      masks[index] &= flags_.test_word(first_word + index);
  }
  for (const IntegerMatcher& matcher : integer_matchers_) matcher.filter_runs(first_word, masks);
  if (!store_->has_changed_after(read_position_)) return;
  for (std::size_t index = 0; index < masks.size(); ++index) {
    const std::size_t word = first_word + index;
    for (std::uint64_t changed =
             candidates[index] & store_->find_changed_runs(word, read_position_);
         changed != 0; changed &= changed - 1) {
      const int slot = std::countr_zero(changed);
      if (const std::optional<bool> is_match = match_replaced_values(word * kRunsPerWord + slot))
        masks[index] = (masks[index] & ~(std::uint64_t{1} << slot)) | std::uint64_t{*is_match}
                                                                          << slot;
    }
  }
}

bool AttributeMatcher::matches_run(std::uint32_t run_index) const {
  const std::size_t word = run_index / kRunsPerWord;
  const std::uint64_t bit = std::uint64_t{1} << run_index % kRunsPerWord;
  bool is_match = (flags_.test_word(word) & bit) != 0;
  for (const IntegerMatcher& matcher : integer_matchers_)
    is_match = is_match && matcher.matches_run(run_index);
  if ((store_->find_changed_runs(word, read_position_) & bit) == 0) return is_match;
  return match_replaced_values(run_index).value_or(is_match);
}

void AttributeMatcher::prefetch_values(std::uint32_t row_index) const {
  if (row_index >= row_count_) return;
  const std::size_t word_index = store_->get_runs().find_run(row_index) / kRunsPerWord;
  for (const Plane& plane : line_planes_)
    __builtin_prefetch(plane.words + word_index * plane.stride);
}

float AttributeMatcher::estimate_share(RowRange rows) const {
  constexpr float kMinShare = 1e-6F;
  const std::uint32_t covered_end = std::clamp(row_count_, rows.begin, rows.end);
  if (rows.begin == covered_end) return matches_unset_ ? 1 : kMinShare;
  const std::uint32_t first_run = store_->get_runs().find_run(rows.begin);
  const std::uint32_t last_run = store_->get_runs().find_run(covered_end - 1);
  const std::size_t word_count = last_run / kRunsPerWord - first_run / kRunsPerWord + 1;
  std::size_t run_count = 0;
  std::size_t match_count = 0;
  for (std::size_t step = 0; step < std::min(word_count, kMaxSampledWordCount); ++step) {
    if (step >= kMinSampledWordCount && match_count >= kSufficientMatchCount) break;
    // Multiples of the golden ratio spread evenly, wherever the sample ends.
    const std::uint64_t fraction = static_cast<std::uint32_t>((step + 1) * 0x9E37'79B9);
    const std::size_t word_index =
        first_run / kRunsPerWord +
        (word_count <= kMinSampledWordCount ? step : fraction * word_count >> 32);
    std::uint64_t runs = mask_runs(word_index, first_run, last_run);
    run_count += std::popcount(runs);
    filter_runs(word_index, {&runs, 1});
    match_count += std::popcount(runs);
  }
  const double covered_share = std::max<double>(match_count, 0.5) / run_count;
  const double row_count =
      covered_share * (covered_end - rows.begin) + (matches_unset_ ? rows.end - covered_end : 0);
  return std::max(kMinShare, static_cast<float>(row_count / (rows.end - rows.begin)));
}

void AttributeMatcher::append_rows(RowRange rows, std::vector<std::uint32_t>& row_indexes) const {
  const RowRange covered{rows.begin, std::clamp(row_count_, rows.begin, rows.end)};
  if (covered.begin < covered.end) {
    const RunMap& run_map = store_->get_runs();
    const std::uint32_t first_run = run_map.find_run(covered.begin);
    const std::uint32_t last_run = run_map.find_run(covered.end - 1);
    std::vector<std::uint32_t> run_indexes;
    std::array<std::uint64_t, IntegerMatcher::kMaxBatchWordCount> masks;
    const std::size_t end_word = last_run / kRunsPerWord + 1;
    for (std::size_t first = first_run / kRunsPerWord; first < end_word; first += masks.size()) {
      const std::size_t word_count = std::min(masks.size(), end_word - first);
      masks.fill(UINT64_MAX);
      for (const std::size_t index : {std::size_t{0}, word_count - 1})
        masks[index] = mask_runs(first + index, first_run, last_run);
      filter_runs(first, {masks.data(), word_count});
      for (std::size_t index = 0; index < word_count; ++index) {
        for (std::uint64_t runs = masks[index]; runs != 0; runs &= runs - 1) {
          run_indexes.push_back((first + index) * kRunsPerWord + std::countr_zero(runs));
        }
      }
    }
    run_map.append_rows(run_indexes, covered, row_indexes);
  }
  for (std::uint32_t row = covered.end; matches_unset_ && row < rows.end; ++row)
    row_indexes.push_back(row);
}

std::uint64_t AttributeMatcher::estimate_scan_ns(RowRange rows) const {
  constexpr std::uint64_t kWordNs = 2;
  const std::uint32_t covered_end = std::clamp(row_count_, rows.begin, rows.end);
  if (rows.begin == covered_end) return 0;
  std::uint64_t word_ns = kWordNs + line_planes_.size();
  for (const IntegerMatcher& matcher : integer_matchers_) word_ns += matcher.estimate_word_ns();
  const RunMap& run_map = store_->get_runs();
  return word_ns * count_words(run_map.find_run(covered_end - 1) - run_map.find_run(rows.begin));
}

}  // namespace kestrel::columns
