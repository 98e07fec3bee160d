// The implementations of centroid_tiles.h and residual_codes.h for each instruction set.
#pragma once

#include "index/simd/centroid_tiles.h"
#include "index/simd/residual_codes.h"

namespace kestrel::simd {

using CentroidKeyKernel = void(const CentroidQuery& query, const CentroidTile* tiles,
                               std::size_t tile_count, std::uint32_t first_index,
                               CentroidKey* keys);
// Returns the minimum of key - min_key, modulo 2^32.
using KeyDifferenceKernel = std::uint32_t(const CentroidKey* keys, std::size_t key_count,
                                          CentroidKey min_key);
using CodeScanKernel = std::size_t(const CodeQuery& query, const CodeBlock* blocks,
                                   std::size_t block_count, CodeThreshold threshold,
                                   CodeMatch* matches);

CentroidKeyKernel compute_centroid_keys_avx2, compute_centroid_keys_avx512;
KeyDifferenceKernel find_min_difference_avx2, find_min_difference_avx512;
// The scan is limited by memory bandwidth, so AVX-512 machines use this kernel too.
CodeScanKernel scan_codes_avx2;

}  // namespace kestrel::simd
