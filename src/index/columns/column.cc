#include "index/columns/column.h"

#include <algorithm>
#include <bit>

namespace kestrel::columns {

std::size_t get_max_plane_count(AttributeKind kind) {
  if (kind == AttributeKind::kInteger) return kFirstMagnitudePlane + 31;
  if (kind == AttributeKind::kBoolean) return kFirstMagnitudePlane + 1;
  return kind == AttributeKind::kTags ? kMaxPlaneCount : 0;
}

Plane Column::create_plane(std::size_t index) {
  const bool is_magnitude = kind_ != AttributeKind::kTags && index >= kFirstMagnitudePlane;
  for (std::size_t next = is_magnitude ? kFirstMagnitudePlane : index; next <= index; ++next) {
    if (planes_[next] != nullptr) continue;
    const std::uint32_t stride = get_plane(next).stride;
    if (stride > 1 && (next - kFirstMagnitudePlane) % stride != 0) {
      planes_[next] = planes_[next - 1] + 1;
      continue;
    }
    planes_[next] = arrays_.emplace_back(reserve_words(max_word_count_ * stride)).data();
    bits_per_run_ += stride;
  }
  plane_count_ = std::max(plane_count_.load(), index + 1);
  return get_plane(index);
}

Column::PlaneBits Column::encode_value(AttributeSpan words) const {
  PlaneBits bits{};
  for (const AttributeWord& word : words) {
    const std::uint64_t is_negative = word.bits >> 31;
    const std::uint64_t magnitude = is_negative != 0 ? ~word.bits : word.bits;
    bits[word.word_index / 2] |=
        kind_ == AttributeKind::kTags
            ? std::uint64_t{word.bits} << (word.word_index % 2 * kTagsPerWord)
            : 1 | is_negative << kIsNegativePlane | magnitude << kFirstMagnitudePlane;
  }
  return bits;
}

void Column::add_value(std::uint32_t run_index, AttributeSpan words) {
  const PlaneBits bits = encode_value(words);
  for (std::size_t word = 0; word < bits.size(); ++word) {
    for (std::uint64_t rest = bits[word]; rest != 0; rest &= rest - 1) {
      const std::size_t index = word * 64 + std::countr_zero(rest);
      const Plane plane = get_plane(index);
      (plane.words != nullptr ? plane : create_plane(index)).store_bit(run_index, true);
    }
  }
}

void Column::store_value(std::uint32_t run_index, AttributeSpan words) {
  const PlaneBits bits = encode_value(words);
  for (std::size_t index = 0, count = plane_count_; index < count; ++index) {
    const Plane plane = get_plane(index);
    if (plane.words != nullptr && (bits[index / 64] >> index % 64 & 1) == 0)
      plane.store_bit(run_index, false);
  }
  add_value(run_index, words);
}

void Column::append_value(std::uint32_t run_index, std::uint8_t attribute,
                          AttributeValues& values) const {
  const std::size_t plane_count = plane_count_;
  const auto load_bits = [&](std::size_t first_plane) {
    std::uint32_t bits = 0;
    for (std::size_t index = first_plane; index < std::min(first_plane + 32, plane_count); ++index)
      bits |= std::uint32_t{get_plane(index).load_bit(run_index)} << (index - first_plane);
    return bits;
  };
  if (kind_ == AttributeKind::kTags) {
    for (std::uint16_t word_index = 0; word_index * kTagsPerWord < plane_count; ++word_index) {
      const std::uint32_t bits = load_bits(word_index * kTagsPerWord);
      if (bits != 0) values.push_back({attribute, kind_, word_index, bits});
    }
  } else if (get_plane(kIsSetPlane).load_bit(run_index)) {
    const std::uint32_t magnitude = load_bits(kFirstMagnitudePlane);
    const bool is_negative = get_plane(kIsNegativePlane).load_bit(run_index);
    values.push_back({attribute, kind_, 0, is_negative ? ~magnitude : magnitude});
  }
}

void Column::release_runs(std::uint32_t first_run) const {
  for (std::size_t index = 0; index < plane_count_; ++index) {
    const Plane plane = get_plane(index);
    if (plane.words == nullptr) continue;
    if (plane.stride > 1 && (index - kFirstMagnitudePlane) % plane.stride != 0) continue;
    simd::release_pages(plane.words, sizeof(Word) * (first_run / kRunsPerWord) * plane.stride);
  }
}

}  // namespace kestrel::columns
