#include "base/buffer_memory.h"

#include <sys/mman.h>

#include <atomic>
#include <cerrno>
#include <cstdint>

#include "base/status.h"

namespace kestrel {
namespace {

constexpr std::size_t kMinMappedBytes = 32 << 10;

std::atomic<std::size_t> total_limit_bytes = SIZE_MAX;
std::atomic<std::size_t> total_bytes = 0;

}  // namespace

void set_buffer_limit_bytes(std::size_t limit_bytes) { total_limit_bytes = limit_bytes; }
std::size_t get_buffer_limit_bytes() { return total_limit_bytes; }
std::size_t get_buffer_bytes() { return total_bytes; }

void* allocate_buffer(std::size_t byte_count) {
  total_bytes += byte_count;
  if (byte_count < kMinMappedBytes) return ::operator new(byte_count);
  void* const address =
      ::mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  KESTREL_CHECK(address != MAP_FAILED, "mmap failed: byte_count={} errno={}", byte_count, errno);
  return address;
}

void free_buffer(void* address, std::size_t byte_count) {
  if (byte_count < kMinMappedBytes) {
    ::operator delete(address);
  } else {
    ::munmap(address, byte_count);
  }
  total_bytes -= byte_count;
}

}  // namespace kestrel
