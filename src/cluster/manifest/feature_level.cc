#include "cluster/manifest/feature_level.h"

namespace kestrel::manifest {
namespace {

// Names a field of `write` that release 0.1.0 would ignore. Returns null if there is none.
const char* find_level_1_field(const pb::Write& write) {
  if (!write.upload_images().category_ids().empty()) return "category_id";
  if (write.upload_images().replaces_product()) return "replacing a product's images";
  if (write.change_visibility().requires_no_mode()) return "requires_no_mode";
  if (write.update_manifest().may_follow_uploads()) return "may_follow_uploads";
  if (write.update_manifest().has_delta()) return "delta";
  return nullptr;
}

}  // namespace

Status check_write_features(const pb::Write& write, std::uint32_t feature_level) {
  return check_level_1_field(find_level_1_field(write), feature_level);
}

Status check_level_1_field(const char* field, std::uint32_t feature_level) {
  if (field == nullptr || feature_level >= 1) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "{} is unavailable until the upgrade is finished: restart every node that "
                    "`kestrel status` shows with release 0.1.0, and start a controller "
                    "(feature_level={}, required 1)",
                    field, feature_level);
}

}  // namespace kestrel::manifest
