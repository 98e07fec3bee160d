#include "index/hot/change_applier.h"

#include "base/bytes.h"

namespace kestrel::hot {
namespace {

// Bounds the entries of changed_row_ends_ to a small share of the rows.
constexpr std::size_t kMinRememberedRowCount = 128;

}  // namespace

bool ChangeApplier::mask_image(ImageId image_id, LogPosition position) {
  bool has_masked_row = false;
  data_.rows_by_image.visit_candidates(hash_id(image_id), [&](std::uint32_t row_index) {
    if (data_.rows.read_field(row_index, kImageId) != image_id ||
        data_.rows.read_field(row_index, kPosition) >= position) {
      return true;
    }
    // Whatever masked this copy came after the upload that masked all older ones.
    if (data_.states.is_masked(row_index, position)) return false;
    data_.states.mask_row(row_index, position);
    has_masked_row = true;
    return true;
  });
  return has_masked_row;
}

template <typename Visit>
void ChangeApplier::visit_rows(RowChange change, std::uint64_t id, const Visit& visit) const {
  const auto previous = changed_row_ends_.find(std::pair(change, id));
  const std::uint32_t first_row =
      std::max(data_.first_row.load(), previous == changed_row_ends_.end() ? 0 : previous->second);
  if (change != RowChange::kMaskMerchant) {
    data_.products.visit_rows(id, first_row, visit);
  } else if (const auto merchant_index = data_.merchants.find_list(id)) {
    data_.visit_merchant_rows(*merchant_index, first_row, visit);
  }
}

bool ChangeApplier::apply_change(RowChange change, std::uint64_t id, LogPosition position) {
  if (change == RowChange::kMaskImage) return mask_image(id, position);
  const bool is_delisting = change == RowChange::kDelistProduct;
  const bool is_listing_change = is_delisting || change == RowChange::kRelistProduct;
  std::uint32_t changed_row_end = data_.rows.size();
  std::size_t row_count = 0;
  std::vector<std::uint32_t> masked_rows;
  const auto change_row = [&](std::uint32_t row_index) {
    ++row_count;
    if (is_listing_change) {
      data_.states.set_delisted(row_index, is_delisting, position);
    } else if (data_.rows.read_field(row_index, kPosition) < position) {
      masked_rows.push_back(row_index);
    } else {
      changed_row_end = std::min(changed_row_end, row_index);
    }
  };
  visit_rows(change, id, change_row);
  data_.states.mask_rows(std::move(masked_rows), position);
  if (is_listing_change) {
    const auto opposite = is_delisting ? RowChange::kRelistProduct : RowChange::kDelistProduct;
    changed_row_ends_.erase(std::pair(opposite, id));
  }
  if (row_count >= kMinRememberedRowCount) changed_row_ends_[{change, id}] = changed_row_end;
  return row_count > 0;
}

std::vector<ImageId> ChangeApplier::mask_partially(RowChange change, std::uint64_t id,
                                                   LogPosition position,
                                                   std::span<const std::uint64_t> kept_ids) {
  std::vector<ImageId> image_ids;
  std::vector<std::uint32_t> masked_rows;
  const auto kept_field = change == RowChange::kMaskMerchant ? kProductId : kImageId;
  visit_rows(change, id, [&](std::uint32_t row_index) {
    if (data_.states.is_masked(row_index, position) ||
        data_.rows.read_field(row_index, kPosition) >= position ||
        std::ranges::binary_search(kept_ids, data_.rows.read_field(row_index, kept_field))) {
      return;
    }
    masked_rows.push_back(row_index);
    image_ids.push_back(data_.rows.read_field(row_index, kImageId));
  });
  data_.states.mask_rows(std::move(masked_rows), position);
  return image_ids;
}

}  // namespace kestrel::hot
