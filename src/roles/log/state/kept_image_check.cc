#include "roles/log/state/kept_image_check.h"

#include "roles/log/state/log_state_machine.h"

namespace kestrel::log {

std::optional<pb::AppendResponse> check_kept_images(const LogState& state,
                                                    const OverrideWindow& overrides,
                                                    const pb::ImageUpload& upload) {
  if (!upload.has_kept_images()) return std::nullopt;
  const pb::KeptImages& kept = upload.kept_images();
  pb::AppendResponse rejection;
  if (kept.attribute_mask() != state.schema->get_product_attribute_mask()) {
    rejection = make_rejection(pb::APPEND_OUTCOME_SCHEMA_OUTDATED, "an attribute was declared");
  } else if (kept.checked_position() < state.manifest->import_commit_position() ||
             !overrides.are_kept_images_current(upload)) {
    rejection = make_rejection(
        pb::APPEND_OUTCOME_IMAGES_CHANGED,
        fmt::format("the images may have changed after position={}", kept.checked_position()));
  } else {
    return std::nullopt;
  }
  rejection.set_last_position(state.position);
  return rejection;
}

}  // namespace kestrel::log
