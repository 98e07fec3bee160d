#include "index/cold/search/fiber_runner.h"

#include "support/cold_segment_fixture.h"

namespace kestrel::cold {
namespace {

class FiberRunnerTest : public ColdSegmentFixture {
 protected:
  using State = FiberRunner::State;

  // Resumes the fibers in turn.
  void finish_tasks(std::vector<FiberRunner::Fiber*> fibers) {
    const auto is_blocked = [this](const auto* fiber) { return runner_.is_blocked(*fiber); };
    while (!fibers.empty()) {
      std::erase_if(fibers, [&](auto* fiber) {
        return !is_blocked(fiber) && runner_.resume_fiber(*fiber) == State::kFinished;
      });
      EXPECT_TRUE(segment_.find_image(7, {}).value());  // The thread's own reader still works.
      if (std::ranges::any_of(fibers, is_blocked))
        runner_.poll_page_reads(std::chrono::milliseconds(1));
    }
  }

  ColdSegment& segment_ = add_segment(make_rows(2000));
  FiberRunner runner_{8};
};

TEST_F(FiberRunnerTest, InterleavedSearchesAreExact) {
  int started_count = 0;
  int finished_count = 0;
  for (int round = 1; round <= 3; ++round) {
    std::vector<FiberRunner::Fiber*> fibers(8);
    for (auto*& fiber : fibers) {
      fiber = &runner_.create_fiber([&] {
        expect_exact_result(make_query(synthetic::embed_image(started_count++)));
        EXPECT_EQ(started_count, 8 * round);
        ++finished_count;
      });
    }
    finish_tasks(fibers);
  }
  EXPECT_EQ(finished_count, 24);
}

TEST_F(FiberRunnerTest, TaskContinuesAfterItYields) {
  int step_count = 0;
  FiberRunner::Fiber* fiber = nullptr;
  fiber = &runner_.create_fiber([&] {
    ++step_count;
    runner_.yield_fiber(*fiber);
    ++step_count;
  });
  EXPECT_EQ(runner_.resume_fiber(*fiber), State::kRunnable);
  EXPECT_EQ(step_count, 1);
  EXPECT_EQ(runner_.resume_fiber(*fiber), State::kFinished);
  EXPECT_EQ(step_count, 2);
}

TEST_F(FiberRunnerTest, FailedReadAffectsOnlyItsTask) {
  const PageFile& pages = segment_.get_file().pages;
  std::vector<PageRead> reads = {{&pages, 1}, {&pages, 1'000'000}};
  const auto create_fiber = [this](PageRead& read) {
    return &runner_.create_fiber([&read] {
      PageReader::get_thread_instance().read_pages({&read, 1});
    });
  };
  finish_tasks({create_fiber(reads[0]), create_fiber(reads[1])});
  EXPECT_OK(reads[0].status);
  EXPECT_EQ(reads[1].status.code(), StatusCode::kDataLoss);
}

}  // namespace
}  // namespace kestrel::cold
