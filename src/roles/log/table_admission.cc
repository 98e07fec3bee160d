#include "roles/log/table_admission.h"

namespace kestrel::log {
namespace {

// Uploads and relistings leave this part of a table to other writes.
constexpr std::size_t kReserveDivisor = 16;

std::optional<pb::AppendResponse> check_key_capacity(const StateSummary& summary,
                                                     const pb::Write& write) {
  const bool adds_items = write.has_upload_images() || write.has_relist_products();
  const std::size_t limit = kMaxKeyCount + (adds_items ? 0 : kMaxKeyCount / kReserveDivisor);
  if (summary.key_charge < limit) return std::nullopt;
  return make_rejection(
      pb::APPEND_OUTCOME_UPLOAD_LIMIT,
      fmt::format("more than {} idempotency keys in 24 hours: retry later, or omit Idempotency-Key",
                  limit));
}

std::optional<pb::AppendResponse> check_relisting_versions(const StateSummary& summary,
                                                           const pb::IdList& products) {
  constexpr std::size_t kLimit = kMaxVersionCount - kMaxVersionCount / kReserveDivisor;
  const auto has_version = [&](ProductId id) {
    const pb::VersionList next = summary.versions.list_versions(pb::VERSION_KIND_LISTING, id, 1);
    return next.ids_size() == 1 && next.ids(0) == id;
  };
  if (summary.version_count < kLimit || std::ranges::all_of(products.ids(), has_version))
    return std::nullopt;
  return make_rejection(
      pb::APPEND_OUTCOME_NO_SPACE,
      fmt::format("the version table is full for relistings (version_count={} limit={}): retry "
                  "after older versions have expired, or omit the versions",
                  summary.version_count, kLimit));
}

}  // namespace

std::optional<pb::AppendResponse> check_table_capacity(const StateSummary& summary,
                                                       const pb::AppendRequest& request) {
  const pb::Write& write = request.write();
  if (!request.identity().key_hash().empty()) {
    if (auto rejection = check_key_capacity(summary, write)) return rejection;
  }
  if (write.versions().empty()) return std::nullopt;
  return check_relisting_versions(summary, write.relist_products());
}

}  // namespace kestrel::log
