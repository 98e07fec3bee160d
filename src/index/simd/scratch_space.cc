#include "index/simd/scratch_space.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

namespace kestrel::simd {
namespace {

// Copies the bytes at `address` into the mapping `replacement`, which then moves to `address`.
void replace_mapping(void* address, void* replacement, std::size_t byte_count) {
  std::memcpy(replacement, address, byte_count);
  release_pages(address, byte_count);
  KESTREL_CHECK(::mremap(replacement, byte_count, byte_count, MREMAP_MAYMOVE | MREMAP_FIXED,
                         address) == address,
                "mremap failed: byte_count={} errno={}", byte_count, errno);
}

}  // namespace

void ScratchSpace::adopt_mapping(void* address, std::size_t byte_count) const {
  if (!uses_files() || byte_count == 0) return;
  std::string path = directory_ / "scratch-XXXXXX";
  const int descriptor = ::mkostemp(path.data(), O_CLOEXEC);
  KESTREL_CHECK(
      descriptor >= 0 && ::unlink(path.c_str()) == 0 && ::ftruncate(descriptor, byte_count) == 0 &&
          ::mmap(address, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, descriptor,
                 0) == address,
      "cannot map a scratch file: path={} byte_count={} errno={}", path, byte_count, errno);
  ::close(descriptor);
}

void ScratchSpace::load_into_memory(void* address, std::size_t byte_count) const {
  if (!uses_files() || byte_count == 0) return;
  replace_mapping(address, map_huge_pages(byte_count, 0), byte_count);
}

void ScratchSpace::unload_from_memory(void* address, std::size_t byte_count) const {
  if (!uses_files() || byte_count == 0) return;
  void* const replacement = map_huge_pages(byte_count, 0);
  adopt_mapping(replacement, byte_count);
  replace_mapping(address, replacement, byte_count);
}

void* ScratchSpace::do_allocate(std::size_t byte_count, std::size_t) {
  constexpr std::size_t kSmallPageBytes = 16 << 20;  // Keeps a mostly unused reservation small.
  void* const address = map_huge_pages(byte_count, kSmallPageBytes);
  adopt_mapping(address, byte_count);
  return address;
}

void ScratchSpace::do_deallocate(void* address, std::size_t byte_count, std::size_t) {
  MappingDeleter{byte_count}(address);
}

}  // namespace kestrel::simd
