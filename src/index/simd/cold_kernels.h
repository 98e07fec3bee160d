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
using SignScanKernel = std::size_t(const SignTest& test, const SignCode* signs,
                                   const std::uint8_t* norms, std::size_t row_count,
                                   std::uint32_t* matches);
using CodeProductKernel = void(const FixedPointVector& query, const CodeArrays& codes,
                               const CodeLocation* locations, std::size_t count,
                               CodeProducts* products);

CentroidKeyKernel compute_centroid_keys_avx2, compute_centroid_keys_avx512;
KeyDifferenceKernel find_min_difference_avx2, find_min_difference_avx512;
SignScanKernel scan_signs_avx2, scan_signs_avx512;
// Cache misses dominate, so AVX-512 machines use this kernel too.
CodeProductKernel multiply_codes_avx2;

}  // namespace kestrel::simd
