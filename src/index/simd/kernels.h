// The kernel table that each instruction set implements. Internal to this library; quantization.h,
// nearest_columns.h, member_codes.h and key_ranges.h document the functions.
#pragma once

#include "index/simd/instruction_set.h"
#include "index/simd/key_ranges.h"
#include "index/simd/member_codes.h"
#include "index/simd/nearest_columns.h"
#include "index/simd/quantization.h"
#include "index/simd/walk_kernels.h"

namespace kestrel::simd {

struct Kernels {
  void (*compute_cosines)(const Int16Query& query, const Int8Vector* first_row,
                          std::size_t stride_bytes, std::size_t row_count, float* cosines);
  void (*gather_cosines)(const Int16Query& query, const Int8Vector* rows,
                         const std::uint32_t* indexes, std::size_t index_count, float* cosines);
  void (*find_nearest_columns)(const Int8Vector* rows, std::size_t row_count,
                               const Int8Vector* columns, std::size_t column_count,
                               NearestColumns* results);
  MemberEstimates (*estimate_members)(const Int16Query& query, const Int8Vector& base,
                                      const MemberScale* scales, std::size_t member_count,
                                      const MemberHead* heads);
  void (*decode_member)(const Int8Vector& base, MemberScale scale, const MemberHead& head,
                        const void* tail, std::int16_t* components);
  void (*filter_keys)(const std::uint16_t* keys, KeyRange range, std::uint64_t* masks,
                      std::size_t word_count);
  WalkKernels walk;
};

extern const Kernels kPortableKernels;
extern const Kernels kAvx2Kernels;
extern const Kernels kAvx512Kernels;

inline const Kernels& get_kernels() {
  return *select_kernel(&kPortableKernels, &kAvx2Kernels, &kAvx512Kernels);
}

}  // namespace kestrel::simd
