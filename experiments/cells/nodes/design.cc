#include "cells/nodes/design.h"

namespace kestrel::cells {

std::optional<StoredPhoto> DesignTarget::draw_photo(std::uint64_t random_bits) const {
  const std::uint32_t row_index = random_bits % set_.rows.size();
  const std::uint32_t node = set_.nodes_by_row[row_index];
  const Photo& photo = *std::ranges::find(set_.get_photos(node), row_index, &Photo::row_index);
  return StoredPhoto{simd::undo_rotation(set_.decode_photo(photo)),
                     simd::undo_rotation(set_.decode_node(node)), set_.rows[row_index].product_id,
                     node, static_cast<std::uint32_t>(&photo - set_.photos.data())};
}

void DesignTarget::find_code_factors(const Vector& query, const Ball& ball,
                                     const StoredPhoto& photo, StageFactors& factors) const {
  const simd::Int16Query quantized = simd::quantize_query(query);
  factors[kNodeStage] = find_code_factor(simd::compute_cosine(quantized, set_.vectors[photo.node]),
                                         set_.nodes[photo.node].min_cosine, ball);
  factors[kPhotoStage] =
      find_code_factor(simd::compute_cosine(quantized, set_.photo_codes[photo.row_index]),
                       set_.photos[photo.row_index].cosine, ball);
}

}  // namespace kestrel::cells
