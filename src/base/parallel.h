#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <span>
#include <thread>
#include <vector>

namespace kestrel {

// Calls body(begin, end, thread_index) for consecutive chunks of [0, item_count) on up to
// `thread_count` threads, the caller included. Returns when every chunk is done.
template <typename Body>
void run_in_parallel(std::size_t thread_count, std::size_t item_count, std::size_t chunk_size,
                     const Body& body) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_chunks = [&](std::size_t thread_index) {
    for (std::size_t begin = 0; (begin = next_index.fetch_add(chunk_size)) < item_count;) {
      body(begin, std::min(begin + chunk_size, item_count), thread_index);
    }
  };
  const std::size_t chunk_count = (item_count + chunk_size - 1) / chunk_size;
  std::vector<std::jthread> threads;
  for (std::size_t index = 1; index < std::min(thread_count, chunk_count); ++index) {
    threads.emplace_back(run_chunks, index);
  }
  run_chunks(0);
}

// Sorts in place, and not stably. Every pass over `elements` is sequential.
template <typename T, typename Projection>
void sort_in_parallel(std::size_t thread_count, std::span<T> elements,
                      const Projection& projection) {
  constexpr std::size_t kMinParallelSize = 1 << 14;
  if (std::ranges::is_sorted(elements, {}, projection)) return;
  if (thread_count <= 1 || elements.size() < kMinParallelSize) {
    std::ranges::sort(elements, {}, projection);
    return;
  }
  const std::size_t left_thread_count = thread_count / 2;
  const std::size_t left_size = elements.size() * left_thread_count / thread_count;
  std::ranges::nth_element(elements, elements.begin() + left_size, {}, projection);
  const std::jthread left_thread(
      [&] { sort_in_parallel(left_thread_count, elements.first(left_size), projection); });
  sort_in_parallel(thread_count - left_thread_count, elements.subspan(left_size), projection);
}

}  // namespace kestrel
