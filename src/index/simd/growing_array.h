#pragma once

#include <algorithm>
#include <atomic>
#include <span>

#include "base/status.h"
#include "index/simd/huge_array.h"

namespace kestrel::simd {

// An append-only array whose elements never move. It reserves address space for `capacity`
// zero-initialized elements, and only the used part becomes resident. One writer at a time grows
// it, while any threads read the elements below size().
template <typename T>
class GrowingArray {
 public:
  explicit GrowingArray(std::size_t capacity) : elements_(capacity, kSmallPageBytes / sizeof(T)) {}
  // For an array that is about to get `expected_size` elements. It uses every huge page that those
  // fill by at least two thirds, which may raise the capacity.
  GrowingArray(std::size_t capacity, std::size_t expected_size)
      : GrowingArray(
            std::max(capacity, (count_huge_bytes(expected_size) + sizeof(T) - 1) / sizeof(T))) {
    if (count_huge_bytes(expected_size) > 0)
      advise_huge_pages(data(), count_huge_bytes(expected_size));
  }

  // The acquire load matches the release store in resize.
  std::size_t size() const { return size_.load(std::memory_order_acquire); }
  std::size_t capacity() const { return elements_.size(); }
  T* data() { return elements_.data(); }
  const T* data() const { return elements_.data(); }
  T& operator[](std::size_t index) { return elements_[index]; }
  const T& operator[](std::size_t index) const { return elements_[index]; }
  std::span<const T> get_span() const { return {data(), size()}; }

  // Publishes the elements below `new_size`. The writer may assign them beforehand.
  void resize(std::size_t new_size) {
    KESTREL_CHECK(new_size <= capacity(), "new_size={} capacity={}", new_size, capacity());
    const std::size_t page_count = new_size * sizeof(T) / kHugePageBytes;
    if (page_count > size() * sizeof(T) / kHugePageBytes) {
      advise_huge_pages(data(), page_count * kHugePageBytes);
    }
    size_.store(new_size, std::memory_order_release);
  }

  void push_back(const T& element) {
    const std::size_t index = size();
    KESTREL_CHECK(index < capacity(), "capacity={}", capacity());
    elements_[index] = element;
    resize(index + 1);
  }

  // Frees the elements below `count`, which nothing may use any more. It may overlap the writer.
  void release_prefix(std::size_t count) {
    release_pages(data(), count * sizeof(T));
    released_count_ = count;
  }
  std::size_t get_memory_bytes() const {
    const std::size_t released_count = released_count_;
    return (size() - released_count) * sizeof(T);
  }

 private:
  // A huge page is resident as a whole, so below this size only the full ones are advised.
  static constexpr std::size_t kSmallPageBytes = 16 * kHugePageBytes;

  static std::size_t count_huge_bytes(std::size_t size) {
    return (size * sizeof(T) + kHugePageBytes / 3) / kHugePageBytes * kHugePageBytes;
  }

  HugeArray<T> elements_;
  std::atomic<std::size_t> size_ = 0;
  std::atomic<std::size_t> released_count_ = 0;
};

}  // namespace kestrel::simd
