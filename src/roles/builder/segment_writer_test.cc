#include "roles/builder/segment_writer.h"

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "index/cold/search/cold_segment.h"
#include "index/common/row_costs.h"
#include "roles/controller/planner/footprint.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::builder {
namespace {

TEST(SegmentWriterTest, PlannerCountsAnUnloadedColdSegmentAtItsRealSize) {
  const TemporaryDirectory directory;
  const auto store = store::open_object_store({.url = directory.get_path()}).value();
  ChangeCache change_cache(0);
  std::mutex compute_mutex;
  TaskContext context{.store = *store,
                      .change_cache = change_cache,
                      .check_assignment = [] { return Status(); },
                      .compute_mutex = compute_mutex,
                      .temporary_directory = directory.get_path() / "temporary"};
  context.state.manifest = std::make_shared<pb::Manifest>();
  simd::ScratchSpace scratch;
  std::pmr::vector<ImageRow> rows;
  for (ImageId id = 1; id <= 5000; ++id) {
    rows.push_back({.image_id = id, .product_id = id, .merchant_id = mix_bits(id), .position = id});
    rows.back().vector = encode_half_vector(synthetic::embed_image(id));
  }
  const pb::Segment segment = write_segment(context, 1, rows.size(), {rows}, scratch).value();

  const Path path = directory.get_path() / segment.index_file().key();
  const std::uint64_t loaded_bytes =
      cold::ColdSegment::open(path).value()->get_usage().memory_bytes;
  ASSERT_GT(loaded_bytes, rows.size() * index::kResidentBytesPerRow[Tier::kCold]);
  const config::Settings settings;
  const planner::NodeTable nodes;
  EXPECT_EQ(planner::measure_segment({settings, nodes}, Tier::kCold, {}, segment).memory_bytes,
            loaded_bytes);
}

}  // namespace
}  // namespace kestrel::builder
