#include "roles/gateway/query/route_widening.h"

#include "index/common/page_widening.h"

namespace kestrel::query {

float compute_route_widening(const pb::SearchOperation& search) {
  // A merchant's rows may all lie far beyond one boundary.
  if (!search.merchant_ids().empty()) return HUGE_VALF;
  return index::compute_page_widening(search.excluded_product_ids_size());
}

}  // namespace kestrel::query
