#include "roles/search_node/image_sampler.h"

#include "index/cold/search/cold_segment.h"
#include "index/hot/hot_index.h"
#include "index/hot/index_data.h"

namespace kestrel::search_node {
namespace {

constexpr int kMaxDrawCount = 8;

}  // namespace

Result<std::optional<ImageId>> draw_hot_image_id(const index::SegmentIndex& index,
                                                 index::ReadView view, std::mt19937_64& random) {
  const hot::IndexData& data = dynamic_cast<const hot::HotIndex&>(index).get_data();
  const auto guard = data.epochs.enter_read();
  const hot::RowRange range = data.find_rows(view);
  if (range.size() == 0) return std::optional<ImageId>();
  return std::optional(data.rows.read_field(range.begin + random() % range.size(), hot::kImageId));
}

// Draws a page of the table of image IDs, and then an entry of that page.
Result<std::optional<ImageId>> draw_cold_image_id(const index::SegmentIndex& index,
                                                  index::ReadView /*view*/,
                                                  std::mt19937_64& random) {
  const cold::SegmentFile& file = dynamic_cast<const cold::ColdSegment&>(index).get_file();
  const auto& first_keys = file.resident.lookups[cold::kByImage].first_keys;
  if (first_keys.size() == 0) return std::optional<ImageId>();
  const std::size_t page = random() % first_keys.size();
  const cold::KeyRange range{first_keys[page],
                             page + 1 < first_keys.size() ? first_keys[page + 1] : UINT64_MAX};
  ASSIGN_OR_RETURN(const auto entries,
                   file.get_lookup_table(cold::kByImage).find_entries({&range, 1}));
  return entries.empty() ? std::nullopt : std::optional(entries[random() % entries.size()].key);
}

Result<std::optional<ImageRow>> sample_image(DrawFunction draw_image_id,
                                             const index::SegmentIndex& index, index::ReadView view,
                                             std::uint64_t seed) {
  std::mt19937_64 random(seed);
  for (int draw = 0; draw < kMaxDrawCount; ++draw) {
    ASSIGN_OR_RETURN(const std::optional<ImageId> image_id, draw_image_id(index, view, random));
    if (!image_id) break;
    ASSIGN_OR_RETURN(const std::optional<ImageRow> row, index.find_image(*image_id, view));
    if (row) return row;
  }
  return std::optional<ImageRow>();
}

}  // namespace kestrel::search_node
