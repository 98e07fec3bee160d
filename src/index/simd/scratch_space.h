// Storage for the arrays that a build reads and writes mostly in sequence: either ordinary memory,
// or mapped files, whose pages the kernel can write back and reclaim.
#pragma once

#include <memory_resource>
#include <span>

#include "base/file.h"
#include "index/simd/huge_array.h"

namespace kestrel::simd {

// Thread-safe. A file is sparse and has no name, so it ends with its mapping or with the process.
// As with exhausted memory, the process ends if a file cannot be created or the disk becomes full.
class ScratchSpace : public std::pmr::memory_resource {
 public:
  // Uses memory if `directory` is empty.
  explicit ScratchSpace(Path directory = {}) : directory_(std::move(directory)) {}

  bool uses_files() const { return !directory_.empty(); }

  // Takes over the whole mapping of a HugeArray or GrowingArray, which must be all zero.
  void adopt_mapping(void* address, std::size_t byte_count) const;
  // These two move the first `byte_count` bytes of an adopted mapping into memory and back, at the
  // same address.
  void load_into_memory(void* address, std::size_t byte_count) const;
  void unload_from_memory(void* address, std::size_t byte_count) const;

  template <typename T>
  HugeArray<T> make_array(std::size_t size) const {
    HugeArray<T> array(size);
    adopt_mapping(array.data(), size * sizeof(T));
    return array;
  }

 private:
  void* do_allocate(std::size_t byte_count, std::size_t alignment) override;
  void do_deallocate(void* address, std::size_t byte_count, std::size_t alignment) override;
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  Path directory_;
};

// Calls consume(begin, end) for consecutive ranges of `elements`, and releases each one's pages.
template <typename T, typename Consume>
void consume_elements(std::span<T> elements, const Consume& consume) {
  constexpr std::size_t kElementsPerRelease = 1 << 16;
  for (std::size_t begin = 0; begin < elements.size(); begin += kElementsPerRelease) {
    const std::size_t end = std::min(begin + kElementsPerRelease, elements.size());
    consume(begin, end);
    release_pages(elements.data() + begin, (end - begin) * sizeof(T));
  }
}

}  // namespace kestrel::simd
