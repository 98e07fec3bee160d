#include "index/simd/member_codes.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "index/simd/kernels.h"

namespace kestrel::simd {
namespace {

constexpr std::size_t kHalfDimension = kDimension / 2;

// Eight consecutive axes.
using Lanes [[gnu::vector_size(16)]] = std::uint16_t;
using Words [[gnu::vector_size(16)]] = std::uint64_t;
using LaneArray = std::array<Lanes, kDimension / 8>;

// The bit of each lane's 16-bit quarter of a tail word that belongs to the lane's axis.
Lanes get_tail_bits(std::size_t part) {
  return Lanes{1, 1, 1, 1, 2, 2, 2, 2} << static_cast<int>(2 * part);
}

std::int16_t predict_component(std::int8_t base, std::uint8_t gain) {
  return static_cast<std::int16_t>(static_cast<std::int16_t>(base * gain) >> 3);
}

}  // namespace

MemberCode encode_member(const Int8Vector& base, const FineVector& vector) {
  std::int32_t dot_product = 0;
  std::int32_t squared_norm = 1;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    dot_product += base[axis] * vector[axis];
    squared_norm += base[axis] * base[axis];
  }
  MemberCode code{};
  code.scale.gain = std::clamp((8 * dot_product + squared_norm / 2) / squared_norm, 0, 255);
  FineVector differences;
  std::uint16_t magnitude_bits = 0;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    differences[axis] =
        static_cast<std::int16_t>(vector[axis] - predict_component(base[axis], code.scale.gain));
    magnitude_bits |= differences[axis] ^ differences[axis] >> 15;
  }
  const int shift = std::bit_width(static_cast<unsigned>(magnitude_bits >> 3));
  code.scale.shift = shift;
  for (std::size_t axis = 0; axis < kHalfDimension; ++axis) {
    code.head[axis] = ((differences[axis] >> shift) + 8) |
                      ((differences[axis + kHalfDimension] >> shift) + 8) << 4;
  }
  const auto parts = std::bit_cast<LaneArray>(differences);
  for (int bit = 0; bit < shift; ++bit) {
    Lanes bits{};
    for (std::size_t part = 0; part < parts.size(); ++part) {
      bits |= -(parts[part] >> bit & 1) & get_tail_bits(part);
    }
    code.tail[bit] = Words(bits)[0] | Words(bits)[1];
  }
  return code;
}

FineVector decode_member(const Int8Vector& base, MemberScale scale, const MemberHead& head,
                         const void* tail) {
  FineVector vector;
  for (std::size_t axis = 0; axis < kHalfDimension; ++axis) {
    vector[axis] = static_cast<std::int16_t>((head[axis] & 15) - 8);
    vector[axis + kHalfDimension] = static_cast<std::int16_t>((head[axis] >> 4) - 8);
  }
  auto parts = std::bit_cast<LaneArray>(vector);
  for (std::size_t bit = scale.shift; bit-- > 0;) {
    std::uint64_t word = 0;
    std::memcpy(&word, static_cast<const char*>(tail) + bit * sizeof(word), sizeof(word));
    const auto bits = Lanes(Words{word, word});
#pragma GCC unroll 8
    for (std::size_t part = 0; part < parts.size(); ++part) {
      parts[part] += parts[part] - Lanes((bits & get_tail_bits(part)) == get_tail_bits(part));
    }
  }
  vector = std::bit_cast<FineVector>(parts);
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    vector[axis] =
        static_cast<std::int16_t>(vector[axis] + predict_component(base[axis], scale.gain));
  }
  return vector;
}

MemberEstimates estimate_members(const Int16Query& query, const Int8Vector& base,
                                 std::span<const MemberScale> scales, const MemberHead* heads) {
  return get_kernels().estimate_members(query, base, scales.data(), scales.size(), heads);
}

}  // namespace kestrel::simd
