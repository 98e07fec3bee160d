// Replacements that keep stored images. See pb::KeptImages. Pure functions.
#pragma once

#include <span>

#include "base/status.h"
#include "base/types.h"
#include "cluster/proto/record.pb.h"

namespace kestrel::record {

// The images that add rows. They precede the kept ones.
std::span<const ImageId> list_added_images(const pb::ImageUpload& upload);
// Ascending. Every user of a replacement's kMaskProduct change must spare their stored rows.
std::span<const ImageId> list_kept_images(const pb::ImageUpload& upload);

// Returns kInvalidArgument unless the functions above can read `upload`.
Status check_kept_images(const pb::ImageUpload& upload);

// Keeps only the images with a flag. Orders the added images by ID, and then the kept ones.
void keep_images(const std::vector<bool>& are_kept, pb::ImageUpload& upload);

// Returns the change that gives the kept images the upload's attributes, and unsets all others.
google::protobuf::RepeatedPtrField<pb::AttributeValue> list_kept_image_values(
    const pb::ImageUpload& upload);

}  // namespace kestrel::record
