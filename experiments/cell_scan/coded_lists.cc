#include "cell_scan/coded_lists.h"

#include "base/parallel.h"
#include "index/cold/format/arrays.h"

namespace kestrel::cell_scan {
namespace {

constexpr std::size_t kSampleSize = 30'000;
constexpr int kTrainingIterationCount = 20;

Vector subtract_vectors(Vector left, const Vector& right) {
  cold::add_scaled_vector(right, -1, left);
  return left;
}

float compute_squared_norm(const Vector& vector) { return compute_dot_product(vector, vector); }

// Gives each axis, by descending variance, to the subspace with the lowest sum of deviations.
std::vector<Indexes> assign_axes(std::span<const Vector> sample, std::size_t subspace_count) {
  Vector variances{};
  for (const Vector& offset : sample) {
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      variances[axis] += offset[axis] * offset[axis];
    }
  }
  Indexes axes(kDimension);
  std::iota(axes.begin(), axes.end(), 0);
  std::ranges::sort(axes, std::greater(), [&](std::uint32_t axis) { return variances[axis]; });
  std::vector<Indexes> subspace_axes(subspace_count);
  std::vector<float> deviation_sums(subspace_count);
  for (const std::uint32_t axis : axes) {
    const auto subspace = std::ranges::min_element(deviation_sums) - deviation_sums.begin();
    subspace_axes[subspace].push_back(axis);
    deviation_sums[subspace] += std::sqrt(variances[axis]) + 1e-9F;
  }
  return subspace_axes;
}

// One k-means iteration.
void refine_codewords(std::span<const Vector> sample, std::size_t subspace, Codebook& codebook) {
  std::array<Vector, kCodewordCount> sums{};
  std::array<float, kCodewordCount> counts{};
  for (const Vector& offset : sample) {
    const std::size_t codeword = codebook.find_codeword(offset, subspace);
    ++counts[codeword];
    for (const auto axis : codebook.subspace_axes[subspace]) sums[codeword][axis] += offset[axis];
  }
  for (std::size_t codeword = 0; codeword < kCodewordCount; ++codeword) {
    if (counts[codeword] == 0) continue;
    for (const auto axis : codebook.subspace_axes[subspace]) {
      codebook.components[axis][codeword] = sums[codeword][axis] / counts[codeword];
    }
  }
}

std::vector<Vector> sample_offsets(std::span<const Vector> points, std::span<const Vector> parents,
                                   std::span<const Indexes> lists, std::size_t slot_count) {
  // An odd stride visits every rank of lists whose size is a power of two.
  const std::size_t stride = slot_count / kSampleSize | 1;
  std::vector<Vector> sample;
  for (std::size_t list = 0, visited_count = 0; list < lists.size(); ++list) {
    for (const std::uint32_t index : lists[list]) {
      if (visited_count++ % stride != 0) continue;
      sample.push_back(subtract_vectors(points[index], parents[list]));
    }
  }
  return sample;
}

// Writes the code of `slot`, and returns its decoded point.
Vector encode_point(const Vector& point, const Vector& parent, std::size_t slot,
                    CodedLists& coded) {
  const Vector offset = subtract_vectors(point, parent);
  std::uint8_t* block = &coded.blocks[slot / kBlockSize * coded.get_block_bytes()];
  Vector decoded = parent;
  for (std::size_t subspace = 0; subspace < coded.get_subspace_count(); ++subspace) {
    const std::size_t codeword = coded.codebook.find_codeword(offset, subspace);
    block[subspace / 2 * kBlockSize + slot % kBlockSize] |= codeword << subspace % 2 * 4;
    for (const auto axis : coded.codebook.subspace_axes[subspace]) {
      decoded[axis] += coded.codebook.components[axis][codeword];
    }
  }
  return decoded;
}

void encode_biases(std::span<const float> biases, CodedLists& coded) {
  const auto [min_bias, max_bias] = std::ranges::minmax(biases);
  coded.min_bias = min_bias;
  coded.bias_step = std::max(max_bias - min_bias, 1e-6F) / UINT8_MAX;
  for (std::size_t slot = 0; slot < biases.size(); ++slot) {
    const std::size_t block_end = (slot / kBlockSize + 1) * coded.get_block_bytes();
    coded.blocks[block_end - kBlockSize + slot % kBlockSize] =
        std::lround((biases[slot] - min_bias) / coded.bias_step);
  }
}

}  // namespace

Codebook Codebook::train(std::span<const Vector> sample, std::size_t subspace_count) {
  KESTREL_CHECK(
      subspace_count == 16 || subspace_count == 24 || subspace_count == 32 || subspace_count == 64,
      "subspace_count={}", subspace_count);
  Codebook codebook{.subspace_axes = assign_axes(sample, subspace_count)};
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    for (std::size_t codeword = 0; codeword < kCodewordCount; ++codeword) {
      codebook.components[axis][codeword] = sample[codeword * sample.size() / kCodewordCount][axis];
    }
  }
  for (std::size_t subspace = 0; subspace < subspace_count; ++subspace) {
    for (int iteration = 0; iteration < kTrainingIterationCount; ++iteration) {
      refine_codewords(sample, subspace, codebook);
    }
  }
  return codebook;
}

std::size_t Codebook::find_codeword(const Vector& offset, std::size_t subspace) const {
  std::array<float, kCodewordCount> errors{};
  for (const auto axis : subspace_axes[subspace]) {
    for (std::size_t codeword = 0; codeword < kCodewordCount; ++codeword) {
      const float difference = offset[axis] - components[axis][codeword];
      errors[codeword] += difference * difference;
    }
  }
  return std::ranges::min_element(errors) - errors.begin();
}

CodedLists CodedLists::encode(std::span<const Vector> points, std::span<const Vector> parents,
                              std::span<const Indexes> lists, const EncodingOptions& options,
                              std::vector<Vector>* decoded_points) {
  CodedLists coded;
  std::uint32_t block_count = 0;
  for (const Indexes& list : lists) {
    coded.ranges.push_back({block_count, static_cast<std::uint32_t>(list.size())});
    block_count += (list.size() + kBlockSize - 1) / kBlockSize;
  }
  const std::uint32_t first_size = coded.ranges[0].size;
  if (first_size % kBlockSize == 0 &&
      std::ranges::count(coded.ranges, first_size, &Range::size) == std::ssize(lists)) {
    coded.ranges.clear();
    coded.common_size = first_size;
  }
  const std::size_t slot_count = block_count * kBlockSize;
  coded.codebook =
      Codebook::train(sample_offsets(points, parents, lists, slot_count), options.subspace_count);
  coded.blocks = simd::HugeArray<std::uint8_t>(block_count * coded.get_block_bytes());
  coded.point_indexes = simd::HugeArray<std::uint32_t>(slot_count);
  std::ranges::fill(coded.point_indexes, kUnusedSlot);
  if (decoded_points != nullptr) decoded_points->assign(slot_count, {});

  std::vector<float> biases(slot_count);
  run_in_parallel(options.thread_count, lists.size(), 1, [&](std::size_t list, auto, auto) {
    std::size_t slot = coded.get_range(list).first_block * kBlockSize;
    for (const std::uint32_t index : lists[list]) {
      const Vector decoded = encode_point(points[index], parents[list], slot, coded);
      const float error = compute_squared_norm(subtract_vectors(points[index], decoded));
      biases[slot] = compute_squared_norm(decoded) - compute_squared_norm(parents[list]) +
                     options.error_weight * error;
      if (decoded_points != nullptr) (*decoded_points)[slot] = decoded;
      coded.point_indexes[slot++] = index;
    }
  });
  encode_biases(biases, coded);
  return coded;
}

std::size_t CodedLists::get_memory_bytes() const {
  return blocks.size() + ranges.size() * sizeof(Range) +
         point_indexes.size() * sizeof(std::uint32_t);
}

}  // namespace kestrel::cell_scan
