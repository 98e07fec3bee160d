#include "cluster/record/kept_images.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/vector.h"
#include "cluster/attributes/values.h"

namespace kestrel::record {
namespace {

std::span<const ImageId> view_image_ids(const pb::ImageUpload& upload) {
  return {upload.image_ids().data(), static_cast<std::size_t>(upload.image_ids_size())};
}

}  // namespace

std::span<const ImageId> list_added_images(const pb::ImageUpload& upload) {
  return view_image_ids(upload).first(upload.image_ids_size() - upload.kept_images().count());
}

std::span<const ImageId> list_kept_images(const pb::ImageUpload& upload) {
  return view_image_ids(upload).last(upload.kept_images().count());
}

Status check_kept_images(const pb::ImageUpload& upload) {
  if (!upload.has_kept_images()) return {};
  const std::size_t kept_count = upload.kept_images().count();
  if (upload.replaces_product() && !upload.product_ids().empty() &&
      !upload.merchant_ids().empty() && kept_count <= view_image_ids(upload).size() &&
      std::ranges::is_sorted(list_kept_images(upload))) {
    return {};
  }
  return make_error(StatusCode::kInvalidArgument,
                    "kept_images needs a replacement that ends with count={} ascending image IDs",
                    kept_count);
}

void keep_images(const std::vector<bool>& are_kept, pb::ImageUpload& upload) {
  const pb::ImageUpload source = upload;
  std::vector<int> indexes(are_kept.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {},
                    [&](int index) { return std::pair(are_kept[index], source.image_ids(index)); });
  // The images of a replacement have one product, one merchant and equal attributes.
  upload.clear_vectors();
  for (int target = 0; const int index : indexes) {
    upload.mutable_vectors()->append(source.vectors(), index * sizeof(HalfVector),
                                     sizeof(HalfVector));
    if (!source.category_ids().empty()) upload.set_category_ids(target, source.category_ids(index));
    upload.set_image_ids(target++, source.image_ids(index));
  }
  upload.mutable_kept_images()->set_count(std::ranges::count(are_kept, true));
}

attributes::ValueList list_kept_image_values(const pb::ImageUpload& upload) {
  attributes::ValueList values;
  if (upload.kept_images().count() == 0) return values;
  const pb::AttributeValues& list = upload.attributes().empty()
                                        ? pb::AttributeValues::default_instance()
                                        : *upload.attributes().rbegin();
  for (std::uint32_t mask = upload.kept_images().attribute_mask(); mask != 0; mask &= mask - 1) {
    const attributes::AttributeIndex index = std::countr_zero(mask);
    pb::AttributeValue& value = *values.Add();
    if (const auto* source = attributes::find_value(list.values(), index)) value = *source;
    value.set_attribute(index);
  }
  return values;
}

}  // namespace kestrel::record
