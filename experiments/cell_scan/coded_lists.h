// Lists of points, each stored as a 4-bit product code of its offset from the list's parent. The
// codebook is shared, so one lookup table per query serves every list. Immutable.
#pragma once

#include <span>
#include <vector>

#include "base/vector.h"
#include "index/simd/huge_array.h"

namespace kestrel::cell_scan {

using Indexes = std::vector<std::uint32_t>;

inline constexpr std::size_t kBlockSize = 16;
inline constexpr std::size_t kCodewordCount = 16;
inline constexpr std::uint32_t kUnusedSlot = UINT32_MAX;

struct Codebook {
  // `subspace_count` must be 16, 24, 32 or 64, and `sample` must not be empty.
  static Codebook train(std::span<const Vector> sample, std::size_t subspace_count);
  std::size_t find_codeword(const Vector& offset, std::size_t subspace) const;

  std::vector<Indexes> subspace_axes;
  std::array<std::array<float, kCodewordCount>, kDimension> components{};  // [axis][codeword]
};

struct EncodingOptions {
  std::size_t subspace_count = 16;
  // The share of a point's squared quantization error that its estimates include.
  float error_weight = 0;
  std::size_t thread_count = 1;
};

// A list occupies whole blocks of kBlockSize slots. A block has 16 bytes for each pair of
// subspaces, and then a bias byte for each slot: its squared norm less its parent's.
struct CodedLists {
  struct Range {
    std::uint32_t first_block = 0;
    std::uint32_t size = 0;
  };

  // lists[i] holds indexes into `points`, and has the parent parents[i]. Unless it is null,
  // `decoded_points` receives the decoded point of each slot.
  static CodedLists encode(std::span<const Vector> points, std::span<const Vector> parents,
                           std::span<const Indexes> lists, const EncodingOptions& options,
                           std::vector<Vector>* decoded_points = nullptr);

  std::size_t get_subspace_count() const { return codebook.subspace_axes.size(); }
  std::size_t get_block_bytes() const { return (get_subspace_count() / 2 + 1) * kBlockSize; }
  std::size_t get_memory_bytes() const;
  Range get_range(std::uint32_t list_index) const {
    if (!ranges.empty()) return ranges[list_index];
    return {static_cast<std::uint32_t>(list_index * (common_size / kBlockSize)), common_size};
  }

  Codebook codebook;
  // Empty if every list has common_size points, in whole blocks. That saves a cache miss per list.
  std::vector<Range> ranges;
  std::uint32_t common_size = 0;
  simd::HugeArray<std::uint8_t> blocks;
  simd::HugeArray<std::uint32_t> point_indexes;  // By slot. May be kUnusedSlot.
  float min_bias = 0;
  float bias_step = 0;
};

}  // namespace kestrel::cell_scan
