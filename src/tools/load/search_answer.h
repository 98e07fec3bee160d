// One search of the workload and the gateway's answer to it.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "base/vector.h"
#include "tools/synthetic/product_values.h"

namespace kestrel::load {

// The API's default `limit`.
inline constexpr std::size_t kHitLimit = 10;
// Images with this ID or a higher one belong to other clients, and are not checked.
inline constexpr ImageId kFirstForeignImageId = 1ULL << 62;

inline constexpr std::size_t kMaxHitLimit = 100;

// A search with several of these properties has the last.
enum class SearchKind {
  kMatch,
  kNoMatch,
  kRestrictedBuyer,
  kNamedMerchants,
  kMaxLimit,
  kByImageId,
  kFiltered,
  kRandomVector
};

struct Search {
  Vector vector{};
  BuyerId buyer_id = 0;
  bool includes_cold = false;  // tiers=all, otherwise tiers=hot.
  Clock::time_point scheduled_time;
  SearchKind kind = SearchKind::kMatch;
  std::vector<MerchantId> merchant_ids;  // Sorted. Empty means every merchant.
  ImageId image_id = 0;                  // The target. With kByImageId, `vector` is its embedding.
  double price_share = 1;  // With kFiltered, the argument of synthetic::make_price_range.

  std::size_t get_limit() const { return kind == SearchKind::kMaxLimit ? kMaxHitLimit : kHitLimit; }
  bool includes_price(std::int32_t price_cents) const {
    const synthetic::PriceRange range = synthetic::make_price_range(price_share);
    return price_cents >= range.min_cents && price_cents <= range.max_cents;
  }
  bool includes_merchant(MerchantId id) const {
    return merchant_ids.empty() || std::ranges::binary_search(merchant_ids, id);
  }
};

struct AnswerHit {
  ImageId image_id = 0;
  ProductId product_id = 0;
  MerchantId merchant_id = 0;
  double score = 0;
  bool is_cold = false;
  std::int64_t price_cents = 0;  // 0 if it has none.
};

enum class RangeStatus { kCovered, kIncomplete, kNotRequested };

struct CoverageRange {
  bool is_cold = false;
  LogPosition from_position = 0;  // Inclusive.
  LogPosition to_position = 0;    // Inclusive.
  RangeStatus status = RangeStatus::kCovered;
};

struct SearchCost {
  std::uint64_t partition_count = 0;
  std::uint64_t attempt_count = 0;
  std::uint64_t extra_attempt_count = 0;
  std::uint64_t page_read_count = 0;
  std::uint64_t distance_count = 0;

  SearchCost& operator+=(const SearchCost& other);
};

struct Answer {
  std::vector<AnswerHit> hits;
  bool is_partial = false;
  bool is_full = false;
  LogPosition watermark = 0;
  LogPosition as_of_position = 0;
  std::vector<CoverageRange> ranges;
  SearchCost cost;
};

struct AnsweredSearch {
  Search search;
  Answer answer;

  // The search asked for the positions after this one.
  LogPosition get_after_position() const { return search.includes_cold ? 0 : answer.watermark; }
};

// Returns kInvalidArgument if `body` is not a search reply.
Result<Answer> parse_answer(const std::string& body);

}  // namespace kestrel::load
