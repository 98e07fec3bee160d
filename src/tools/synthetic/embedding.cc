#include "tools/synthetic/embedding.h"

#include <bit>
#include <cmath>
#include <span>

#include "base/bytes.h"
#include "index/simd/instruction_set.h"

namespace kestrel::synthetic {
namespace {

// Every intermediate value is an integer below 2^31 in magnitude.
using IntVector = std::array<std::int32_t, kDimension>;
using Scales = std::array<std::int16_t, kDimension>;

enum HashDomain {
  kResale = 1,
  kDesign,
  kMerchant,
  kStyle,
  kDetail,
  kPhoto,
  kQuery,
  kSubspace,
  kFamily,
  kMixing
};

constexpr std::uint64_t kResellerPercent = 15;
constexpr int kOrthantBits = 8;

constexpr Scales make_scales(auto compute_scale) {
  Scales scales{};
  for (int axis = 0; axis < static_cast<int>(kDimension); ++axis)
    scales[axis] = compute_scale(axis);
  return scales;
}

constexpr Scales kUnitScales = make_scales([](int) { return 1; });

std::uint64_t hash_pair(std::uint64_t key, std::uint64_t salt) {
  return mix_bits(mix_bits(key) + salt);
}

// Returns triangular integers in [-255, 255], multiplied by `scales`.
IntVector sample_noise(std::uint64_t key, const Scales& scales = kUnitScales) {
  std::array<std::uint64_t, 16> words;
  for (std::size_t index = 0; index < words.size(); ++index) words[index] = mix_bits(key + index);
  const auto octets = std::bit_cast<std::array<std::uint8_t, 2 * kDimension>>(words);
  IntVector noise;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    noise[axis] =
        static_cast<std::int16_t>(octets[axis] - octets[kDimension + axis]) * scales[axis];
  }
  return noise;
}

// The constant-geometry form of the Walsh-Hadamard transform: six identical vectorizable passes.
IntVector apply_hadamard(IntVector vector) {
  const auto apply_pass = [](const IntVector& input, IntVector& output) {
    for (std::size_t pair = 0; pair < kDimension / 2; ++pair) {
      output[pair] = input[2 * pair] + input[2 * pair + 1];
      output[kDimension / 2 + pair] = input[2 * pair] - input[2 * pair + 1];
    }
  };
  IntVector intermediate;
  for (int round = 0; round < 3; ++round) {
    apply_pass(vector, intermediate);
    apply_pass(intermediate, vector);
  }
  return vector;
}

struct ImageKeys {
  std::uint64_t design;
  std::uint64_t photo;
};

ImageKeys derive_keys(ImageId image_id) {
  const ProductId product_id = get_product_id(image_id);
  const std::uint64_t draw = hash_pair(product_id, kResale);
  const bool is_resale = !has_unique_design(image_id);
  const bool is_repost = is_resale && ((draw >> 16) & 1) == 1;
  const std::uint64_t rank_bits = 10 + ((draw >> 17) & 15);
  const std::uint64_t rank = (draw >> 32) & ((1ULL << rank_bits) - 1);
  const std::uint64_t design = hash_pair(is_resale ? ~rank : product_id, kDesign);
  return {design, is_repost ? hash_pair(~design, image_id % kImagesPerProduct)
                            : hash_pair(image_id, kPhoto)};
}

// Photos of one design, each of which adds the noise of its key.
struct PhotoSet {
  std::uint64_t design_key;
  std::span<const std::uint64_t> photo_keys;
  bool are_queries;  // A buyer's photo has more noise than a catalog's.
  Corpus corpus;
};

void normalize_vector(const IntVector& total, Vector& vector) {
  std::int64_t squared_norm = 0;
  for (const std::int64_t component : total) squared_norm += component * component;
  const double norm = std::sqrt(static_cast<double>(squared_norm));
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    vector[axis] = static_cast<float>(total[axis] / norm);
  }
}

void compose_reference_vectors(const PhotoSet& photos, Vector* vectors) {
  static constexpr Scales kStyleScales =
      make_scales([](int axis) { return 40'000 / (40 + axis * axis); });
  static constexpr Scales kDetailScales = make_scales([](int axis) { return 3'000 / (10 + axis); });
  static constexpr Scales kPhotoScales = make_scales([](int axis) { return 1'500 / (10 + axis); });
  static constexpr Scales kQueryScales = make_scales([](int axis) { return 2'500 / (10 + axis); });

  IntVector style = sample_noise(hash_pair(photos.design_key, kStyle), kStyleScales);
  std::uint64_t orthant = 0;
  for (int axis = 0; axis < kOrthantBits; ++axis) orthant |= (style[axis] > 0 ? 1U : 0U) << axis;
  const std::uint64_t sign_bits = hash_pair(orthant, kSubspace);
  IntVector signs;
  for (std::size_t axis = 0; axis < kDimension; ++axis)
    signs[axis] = 1 - 2 * static_cast<int>((sign_bits >> axis) & 1);
  style = apply_hadamard(style);
  const IntVector detail = sample_noise(hash_pair(photos.design_key, kDetail), kDetailScales);

  for (const std::uint64_t photo_key : photos.photo_keys) {
    IntVector total = sample_noise(photo_key, photos.are_queries ? kQueryScales : kPhotoScales);
    for (std::size_t axis = 0; axis < kDimension; ++axis) total[axis] += detail[axis];
    total = apply_hadamard(total);
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      total[axis] = style[axis] + total[axis] * signs[axis];
    }
    normalize_vector(total, *vectors++);
  }
}

// Multiplies `latent` by a fixed random matrix, and folds each product with a triangle wave.
IntVector map_to_manifold(const IntVector& latent) {
  constexpr std::int32_t kAmplitude = 1 << 28;
  static const auto kMatrix = [] {
    std::array<IntVector, kDimension> rows;
    for (std::size_t row = 0; row < kDimension; ++row)
      rows[row] = sample_noise(hash_pair(row, kMixing));
    return rows;
  }();
  // The sums may wrap, because the wave's period divides 2^32.
  std::array<std::uint32_t, kDimension> phases;
  phases.fill(kAmplitude);
  for (std::size_t row = 0; row < kDimension; ++row) {
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      phases[axis] += static_cast<std::uint32_t>(latent[row]) * kMatrix[row][axis];
    }
  }
  IntVector waves;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    const auto phase = static_cast<std::int32_t>(phases[axis] % (4U * kAmplitude));
    waves[axis] = std::abs(phase - 2 * kAmplitude) - kAmplitude;
  }
  return waves;
}

void compose_trained_vectors(const PhotoSet& photos, Vector* vectors) {
  constexpr std::uint64_t kFamilyCount = 64;
  constexpr std::int32_t kNoiseScale = 112;
  static constexpr Scales kCenterScales =
      make_scales([](int axis) { return 60'000 / (3 + 2 * axis); });
  static constexpr Scales kStyleScales =
      make_scales([](int axis) { return 940'000 / ((12 + axis) * (12 + axis)); });
  static constexpr Scales kPoseScales =
      make_scales([](int axis) { return 39'000 / ((12 + axis) * (12 + axis)); });

  const IntVector center = sample_noise(hash_pair(photos.design_key % kFamilyCount, kFamily));
  const IntVector style = sample_noise(hash_pair(photos.design_key, kStyle));
  const std::int32_t family_spread = 512 + center.back();
  const std::int32_t noise_level = 384 + style.back();
  const std::int32_t distortion = photos.are_queries ? 10 : 5;
  for (const std::uint64_t photo_key : photos.photo_keys) {
    const IntVector photo = sample_noise(photo_key);
    IntVector latent;
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      latent[axis] = center[axis] * kCenterScales[axis] +
                     ((style[axis] * kStyleScales[axis] * family_spread) >> 9) +
                     photo[axis] * distortion * kPoseScales[axis];
    }
    IntVector total = map_to_manifold(latent);
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      total[axis] = (total[axis] + photo[axis] * distortion * noise_level * kNoiseScale) >> 8;
    }
    normalize_vector(total, *vectors++);
  }
}

void compose_vectors(const PhotoSet& photos, Vector* vectors) {
  photos.corpus == Corpus::kTrained ? compose_trained_vectors(photos, vectors)
                                    : compose_reference_vectors(photos, vectors);
}

// Every operation is exact or correctly rounded, so all instruction sets give the same bits.
[[gnu::flatten, gnu::target("avx2")]] void compose_vectors_avx2(const PhotoSet& photos,
                                                                Vector* vectors) {
  compose_vectors(photos, vectors);
}

[[gnu::flatten, gnu::target("avx512f,avx512bw,avx512dq,avx512vl")]] void compose_vectors_avx512(
    const PhotoSet& photos, Vector* vectors) {
  compose_vectors(photos, vectors);
}

template <std::size_t kCount>
std::array<Vector, kCount> embed_photos(std::uint64_t design_key,
                                        const std::array<std::uint64_t, kCount>& photo_keys,
                                        bool are_queries, Corpus corpus) {
  std::array<Vector, kCount> vectors;
  simd::select_kernel(compose_vectors, compose_vectors_avx2, compose_vectors_avx512)(
      {design_key, photo_keys, are_queries, corpus}, vectors.data());
  return vectors;
}

}  // namespace

MerchantId get_merchant_id(ImageId image_id) {
  const std::uint64_t uniform = hash_pair(get_product_id(image_id), kMerchant) >> 44;
  const std::uint64_t skewed = (uniform * uniform * uniform) >> 28;
  return ((skewed * kMerchantCount) >> 32) + 1;
}

bool has_unique_design(ImageId image_id) {
  return (hash_pair(get_product_id(image_id), kResale) & 0xFFFF) % 100 >= kResellerPercent;
}

Vector embed_image(ImageId image_id, Corpus corpus) {
  const ImageKeys keys = derive_keys(image_id);
  return embed_photos<1>(keys.design, {keys.photo}, /*are_queries=*/false, corpus)[0];
}

std::array<Vector, kImagesPerProduct> embed_product(ProductId product_id, Corpus corpus) {
  const ImageId first_id = product_id * kImagesPerProduct;
  std::array<std::uint64_t, kImagesPerProduct> photo_keys;
  for (std::size_t index = 0; index < kImagesPerProduct; ++index)
    photo_keys[index] = derive_keys(first_id + index).photo;
  return embed_photos(derive_keys(first_id).design, photo_keys, /*are_queries=*/false, corpus);
}

Vector embed_query(ImageId image_id, std::uint64_t query_id, Corpus corpus) {
  return embed_photos<1>(derive_keys(image_id).design, {hash_pair(query_id, kQuery)},
                         /*are_queries=*/true, corpus)[0];
}

ImageRow make_image_row(ImageId image_id, LogPosition position, TimeMs uploaded_at_ms,
                        Corpus corpus) {
  return {.image_id = image_id,
          .product_id = get_product_id(image_id),
          .merchant_id = get_merchant_id(image_id),
          .position = position,
          .uploaded_at_ms = uploaded_at_ms,
          .is_delisted = 0,
          .vector = encode_half_vector(embed_image(image_id, corpus))};
}

}  // namespace kestrel::synthetic
