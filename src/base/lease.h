#pragma once

#include <memory>
#include <vector>

#include "base/buffer_memory.h"

namespace kestrel {

// Exclusive use of a default-constructed T from the calling thread's pool, for buffers that are too
// expensive to allocate per search. Unlike a thread_local, it may be held while a fiber yields. The
// object keeps the contents of its last use. The most recently returned one is leased first, so it
// is likely in the CPU's caches. All pools together keep at most a quarter of the limit of
// buffer_memory.h.
template <typename T>
class Lease {
 public:
  Lease() {
    std::vector<std::unique_ptr<T>>& pool = get_pool();
    if (pool.empty()) pool.push_back(std::make_unique<T>());
    object_ = std::move(pool.back());
    pool.pop_back();
  }
  ~Lease() {
    if (get_buffer_bytes() <= get_buffer_limit_bytes() / 4)
      get_pool().push_back(std::move(object_));
  }
  Lease(const Lease&) = delete;
  Lease& operator=(const Lease&) = delete;

  T& operator*() const { return *object_; }
  T* operator->() const { return object_.get(); }

 private:
  static std::vector<std::unique_ptr<T>>& get_pool() {
    thread_local std::vector<std::unique_ptr<T>> pool;
    return pool;
  }

  std::unique_ptr<T> object_;
};

}  // namespace kestrel
