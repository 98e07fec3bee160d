#include "index/simd/huge_array.h"

#include <sys/mman.h>

#include <cerrno>
#include <cstdint>

#include "base/status.h"

namespace kestrel::simd {
namespace {

constexpr std::size_t kPageBytes = 4096;

}  // namespace

void MappingDeleter::operator()(void* address) const { ::munmap(address, byte_count); }

void* map_huge_pages(std::size_t byte_count, std::size_t small_page_bytes) {
  if (byte_count == 0) return nullptr;
  // Only an aligned range can be a huge page, and kernels before 6.7 align no mapping.
  const std::size_t padding = byte_count < kHugePageBytes ? 0 : kHugePageBytes;
  const std::size_t mapped_bytes = HugeArena::round_up_to_pages(byte_count);
  void* mapping = ::mmap(nullptr, mapped_bytes + padding, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  KESTREL_CHECK(mapping != MAP_FAILED, "mmap failed: byte_count={} errno={}", byte_count, errno);
  char* address = static_cast<char*>(mapping);
  if (padding > 0) {
    const std::size_t prefix_bytes = -reinterpret_cast<std::uintptr_t>(mapping) % kHugePageBytes;
    address += prefix_bytes;
    if (prefix_bytes > 0) ::munmap(mapping, prefix_bytes);
    ::munmap(address + mapped_bytes, padding - prefix_bytes);
  }
  const std::size_t offset = small_page_bytes / kPageBytes * kPageBytes;
  if (offset < byte_count) advise_huge_pages(address + offset, byte_count - offset);
  return address;
}

// The advice affects only speed, so a kernel without transparent huge pages is not an error.
void advise_huge_pages(void* address, std::size_t byte_count) {
  ::madvise(address, byte_count, MADV_HUGEPAGE);
}

void release_pages(void* address, std::size_t byte_count) {
  const std::size_t offset = -reinterpret_cast<std::uintptr_t>(address) % kPageBytes;
  if (byte_count <= offset) return;
  char* const begin = static_cast<char*>(address) + offset;
  const std::size_t size = (byte_count - offset) / kPageBytes * kPageBytes;
  ::madvise(begin, size, MADV_REMOVE);  // Applies only to a file.
  ::madvise(begin, size, MADV_DONTNEED);
}

void* HugeArena::take_bytes(std::size_t byte_count) {
  if (byte_count == 0) return nullptr;
  const std::size_t size = remainder_.size();
  const std::size_t taken_size = round_up_to_pages(byte_count);
  KESTREL_CHECK(taken_size <= size, "byte_count={} remaining_bytes={}", byte_count, size);
  char* const address = remainder_.elements_.release();
  remainder_.elements_ = {taken_size < size ? address + taken_size : nullptr,
                          MappingDeleter{size - taken_size}};
  return address;
}

}  // namespace kestrel::simd
