#include "index/hot/snapshot_builder.h"

#include <absl/base/config.h>
#include <gmock/gmock.h>
#include <malloc.h>

#include <fstream>

#include "base/bytes.h"
#include "index/common/row_costs.h"
#include "index/hot/index_data.h"
#include "support/hot_index_fixture.h"

namespace kestrel::hot {
namespace {

std::int64_t measure_anonymous_bytes() {
  std::int64_t virtual_page_count = 0;
  std::int64_t resident_page_count = 0;
  std::int64_t file_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count >> file_page_count;
  return (resident_page_count - file_page_count) * ::sysconf(_SC_PAGESIZE);
}

class SnapshotBuilderTest : public HotIndexFixture {
 protected:
  void build_with_scratch_files() {
    ASSERT_OK(
        build_snapshot(data_.rows, snapshot_path_, kThreadCount, snapshot_path_.parent_path()));
  }

  // Returns the peak anonymous memory of a build with scratch files. Sampling can only lower it.
  double measure_build_bytes_per_row() {
    ::malloc_trim(0);
    const std::int64_t initial_bytes = measure_anonymous_bytes();
    std::int64_t peak_bytes = initial_bytes;
    {
      const std::jthread sampler([&](const std::stop_token& token) {
        while (!token.stop_requested()) {
          peak_bytes = std::max(peak_bytes, measure_anonymous_bytes());
          std::this_thread::sleep_for(std::chrono::milliseconds(2));
        }
      });
      build_with_scratch_files();
    }
    return 1.0 * (peak_bytes - initial_bytes) / data_.rows.size();
  }
};

TEST_F(SnapshotBuilderTest, BuildWithScratchFilesStoresCopiesAsUploadsDo) {
  generate_rows(20'000, "clustered");
  for (std::size_t index = 10'000; index < 13'000; ++index) {
    ImageRow& row = data_.rows[index];
    row.vector = data_.rows[mix_bits(index) % 10'000].vector;
    if (index % 3 == 1) row.vector[0] ^= 2;  // Often changes only the refinement.
    if (index % 3 == 2) row.uploaded_at_ms = -1;
    row.is_delisted = index % 5 == 0;
  }
  create_index(0);
  build_with_scratch_files();
  const auto built = HotIndex::load_snapshot(snapshot_path_).value();
  const auto get_vector_rows = [](const HotIndex& index, std::uint32_t row_index) {
    const IndexData& data = index.get_data();
    return std::bit_cast<std::uint32_t>(
        data.get_vector_rows(get_vector_id(data.rows.read_row(row_index))));
  };
  for (std::uint32_t index = 0; index < data_.rows.size(); ++index) {
    const ImageId image_id = data_.rows[index].image_id;
    ASSERT_EQ(built->find_image(image_id, {})->value(), index_->find_image(image_id, {})->value());
    ASSERT_EQ(get_vector_rows(*built, index), get_vector_rows(*index_, index)) << "index=" << index;
  }
}

#if !defined(ABSL_HAVE_ADDRESS_SANITIZER) && !defined(_GLIBCXX_TSAN)
// The buffers of threads and the partly used huge pages, for a million rows.
constexpr double kFixedBytesPerRow = 24;

TEST_F(SnapshotBuilderTest, MemoryIsWithinTheBoundWithOnePhotoPerProductAndRandomIds) {
  generate_rows(1'000'000);
  for (ImageRow& row : data_.rows) {
    row.image_id = mix_bits(row.position);
    row.product_id = mix_bits(row.image_id);
    row.category_id = row.image_id;
    row.is_delisted = row.position % 2;
  }
  EXPECT_LT(measure_build_bytes_per_row(),
            index::kBuildBytesPerRow[Tier::kHot] + kFixedBytesPerRow);
  EXPECT_LT(std::filesystem::file_size(snapshot_path_),
            data_.rows.size() * index::kHotBuildDiskBytesPerRow);
}
#endif

}  // namespace
}  // namespace kestrel::hot
