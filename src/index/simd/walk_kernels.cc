#include "index/simd/walk_kernels.h"

#include "index/simd/kernels.h"

namespace kestrel::simd {

const WalkKernels& get_walk_kernels() { return get_kernels().walk; }

}  // namespace kestrel::simd
