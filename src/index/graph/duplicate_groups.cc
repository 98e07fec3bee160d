#include "index/graph/duplicate_groups.h"

#include <atomic>

#include "base/bytes.h"
#include "base/parallel.h"

namespace kestrel::graph {
namespace {

constexpr std::size_t kGroupingChunkSize = 4096;

// A slot holds 1 + the lowest index of the rows with one code, or 0 if it is empty.
using Slots = simd::HugeArray<std::atomic<std::uint32_t>>;

// Inserts the row by linear probing from `slot_index`, and returns the slot of its code.
std::uint32_t insert_row(std::span<const simd::Int8Vector> codes, std::uint32_t row_index,
                         std::uint32_t slot_index, Slots& slots) {
  for (;; slot_index = (slot_index + 1) % slots.size()) {
    std::uint32_t value = 0;
    if (slots[slot_index].compare_exchange_strong(value, row_index + 1)) return slot_index;
    if (codes[value - 1] != codes[row_index]) continue;
    while (row_index + 1 < value &&
           !slots[slot_index].compare_exchange_weak(value, row_index + 1)) {
    }
    return slot_index;
  }
}

}  // namespace

DuplicateGroups group_duplicates(std::span<simd::Int8Vector> vectors, std::size_t thread_count) {
  Slots slots(2 * vectors.size());
  // Holds each row's slot index until the groups are numbered.
  simd::HugeArray<std::uint32_t> indexes(vectors.size());
  run_in_parallel(
      thread_count, vectors.size(), kGroupingChunkSize, [&](auto begin, auto end, auto) {
        for (std::size_t row = begin; row < end; ++row) {
          indexes[row] = compute_checksum(view_array_bytes(vectors[row])) % slots.size();
        }
      });
  run_in_parallel(thread_count, vectors.size(), kGroupingChunkSize,
                  [&](auto begin, auto end, auto) {
                    for (std::size_t row = begin; row < end; ++row)
                      __builtin_prefetch(&slots[indexes[row]]);
                    for (std::size_t row = begin; row < end; ++row) {
                      indexes[row] = insert_row(vectors, row, indexes[row], slots);
                    }
                  });
  run_in_parallel(thread_count, vectors.size(), kGroupingChunkSize,
                  [&](auto begin, auto end, auto) {
                    for (std::size_t row = begin; row < end; ++row)
                      indexes[row] = slots[indexes[row]] - 1;
                  });

  std::vector<std::uint32_t> first_rows;
  first_rows.reserve(vectors.size());
  for (std::size_t row = 0; row < vectors.size(); ++row) {
    const bool is_first = indexes[row] == row;
    indexes[row] = is_first ? first_rows.size() : indexes[indexes[row]];
    if (!is_first) continue;
    if (first_rows.size() < row) vectors[first_rows.size()] = vectors[row];
    first_rows.push_back(row);
  }
  return {.first_indexes = std::move(first_rows), .group_indexes = std::move(indexes)};
}

}  // namespace kestrel::graph
