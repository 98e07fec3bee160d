#include "index/cold/page_reader.h"

#include <liburing.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <mutex>

namespace kestrel::cold {
namespace {

Status verify_page(const PageRead& read, const char* page) {
  std::uint64_t expected = 0;
  std::memcpy(&expected, page, sizeof(expected));
  const std::uint64_t actual = compute_page_checksum(page, read.source->salt, read.page_index);
  if (actual == expected) return {};
  return make_error(StatusCode::kDataLoss,
                    "checksum mismatch: path={} page_index={} expected={:#x} actual={:#x}",
                    read.source->file.get_path().string(), read.page_index, expected, actual);
}

}  // namespace

void PageFile::bypass_page_cache() const {
  ::posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  ::fcntl(file.get_descriptor(), F_SETFL, O_DIRECT);
}

PageReader& PageReader::get_thread_instance() {
  thread_local PageReader reader(/*use_io_uring=*/true);
  return reader;
}

PageReader::PageReader(bool use_io_uring) {
  if (!use_io_uring) return;
  ring_ = std::make_unique<io_uring>();
  // With these flags (Linux 6.1), completions are processed only when the thread waits for them.
  int result = io_uring_queue_init(kMaxBatchSize, ring_.get(),
                                   IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
  if (result == -EINVAL) result = io_uring_queue_init(kMaxBatchSize, ring_.get(), 0);
  if (result < 0) {
    ring_.reset();
    static std::once_flag warning_flag;
    std::call_once(warning_flag, [&] {
      spdlog::warn("io_uring is unavailable, cold reads use pread: errno={}", -result);
    });
  }
}

PageReader::~PageReader() {
  if (ring_) io_uring_queue_exit(ring_.get());
}

void PageReader::read_pages(std::span<PageRead> reads) {
  KESTREL_CHECK(reads.size() <= kMaxBatchSize, "read_count={}", reads.size());
  const std::uint64_t completed_mask = ring_ ? read_through_ring(reads) : 0;
  for (std::size_t index = 0; index < reads.size(); ++index) {
    PageRead& read = reads[index];
    char* const page = &buffers_[index * kPageBytes];
    // pread also repeats a read that the ring interrupted, shortened or failed.
    const Status status =
        (completed_mask >> index & 1) != 0
            ? Status()
            : read.source->file.read_at(read.page_index * kPageBytes, page, kPageBytes);
    read.status =
        status.ok() ? verify_page(read, page) : Status(StatusCode::kDataLoss, status.message());
  }
}

std::uint64_t PageReader::read_through_ring(std::span<const PageRead> reads) {
  for (std::size_t index = 0; index < reads.size(); ++index) {
    io_uring_sqe* const entry = io_uring_get_sqe(ring_.get());
    io_uring_prep_read(entry, reads[index].source->file.get_descriptor(),
                       &buffers_[index * kPageBytes], kPageBytes,
                       reads[index].page_index * kPageBytes);
    io_uring_sqe_set_data64(entry, index);
  }
  std::uint64_t completed_mask = 0;
  for (std::size_t pending_count = reads.size(); pending_count > 0;) {
    const int result = io_uring_submit_and_wait(ring_.get(), pending_count);
    KESTREL_CHECK(result >= 0 || result == -EINTR || result == -EAGAIN, "errno={}", -result);
    io_uring_cqe* completion = nullptr;
    for (; pending_count > 0 && io_uring_peek_cqe(ring_.get(), &completion) == 0; --pending_count) {
      if (completion->res == kPageBytes) completed_mask |= 1ULL << completion->user_data;
      io_uring_cqe_seen(ring_.get(), completion);
    }
  }
  return completed_mask;
}

}  // namespace kestrel::cold
