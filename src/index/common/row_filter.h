// The filters of a SearchQuery. A hit must pass both functions and be searchable in its RowStates.
#pragma once

#include <algorithm>

#include "index/common/search_query.h"

namespace kestrel::index {

inline bool contains_position(ReadView view, LogPosition position) {
  return position > view.after_position && position <= view.read_position;
}

inline bool passes_merchant_filters(const SearchQuery& query, MerchantId merchant_id) {
  return (query.merchant_ids.empty() ||
          std::ranges::binary_search(query.merchant_ids, merchant_id)) &&
         query.visibility->is_visible(merchant_id);
}

// Evaluates every filter that does not depend on the merchant.
inline bool passes_row_filters(const SearchQuery& query, const Hit& hit) {
  return hit.score >= query.min_score && contains_position(query.view, hit.position) &&
         hit.uploaded_at_ms >= query.min_uploaded_at_ms &&
         hit.uploaded_at_ms <= query.max_uploaded_at_ms &&
         (query.category_ids.empty() ||
          std::ranges::binary_search(query.category_ids, hit.category_id)) &&
         !std::ranges::binary_search(query.excluded_product_ids, hit.product_id);
}

}  // namespace kestrel::index
