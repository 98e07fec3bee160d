#include "tools/load/search_answer.h"

#include "tools/load/json_fields.h"

namespace kestrel::load {
namespace {

bool is_cold_tier(simdjson::dom::element object) {
  return std::string_view(object["tier"]) == "cold";
}

std::int64_t read_price(simdjson::dom::element hit) {
  std::int64_t price_cents = 0;
  return hit["attributes"]["price_cents"].get(price_cents) == simdjson::SUCCESS ? price_cents : 0;
}

RangeStatus parse_range_status(std::string_view status) {
  if (status == "covered") return RangeStatus::kCovered;
  return status == "not_requested" ? RangeStatus::kNotRequested : RangeStatus::kIncomplete;
}

Answer read_answer(simdjson::dom::element root) {
  const simdjson::dom::element coverage = root["coverage"];
  const simdjson::dom::element statistics = root["stats"];
  Answer answer{.is_partial = root["partial"],
                .is_full = coverage["full"],
                .watermark = read_id(coverage["watermark"]),
                .as_of_position = read_id(coverage["as_of_position"]),
                .cost = {.partition_count = statistics["partitions_searched"],
                         .attempt_count = statistics["attempts"],
                         .extra_attempt_count = statistics["extra_attempts"],
                         .page_read_count = statistics["page_reads"],
                         .distance_count = statistics["distances"]}};
  answer.hits.reserve(kHitLimit);
  for (const simdjson::dom::element hit : simdjson::dom::array(root["hits"])) {
    answer.hits.push_back({.image_id = read_id(hit["image_id"]),
                           .product_id = read_id(hit["product_id"]),
                           .merchant_id = read_id(hit["merchant_id"]),
                           .score = hit["score"],
                           .is_cold = is_cold_tier(hit),
                           .price_cents = read_price(hit)});
  }
  for (const simdjson::dom::element range : simdjson::dom::array(coverage["ranges"])) {
    answer.ranges.push_back({.is_cold = is_cold_tier(range),
                             .from_position = read_id(range["from_position"]),
                             .to_position = read_id(range["to_position"]),
                             .status = parse_range_status(range["status"])});
  }
  return answer;
}

}  // namespace

SearchCost& SearchCost::operator+=(const SearchCost& other) {
  partition_count += other.partition_count;
  attempt_count += other.attempt_count;
  extra_attempt_count += other.extra_attempt_count;
  page_read_count += other.page_read_count;
  distance_count += other.distance_count;
  return *this;
}

Result<Answer> parse_answer(const std::string& body) { return parse_json(body, read_answer); }

}  // namespace kestrel::load
