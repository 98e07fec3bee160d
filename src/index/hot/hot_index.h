// One hot partition: an in-memory graph index that accepts new rows, with its masks.
#pragma once

#include <memory>
#include <span>
#include <stop_token>

#include "base/byte_source.h"
#include "base/file.h"
#include "index/common/segment_index.h"

namespace kestrel::hot {

class ChangeApplier;
class OnlineCalibrator;
struct IndexData;

// Thread safety is that of index::SegmentIndex, except that any threads may call
// link_pending_rows at any time, and one more thread evict_rows or rebuild_cells. Searches never
// wait for them.
class HotIndex final : public index::SegmentIndex {
 public:
  static std::unique_ptr<HotIndex> create_empty();
  // Reads and verifies the whole file, which is not needed afterwards. Returns kDataLoss for a
  // corrupt or truncated file, and kUnimplemented for an unknown version. Converting an older
  // version uses `thread_count` threads.
  static Result<std::unique_ptr<HotIndex>> load_snapshot(const Path& path,
                                                         std::size_t thread_count = 1);
  static Result<std::unique_ptr<HotIndex>> read_snapshot(const ByteSource& source,
                                                         std::size_t thread_count = 1);
  explicit HotIndex(std::unique_ptr<IndexData> data);
  ~HotIndex() override;

  // Adds rows whose positions ascend and exceed every position in the index. They are searchable
  // on return. Older copies of their images stay unmasked until the caller applies kMaskImage.
  // Returns kResourceExhausted, and adds nothing, if the index would exceed its capacity.
  Status append_rows(std::span<const ImageRow> rows);
  // Inserts up to `max_row_count` appended rows into the graph and returns their number. Every
  // search scans the rows that are still pending, so call this promptly after append_rows.
  std::size_t link_pending_rows(std::size_t max_row_count);
  // Counts the appended rows that no link_pending_rows call has taken.
  // In both methods, rows that share a graph node count once, and copies of known photos do not.
  std::size_t get_pending_row_count() const;

  // Removes the rows through `after_position`, and those whose mask has left the history. Reads
  // miss the former from then on, whatever their view is. Blocks until the reads that began earlier
  // have ended. Returns false if it was stopped: the index stays usable, but refuses to evict
  // again.
  bool evict_rows(LogPosition after_position, std::size_t thread_count = 1,
                  const std::stop_token& stop_token = {});
  // The two kinds of rows that evict_rows would remove. The second count is approximate.
  std::uint64_t count_handed_off_rows(LogPosition after_position) const;
  std::uint64_t count_deleted_rows() const;

  // New cells are due whenever the index has doubled, halved or replaced half of its rows. Until
  // then, wide searches are slower than they need be.
  bool needs_cell_rebuild() const;
  // Blocks for up to a minute of CPU time. Has no effect if it is stopped.
  void rebuild_cells(std::size_t thread_count = 1, const std::stop_token& stop_token = {});

  Status apply_changes(RowChange change, std::span<const std::uint64_t> ids,
                       LogPosition first_position) override;
  struct MatchedChange {
    RowChange change;
    std::uint64_t id;
    LogPosition position;
  };
  // Returns the changes that matched a row, which have the same effect in apply_changes. A mask
  // with kept products is returned as one mask for each image.
  std::vector<MatchedChange> apply_and_match(const index::RowChangeRun& run);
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

  std::vector<MerchantId> list_merchants() const;
  const IndexData& get_data() const { return *data_; }

 private:
  std::unique_ptr<IndexData> data_;
  std::unique_ptr<ChangeApplier> applier_;
  std::unique_ptr<OnlineCalibrator> calibrator_;
  bool was_eviction_stopped_ = false;
};

// The hot tier's index::SearchFunction. Every target must be a HotIndex.
index::SearchStatistics search_indexes(const index::SearchQuery& query,
                                       std::span<index::SearchTarget> targets,
                                       index::HitCollector& hits);

}  // namespace kestrel::hot
