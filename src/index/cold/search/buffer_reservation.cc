#include "index/cold/search/buffer_reservation.h"

#include <algorithm>
#include <atomic>

#include "base/buffer_memory.h"

namespace kestrel::cold {
namespace {

// A batch of pages, kFreeBytes, a stack and the ranking of cells.
constexpr std::size_t kFixedBytesPerRead = 512 << 10;
// A key gets only half of a thread's reads.
constexpr std::size_t kMinReadsPerThread = 4;

std::atomic<std::size_t> total_reserved_bytes = 0;

}  // namespace

std::size_t count_affordable_reads(std::size_t thread_count) {
  return std::max(kMinReadsPerThread,
                  get_buffer_limit_bytes() / 2 / kFixedBytesPerRead / thread_count);
}

BufferReservation::~BufferReservation() {
  if (reserved_bytes_ > 0) total_reserved_bytes -= reserved_bytes_;
}

Status BufferReservation::resize_to(std::size_t byte_count) {
  // Steps of kFreeBytes keep threads from sharing the total's cache line.
  const std::size_t needed_bytes = byte_count / kFreeBytes * kFreeBytes;
  if (needed_bytes == reserved_bytes_) return {};
  const std::size_t limit_bytes = get_buffer_limit_bytes() / 2;
  std::size_t total_bytes = total_reserved_bytes;
  do {
    const std::size_t other_bytes = total_bytes - reserved_bytes_;
    if (needed_bytes > reserved_bytes_ && other_bytes > 0 &&
        other_bytes + needed_bytes > limit_bytes) {
      return make_error(StatusCode::kResourceExhausted,
                        "the buffers of concurrent searches exceed limit_bytes={}", limit_bytes);
    }
  } while (!total_reserved_bytes.compare_exchange_weak(
      total_bytes, total_bytes - reserved_bytes_ + needed_bytes));
  reserved_bytes_ = needed_bytes;
  return {};
}

}  // namespace kestrel::cold
