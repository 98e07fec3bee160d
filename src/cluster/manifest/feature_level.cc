#include "cluster/manifest/feature_level.h"

namespace kestrel::manifest {
namespace {

struct FieldRequirement {
  std::string_view name;  // As the caller of the API knows the field.
  std::uint32_t level;
  bool is_used;
};

Status check_fields(std::initializer_list<FieldRequirement> fields, std::uint32_t feature_level) {
  for (const FieldRequirement& field : fields) {
    if (field.is_used) RETURN_IF_ERROR(check_feature(field.name, field.level, feature_level));
  }
  return {};
}

bool has_partial_change(const pb::Write& write) {
  const auto& changes = write.change_visibility().changes();
  return write.has_delete_images() || write.has_delete_merchants() ||
         (!changes.empty() && !changes[0].replace());
}

}  // namespace

Status check_write_features(const pb::Write& write, std::uint32_t feature_level) {
  return check_fields(
      {
          {"importing rules or delistings", kImportLevel, write.has_import_origin()},
          {"--as-uploads", kImportConflictLevel,
           write.has_import_origin() && (write.has_upload_images() || write.has_delete_images())},
          {"version", kVersionLevel, !write.versions().empty() || write.has_import_versions()},
          {"a version in this request", kRemovalVersionLevel,
           !write.versions().empty() && has_partial_change(write)},
          {"importing versions of this type", kRemovalVersionLevel,
           write.import_versions().kind() > pb::VERSION_KIND_RULES},
          {"superseding a lower version", kRepeatedImportLevel,
           write.import_versions().replaces_lower_versions()},
          {"a scan of a merchant", kMerchantScanLevel,
           write.has_scan_page() || write.has_finished_scan()},
          {"keep_unchanged", kAttributeLevel, write.upload_images().has_kept_images()},
          {"an erasure", kErasureLevel, write.has_erase()},
          {"an attribute", kAttributeLevel,
           write.has_declare_attributes() || write.has_change_product_attributes() ||
               write.has_change_merchant_attributes() || !write.new_tags().empty() ||
               !write.upload_images().attributes().empty()},
      },
      feature_level);
}

Status check_feature(std::string_view name, std::uint32_t required_level,
                     std::uint32_t feature_level) {
  if (feature_level >= required_level) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "{} is unavailable until the upgrade is finished: restart every node that "
                    "`kestrel status` shows with the previous release, and start a controller "
                    "(feature_level={}, required {})",
                    name, feature_level, required_level);
}

}  // namespace kestrel::manifest
