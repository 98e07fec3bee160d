#include "index/simd/member_codes.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <vector>

#include "index/simd/kernels.h"

namespace kestrel::simd {
namespace {

constexpr std::size_t kNibblePairCount = kDimension / 2;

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

FineVector subtract_prediction(const Int8Vector& base, std::uint8_t gain,
                               const FineVector& vector) {
  FineVector differences;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    differences[axis] =
        static_cast<std::int16_t>(vector[axis] - predict_component(base[axis], gain));
  }
  return differences;
}

// Returns the gain next to the least-squares one that needs the fewest bits.
MemberScale select_scale(const Int8Vector& base, const FineVector& vector) {
  std::int32_t dot_product = 0;
  std::int32_t squared_norm = 1;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    dot_product += base[axis] * vector[axis];
    squared_norm += base[axis] * base[axis];
  }
  const int fitted_gain = (8 * dot_product + squared_norm / 2) / squared_norm;
  MemberScale best{.shift = kMaxMemberShift + 1};
  for (const int step : {0, -1, 1}) {
    const auto gain = static_cast<std::uint8_t>(std::clamp(fitted_gain + step, 0, 255));
    std::uint16_t magnitude_bits = 0;
    for (const std::int16_t difference : subtract_prediction(base, gain, vector)) {
      magnitude_bits |= difference ^ difference >> 15;
    }
    const auto shift =
        static_cast<std::uint8_t>(std::bit_width(static_cast<unsigned>(magnitude_bits >> 3)));
    if (shift < best.shift) best = {gain, shift};
  }
  return best;
}

// The values that each component of a base may take.
struct BaseRange {
  Vector low;
  Vector high;

  // Keeps the bases with which `scale` can encode `vector`, unless there is none.
  void restrict_to(const FineVector& vector, MemberScale scale) {
    const auto max_difference = static_cast<float>((8 << scale.shift) - 2);
    const float inverse_gain = 8.0F / std::max<int>(scale.gain, 1);
    BaseRange range;
    int empty_count = 0;
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      range.low[axis] = std::max(low[axis], (vector[axis] - max_difference) * inverse_gain + 0.5F);
      range.high[axis] =
          std::min(high[axis], (vector[axis] + max_difference) * inverse_gain - 0.5F);
      empty_count += range.low[axis] > range.high[axis];
    }
    if (empty_count == 0) *this = range;
  }
};

}  // namespace

Int8Vector adjust_base(const Int8Vector& base, std::span<const FineVector> members) {
  // A component moves by at most this share of the differences that the shortest code can hold.
  constexpr float kMaxMoveShare = 0.2F;
  std::vector<MemberScale> scales;
  int min_shift = kMaxMemberShift;
  for (const FineVector& member : members) {
    min_shift = std::min<int>(min_shift, scales.emplace_back(select_scale(base, member)).shift);
  }
  const float max_move = kMaxMoveShare * (8 << min_shift) / 16;
  BaseRange range;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    range.low[axis] = std::max(base[axis] - max_move, -127.0F);
    range.high[axis] = std::min(base[axis] + max_move, 127.0F);
  }
  for (std::size_t member = 0; member < members.size(); ++member) {
    range.restrict_to(members[member], scales[member]);
  }
  for (std::size_t member = 0; member < members.size(); ++member) {
    if (scales[member].shift == 0) continue;
    --scales[member].shift;
    range.restrict_to(members[member], scales[member]);
  }
  Vector adjusted;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    adjusted[axis] = std::min(std::max<float>(base[axis], range.low[axis]), range.high[axis]);
  }
  return round_to_code(adjusted);
}

MemberCode encode_member(const Int8Vector& base, const FineVector& vector) {
  MemberCode code{.scale = select_scale(base, vector)};
  const FineVector differences = subtract_prediction(base, code.scale.gain, vector);
  const int shift = code.scale.shift;
  for (std::size_t axis = 0; axis < kNibblePairCount; ++axis) {
    code.head[axis] = ((differences[axis] >> shift) + 8) |
                      ((differences[axis + kNibblePairCount] >> shift) + 8) << 4;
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
  get_kernels().decode_member(base, scale, head, tail, vector.data());
  return vector;
}

MemberEstimates estimate_members(const Int16Query& query, const Int8Vector& base,
                                 std::span<const MemberScale> scales, const MemberHead* heads) {
  return get_kernels().estimate_members(query, base, scales.data(), scales.size(), heads);
}

}  // namespace kestrel::simd
