#include "index/cold/encoding/node_grouping.h"

#include "base/parallel.h"
#include "index/cold/format/arrays.h"

namespace kestrel::cold {
namespace {

// The highest squared distance of a member from its node, relative to the mean squared distance of
// the cell's rows from their centroid. Beyond it, a code of its own describes the row better.
constexpr float kMaxRelativeSpread = 0.3F;

std::vector<float> compute_distances_from_mean(std::span<const Vector> vectors) {
  Vector mean{};
  for (const Vector& vector : vectors) add_scaled_vector(vector, 1.0F / vectors.size(), mean);
  std::vector<float> distances;
  distances.reserve(vectors.size());
  for (Vector offset : vectors) {
    add_scaled_vector(mean, -1, offset);
    distances.push_back(compute_dot_product(offset, offset));
  }
  return distances;
}

bool may_share_node(const RowTag& previous, const RowTag& tag) {
  return tag.continues_product && tag.owner_index == previous.owner_index &&
         tag.has_older_copy == previous.has_older_copy;
}

// The spans hold the rows of one cell.
void group_cell(std::span<const simd::Int8Vector> codes, std::span<const RowTag> tags,
                std::span<std::uint8_t> node_sizes) {
  if (std::ranges::none_of(tags, &RowTag::continues_product)) return;
  std::vector<Vector> vectors(codes.size());
  std::ranges::transform(codes, vectors.begin(), simd::dequantize_vector);
  const std::vector<float> distances = compute_distances_from_mean(vectors);
  const float max_distance =
      kMaxRelativeSpread * std::reduce(distances.begin(), distances.end()) / distances.size();
  for (std::size_t begin = 0, end = 1; begin < tags.size(); begin = end++) {
    while (end % kRowsPerBlock != 0 && may_share_node(tags[end - 1], tags[end])) ++end;
    const std::span members = std::span(vectors).subspan(begin, end - begin);
    if (members.size() == 1 ||
        std::ranges::max(compute_distances_from_mean(members)) >= max_distance) {
      continue;
    }
    std::ranges::fill(node_sizes.subspan(begin, members.size()), 0);
    node_sizes[begin] = members.size();
  }
}

}  // namespace

std::vector<std::uint8_t> group_rows(const RowLayout& layout, std::span<const RowTag> tags,
                                     std::size_t thread_count) {
  std::vector<std::uint8_t> node_sizes(layout.graph_row_count, 1);
  run_in_parallel(thread_count, layout.cells.size(), 1, [&](auto index, auto, auto) {
    const Cell& cell = layout.cells[index];
    group_cell({layout.vectors.data() + cell.first_row, cell.row_count},
               tags.subspan(cell.first_row, cell.row_count),
               std::span(node_sizes).subspan(cell.first_row, cell.row_count));
  });
  return node_sizes;
}

}  // namespace kestrel::cold
