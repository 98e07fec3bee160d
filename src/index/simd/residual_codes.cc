#include "index/simd/residual_codes.h"

#include <numeric>

#include "index/simd/cold_kernels.h"
#include "index/simd/instruction_set.h"

namespace kestrel::simd {
namespace {

std::size_t get_high_bit_index(std::size_t axis, std::size_t slot) {
  return 8 * (axis % 4) + (axis & 4) + slot;
}

std::size_t scan_codes_portable(const CodeQuery& query, const CodeBlock* blocks,
                                std::size_t block_count, CodeThreshold threshold,
                                CodeMatch* matches) {
  std::size_t match_count = 0;
  for (std::uint32_t index = 0; index < block_count * kCodesPerBlock; ++index) {
    const CodeBlock& block = blocks[index / kCodesPerBlock];
    const CodeLevels levels = block.get_levels(index % kCodesPerBlock);
    const int sum = std::inner_product(levels.begin(), levels.end(), query.weights, 0);
    const std::uint32_t tag = block.tags[index % kCodesPerBlock];
    const float scale = decode_scale(tag);
    const float estimate =
        threshold.centroid_score + scale * (query.unit * static_cast<float>(sum) + query.offset);
    if (estimate + scale * threshold.margin >= threshold.min_score) {
      matches[match_count++] = {index, tag, estimate};
    }
  }
  return match_count;
}

}  // namespace

CodeLevels CodeBlock::get_levels(std::size_t slot) const {
  CodeLevels levels;
  for (std::size_t axis = 0; axis < kAxisPairCount; ++axis) {
    const int pair = slot < std::size(pairs) ? pairs[slot][axis]
                                             : pairs[0][axis] >> 6 | pairs[1][axis] >> 6 << 2 |
                                                   pairs[2][axis] >> 6 << 4;
    levels[axis] = pair & 7;
    levels[kAxisPairCount + axis] = pair >> 3 & 7;
  }
  for (std::size_t axis = 0; axis < kFineAxisCount; ++axis) {
    levels[axis] |= (high_bits[axis / 8] >> get_high_bit_index(axis, slot) & 1) << 3;
  }
  return levels;
}

void CodeBlock::set_levels(std::size_t slot, const CodeLevels& levels) {
  for (std::size_t axis = 0; axis < kFineAxisCount; ++axis) {
    high_bits[axis / 8] |= (levels[axis] / 8U) << get_high_bit_index(axis, slot);
  }
  for (std::size_t axis = 0; axis < kAxisPairCount; ++axis) {
    const int pair = (levels[axis] & 7) | levels[kAxisPairCount + axis] << 3;
    if (slot < std::size(pairs)) {
      pairs[slot][axis] |= pair;
      continue;
    }
    for (std::size_t part = 0; part < std::size(pairs); ++part)
      pairs[part][axis] |= pair >> (2 * part) << 6;
  }
}

std::size_t scan_codes(const CodeQuery& query, std::span<const CodeBlock> blocks,
                       CodeThreshold threshold, CodeMatch* matches) {
  return select_kernel(scan_codes_portable, scan_codes_avx2, scan_codes_avx2)(
      query, blocks.data(), blocks.size(), threshold, matches);
}

}  // namespace kestrel::simd
