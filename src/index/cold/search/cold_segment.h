// An open cold segment: a graph index whose vectors and edges stay on disk, with its masks.
#pragma once

#include <memory>
#include <span>

#include "base/file.h"
#include "index/cold/search/segment_masks.h"
#include "index/common/segment_index.h"

namespace kestrel::cold {

// Thread safety is that of index::SegmentIndex. Methods that take IDs block on disk reads.
// Masks live in memory: a new instance has the state that the rows had when the file was built.
class ColdSegment final : public index::SegmentIndex {
 public:
  // Loads and verifies the resident sections. Pages are verified whenever they are read.
  // Returns kDataLoss for a corrupt or truncated file. A file of an older version is read
  // completely.
  static Result<std::unique_ptr<ColdSegment>> open(const Path& path);
  // Sets file.header.calibration. Delisted rows count, so that it holds after a relisting.
  static Status calibrate_file(SegmentFile& file, std::size_t thread_count);
  explicit ColdSegment(SegmentFile file);

  Status apply_changes(RowChange change, std::span<const std::uint64_t> ids,
                       LogPosition first_position) override;
  // Applies `runs`, which are in log order, and shares its reads among them.
  Status apply_batch(std::span<const index::RowChangeRun> runs);
  void expire_history(LogPosition position) override;
  Result<std::optional<ImageRow>> find_image(ImageId image_id, index::ReadView view) const override;
  std::uint64_t count_images(index::ReadView view,
                             index::WorkBudget* budget = nullptr) const override;
  Result<std::vector<ImageRow>> list_merchant_images(
      MerchantId merchant_id, ImageId min_image_id, std::size_t limit, index::ReadView view,
      index::WorkBudget* budget = nullptr) const override;
  Result<std::vector<ImageRow>> list_product_images(
      ProductId product_id, ImageId min_image_id, std::size_t limit, index::ReadView view,
      index::WorkBudget* budget = nullptr) const override;
  index::IndexUsage get_usage() const override;

  const SegmentFile& get_file() const { return file_; }
  const SegmentMasks& get_masks() const { return masks_; }
  SegmentMasks& get_masks() { return masks_; }

 private:
  void remove_masked_entries(std::vector<LookupEntry>& entries, LogPosition read_position,
                             index::WorkBudget* budget) const;
  Result<std::vector<ImageRow>> list_images(LookupKind kind, std::uint64_t key,
                                            ImageId min_image_id, std::size_t limit,
                                            index::ReadView view, index::WorkBudget* budget) const;
  // Returns the image without its vector.
  ImageRow make_image_row(const StoredRow& row, std::uint32_t row_index,
                          LogPosition read_position) const;

  SegmentFile file_;  // Constant once it is open.
  SegmentMasks masks_;
};

}  // namespace kestrel::cold
