#include "index/cold/fiber_runner.h"

#include "support/cold_segment_fixture.h"

namespace kestrel::cold {
namespace {

class FiberRunnerTest : public ColdSegmentFixture {
 protected:
  void finish_tasks() {
    while (runner_.get_task_count() > 0) runner_.advance_tasks(std::chrono::milliseconds(1));
  }

  ColdSegment& segment_ = add_segment(make_rows(2000));
  FiberRunner runner_{8};
};

TEST_F(FiberRunnerTest, InterleavedSearchesAreExact) {
  if (!runner_.can_start_task()) GTEST_SKIP() << "io_uring is unavailable";
  int finished_count = 0;
  for (ImageId image_id = 0; image_id < 24; finish_tasks()) {
    while (runner_.can_start_task()) {
      runner_.start_task([&, id = image_id++] {
        expect_exact_result(make_query(synthetic::embed_image(id)));
        ++finished_count;
      });
    }
    EXPECT_EQ(runner_.get_task_count(), 8);
    EXPECT_TRUE(segment_.find_image(7, {}).value());  // The thread's own reader still works.
  }
  EXPECT_EQ(finished_count, 24);
}

TEST_F(FiberRunnerTest, FailedReadAffectsOnlyItsTask) {
  if (!runner_.can_start_task()) GTEST_SKIP() << "io_uring is unavailable";
  const PageFile& pages = segment_.get_file().pages;
  std::vector<PageRead> reads = {{&pages, 1}, {&pages, 1'000'000}};
  for (PageRead& read : reads)
    runner_.start_task([&read] { PageReader::get_thread_instance().read_pages({&read, 1}); });
  finish_tasks();
  EXPECT_OK(reads[0].status);
  EXPECT_EQ(reads[1].status.code(), StatusCode::kDataLoss);
}

}  // namespace
}  // namespace kestrel::cold
