#pragma once

#include <array>
#include <atomic>
#include <stop_token>

#include "base/sleep.h"

namespace kestrel::graph {

// Tells a writer when no lock-free reader can still use what it has made unreachable. A reader may
// hold its Guard while its fiber yields, and guards may nest. Thread-safe.
class ReadEpochs {
 public:
  class [[nodiscard]] Guard {
   public:
    explicit Guard(std::atomic<std::uint32_t>& reader_count) : reader_count_(reader_count) {}
    ~Guard() { --reader_count_; }
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;

   private:
    std::atomic<std::uint32_t>& reader_count_;
  };

  // The accesses are sequentially consistent, so either the writer counts this reader, or the
  // reader sees the new epoch and every store before it.
  Guard enter_read() const {
    while (true) {
      const std::uint64_t epoch = epoch_;
      std::atomic<std::uint32_t>& reader_count = reader_counts_[epoch % 2];
      ++reader_count;
      if (epoch_ == epoch) return Guard(reader_count);
      --reader_count;
    }
  }

  // Blocks until every Guard that exists now is destroyed. Later readers do not delay it. Returns
  // false if it was stopped. Calls must not overlap, and none may follow a stopped one.
  [[nodiscard]] bool wait_for_readers(const std::stop_token& stop_token) {
    constexpr auto kPollInterval = std::chrono::microseconds(250);
    const std::atomic<std::uint32_t>& reader_count = reader_counts_[epoch_++ % 2];
    while (reader_count != 0 && sleep_unless_stopped(stop_token, kPollInterval)) {
    }
    return !stop_token.stop_requested();
  }

 private:
  alignas(64) std::atomic<std::uint64_t> epoch_ = 0;
  mutable std::array<std::atomic<std::uint32_t>, 2> reader_counts_{};
};

}  // namespace kestrel::graph
