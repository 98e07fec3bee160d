#include "index/cold/format/page_reader.h"

#include <liburing.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cerrno>
#include <mutex>
#include <thread>

namespace kestrel::cold {
namespace {

constexpr int kMaxAttemptCount = 4;
constexpr auto kRetryDelay = std::chrono::milliseconds(2);

thread_local PageReader* fiber_reader = nullptr;

Status read_without_ring(const PageRead& read, char* page) {
  const File& file = read.source->file;
  for (int attempt = 1;; ++attempt) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(
        ::pread(file.get_descriptor(), page, kPageBytes, read.page_index * kPageBytes));
    if (byte_count == kPageBytes) return {};
    const int error_number = byte_count < 0 ? errno : 0;
    // File systems report their own checksum and metadata errors as EBADMSG and EUCLEAN.
    const bool is_data_loss = byte_count >= 0 || error_number == EIO || error_number == ENODATA ||
                              error_number == EILSEQ || error_number == EBADMSG ||
                              error_number == EUCLEAN;
    if (is_data_loss || attempt == kMaxAttemptCount) {
      return make_error(is_data_loss ? StatusCode::kDataLoss : StatusCode::kUnavailable,
                        "page read failed: path={} page_index={} byte_count={} errno={}",
                        file.get_path().string(), read.page_index, byte_count, error_number);
    }
    std::this_thread::sleep_for(attempt * kRetryDelay);
  }
}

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

std::unique_ptr<io_uring> create_ring(unsigned entry_count) {
  auto ring = std::make_unique<io_uring>();
  // With these flags (Linux 6.1), completions are processed only when the thread waits for them.
  int result = io_uring_queue_init(entry_count, ring.get(),
                                   IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
  if (result == -EINVAL) result = io_uring_queue_init(entry_count, ring.get(), 0);
  if (result == 0) return ring;
  static std::once_flag warning_flag;
  std::call_once(warning_flag, [&] {
    spdlog::warn("io_uring is unavailable, cold reads use pread: errno={}", -result);
  });
  return nullptr;
}

bool is_io_uring_available() {
  const std::unique_ptr<io_uring> ring = create_ring(1);
  if (ring) io_uring_queue_exit(ring.get());
  return ring != nullptr;
}

io_uring_sqe* queue_page_read(io_uring& ring, const PageRead& read, char* page, std::uint64_t tag) {
  io_uring_sqe* entry = io_uring_get_sqe(&ring);
  io_uring_prep_read(entry, read.source->file.get_descriptor(), page, kPageBytes,
                     read.page_index * kPageBytes);
  io_uring_sqe_set_data64(entry, tag);
  return entry;
}

PageReader& PageReader::get_thread_instance() {
  if (fiber_reader != nullptr) return *fiber_reader;
  thread_local PageReader reader(/*use_io_uring=*/true);
  return reader;
}

void PageReader::set_fiber_instance(PageReader* reader) { fiber_reader = reader; }

PageReader::PageReader(bool use_io_uring)
    : ring_(use_io_uring ? create_ring(kMaxBatchSize) : nullptr) {}

PageReader::PageReader(BatchReader read_batch) : read_batch_(std::move(read_batch)) {}

PageReader::~PageReader() {
  if (!ring_) return;
  wait_for_ring();
  io_uring_queue_exit(ring_.get());
}

void PageReader::read_pages(std::span<PageRead> reads) {
  KESTREL_CHECK(reads.size() <= kMaxBatchSize, "read_count={}", reads.size());
  wait_for_ring();
  std::uint64_t completed_mask = ring_ && pending_count_ == 0 ? read_through_ring(reads) : 0;
  if (read_batch_) completed_mask = read_batch_(reads, buffers_.data());
  if (pending_count_ > 0) completed_mask = 0;
  pages_ = buffers_.data() + (pending_count_ > 0 ? kMaxBatchSize * kPageBytes : 0);
  for (std::size_t index = 0; index < reads.size(); ++index) {
    PageRead& read = reads[index];
    char* const page = pages_ + index * kPageBytes;
    // pread also repeats a read that the ring interrupted, shortened or failed.
    read.status = (completed_mask >> index & 1) != 0 ? Status() : read_without_ring(read, page);
    if (read.status.ok()) read.status = verify_page(read, page);
  }
}

std::uint64_t PageReader::read_through_ring(std::span<const PageRead> reads) {
  std::array<io_uring_sqe*, kMaxBatchSize> entries;
  for (std::size_t index = 0; index < reads.size(); ++index) {
    entries[index] = queue_page_read(*ring_, reads[index], &buffers_[index * kPageBytes], index);
  }
  pending_count_ = reads.size();
  const std::uint64_t completed_mask = wait_for_ring();
  // By the next submission, the descriptor of an unsubmitted entry may belong to another file.
  const std::size_t unsubmitted_count = io_uring_sq_ready(ring_.get());
  for (std::size_t index = reads.size() - unsubmitted_count; index < reads.size(); ++index) {
    io_uring_prep_nop(entries[index]);
  }
  return completed_mask;
}

std::uint64_t PageReader::wait_for_ring() {
  std::uint64_t completed_mask = 0;
  for (int failure_count = 0; pending_count_ > 0 && failure_count < kMaxAttemptCount;) {
    if (io_uring_submit_and_wait(ring_.get(), pending_count_) < 0) ++failure_count;
    io_uring_cqe* completion = nullptr;
    for (; pending_count_ > 0 && io_uring_peek_cqe(ring_.get(), &completion) == 0;
         --pending_count_) {
      if (completion->res == kPageBytes) completed_mask |= 1ULL << completion->user_data;
      io_uring_cqe_seen(ring_.get(), completion);
    }
  }
  return completed_mask;
}

}  // namespace kestrel::cold
