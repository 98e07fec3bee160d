#pragma once

#include <utility>
#include <vector>

namespace kestrel::rpc {

// Lends a thread's recently used buffers, which are still in the CPU's caches, so that an idle
// connection holds none. A buffer may be returned on another thread.
template <typename Buffer>
class BufferPool {
 public:
  // Gives `buffer` storage, unless it has some.
  static void acquire_storage(Buffer& buffer) {
    std::vector<Buffer>& spares = get_spares();
    if (has_storage(buffer) || spares.empty()) return;
    buffer = std::move(spares.back());
    spares.pop_back();
  }

  // Leaves `buffer` empty and without storage.
  static void release_storage(Buffer& buffer) {
    buffer.clear();
    if (!has_storage(buffer)) return;
    Buffer spare = std::exchange(buffer, Buffer());
    if (spare.capacity() <= kMaxSpareBytes && get_spares().size() < kMaxSpareCount)
      get_spares().push_back(std::move(spare));
  }

 private:
  static constexpr std::size_t kMaxSpareCount = 128;
  static constexpr std::size_t kMaxSpareBytes = 32 << 10;

  static bool has_storage(const Buffer& buffer) { return buffer.capacity() > Buffer().capacity(); }
  static std::vector<Buffer>& get_spares() {
    thread_local std::vector<Buffer> spares;
    return spares;
  }
};

}  // namespace kestrel::rpc
