#include "index/cold/search/buffer_reservation.h"

#include "base/buffer_memory.h"
#include "support/cold_segment_fixture.h"

namespace kestrel::cold {
namespace {

class BufferReservationTest : public ColdSegmentFixture {
 protected:
  static constexpr std::size_t kLimitBytes = 8 * BufferReservation::kFreeBytes;

  BufferReservationTest() { set_buffer_limit_bytes(2 * kLimitBytes); }
  ~BufferReservationTest() override { set_buffer_limit_bytes(SIZE_MAX); }
};

TEST_F(BufferReservationTest, OnlyGrowthBesideOtherSearchesIsRefused) {
  BufferReservation first;
  ASSERT_OK(first.resize_to(3 * kLimitBytes));
  {
    BufferReservation second;
    EXPECT_OK(second.resize_to(BufferReservation::kFreeBytes - 1));
    EXPECT_TRUE(absl::IsResourceExhausted(second.resize_to(BufferReservation::kFreeBytes)));
    ASSERT_OK(first.resize_to(kLimitBytes / 2));
    EXPECT_OK(second.resize_to(kLimitBytes / 2));
    EXPECT_TRUE(absl::IsResourceExhausted(first.resize_to(kLimitBytes)));
  }
  EXPECT_OK(first.resize_to(kLimitBytes));
}

TEST_F(BufferReservationTest, LongSearchEndsBesideAnotherWhileShortOneRuns) {
  const std::vector<ImageRow> rows = make_rows(10'000);
  index::SearchTarget target{.index = &add_segment(rows)};
  index::SearchQuery query = make_query(decode_half_vector(rows[0].vector));
  const auto run_search = [&](std::uint32_t limit) {
    query.limit = limit;
    index::HitCollector hits(query.limit, query.group_by_product);
    search_segments(query, {&target, 1}, hits);
    return target.status.code();
  };
  BufferReservation other;
  ASSERT_OK(other.resize_to(kLimitBytes));
  EXPECT_EQ(run_search(10), StatusCode::kOk);
  EXPECT_EQ(run_search(2000), StatusCode::kResourceExhausted);
  ASSERT_OK(other.resize_to(0));
  EXPECT_EQ(run_search(2000), StatusCode::kOk);
}

}  // namespace
}  // namespace kestrel::cold
