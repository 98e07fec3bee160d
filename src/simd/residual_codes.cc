#include "simd/residual_codes.h"

#include "simd/cold_kernels.h"
#include "simd/instruction_set.h"

namespace kestrel::simd {
namespace {

std::size_t scan_codes_portable(const CodeQuery& query, const ResidualCode* codes,
                                std::size_t code_count, CodeThreshold threshold,
                                CodeMatch* matches) {
  std::size_t match_count = 0;
  for (std::uint32_t index = 0; index < code_count; ++index) {
    int sum = 0;
    for (std::size_t axis = 0; axis < kCodeBytes; ++axis) {
      const int byte = codes[index].bytes[axis];
      sum += (byte & 15) * query.weights[axis] + (byte >> 4 & 7) * query.weights[kCodeBytes + axis];
    }
    const std::uint32_t tag = extract_tag(codes[index]);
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

std::size_t scan_codes(const CodeQuery& query, std::span<const ResidualCode> codes,
                       CodeThreshold threshold, CodeMatch* matches) {
  return select_kernel(scan_codes_portable, scan_codes_avx2, scan_codes_avx2)(
      query, codes.data(), codes.size(), threshold, matches);
}

}  // namespace kestrel::simd
