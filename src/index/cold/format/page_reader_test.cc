#include <dlfcn.h>
#include <liburing.h>

#include <atomic>

#include "support/cold_segment_fixture.h"

namespace {

// While non-zero, the errno of every call.
std::atomic<int> ring_errno = 0;
std::atomic<bool> submits_before_failure = false;
std::atomic<int> remaining_pread_failure_count = 0;

}  // namespace

// These definitions replace those of liburing and libc in the test binary.
extern "C" int io_uring_submit_and_wait(io_uring* ring, unsigned wait_nr) {
  static const auto original = reinterpret_cast<decltype(&io_uring_submit_and_wait)>(
      ::dlsym(RTLD_NEXT, "io_uring_submit_and_wait"));
  if (ring_errno == 0) return original(ring, wait_nr);
  if (submits_before_failure) original(ring, 0);
  return -ring_errno;
}

extern "C" ssize_t pread(int fd, void* buf, size_t nbytes, off_t offset) {
  if (remaining_pread_failure_count == 0) return ::pread64(fd, buf, nbytes, offset);
  --remaining_pread_failure_count;
  errno = ENOMEM;
  return -1;
}

namespace kestrel::cold {
namespace {

class PageReaderTest : public ColdSegmentFixture {
 protected:
  ~PageReaderTest() override { ring_errno = remaining_pread_failure_count = 0; }

  ColdSegment& segment_ = add_segment(make_rows(2000));
};

TEST_F(PageReaderTest, RingErrorsDoNotAffectResults) {
  for (const bool submits : {false, true}) {
    submits_before_failure = submits;
    for (const int error_number : {ENOMEM, 0, EAGAIN, EINTR, 0, EBUSY, EBADR, 0}) {
      ring_errno = error_number;
      expect_exact_result(make_query(synthetic::embed_image(error_number)));
    }
  }
}

TEST_F(PageReaderTest, MemoryShortageFailsOneReadWithoutDataLoss) {
  ring_errno = ENOMEM;
  submits_before_failure = false;
  remaining_pread_failure_count = 1'000'000;
  EXPECT_EQ(segment_.find_image(7, {}).status().code(), StatusCode::kUnavailable);
  remaining_pread_failure_count = 0;
  EXPECT_TRUE(segment_.find_image(7, {}).value());
}

TEST_F(PageReaderTest, ChangeWaitsForTheEndOfAMemoryShortage) {
  ring_errno = ENOMEM;
  submits_before_failure = false;
  remaining_pread_failure_count = 10;
  ASSERT_OK(segment_.apply_changes(RowChange::kMaskImage, std::array<ImageId, 1>{7}, 3000));
  EXPECT_EQ(segment_.count_images({}), 1999);
}

TEST_F(PageReaderTest, BothReadersDetectAMisplacedPage) {
  const PageFile& pages = segment_.get_file().pages;
  const std::string bytes = read_file(get_segment_path(0)).value();
  const std::string first_page = bytes.substr(kPageBytes, kPageBytes);
  ASSERT_OK(File::open(get_segment_path(0), O_WRONLY)->write_at(2 * kPageBytes, first_page));
  for (const bool use_io_uring : {false, true}) {
    PageReader reader(use_io_uring);
    std::vector<PageRead> reads = {{&pages, 2}, {&pages, 1}};
    reader.read_pages(reads);
    EXPECT_EQ(reads[0].status.code(), StatusCode::kDataLoss);
    EXPECT_OK(reads[1].status);
    EXPECT_TRUE(view_object_bytes(reader.get_page<RowPage>(1)) == first_page);
  }
}

}  // namespace
}  // namespace kestrel::cold
