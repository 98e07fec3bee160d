// The groups of searches whose results are reported, and checked against the limits, separately.
#pragma once

#include <array>
#include <optional>

#include "tools/load/search_answer.h"

namespace kestrel::load {

struct SearchClass {
  const char* name;
  bool includes_cold;
  // Null for the two classes that hold every search of their tiers, random vectors excepted.
  std::optional<SearchKind> kind;
};

inline constexpr std::size_t kHotClassIndex = 0;
inline constexpr std::size_t kAllClassIndex = 1;
inline constexpr auto kSearchClasses = std::to_array<SearchClass>({
    {"hot", false, std::nullopt},
    {"all", true, std::nullopt},
    {"hot_no_match", false, SearchKind::kNoMatch},
    {"all_no_match", true, SearchKind::kNoMatch},
    {"hot_restricted", false, SearchKind::kRestrictedBuyer},
    {"all_restricted", true, SearchKind::kRestrictedBuyer},
    {"hot_merchants", false, SearchKind::kNamedMerchants},
    {"all_merchants", true, SearchKind::kNamedMerchants},
    {"hot_limit_100", false, SearchKind::kMaxLimit},
    {"all_limit_100", true, SearchKind::kMaxLimit},
    {"hot_by_id", false, SearchKind::kByImageId},
    {"all_by_id", true, SearchKind::kByImageId},
    {"hot_filtered", false, SearchKind::kFiltered},
    {"all_filtered", true, SearchKind::kFiltered},
    {"random", true, SearchKind::kRandomVector},
});

inline bool is_in_class(const Search& search, const SearchClass& search_class) {
  return search.includes_cold == search_class.includes_cold &&
         (search_class.kind ? search.kind == search_class.kind
                            : search.kind != SearchKind::kRandomVector);
}

// Every search is in exactly one such class.
inline bool is_primary_class(const SearchClass& search_class) {
  return !search_class.kind || search_class.kind == SearchKind::kRandomVector;
}

}  // namespace kestrel::load
