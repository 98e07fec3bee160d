// Array operations that several parts of the index share.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

#include "base/vector.h"
#include "index/simd/huge_array.h"

namespace kestrel::cold {

template <typename T>
simd::HugeArray<T> copy_to_huge_array(const std::vector<T>& values) {
  simd::HugeArray<T> array(values.size());
  std::ranges::copy(values, array.begin());
  return array;
}

// g++ deletes calls to a function that only prefetches, unless it inlines them first.
[[gnu::always_inline]] inline void prefetch_bytes(const void* address, std::size_t size) {
  constexpr std::uintptr_t kLineBytes = 64;
  const char* const begin = static_cast<const char*>(address);
  for (const char* line = begin - reinterpret_cast<std::uintptr_t>(begin) % kLineBytes;
       line < begin + size; line += kLineBytes) {
    __builtin_prefetch(line);
  }
}

// For bytes that lie in at most two cache lines. Unlike prefetch_bytes, it has no branch on their
// alignment, which would be unpredictable.
template <std::size_t kSize>
[[gnu::always_inline]] inline void prefetch_record(const void* address) {
  __builtin_prefetch(address);
  __builtin_prefetch(static_cast<const char*>(address) + kSize - 1);
}

template <typename T>
[[gnu::always_inline]] inline void prefetch_array(std::span<T> elements) {
  prefetch_bytes(elements.data(), elements.size_bytes());
}

inline void add_scaled_vector(const Vector& vector, float factor, Vector& sum) {
  for (std::size_t axis = 0; axis < kDimension; ++axis) sum[axis] += factor * vector[axis];
}

// Scales `vector` to unit length, unless it is zero. Returns its former length.
inline float normalize_in_place(Vector& vector) {
  const float norm = std::sqrt(compute_dot_product(vector, vector));
  const float factor = norm > 0 ? 1 / norm : 0;
  for (float& component : vector) component *= factor;
  return norm;
}

// Reorders `values`, which must not be empty.
inline float find_quantile(std::span<float> values, double share) {
  const auto value = values.begin() + std::lround(share * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, value);
  return *value;
}

// LEB128.
inline void write_varint(std::uint64_t value, std::uint8_t*& output) {
  for (; value >= 0x80; value >>= 7) *output++ = value | 0x80;
  *output++ = value;
}

inline std::uint64_t read_varint(const std::uint8_t*& input) {
  std::uint64_t value = 0;
  for (int shift = 0;; shift += 7) {
    value |= std::uint64_t{*input & 0x7FU} << shift;
    if (*input++ < 0x80) return value;
  }
}

// The indexes of `labels` grouped by label, ascending within each bucket.
class Buckets {
 public:
  Buckets(std::span<const std::uint32_t> labels, std::size_t bucket_count)
      : offsets_(bucket_count + 1), members_(labels.size()) {
    for (const std::uint32_t label : labels) ++offsets_[label];
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    for (std::size_t index = labels.size(); index-- > 0;) {
      members_[--offsets_[labels[index]]] = index;
    }
  }

  std::size_t get_bucket_count() const { return offsets_.size() - 1; }
  std::span<const std::uint32_t> get_members(std::size_t bucket) const {
    return get_all_members().subspan(offsets_[bucket], offsets_[bucket + 1] - offsets_[bucket]);
  }
  std::span<const std::uint32_t> get_all_members() const { return members_; }

 private:
  std::vector<std::uint32_t> offsets_;
  std::vector<std::uint32_t> members_;
};

}  // namespace kestrel::cold
