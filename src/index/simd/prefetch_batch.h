// A prefetch that misses the TLB does not retire before its page walk ends, which takes about 200
// ns in a virtual machine. Page walks therefore overlap only among prefetches that are in the
// reorder buffer together. See journal/hot-speed.md.
#pragma once

#include <array>
#include <cstddef>

namespace kestrel::simd {

// Collects addresses, and prefetches them without other instructions in between.
class PrefetchBatch {
 public:
  // `address` need not be valid.
  [[gnu::always_inline]] void add_address(const void* address) {
    addresses_[count_] = address;
    if (++count_ == addresses_.size()) [[unlikely]]
      issue_prefetches();
  }

  void issue_prefetches() {
    for (std::size_t index = 0; index < count_; ++index) __builtin_prefetch(addresses_[index]);
    count_ = 0;
  }

 private:
  std::size_t count_ = 0;
  std::array<const void*, 512> addresses_;
};

// Replaces a PrefetchBatch in a loop that does little else.
struct DirectPrefetcher {
  [[gnu::always_inline]] static void add_address(const void* address) {
    __builtin_prefetch(address);
  }
};

}  // namespace kestrel::simd
