#include "roles/log/admission/erasure_guard.h"

#include <absl/container/flat_hash_set.h>

namespace kestrel::log {

std::optional<pb::AppendResponse> check_erased_products(const LogState& state,
                                                        const pb::AppendRequest& request) {
  if (!request.has_erasure_check() && (request.write().erase().merchant_ids().empty() ||
                                       state.schema->get_product_attribute_mask() == 0)) {
    return std::nullopt;
  }
  // No list of a merchant's images is complete during the first import.
  if (state.manifest->has_pending_import() && !state.manifest->pending_import().is_append()) {
    return make_rejection(
        pb::APPEND_OUTCOME_IMPORT_PENDING,
        "merchant_ids: their products cannot be listed while the first import is in "
        "progress; retry after it, and suspend the merchants to hide their "
        "images until then");
  }
  if (request.has_erasure_check() &&
      request.erasure_check().read_position() >= state.manifest->import_commit_position()) {
    return std::nullopt;
  }
  return make_products_unknown_rejection();
}

pb::AppendResponse make_products_unknown_rejection() {
  return make_rejection(pb::APPEND_OUTCOME_PRODUCTS_UNKNOWN,
                        "the erasure needs a current erasure_check");
}

ErasureGuard::UploadId ErasureGuard::begin_upload(const pb::ImageUpload& upload) {
  // The log rejects an upload whose arrays differ in length.
  std::vector<UploadedImage> images(
      std::min({upload.image_ids_size(), upload.product_ids_size(), upload.merchant_ids_size()}));
  for (int index = 0; index < std::ssize(images); ++index)
    images[index] = {upload.image_ids(index), upload.product_ids(index),
                     upload.merchant_ids(index)};
  const MutexLock lock(mutex_);
  pending_uploads_[++last_upload_id_] = std::move(images);
  return last_upload_id_;
}

void ErasureGuard::finish_upload(UploadId id, LogPosition position) {
  const MutexLock lock(mutex_);
  for (UploadedImage& image : pending_uploads_.at(id)) {
    image.max_position = position;
    finished_images_.push_back(image);
  }
  pending_uploads_.erase(id);
  for (; finished_images_.size() > max_image_count_; finished_images_.pop_front())
    after_position_ = std::max(after_position_, finished_images_.front().max_position);
}

void ErasureGuard::observe_term(std::uint64_t term, LogPosition position) {
  const MutexLock lock(mutex_);
  if (std::exchange(term_, term) != term) after_position_ = std::max(after_position_, position);
}

bool ErasureGuard::is_current(const pb::ErasureCheck& check, std::uint64_t term) const {
  const auto make_set = [](const auto& ids) {
    return absl::flat_hash_set<std::uint64_t>(ids.begin(), ids.end());
  };
  const auto image_ids = make_set(check.items().image_ids());
  const auto product_ids = make_set(check.items().product_ids());
  const auto merchant_ids = make_set(check.items().merchant_ids());
  const auto is_conflict = [&](const UploadedImage& image) {
    return (image_ids.contains(image.image_id) || product_ids.contains(image.product_id)) &&
           !merchant_ids.contains(image.merchant_id);
  };
  const MutexLock lock(mutex_);
  if (term != term_ || check.read_position() < after_position_) return false;
  for (const auto& [id, images] : pending_uploads_) {
    if (std::ranges::any_of(images, is_conflict)) return false;
  }
  return std::ranges::none_of(finished_images_, [&](const UploadedImage& image) {
    return image.max_position > check.read_position() && is_conflict(image);
  });
}

}  // namespace kestrel::log
