#include "index/columns/attribute_matcher.h"

#include <algorithm>
#include <bit>

namespace kestrel::columns {
namespace {

// A longer list of values is tested run by run.
constexpr std::size_t kMaxRangeCount = 8;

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

// Returns those of `runs` whose magnitude is at least `bound`. Compares from the highest bit down,
// and stops after a cache line that leaves no run undecided.
std::uint64_t select_at_least(std::span<const Plane> planes, std::size_t word_index,
                              std::uint64_t runs, std::uint64_t bound) {
  if (bound == 0) return runs;
  if (bound >> planes.size() != 0) return 0;
  std::uint64_t greater_runs = 0;
  for (std::size_t end = planes.size(); end > 0 && runs != 0;) {
    const std::size_t begin = (end - 1) / kPlanesPerLine * kPlanesPerLine;
    const Word* const line = planes[begin].words + word_index * planes[begin].stride;
    for (; end > begin; --end) {
      const std::uint64_t bits = line[end - 1 - begin].load(std::memory_order_acquire);
      if ((bound >> (end - 1) & 1) != 0) {
        runs &= bits;
      } else {
        greater_runs |= runs & bits;
        runs &= ~bits;
      }
    }
  }
  return greater_runs | runs;
}

// Returns false if one of the tags has no plane.
bool append_tag_planes(const TagSet& tags, const Column* column, std::vector<Plane>& planes) {
  bool has_every_plane = true;
  for (std::size_t index = 0; index < tags.size(); ++index) {
    for (std::uint32_t bits = tags[index]; bits != 0; bits &= bits - 1) {
      const std::size_t tag = index * kTagsPerWord + std::countr_zero(bits);
      const Plane plane = column != nullptr ? column->get_plane(tag) : Plane();
      if (plane.words != nullptr) planes.push_back(plane);
      has_every_plane &= plane.words != nullptr;
    }
  }
  return has_every_plane;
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
    may_columns_match_ &=
        condition.tests_tags ? add_tag_test(condition, column) : add_number_test(condition, column);
  }
  std::ranges::stable_sort(number_tests_, {},
                           [](const NumberTest& test) { return test.magnitude_planes.size(); });
}

bool AttributeMatcher::add_tag_test(const Condition& condition, const Column* column) {
  if (column != nullptr && column->get_kind() != AttributeKind::kTags) return false;
  TagTest& test = tag_tests_.emplace_back();
  append_tag_planes(condition.any_tags, column, test.any_planes);
  append_tag_planes(condition.excluded_tags, column, test.excluded_planes);
  const bool has_required = append_tag_planes(condition.all_tags, column, test.required_planes);
  for (const auto* planes : {&test.any_planes, &test.required_planes, &test.excluded_planes})
    line_planes_.insert(line_planes_.end(), planes->begin(), planes->end());
  return has_required && (condition.any_tags == TagSet{} || !test.any_planes.empty());
}

bool AttributeMatcher::add_number_test(const Condition& condition, const Column* column) {
  if (column == nullptr || column->get_kind() == AttributeKind::kTags) return false;
  NumberTest test{column->get_plane(kIsSetPlane), column->get_plane(kIsNegativePlane)};
  if (test.is_set.words == nullptr) return false;
  line_planes_.push_back(test.is_set);
  for (std::size_t index = kFirstMagnitudePlane; index < column->get_plane_count(); ++index) {
    if (test.magnitude_planes.size() % kPlanesPerLine == 0)
      line_planes_.push_back(column->get_plane(index));
    test.magnitude_planes.push_back(column->get_plane(index));
  }
  const auto add_range = [&](std::int32_t min, std::int32_t max) {
    min = std::max(min, condition.min);
    max = std::min(max, condition.max);
    const auto convert = [](std::int32_t value) { return static_cast<std::uint32_t>(value); };
    if (min > max) return;
    if (max >= 0) test.ranges.push_back({convert(std::max(min, 0)), convert(max), false});
    if (min < 0 && test.is_negative.words != nullptr)
      test.ranges.push_back({~convert(std::min(max, -1)), ~convert(min), true});
  };
  if (condition.values.empty()) {
    add_range(condition.min, condition.max);
  } else if (condition.values.size() <= kMaxRangeCount) {
    for (const std::int32_t value : condition.values) add_range(value, value);
  } else {
    add_range(condition.values.front(), condition.values.back());
    test.values = condition.values;
  }
  return !number_tests_.emplace_back(std::move(test)).ranges.empty();
}

std::uint64_t AttributeMatcher::test_number(const NumberTest& test, std::size_t word_index,
                                            std::uint64_t runs) {
  runs &= test.is_set.load_word(word_index);
  const std::uint64_t negative_runs =
      test.is_negative.words != nullptr ? test.is_negative.load_word(word_index) : 0;
  const std::span<const Plane> planes = test.magnitude_planes;
  std::uint64_t selected = 0;
  for (const MagnitudeRange& range : test.ranges) {
    std::uint64_t candidates = runs & (range.is_negative ? negative_runs : ~negative_runs);
    candidates &= ~select_at_least(planes, word_index, candidates, std::uint64_t{range.max} + 1);
    selected |= select_at_least(planes, word_index, candidates, range.min);
  }
  if (test.values.empty()) return selected;
  for (std::uint64_t rest = selected; rest != 0; rest &= rest - 1) {
    const int slot = std::countr_zero(rest);
    std::uint32_t bits = 0;
    for (std::size_t bit = 0; bit < planes.size(); ++bit)
      bits |= static_cast<std::uint32_t>(planes[bit].load_word(word_index) >> slot & 1) << bit;
    const auto value = static_cast<std::int32_t>((negative_runs >> slot & 1) != 0 ? ~bits : bits);
    if (!std::ranges::binary_search(test.values, value)) selected ^= std::uint64_t{1} << slot;
  }
  return selected;
}

std::uint64_t AttributeMatcher::test_columns(std::size_t word_index, std::uint64_t runs) const {
  if (!may_columns_match_) return 0;
  for (const TagTest& test : tag_tests_) {
    std::uint64_t any_runs = test.any_planes.empty() ? UINT64_MAX : 0;
    for (const Plane& plane : test.any_planes) any_runs |= plane.load_word(word_index);
    runs &= any_runs;
    for (const Plane& plane : test.required_planes) runs &= plane.load_word(word_index);
    for (const Plane& plane : test.excluded_planes) runs &= ~plane.load_word(word_index);
  }
  for (const NumberTest& test : number_tests_) {
    if (runs == 0) break;
    runs = test_number(test, word_index, runs);
  }
  return runs;
}

std::uint64_t AttributeMatcher::select_runs(std::size_t word_index, std::uint64_t runs) const {
  std::uint64_t selected = test_columns(word_index, runs);
  for (std::uint64_t changed = runs & store_->find_changed_runs(word_index, read_position_);
       changed != 0; changed &= changed - 1) {
    const int slot = std::countr_zero(changed);
    const auto values =
        store_->find_replaced_values(word_index * kRunsPerWord + slot, read_position_);
    if (!values) continue;
    selected &= ~(std::uint64_t{1} << slot);
    selected |= std::uint64_t{satisfies_conditions(*values, conditions_)} << slot;
  }
  return selected;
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
    const std::uint64_t runs = mask_runs(word_index, first_run, last_run);
    run_count += std::popcount(runs);
    match_count += std::popcount(select_runs(word_index, runs));
  }
  const double covered_share = std::max<double>(match_count, 0.5) / run_count;
  const double row_count =
      covered_share * (covered_end - rows.begin) + (matches_unset_ ? rows.end - covered_end : 0);
  return std::max(kMinShare, static_cast<float>(row_count / (rows.end - rows.begin)));
}

void AttributeMatcher::append_rows(RowRange rows, std::vector<std::uint32_t>& row_indexes) const {
  const auto append_range = [&](RowRange range) {
    for (std::uint32_t row = range.begin; row < range.end; ++row) row_indexes.push_back(row);
  };
  const RowRange covered{rows.begin, std::clamp(row_count_, rows.begin, rows.end)};
  if (covered.begin < covered.end) {
    const RunMap& run_map = store_->get_runs();
    const std::uint32_t first_run = run_map.find_run(covered.begin);
    const std::uint32_t last_run = run_map.find_run(covered.end - 1);
    std::vector<std::uint32_t> run_indexes;
    for (std::uint32_t word = first_run / kRunsPerWord; word <= last_run / kRunsPerWord; ++word) {
      for (std::uint64_t runs = select_runs(word, mask_runs(word, first_run, last_run)); runs != 0;
           runs &= runs - 1) {
        run_map.prefetch_run(
            run_indexes.emplace_back(word * kRunsPerWord + std::countr_zero(runs)));
      }
    }
    for (const std::uint32_t run : run_indexes) append_range(run_map.find_rows(run, covered));
  }
  if (matches_unset_) append_range({covered.end, rows.end});
}

std::uint64_t AttributeMatcher::estimate_scan_ns(RowRange rows) const {
  constexpr std::uint64_t kWordNs = 4;
  constexpr std::uint64_t kPlanesPerNs = 2;
  constexpr std::uint64_t kListedValueNs = 30;
  const std::uint32_t covered_end = std::clamp(row_count_, rows.begin, rows.end);
  if (rows.begin == covered_end) return 0;
  std::uint64_t word_ns = kWordNs + line_planes_.size();
  for (const NumberTest& test : number_tests_) {
    word_ns += test.ranges.size() * test.magnitude_planes.size() / kPlanesPerNs +
               (test.values.empty() ? 0 : kRunsPerWord * kListedValueNs);
  }
  const RunMap& run_map = store_->get_runs();
  return word_ns * count_words(run_map.find_run(covered_end - 1) - run_map.find_run(rows.begin));
}

}  // namespace kestrel::columns
