#include "index/cold/encoding/row_layout.h"

#include <absl/container/inlined_vector.h>

#include <cmath>
#include <numeric>

#include "base/parallel.h"
#include "index/cold/encoding/clustering.h"
#include "index/cold/format/arrays.h"

namespace kestrel::cold {
namespace {

using Vectors = std::span<const simd::Int8Vector>;

// With one photo per product, and with four. Photos that share a node are cheaper to scan.
constexpr double kMinMeanCellSize = 416;
constexpr double kMaxMeanCellSize = 512;
// Bounds the quadratic packing of a cell that k-means could not split.
constexpr std::size_t kMaxComparedBlockCount = 512;

struct Block {
  absl::InlinedVector<std::uint32_t, kRowsPerBlock> members;
  Vector mean;
};

// Removes and returns the block with the highest score among the last kMaxComparedBlockCount.
template <typename ScoreFunction>
Block take_best_block(std::vector<Block>& blocks, const ScoreFunction& compute_score) {
  auto best = blocks.end() - std::min(blocks.size(), kMaxComparedBlockCount);
  auto best_score = compute_score(*best);
  for (auto block = best + 1; block != blocks.end(); ++block) {
    if (const auto score = compute_score(*block); score > best_score) {
      best = block;
      best_score = score;
    }
  }
  std::iter_swap(best, blocks.end() - 1);
  Block block = std::move(blocks.back());
  blocks.pop_back();
  return block;
}

// Returns blocks that each hold vectors of one product.
std::vector<Block> split_by_product(std::vector<std::uint32_t> members, Vectors vectors,
                                    std::span<const ProductId> product_ids) {
  std::ranges::stable_sort(members, {}, [&](auto member) { return product_ids[member]; });
  std::vector<Block> blocks;
  for (const std::uint32_t member : members) {
    if (blocks.empty() || blocks.back().members.size() == kRowsPerBlock ||
        product_ids[blocks.back().members[0]] != product_ids[member]) {
      blocks.emplace_back();
    }
    blocks.back().members.push_back(member);
  }
  for (Block& block : blocks) block.mean = compute_mean_vector(vectors, block.members);
  return blocks;
}

// Fills each partial block from the nearest partial ones, preferring those that fit whole. Leaves
// only full blocks in `blocks`, and returns the remaining vectors.
Block merge_partial_blocks(std::vector<Block>& blocks, Vectors vectors) {
  const auto is_partial = [](const Block& block) { return block.members.size() < kRowsPerBlock; };
  std::vector<Block> partial_blocks;
  std::ranges::copy_if(blocks, std::back_inserter(partial_blocks), is_partial);
  std::erase_if(blocks, is_partial);
  while (!partial_blocks.empty()) {
    Block block =
        take_best_block(partial_blocks, [](const Block& other) { return other.members.size(); });
    while (is_partial(block)) {
      if (partial_blocks.empty()) return block;
      Block source = take_best_block(partial_blocks, [&](const Block& other) {
        return std::pair(block.members.size() + other.members.size() <= kRowsPerBlock,
                         compute_dot_product(block.mean, other.mean));
      });
      for (; is_partial(block) && !source.members.empty(); source.members.pop_back()) {
        block.members.push_back(source.members.back());
      }
      if (!source.members.empty()) partial_blocks.push_back(source);
      block.mean = compute_mean_vector(vectors, block.members);
    }
    blocks.push_back(block);
  }
  return {};
}

// Writes the members of `cell` to its range of `vector_indexes`.
void pack_cell(std::span<const std::uint32_t> members, Vectors vectors,
               std::span<const ProductId> product_ids, const Cell& cell,
               std::uint32_t rows_per_page, std::span<std::uint32_t> vector_indexes) {
  const Vector centroid = compute_mean_vector(vectors, members);
  std::vector<Block> blocks =
      split_by_product({members.begin(), members.end()}, vectors, product_ids);
  const Block remainder = merge_partial_blocks(blocks, vectors);
  std::uint32_t row = cell.first_row;
  // A page starts with the block farthest from the centroid and grows around its own mean.
  for (Vector page_sum{}; !blocks.empty(); row += kRowsPerBlock) {
    const bool starts_page = row == cell.first_row || row % rows_per_page == 0;
    if (starts_page) page_sum = {};
    const Block block = take_best_block(blocks, [&](const Block& other) {
      return starts_page ? -compute_dot_product(centroid, other.mean)
                         : compute_dot_product(page_sum, other.mean);
    });
    add_scaled_vector(block.mean, 1, page_sum);
    std::ranges::copy(block.members, vector_indexes.begin() + row);
  }
  std::ranges::copy(remainder.members, vector_indexes.begin() + row);
}

// The nodes of the result are indexes into `vectors`.
std::vector<cells::GroupLayout> group_vectors(Vectors vectors,
                                              std::span<const ProductId> product_ids,
                                              std::size_t mean_cell_size,
                                              std::size_t thread_count) {
  const Clustering clustering = cluster_vectors(vectors, product_ids, mean_cell_size, thread_count);
  const Buckets buckets(clustering.cell_indexes, clustering.cell_count);
  std::vector<cells::GroupLayout> groups = clustering.tree.list_groups();
  std::size_t cell_index = 0;
  for (cells::GroupLayout& group : groups) {
    for (cells::CellLayout& cell : group.cells) {
      const auto members = buckets.get_members(cell_index++);
      cell.nodes.assign(members.begin(), members.end());
    }
  }
  cells::separate_outliers(vectors, groups,
                           {.nodes_per_cell = mean_cell_size, .thread_count = thread_count});
  return groups;
}

// Sets the cells and the groups of `layout`. Returns the vector index of each graph row.
std::vector<std::uint32_t> arrange_graph_rows(Vectors vectors,
                                              std::span<const ProductId> product_ids,
                                              std::size_t mean_cell_size, std::size_t thread_count,
                                              RowLayout& layout) {
  layout.groups = group_vectors(vectors, product_ids, mean_cell_size, thread_count);
  std::vector<std::span<const std::uint32_t>> members_by_cell;
  for (const cells::GroupLayout& group : layout.groups) {
    for (const cells::CellLayout& cell : group.cells) {
      members_by_cell.emplace_back(cell.nodes);
      const std::uint32_t row_count =
          divide_rounding_up(cell.nodes.size(), kRowsPerBlock) * kRowsPerBlock;
      layout.cells.push_back({.first_row = layout.graph_row_count, .row_count = row_count});
      layout.graph_row_count += row_count;
    }
  }
  std::vector vector_indexes(layout.graph_row_count, kPaddingRow);
  run_in_parallel(thread_count, layout.cells.size(), 1, [&](auto cell, auto, auto) {
    pack_cell(members_by_cell[cell], vectors, product_ids, layout.cells[cell], layout.rows_per_page,
              vector_indexes);
  });
  return vector_indexes;
}

void pad_to_page(RowLayout& layout) {
  const auto row_count =
      divide_rounding_up(layout.input_indexes.size(), layout.rows_per_page) * layout.rows_per_page;
  layout.input_indexes.resize(row_count, kPaddingRow);
  layout.has_older_copy.resize(row_count);
}

struct DistinctVectors {
  simd::HugeArray<simd::Int8Vector> vectors;  // In the order of their first rows.
  std::vector<std::uint32_t> vector_indexes;  // One per row.
};

DistinctVectors find_distinct_vectors(std::span<const ImageRow> rows, std::size_t thread_count) {
  constexpr std::size_t kChunkSize = 4096;
  std::vector<std::pair<std::uint64_t, std::uint32_t>> hashes(rows.size());
  for (std::uint32_t row = 0; row < rows.size(); ++row) {
    hashes[row] = {compute_checksum(view_array_bytes(rows[row].vector)), row};
  }
  std::ranges::sort(hashes);
  // Holds the first row with the same vector until the vectors are numbered.
  std::vector<std::uint32_t> indexes(rows.size());
  for (std::size_t index = 0, first = 0; index < hashes.size(); ++index) {
    if (hashes[index].first != hashes[first].first ||
        rows[hashes[index].second].vector != rows[hashes[first].second].vector) {
      first = index;
    }
    indexes[hashes[index].second] = hashes[first].second;
  }
  std::vector<std::uint32_t> first_rows;
  for (std::uint32_t row = 0; row < rows.size(); ++row) {
    const bool is_first = indexes[row] == row;
    indexes[row] = is_first ? first_rows.size() : indexes[indexes[row]];
    if (is_first) first_rows.push_back(row);
  }
  simd::HugeArray<simd::Int8Vector> vectors(first_rows.size());
  run_in_parallel(thread_count, vectors.size(), kChunkSize, [&](auto begin, auto end, auto) {
    for (std::size_t index = begin; index < end; ++index) {
      vectors[index] = simd::quantize_vector(rows[first_rows[index]].vector);
    }
  });
  return {std::move(vectors), std::move(indexes)};
}

}  // namespace

RowLayout arrange_rows(std::span<const ImageRow> rows, std::size_t product_count,
                       std::uint32_t rows_per_page, std::size_t thread_count) {
  const DistinctVectors distinct = find_distinct_vectors(rows, thread_count);
  const Buckets copies(distinct.vector_indexes, distinct.vectors.size());
  const auto get_recency = [&](std::uint32_t input_index) {
    return std::pair(rows[input_index].uploaded_at_ms, rows[input_index].position);
  };
  std::vector<ProductId> product_ids(distinct.vectors.size());
  for (std::size_t index = 0; index < product_ids.size(); ++index) {
    product_ids[index] =
        rows[std::ranges::max(copies.get_members(index), {}, get_recency)].product_id;
  }

  RowLayout layout{.rows_per_page = rows_per_page};
  const double photo_count = std::clamp(product_ids.size() / (product_count + 1.0), 1.0, 4.0);
  const std::size_t mean_cell_size =
      std::lerp(kMinMeanCellSize, kMaxMeanCellSize, (photo_count - 1) / 3);
  layout.input_indexes =
      arrange_graph_rows(distinct.vectors, product_ids, mean_cell_size, thread_count, layout);
  pad_to_page(layout);
  // Replaces each vector index with its newest input row, and appends the older ones.
  std::vector<std::uint32_t> newest_first;
  for (std::uint32_t row = 0; row < layout.graph_row_count; ++row) {
    if (layout.input_indexes[row] == kPaddingRow) continue;
    const auto members = copies.get_members(layout.input_indexes[row]);
    layout.input_indexes[row] = members[0];
    if (members.size() == 1) continue;
    newest_first.assign(members.begin(), members.end());
    std::ranges::sort(newest_first, std::greater(), get_recency);
    layout.input_indexes[row] = newest_first[0];
    layout.has_older_copy[row] = true;
    layout.duplicate_sets.push_back({row, static_cast<std::uint32_t>(layout.input_indexes.size())});
    for (std::size_t rank = 1; rank < newest_first.size(); ++rank) {
      layout.input_indexes.push_back(newest_first[rank]);
      layout.has_older_copy.push_back(rank + 1 < newest_first.size());
    }
  }
  pad_to_page(layout);

  layout.vectors = simd::HugeArray<simd::Int8Vector>(layout.graph_row_count);
  run_in_parallel(thread_count, layout.vectors.size(), 1 << 16, [&](auto begin, auto end, auto) {
    // No block starts with a padding row, so row - 1 is in the same chunk.
    for (std::size_t row = begin; row < end; ++row) {
      const std::uint32_t input_index = layout.input_indexes[row];
      layout.vectors[row] = input_index == kPaddingRow
                                ? layout.vectors[row - 1]
                                : distinct.vectors[distinct.vector_indexes[input_index]];
    }
  });
  return layout;
}

}  // namespace kestrel::cold
