#include "roles/log/admission/table_admission.h"

namespace kestrel::log {
namespace {

// Uploads and relistings leave this part of a table to other writes.
constexpr std::size_t kReserveDivisor = 16;
// Changes of products' attributes leave this part to uploads.
constexpr std::size_t kUploadReserveDivisor = 4;

std::optional<pb::AppendResponse> check_key_capacity(const StateSummary& summary,
                                                     const pb::Write& write) {
  const bool adds_items = write.has_upload_images() || write.has_relist_products();
  std::size_t limit = kMaxKeyCount + (adds_items ? 0 : kMaxKeyCount / kReserveDivisor);
  if (write.has_change_product_attributes())
    limit = kMaxKeyCount - kMaxKeyCount / kUploadReserveDivisor;
  if (summary.key_charge < limit) return std::nullopt;
  return make_rejection(
      pb::APPEND_OUTCOME_UPLOAD_LIMIT,
      fmt::format("more than {} idempotency keys in 24 hours: retry later, or omit Idempotency-Key",
                  limit));
}

}  // namespace

std::optional<pb::AppendResponse> check_table_capacity(const StateSummary& summary,
                                                       const pb::AppendRequest& request) {
  if (request.identity().key_hash().empty()) return std::nullopt;
  return check_key_capacity(summary, request.write());
}

}  // namespace kestrel::log
