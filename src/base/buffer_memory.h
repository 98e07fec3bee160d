// Accounts for the process's buffers that grow with the length of a search. Thread-safe.
#pragma once

#include <cstddef>
#include <vector>

namespace kestrel {

// The default is SIZE_MAX. An allocation never fails: a holder of buffers checks the total.
void set_buffer_limit_bytes(std::size_t limit_bytes);
std::size_t get_buffer_limit_bytes();
// The capacity of every CountedVector together.
std::size_t get_buffer_bytes();

// A large buffer has its own mapping, because a thread's malloc arena would keep it resident.
void* allocate_buffer(std::size_t byte_count);
void free_buffer(void* address, std::size_t byte_count);

template <typename T>
struct CountingAllocator {
  using value_type = T;

  T* allocate(std::size_t count) {
    static_assert(alignof(T) <= alignof(std::max_align_t));
    return static_cast<T*>(allocate_buffer(count * sizeof(T)));
  }
  void deallocate(T* address, std::size_t count) { free_buffer(address, count * sizeof(T)); }
  bool operator==(const CountingAllocator&) const = default;
};

template <typename T>
using CountedVector = std::vector<T, CountingAllocator<T>>;

}  // namespace kestrel
