// WalkKernels, written once for every instruction set. Besides what CosineKernel needs, `Isa`
// provides get_lane_bits(comparison) and compress_lanes(values, lane_bits), which moves the
// selected lanes to the front.
#pragma once

#include <utility>

#include "index/simd/cosine_kernel.h"
#include "index/simd/walk_kernels.h"

namespace kestrel::simd {

template <typename Isa>
class WalkKernel {
 public:
  static constexpr WalkKernels get_functions() { return {visit_edges, score_rows, take_cosines}; }

 private:
  using Integers = typename Isa::BatchIntegers;
  using Floats = typename Isa::BatchFloats;
  using Unsigned = typename Isa::BatchUnsigned;
  using UnalignedWords [[gnu::aligned(4), gnu::may_alias]] = Unsigned;
  static constexpr std::size_t kLaneCount = sizeof(Floats) / sizeof(float);
  static constexpr std::size_t kListWordCount = kEdgeListBytes / sizeof(std::uint32_t);
  // Shorter runs overlap fewer page walks, and longer ones less arithmetic.
  static constexpr std::size_t kPrefetchRunLength = 32;
  static_assert(kLaneCount <= kWalkPadding);

  template <typename Lanes>
  [[gnu::always_inline]] static Lanes load_lanes(const void* address) {
    Lanes lanes;
    std::memcpy(&lanes, address, sizeof(lanes));
    return lanes;
  }
  template <typename Lanes>
  [[gnu::always_inline]] static void store_lanes(void* address, Lanes lanes) {
    std::memcpy(address, &lanes, sizeof(lanes));
  }

  // Rounds `count` up to whole vectors.
  template <typename Element>
  [[gnu::always_inline]] static void prefetch_elements(const Element* elements,
                                                       const std::uint32_t* indexes,
                                                       std::size_t count) {
    for (std::size_t begin = 0; begin < count; begin += kLaneCount) {
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
        __builtin_prefetch(elements + indexes[begin + lane]);
      }
    }
  }

  // The first of the kLaneCount words of an edge list that hold the slots from `first_slot` on.
  static constexpr std::size_t get_first_word(std::size_t first_slot) {
    const std::size_t word = first_slot * kEdgeBits / 32;
    return word + kLaneCount <= kListWordCount ? word : kListWordCount - kLaneCount;
  }

  // Requires that the slots lie within `words`. Later lanes get any index.
  template <std::size_t kFirstSlot, std::size_t... kLanes>
  [[gnu::always_inline]] static Unsigned unpack_slots(Unsigned words,
                                                      std::index_sequence<kLanes...>) {
    constexpr std::size_t kFirstBit = kFirstSlot * kEdgeBits - get_first_word(kFirstSlot) * 32;
    const Unsigned low = __builtin_shufflevector(
        words, words, (kFirstBit + kLanes * kEdgeBits) / 32 % kLaneCount...);
    const Unsigned high = __builtin_shufflevector(
        words, words, ((kFirstBit + kLanes * kEdgeBits) / 32 + 1) % kLaneCount...);
    constexpr Unsigned kShifts = {(kFirstBit + kLanes * kEdgeBits) % 32 ...};
    return (low >> kShifts | high << 1 << (31 - kShifts)) & ((1U << kEdgeBits) - 1);
  }

  // Four lanes of slots may span five words, so a vector of four takes three slots.
  static constexpr std::size_t kSlotsPerVector = kLaneCount == 4 ? 3 : kLaneCount;

  // A vector load cannot be atomic. It reads each byte as it was before or after a concurrent
  // store, and any resulting index is either valid or replaced.
  template <std::size_t kFirstSlot = 0>
  [[gnu::no_sanitize_thread]] static void unpack_list(const std::uint32_t* list,
                                                      std::uint32_t owner, std::uint32_t node_count,
                                                      std::uint32_t* slots) {
    const Unsigned words =
        *reinterpret_cast<const UnalignedWords*>(list + get_first_word(kFirstSlot));
    const Unsigned indexes =
        unpack_slots<kFirstSlot>(words, std::make_index_sequence<kLaneCount>());
    store_lanes(slots + kFirstSlot,
                Integers(indexes) < static_cast<std::int32_t>(node_count) ? indexes : owner);
    if constexpr (kFirstSlot + kSlotsPerVector < kEdgeCount) {
      unpack_list<kFirstSlot + kSlotsPerVector>(list, owner, node_count, slots);
    }
  }

  static std::size_t visit_edges(const void* edge_lists, const std::uint32_t* owners,
                                 std::size_t owner_count, std::uint32_t node_count,
                                 std::uint32_t* visited_words, std::uint32_t* targets) {
    constexpr std::size_t kCapacity = kMaxOwnerCount * kEdgeCount + kWalkPadding;
    std::uint32_t slots[kCapacity];
    std::uint32_t word_indexes[kCapacity];
    std::uint32_t bits[kCapacity];
    std::uint32_t old_words[kCapacity];
    if (owner_count == 0) return 0;
    for (std::size_t rank = 0; rank < owner_count; ++rank) {
      unpack_list(static_cast<const std::uint32_t*>(edge_lists) + owners[rank] * kListWordCount,
                  owners[rank], node_count, slots + rank * kEdgeCount);
    }
    const std::size_t slot_count = owner_count * kEdgeCount;
    store_lanes(slots + slot_count, Unsigned{} + owners[0]);
    for (std::size_t begin = 0; begin < slot_count; begin += kLaneCount) {
      const auto indexes = load_lanes<Unsigned>(slots + begin);
      store_lanes(word_indexes + begin, indexes / 32);
      store_lanes(bits + begin, (Unsigned{} + 1) << indexes % 32);
    }
    // Twice as many prefetches as loads can be in flight.
    prefetch_elements(visited_words, word_indexes, slot_count);
    // Scalar accesses are faster than gather and scatter instructions, and handle repeated words.
    for (std::size_t begin = 0; begin < slot_count; begin += kLaneCount) {
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
        std::uint32_t& word = visited_words[word_indexes[begin + lane]];
        old_words[begin + lane] = word;
        word |= bits[begin + lane];
      }
    }
    std::size_t target_count = 0;
    for (std::size_t begin = 0; begin < slot_count; begin += kLaneCount) {
      const unsigned lane_bits = Isa::get_lane_bits(
          (load_lanes<Unsigned>(old_words + begin) & load_lanes<Unsigned>(bits + begin)) == 0);
      store_lanes(targets + target_count,
                  Isa::compress_lanes(load_lanes<Integers>(slots + begin), lane_bits));
      target_count += __builtin_popcount(lane_bits);
    }
    return target_count;
  }

  static void score_rows(const Int16Query& query, const Int8Vector* rows,
                         const std::uint32_t* indexes, std::size_t count, float* cosines) {
    for (std::size_t begin = 0; begin < count; begin += kLaneCount) {
      if (const std::size_t first = begin + kPrefetchedRowCount;
          begin % kPrefetchRunLength == 0 && first < count) {
        prefetch_elements(rows, indexes + first,
                          count - first < kPrefetchRunLength ? count - first : kPrefetchRunLength);
      }
      store_lanes(cosines + begin, CosineKernel<Isa>::score_batch(query, [&](std::size_t lane) {
                    return reinterpret_cast<const std::int8_t*>(rows + indexes[begin + lane]);
                  }));
    }
  }

  static TakenCosines take_cosines(float* cosines, const std::uint32_t* indexes, std::size_t count,
                                   float min_cosine, float* taken_cosines,
                                   std::uint32_t* taken_indexes) {
    store_lanes(cosines + count, Floats{} + kTakenCosine);
    Floats maxima = Floats{} + kTakenCosine;
    std::size_t taken_count = 0;
    for (std::size_t begin = 0; begin < count; begin += kLaneCount) {
      const auto values = load_lanes<Floats>(cosines + begin);
      const Integers is_taken = values >= min_cosine;
      const unsigned lane_bits = Isa::get_lane_bits(is_taken);
      store_lanes(taken_cosines + taken_count, Isa::compress_lanes(Integers(values), lane_bits));
      store_lanes(taken_indexes + taken_count,
                  Isa::compress_lanes(load_lanes<Integers>(indexes + begin), lane_bits));
      taken_count += __builtin_popcount(lane_bits);
      const Floats remaining = is_taken ? kTakenCosine : values;
      store_lanes(cosines + begin, remaining);
      maxima = remaining > maxima ? remaining : maxima;
    }
    float maximum = maxima[0];
#pragma GCC unroll 8
    for (std::size_t lane = 1; lane < kLaneCount; ++lane) {
      maximum = maxima[lane] > maximum ? maxima[lane] : maximum;
    }
    return {taken_count, maximum};
  }
};

}  // namespace kestrel::simd
