#include <gmock/gmock.h>

#include "base/bytes.h"
#include "index/hot/index_data.h"
#include "index/hot/snapshot_file.h"
#include "support/background_dataset.h"
#include "support/hot_index_fixture.h"

namespace kestrel::hot {
namespace {

using SnapshotTest = HotIndexFixture;

TEST_F(SnapshotTest, KeepsEveryFieldOfUnorderedRows) {
  generate_rows(1500, "clustered");
  data_.rows[7].uploaded_at_ms = -62'135'596'800'000;  // The years 1 and 9999.
  data_.rows[8].uploaded_at_ms = 253'402'300'799'999;
  data_.rows[9].is_delisted = 1;
  data_.rows[10].category_id = UINT16_MAX;
  data_.rows.back().position = UINT64_MAX - 1;
  std::ranges::sort(data_.rows, {}, &ImageRow::image_id);
  create_index(data_.rows.size());
  for (const ImageRow& expected : data_.rows) {
    ImageRow actual = index_->find_image(expected.image_id, {})->value();
    EXPECT_NEAR(
        compute_dot_product(decode_half_vector(actual.vector), decode_half_vector(expected.vector)),
        1, 1e-3);
    actual.vector = expected.vector;
    EXPECT_EQ(actual, expected);
  }
}

TEST_F(SnapshotTest, DetectsCorruptBytesAndWrongLength) {
  generate_rows(3);
  create_index(3);
  EXPECT_EQ(verify_snapshot_file(snapshot_path_).value(), 3);
  const std::string original = *read_file(snapshot_path_);
  const File file = *File::open(snapshot_path_, O_WRONLY);
  for (std::size_t offset = 0; offset < original.size(); offset += 3) {
    ASSERT_OK(file.write_at(offset, std::string(1, original[offset] ^ 1)));
    const bool is_version = offset >= 8 && offset < 12;
    ASSERT_EQ(HotIndex::load_snapshot(snapshot_path_).status().code(),
              is_version ? StatusCode::kUnimplemented : StatusCode::kDataLoss)
        << "offset=" << offset;
    ASSERT_FALSE(verify_snapshot_file(snapshot_path_).ok()) << "offset=" << offset;
    ASSERT_OK(file.write_at(0, original));
  }
  for (const std::size_t size : {original.size() + 1, original.size() - 1, std::size_t{0}}) {
    ASSERT_OK(file.truncate(size));
    EXPECT_EQ(HotIndex::load_snapshot(snapshot_path_).status().code(), StatusCode::kDataLoss)
        << "size=" << size;
    EXPECT_FALSE(verify_snapshot_file(snapshot_path_).ok()) << "size=" << size;
  }
}

TEST_F(SnapshotTest, UnknownVersionIsRefusedBeforeAnyOtherCheck) {
  const File file = *File::open(snapshot_path_, O_WRONLY | O_CREAT);
  ASSERT_OK(file.write_at(0, std::string_view("KSTRLHOT\5\0\0\0", 12)));
  EXPECT_EQ(HotIndex::load_snapshot(snapshot_path_).status().code(), StatusCode::kUnimplemented);
}

TEST_F(SnapshotTest, ConvertedPreviousVersionHasTheCellsOfTheCurrentOne) {
  data_ = dataset::make_background_dataset(kMinCellNodeCount + 100, 0, 0);
  ASSERT_OK(build_snapshot(data_.rows, snapshot_path_, kThreadCount, {},
                           index::kPreviousHotFormatVersion));
  EXPECT_EQ(read_file(snapshot_path_)->at(8), 3);
  EXPECT_EQ(verify_snapshot_file(snapshot_path_).value(), data_.rows.size());
  const auto converted = std::make_unique<IndexData>();
  ASSERT_OK(read_snapshot_file(snapshot_path_, *converted, kThreadCount));
  const std::shared_ptr<const NodeCells> expected = converted->get_cells();
  ASSERT_NE(expected, nullptr);
  EXPECT_LT(expected->calibration.rules.last_hit.near_factors[cells::kCellStage], 1);
  EXPECT_GT(converted->max_refinement_distance, 0.003);

  ASSERT_OK(write_snapshot_file(*converted, snapshot_path_));
  EXPECT_EQ(verify_snapshot_file(snapshot_path_).value(), data_.rows.size());
  index_ = HotIndex::load_snapshot(snapshot_path_).value();
  const std::shared_ptr<const NodeCells> actual = index_->get_data().get_cells();
  EXPECT_EQ(view_object_bytes(actual->calibration), view_object_bytes(expected->calibration));
  EXPECT_EQ(actual->get_index().get_node_count(), data_.rows.size());
  EXPECT_EQ(index_->get_data().max_refinement_distance, converted->max_refinement_distance);
}

TEST(IndexCapacityTest, RefusesNodesAndRowsBeyondTheirLimits) {
  const auto data = std::make_unique<IndexData>();
  EXPECT_OK(data->validate_capacity(130'000'000, graph::kMaxNodeCount));
  EXPECT_EQ(data->validate_capacity(1, graph::kMaxNodeCount + 1).code(),
            StatusCode::kResourceExhausted);
  EXPECT_EQ(data->validate_capacity(kMaxRowCount + 1, 1).code(), StatusCode::kResourceExhausted);
}

class GoldenSnapshotTest : public HotIndexFixture,
                           public testing::WithParamInterface<std::pair<const char*, int>> {};

INSTANTIATE_TEST_SUITE_P(, GoldenSnapshotTest,
                         testing::Values(std::pair("hot_snapshot_v1.bin", 120),
                                         std::pair("hot_snapshot_v2.bin", 520),
                                         std::pair("hot_snapshot_v3.bin", 520),
                                         std::pair("hot_snapshot_v4.bin", 520)));

TEST_P(GoldenSnapshotTest, ServesAndAcceptsRows) {
  const auto [name, stored_count] = GetParam();
  generate_rows(stored_count + 100);
  auto loaded = HotIndex::load_snapshot(Path(KESTREL_TEST_DATA) / name);
  ASSERT_OK(loaded);
  index_ = *std::move(loaded);
  EXPECT_EQ(index_->count_images({}), stored_count);
  ASSERT_OK(index_->append_rows(std::span(data_.rows).subspan(stored_count)));
  index_->link_pending_rows(100);
  query_.min_score = 1;
  for (const ImageRow& row : data_.rows) {
    EXPECT_EQ(search_row(row).at(0).image_id, row.image_id);
    EXPECT_EQ(index_->find_image(row.image_id, {})->value().merchant_id, row.merchant_id);
    EXPECT_EQ(index_->list_merchant_images(row.merchant_id, row.image_id, 1, {})->at(0).position,
              row.position);
  }
}

}  // namespace
}  // namespace kestrel::hot
