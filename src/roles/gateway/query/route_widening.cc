#include "roles/gateway/query/route_widening.h"

#include <algorithm>

#include "index/common/page_widening.h"

namespace kestrel::query {

float compute_route_widening(const pb::SearchOperation& search) {
  // The rows of a merchant or of a time range may all lie far beyond one boundary.
  if (!search.merchant_ids().empty() || search.has_min_uploaded_at_ms() ||
      search.has_max_uploaded_at_ms()) {
    return HUGE_VALF;
  }
  return std::max(search.effort(), 1.0F) *
         index::compute_page_widening(search.excluded_product_ids_size());
}

}  // namespace kestrel::query
