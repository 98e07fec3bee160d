#include "roles/search_node/attribute_filter.h"

#include <algorithm>

namespace kestrel::search_node {
namespace {

columns::TagSet convert_tag_bitmap(const std::string& bitmap) {
  columns::TagSet tags{};
  bitmap.copy(reinterpret_cast<char*>(tags.data()), sizeof(tags));
  return tags;
}

}  // namespace

Status validate_product_filter(const pb::AttributeFilter& filter) {
  for (const pb::AttributeCondition& condition : filter.conditions()) {
    const pb::TagCondition& tags = condition.tags();
    const std::size_t bitmap_bytes =
        std::max({tags.any().size(), tags.all().size(), tags.none().size()});
    if (condition.attribute() < kAttributeSlotCount && bitmap_bytes <= sizeof(columns::TagSet))
      continue;
    return make_error(StatusCode::kInvalidArgument,
                      "search.product_filter has attribute={} with bitmap_bytes={}",
                      condition.attribute(), bitmap_bytes);
  }
  return {};
}

std::vector<columns::Condition> convert_product_filter(const pb::AttributeFilter& filter) {
  std::vector<columns::Condition> conditions;
  for (const pb::AttributeCondition& condition : filter.conditions()) {
    const pb::RangeCondition& range = condition.range();
    conditions.push_back({.attribute = condition.attribute(),
                          .tests_tags = condition.has_tags(),
                          .min = range.min(),
                          .max = range.max(),
                          .values = {range.values().begin(), range.values().end()},
                          .any_tags = convert_tag_bitmap(condition.tags().any()),
                          .all_tags = convert_tag_bitmap(condition.tags().all()),
                          .excluded_tags = convert_tag_bitmap(condition.tags().none())});
  }
  return conditions;
}

}  // namespace kestrel::search_node
