#pragma once

#include <cstddef>

#include "base/status.h"

namespace kestrel::cold {

// Half of the limit of base/buffer_memory.h is for what every running read has, and the other half
// for BufferReservations. Returns how many reads each of `thread_count` threads may run.
std::size_t count_affordable_reads(std::size_t thread_count);

// One search's share of the process's buffers that grow with the length of a search: listed rows,
// candidates and the pages that were read. Not thread-safe.
class BufferReservation {
 public:
  // What every search may use without a reservation.
  static constexpr std::size_t kFreeBytes = 128 << 10;

  BufferReservation() = default;
  BufferReservation(const BufferReservation&) = delete;
  BufferReservation& operator=(const BufferReservation&) = delete;
  ~BufferReservation();

  // Returns kResourceExhausted if it must grow, and other searches leave no room for that. A search
  // that runs alone always gets its memory, so that every search can succeed.
  Status resize_to(std::size_t byte_count);

 private:
  std::size_t reserved_bytes_ = 0;
};

}  // namespace kestrel::cold
