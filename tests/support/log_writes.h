// Builders of log writes.
#pragma once

#include <vector>

#include "base/vector.h"
#include "cluster/manifest/layout.h"
#include "cluster/proto/record.pb.h"

namespace kestrel {

inline constexpr MerchantId kTestMerchantId = 7;

// Image i belongs to product i, and its vector bytes depend on i.
inline pb::Write make_upload_write(ImageId first_image_id, std::size_t image_count) {
  pb::Write write;
  pb::ImageUpload& upload = *write.mutable_upload_images();
  for (ImageId id = first_image_id; id < first_image_id + image_count; ++id) {
    upload.add_image_ids(id);
    upload.add_product_ids(id);
    upload.add_merchant_ids(kTestMerchantId);
    // A vector of zeros would be a redacted one.
    upload.mutable_vectors()->append(sizeof(HalfVector), static_cast<char>(id % 256 ? id : 1));
  }
  return write;
}

inline pb::Write make_delete_write(ImageId image_id) {
  pb::Write write;
  write.mutable_delete_images()->add_ids(image_id);
  return write;
}

inline pb::Write make_listing_write(ProductId product_id, bool is_listed) {
  pb::Write write;
  (is_listed ? write.mutable_relist_products() : write.mutable_delist_products())
      ->add_ids(product_id);
  return write;
}

inline pb::Write make_mode_write(MerchantId merchant_id = kTestMerchantId,
                                 pb::MerchantMode mode = pb::MERCHANT_MODE_PUBLIC) {
  pb::Write write;
  pb::VisibilityChange& change = *write.mutable_change_visibility()->add_changes();
  change.set_merchant_id(merchant_id);
  change.set_mode(mode);
  return write;
}

inline pb::Write make_first_manifest_write(std::uint64_t upload_limit = 1'000'000'000) {
  pb::Write write;
  pb::Manifest& first = *write.mutable_update_manifest()->mutable_manifest();
  first = manifest::make_initial_manifest();
  first.set_upload_limit(upload_limit);
  return write;
}

}  // namespace kestrel
