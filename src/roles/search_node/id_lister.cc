#include "roles/search_node/id_lister.h"

#include "index/cold/search/cold_segment.h"
#include "index/hot/hot_index.h"
#include "index/hot/index_data.h"

namespace kestrel::search_node {
namespace {

// About this many entries with random IDs fill a page of a cold lookup table.
constexpr std::uint32_t kEntriesPerTablePage = 512;

// Appends IDs as differences, and drops immediate repeats.
class DeltaWriter {
 public:
  explicit DeltaWriter(google::protobuf::RepeatedField<std::int64_t>& deltas) : deltas_(deltas) {}

  void add_id(std::uint64_t id) {
    if (id == previous_id_ && !deltas_.empty()) return;
    deltas_.Add(static_cast<std::int64_t>(id - std::exchange(previous_id_, id)));
  }

 private:
  google::protobuf::RepeatedField<std::int64_t>& deltas_;
  std::uint64_t previous_id_ = 0;
};

}  // namespace

Result<pb::IdPage> list_hot_ids(const index::SegmentIndex& index, index::ReadView view,
                                const pb::ListIdsOperation& operation,
                                std::uint32_t rows_per_page) {
  const pb::IdCursor& cursor = operation.cursor();
  const hot::IndexData& data = dynamic_cast<const hot::HotIndex&>(index).get_data();
  pb::IdPage page;
  view.after_position = std::max(view.after_position, cursor.after_position());
  if (view.after_position >= view.read_position) return page;
  const auto guard = data.epochs.enter_read();
  const hot::RowRange range = data.find_rows(view);
  const std::uint32_t end = range.begin + std::min(range.size(), rows_per_page);
  DeltaWriter image_ids(*page.mutable_image_id_deltas());
  DeltaWriter product_ids(*page.mutable_product_id_deltas());
  for (std::uint32_t row_index = range.begin; row_index < end; ++row_index) {
    if (operation.lists_undeleted_images() && data.states.is_masked(row_index, view.read_position))
      continue;
    image_ids.add_id(data.rows.read_field(row_index, hot::kImageId));
    if (operation.lists_undeleted_images()) continue;
    product_ids.add_id(data.rows.read_field(row_index, hot::kProductId));
  }
  page.set_row_count(range.size());
  if (end < range.end)
    page.mutable_next_cursor()->set_after_position(data.rows.read_field(end - 1, hot::kPosition));
  return page;
}

// Lists the table of images, and then that of products.
Result<pb::IdPage> list_cold_ids(const index::SegmentIndex& index, index::ReadView view,
                                 const pb::ListIdsOperation& operation,
                                 std::uint32_t rows_per_page) {
  const pb::IdCursor& cursor = operation.cursor();
  const auto& segment = dynamic_cast<const cold::ColdSegment&>(index);
  const cold::SegmentFile& file = segment.get_file();
  const cold::LookupKind kind = cursor.has_listed_images() ? cold::kByProduct : cold::kByImage;
  const auto& first_keys = file.resident.lookups[kind].first_keys;
  const std::size_t end_page = std::ranges::upper_bound(first_keys, cursor.min_id()) -
                               first_keys.begin() + rows_per_page / kEntriesPerTablePage;
  const cold::KeyRange range{cursor.min_id(),
                             end_page < first_keys.size() ? first_keys[end_page] - 1 : UINT64_MAX};
  ASSIGN_OR_RETURN(const auto entries, file.get_lookup_table(kind).find_entries({&range, 1}));
  pb::IdPage page;
  DeltaWriter ids(kind == cold::kByImage ? *page.mutable_image_id_deltas()
                                         : *page.mutable_product_id_deltas());
  for (const cold::LookupEntry& entry : entries) {
    if (!operation.lists_undeleted_images() ||
        !segment.get_masks().get_state(entry.row_index, view.read_position).is_masked) {
      ids.add_id(entry.key);
    }
  }
  page.set_row_count(file.header.image_count);
  if (range.max_key < UINT64_MAX) {
    *page.mutable_next_cursor() = cursor;
    page.mutable_next_cursor()->set_min_id(range.max_key + 1);
  } else if (kind == cold::kByImage && !operation.lists_undeleted_images()) {
    page.mutable_next_cursor()->set_has_listed_images(true);
  }
  return page;
}

}  // namespace kestrel::search_node
