#include "index/cold/calibration.h"

namespace kestrel::cold {
namespace {

constexpr std::size_t kQueryCount = 400;
constexpr double kTargetRecall = 0.982;
constexpr float kMinScanWidth = 0.4F;
constexpr float kMaxScanWidth = 1.3F;
constexpr float kScanWidthFactor = 1.08F;
// Ends the sampling in a segment where searches are slow, such as one with a few huge products.
constexpr std::uint64_t kMaxReferenceReadCount = 100 * kQueryCount;

class SampleSearcher {
 public:
  explicit SampleSearcher(ColdSegment& segment)
      : segment_(segment), position_(segment.get_file().header.max_position) {}

  // Delisting keeps the search from reading the row's own page, whose edges are the answer.
  Result<index::HitCollector> search_neighbors(const ImageRow& row) {
    const std::span product_ids(&row.product_id, 1);
    RETURN_IF_ERROR(segment_.apply_changes(RowChange::kDelistProduct, product_ids, ++position_));
    const auto visibility = MerchantFilter::make_unrestricted();
    const index::SearchQuery query{.vector = decode_half_vector(row.vector),
                                   .visibility = &visibility};
    index::HitCollector hits(query.limit, query.group_by_product);
    index::SearchTarget target{&segment_};
    read_count_ += search_segments(query, {&target, 1}, hits).page_read_count;
    RETURN_IF_ERROR(target.status);
    RETURN_IF_ERROR(segment_.apply_changes(RowChange::kRelistProduct, product_ids, ++position_));
    return hits;
  }

  std::uint64_t get_read_count() const { return read_count_; }

 private:
  ColdSegment& segment_;
  LogPosition position_;
  std::uint64_t read_count_ = 0;
};

}  // namespace

Result<float> calibrate_scan_width(ColdSegment& segment, std::span<const ImageRow> rows) {
  if (segment.is_scanned_exhaustively()) return kMaxScanWidth;
  SampleSearcher searcher(segment);
  segment.set_scan_width(kMaxScanWidth);
  std::vector<std::pair<const ImageRow*, float>> samples;
  std::size_t expected_count = 0;
  for (std::size_t index = 0;
       index < kQueryCount && searcher.get_read_count() < kMaxReferenceReadCount; ++index) {
    const ImageRow& row = rows[mix_bits(index) % rows.size()];
    const KeyRange product{row.product_id, row.product_id};
    const LookupTable products = segment.get_file().get_lookup_table(kByProduct);
    if (row.is_delisted != 0 || products.select_pages({&product, 1}).size() > 2) continue;
    ASSIGN_OR_RETURN(const index::HitCollector hits, searcher.search_neighbors(row));
    samples.emplace_back(&row, hits.get_score_bound());
    expected_count += hits.get_hits().size();
  }
  if (samples.empty()) return kMaxScanWidth;
  for (float width = kMinScanWidth; width < kMaxScanWidth; width *= kScanWidthFactor) {
    segment.set_scan_width(width);
    std::size_t found_count = 0;
    for (const auto& [row, score_bound] : samples) {
      ASSIGN_OR_RETURN(const index::HitCollector hits, searcher.search_neighbors(*row));
      for (const index::Hit& hit : hits.get_hits()) found_count += hit.score >= score_bound;
    }
    if (found_count >= kTargetRecall * expected_count) return width;
  }
  return kMaxScanWidth;
}

}  // namespace kestrel::cold
