#include "cell_scan/list_scanner.h"

#include <algorithm>

#include "cell_scan/lanes.h"
#include "index/cold/format/arrays.h"

namespace kestrel::cell_scan {
namespace {

// Two entries are added as bytes.
constexpr float kMaxTableEntry = 127;
constexpr std::size_t kPrefetchBytes = 6000;

// Returns the sums of the table entries of slots 0 to 7 and 8 to 15.
template <std::size_t kSubspaceCount>
[[gnu::always_inline]] inline void add_table_entries(const std::uint8_t* block,
                                                     const std::uint8_t* tables,
                                                     __m256 (&sums)[2]) {
  const __m256i nibble_mask = _mm256_set1_epi8(15);
  __m256i pair_sums = _mm256_setzero_si256();  // An even slot, plus 256 times the next.
  __m256i odd_sums = _mm256_setzero_si256();
#pragma GCC unroll 16
  for (std::size_t subspace = 0; subspace < kSubspaceCount; subspace += 4) {
    const __m256i codes = load_bytes(block + subspace / 2 * kBlockSize);
    const std::uint8_t* table = tables + subspace * kCodewordCount;
    const __m256i entries = _mm256_add_epi8(
        _mm256_shuffle_epi8(load_bytes(table), codes & nibble_mask),
        _mm256_shuffle_epi8(load_bytes(table + 32), _mm256_srli_epi16(codes, 4) & nibble_mask));
    pair_sums = _mm256_add_epi16(pair_sums, entries);
    odd_sums = _mm256_add_epi16(odd_sums, _mm256_srli_epi16(entries, 8));
  }
  const auto add_halves = [](__m256i words) {
    return _mm_add_epi16(_mm256_castsi256_si128(words), _mm256_extracti128_si256(words, 1));
  };
  const __m128i odd = add_halves(odd_sums);
  const __m128i even = _mm_sub_epi16(add_halves(pair_sums), _mm_slli_epi16(odd, 8));
  sums[0] = _mm256_cvtepi32_ps(_mm256_cvtepu16_epi32(_mm_unpacklo_epi16(even, odd)));
  sums[1] = _mm256_cvtepi32_ps(_mm256_cvtepu16_epi32(_mm_unpackhi_epi16(even, odd)));
}

}  // namespace

void ListScanner::set_query(const Vector& query) {
  std::array<std::array<float, kCodewordCount>, kDimension> entries{};
  float max_entry = 1e-6F;
  offset_ = lists_.min_bias;
  for (std::size_t subspace = 0; subspace < lists_.get_subspace_count(); ++subspace) {
    for (const std::uint32_t axis : lists_.codebook.subspace_axes[subspace]) {
      for (std::size_t codeword = 0; codeword < kCodewordCount; ++codeword) {
        entries[subspace][codeword] -= 2 * query[axis] * lists_.codebook.components[axis][codeword];
      }
    }
    float lowest = kInfinity;
    float highest = -kInfinity;
    for (const float entry : entries[subspace]) {
      lowest = std::min(lowest, entry);
      highest = std::max(highest, entry);
    }
    for (float& entry : entries[subspace]) entry -= lowest;
    max_entry = std::max(max_entry, highest - lowest);
    offset_ += lowest;
  }
  step_ = max_entry / kMaxTableEntry;
  const float scale = 1 / step_;
  for (std::size_t subspace = 0; subspace < lists_.get_subspace_count(); ++subspace) {
    // Four subspaces are in the order 0, 2, 1, 3: those of the low nibbles, then of the high ones.
    auto& table = tables_[subspace / 4 * 4 + subspace % 2 * 2 + subspace / 2 % 2];
    std::ranges::transform(entries[subspace], table.begin(),
                           [&](float entry) { return std::nearbyint(entry * scale); });
  }
}

template <std::size_t kSubspaceCount>
void ListScanner::scan_blocks(float max_distance, Candidates& output) const {
  constexpr std::size_t kBlockBytes = (kSubspaceCount / 2 + 1) * kBlockSize;
  constexpr std::size_t kPrefetchCount = kPrefetchBytes / kBlockBytes;
  const std::uint8_t* const blocks = lists_.blocks.data();
  const std::span<const BlockTask> tasks = tasks_;
  const float step = step_;
  const float bias_step = lists_.bias_step;
  for (const BlockTask& task : tasks.first(std::min(kPrefetchCount, tasks.size()))) {
    cold::prefetch_bytes(blocks + task.block_index * kBlockBytes, kBlockBytes);
  }
  output.reserve_more(tasks.size() * kBlockSize);
  LaneWriter writer(output, output.count);
  for (std::size_t rank = 0; rank < tasks.size(); ++rank) {
    const BlockTask& later_task = tasks[std::min(rank + kPrefetchCount, tasks.size() - 1)];
    cold::prefetch_bytes(blocks + later_task.block_index * kBlockBytes, kBlockBytes);
    const BlockTask task = tasks[rank];
    const std::uint8_t* block = blocks + task.block_index * kBlockBytes;
    __m256 sums[2];
    add_table_entries<kSubspaceCount>(block, reinterpret_cast<const std::uint8_t*>(&tables_), sums);
    for (std::size_t first = 0; first < kBlockSize; first += kLaneCount) {
      const __m256 biases =
          _mm256_cvtepi32_ps(widen_bytes(block + kBlockBytes - kBlockSize + first));
      const __m256 distances =
          sums[first / kLaneCount] * step + (biases * bias_step + task.base_distance);
      const __m256i slots =
          _mm256_add_epi32(_mm256_set1_epi32(task.block_index * kBlockSize + first),
                           _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
      const unsigned used_lanes = ((1U << task.slot_count) - 1) >> first;
      writer.append_lanes(distances, slots, find_lanes_below(distances, max_distance) & used_lanes);
    }
  }
  output.count = writer.count;
}

void ListScanner::scan_lists(const Candidates& parents, float max_distance, Candidates& output) {
  // One flat sequence of blocks lets the scan prefetch across lists.
  tasks_.clear();
  for (std::size_t rank = 0; rank < parents.count; ++rank) {
    const CodedLists::Range range = lists_.get_range(parents.indexes[rank]);
    for (std::uint32_t first = 0, block = range.first_block; first < range.size;
         first += kBlockSize) {
      tasks_.push_back({block++, std::min<std::uint32_t>(range.size - first, kBlockSize),
                        parents.distances[rank] + offset_});
    }
    code_count_ += range.size;
  }
  switch (lists_.get_subspace_count()) {
    case 16:
      return scan_blocks<16>(max_distance, output);
    case 24:
      return scan_blocks<24>(max_distance, output);
    case 32:
      return scan_blocks<32>(max_distance, output);
    default:
      return scan_blocks<64>(max_distance, output);
  }
}

void ListScanner::resolve_slots(Candidates& slots) const {
  for (std::uint32_t& index : std::span(slots.indexes).first(slots.count)) {
    index = lists_.point_indexes[index];
  }
}

}  // namespace kestrel::cell_scan
