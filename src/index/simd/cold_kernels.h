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
using CodeProductKernel = void(const FixedPointVector& query, const CodeFormat& format,
                               const CodeLocation* locations, std::size_t count,
                               CodeProducts* products);
using EstimateKernel = void(const CodeProducts* products, const float* norms, std::size_t count,
                            CodeAccuracy accuracy, DistanceEstimate* estimates);
using PointKernel = void(const CodeFormat& format, const CodeLocation& location, float norm,
                         FixedPointVector& point);
using HalfProductKernel = void(const float* query, const std::uint8_t* vectors, std::size_t count,
                               float* products);

CentroidKeyKernel compute_centroid_keys_avx2, compute_centroid_keys_avx512;
KeyDifferenceKernel find_min_difference_avx2, find_min_difference_avx512;
CodeProductKernel multiply_codes_avx2, multiply_codes_avx512;
EstimateKernel convert_products_avx2, convert_products_avx512;
PointKernel decode_point_avx2, decode_point_avx512;
// Cache misses dominate, so AVX-512 machines use this kernel too.
HalfProductKernel multiply_half_vectors_avx2;

}  // namespace kestrel::simd
