// Zero-initialized arrays in their own anonymous mapping, backed by transparent huge pages.
// A page becomes resident when it is first written and returns to the kernel on destruction, so a
// growing structure can reserve its largest size and never move.
#pragma once

#include <cstddef>
#include <memory>
#include <type_traits>

namespace kestrel::simd {

inline constexpr std::size_t kHugePageBytes = 2 << 20;

struct MappingDeleter {
  std::size_t byte_count = 0;
  void operator()(void* address) const;
};

// Returns page-aligned memory for MappingDeleter{byte_count}. Aborts if the mapping fails. The
// first `small_page_bytes` use 4 KiB pages, which keeps a mostly unused reservation small.
void* map_huge_pages(std::size_t byte_count, std::size_t small_page_bytes);

// Lets the kernel use huge pages within the first `byte_count` bytes of a mapping.
void advise_huge_pages(void* address, std::size_t byte_count);

// Frees the whole pages within a range of private memory or of a scratch file. They then read as
// zero.
void release_pages(void* address, std::size_t byte_count);

// Move-only. Converts implicitly to std::span.
template <typename T>
class HugeArray {
  static_assert(std::is_trivially_destructible_v<T>);

 public:
  HugeArray() = default;
  // The first `small_page_count` elements use 4 KiB pages.
  explicit HugeArray(std::size_t size, std::size_t small_page_count = 0)
      : elements_(static_cast<T*>(map_huge_pages(size * sizeof(T), small_page_count * sizeof(T))),
                  MappingDeleter{size * sizeof(T)}) {}

  std::size_t size() const {
    return elements_ ? elements_.get_deleter().byte_count / sizeof(T) : 0;
  }
  T* data() { return elements_.get(); }
  const T* data() const { return elements_.get(); }
  T* begin() { return data(); }
  const T* begin() const { return data(); }
  T* end() { return data() + size(); }
  const T* end() const { return data() + size(); }
  T& operator[](std::size_t index) { return data()[index]; }
  const T& operator[](std::size_t index) const { return data()[index]; }

 private:
  friend class HugeArena;

  std::unique_ptr<T, MappingDeleter> elements_;
};

// Places arrays side by side, so that they share huge pages: in a mapping of its own, an array of a
// few megabytes gets mostly small ones. Each array owns its pages and may outlive the arena.
class HugeArena {
 public:
  // Returns how much of an arena an array of this size takes.
  static std::size_t round_up_to_pages(std::size_t byte_count) {
    constexpr std::size_t kPageBytes = 4096;
    return (byte_count + kPageBytes - 1) / kPageBytes * kPageBytes;
  }

  explicit HugeArena(std::size_t byte_count) : remainder_(byte_count) {}

  template <typename T>
  HugeArray<T> take_array(std::size_t size) {
    HugeArray<T> array;
    array.elements_ = {static_cast<T*>(take_bytes(size * sizeof(T))),
                       MappingDeleter{size * sizeof(T)}};
    return array;
  }

 private:
  // Returns null for 0 bytes. Aborts if the arena is too small.
  void* take_bytes(std::size_t byte_count);

  HugeArray<char> remainder_;
};

}  // namespace kestrel::simd
