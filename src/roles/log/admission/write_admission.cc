#include "roles/log/admission/write_admission.h"

#include "cluster/manifest/admission.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/record/kept_images.h"

namespace kestrel::log {
namespace {

using Rejection = std::optional<pb::AppendResponse>;

// Under half a second on a gateway or search node, which applies no removal meanwhile.
constexpr std::uint64_t kMaxRuleCopyCost = 25'000'000;

Rejection check_categories(const pb::ImageUpload& upload) {
  if (!upload.category_ids().empty() && upload.category_ids_size() != upload.image_ids_size()) {
    return make_rejection(pb::APPEND_OUTCOME_INVALID,
                          fmt::format("category_ids has {} elements, expected 0 or {}",
                                      upload.category_ids_size(), upload.image_ids_size()));
  }
  constexpr std::uint32_t kMaxCategoryId = std::numeric_limits<CategoryId>::max();
  for (int index = 0; index < upload.category_ids_size(); ++index) {
    if (upload.category_ids(index) <= kMaxCategoryId) continue;
    return make_rejection(pb::APPEND_OUTCOME_INVALID,
                          fmt::format("images[{}].category_id={} exceeds {}", index,
                                      upload.category_ids(index), kMaxCategoryId));
  }
  return std::nullopt;
}

Rejection check_replacement(const pb::ImageUpload& upload) {
  const auto& product_ids = upload.product_ids();
  if (const Status status = record::check_kept_images(upload); !status.ok())
    return make_rejection(pb::APPEND_OUTCOME_INVALID, get_message(status));
  if (!upload.replaces_product()) return std::nullopt;
  if (!product_ids.empty() && std::ranges::count(product_ids, product_ids[0]) == product_ids.size())
    return std::nullopt;
  return make_rejection(pb::APPEND_OUTCOME_INVALID,
                        "replaces_product requires images that all have the same product_id");
}

Rejection check_upload(const LogState& state, const pb::ImageUpload& upload, bool is_disk_low) {
  if (Rejection rejection = check_categories(upload)) return rejection;
  if (Rejection rejection = check_replacement(upload)) return rejection;
  if (!is_disk_low) return check_upload_limit(state, upload);
  return make_rejection(pb::APPEND_OUTCOME_NO_SPACE,
                        "the log's disks have too little free space for uploads");
}

Rejection check_rule_changes(const visibility::RuleSet& rules,
                             const pb::VisibilityChanges& changes) {
  const std::uint64_t cost = rules.estimate_copy_cost(changes);
  if (cost <= kMaxRuleCopyCost) return std::nullopt;
  return make_rejection(
      pb::APPEND_OUTCOME_INVALID,
      fmt::format("changes: too many items for lists of this length (cost={} limit={}); send at "
                  "most 150000 buyers, or 30000 items if some are regions",
                  cost, kMaxRuleCopyCost));
}

Rejection check_level_change(std::uint32_t current_level, std::uint32_t next_level,
                             absl::FunctionRef<std::uint32_t()> get_supported_level) {
  if (next_level < current_level) {
    return make_rejection(
        pb::APPEND_OUTCOME_INVALID,
        fmt::format("feature_level={} is below the current one, {}", next_level, current_level));
  }
  if (next_level == current_level || next_level <= get_supported_level()) return std::nullopt;
  return make_rejection(
      pb::APPEND_OUTCOME_UPGRADE_PENDING,
      fmt::format("not every node is known to support feature_level={}", next_level));
}

Rejection check_manifest_update(const LogState& state, const pb::ManifestUpdate& update,
                                absl::FunctionRef<std::uint32_t()> get_supported_level) {
  const auto next = manifest::check_update_admission(*state.manifest, update);
  const Status& status = next.status();
  if (status.ok()) {
    return check_level_change(state.manifest->feature_level(), (*next)->feature_level(),
                              get_supported_level);
  }
  return make_rejection(
      absl::IsAborted(status) ? pb::APPEND_OUTCOME_MANIFEST_CONFLICT : pb::APPEND_OUTCOME_INVALID,
      get_message(status));
}

}  // namespace

Rejection check_admission(const StateSummary& summary, const pb::Write& write, bool is_disk_low,
                          absl::FunctionRef<std::uint32_t()> get_supported_level) {
  const LogState& state = summary.state;
  if (const Status status = manifest::check_write_features(write, state.manifest->feature_level());
      !status.ok()) {
    return make_rejection(pb::APPEND_OUTCOME_UPGRADE_PENDING, get_message(status));
  }
  if (write.has_upload_images()) return check_upload(state, write.upload_images(), is_disk_low);
  if (is_disk_low && write.has_change_product_attributes()) {
    return make_rejection(pb::APPEND_OUTCOME_NO_SPACE,
                          "the log's disks have too little free space for attribute changes");
  }
  if (write.has_change_visibility()) {
    // The staged lists include the live ones.
    const DeferredRules& rules = summary.staged_rules ? *summary.staged_rules : summary.rules;
    return check_rule_changes(rules.get_applied_rules(), write.change_visibility());
  }
  if (write.has_update_manifest()) {
    return check_manifest_update(state, write.update_manifest(), get_supported_level);
  }
  return std::nullopt;
}

}  // namespace kestrel::log
