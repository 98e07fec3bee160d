#include "index/hot/snapshot_builder.h"

#include <malloc.h>

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "base/parallel.h"
#include "index/common/row_costs.h"
#include "index/graph/bulk_linker.h"
#include "index/graph/clustering.h"
#include "index/graph/duplicate_groups.h"
#include "index/hot/calibration.h"
#include "index/hot/crowded_groups.h"
#include "index/hot/index_data.h"
#include "index/hot/photo_grouping.h"
#include "index/hot/snapshot_file.h"

namespace kestrel::hot {
namespace {

constexpr std::size_t kChunkSize = 4096;
constexpr std::size_t kRowsPerRelease = 1 << 17;
constexpr std::size_t kPrefetchDistance = 8;
// What linking needs besides its neighbor lists.
constexpr std::size_t kLinkBytesPerNode = 40;
// Smaller lists are not worth dividing.
constexpr std::size_t kMinListBytes = 32 << 20;

// A row without the 8-bit code of its vector.
struct EncodedRow {
  std::array<char, offsetof(ImageRow, reserved)> fields;
  std::uint32_t photo_index;
  simd::FineRefinement refinement;

  // Leaves the vector zero.
  ImageRow get_fields() const {
    ImageRow row{};
    std::memcpy(&row, fields.data(), fields.size());
    return row;
  }
};

// All that an index keeps of its input, in 148 B per row. A photo is a distinct code.
struct EncodedInput {
  simd::HugeArray<EncodedRow> rows;         // By position.
  simd::HugeArray<simd::Int8Vector> codes;  // By photo.
  std::vector<std::uint32_t> first_rows;    // By photo.

  simd::FineVector get_vector(std::size_t row_index) const {
    return simd::combine_codes(codes[rows[row_index].photo_index], rows[row_index].refinement);
  }
};

// Calls consume(begin, end) for consecutive ranges of `elements`, and releases each one's memory.
template <typename T, typename Consume>
void consume_elements(std::span<T> elements, const Consume& consume) {
  for (std::size_t begin = 0; begin < elements.size(); begin += kRowsPerRelease) {
    const std::size_t end = std::min(begin + kRowsPerRelease, elements.size());
    consume(begin, end);
    simd::release_pages(elements.data() + begin, (end - begin) * sizeof(T));
  }
}

EncodedInput encode_input(std::vector<ImageRow> rows, std::size_t thread_count) {
  if (!std::ranges::is_sorted(rows, {}, &ImageRow::position))
    std::ranges::sort(rows, {}, &ImageRow::position);
  EncodedInput input{simd::HugeArray<EncodedRow>(rows.size()),
                     simd::HugeArray<simd::Int8Vector>(rows.size())};
  consume_elements(std::span(rows), [&](std::size_t first, std::size_t last) {
    run_in_parallel(thread_count, last - first, kChunkSize, [&](auto begin, auto end, auto) {
      for (std::size_t index = first + begin; index < first + end; ++index) {
        const simd::FineVector vector = simd::quantize_finely(rows[index].vector);
        EncodedRow& row = input.rows[index];
        std::memcpy(row.fields.data(), &rows[index], row.fields.size());
        row.refinement = simd::get_fine_refinement(vector);
        input.codes[index] = simd::get_coarse_code(vector);
      }
    });
  });
  graph::DuplicateGroups duplicates = graph::group_duplicates(input.codes, thread_count);
  for (std::size_t index = 0; index < rows.size(); ++index) {
    input.rows[index].photo_index = duplicates.group_indexes[index];
  }
  input.first_rows = std::move(duplicates.first_indexes);
  return input;
}

// Also sets data.neighbor_distance.
PhotoGroups find_groups(const EncodedInput& input, std::size_t thread_count, IndexData& data) {
  simd::HugeArray<ProductId> product_ids(input.first_rows.size());
  std::ranges::transform(input.first_rows, product_ids.begin(), [&](std::uint32_t row_index) {
    return input.rows[row_index].get_fields().product_id;
  });
  const Photos photos{{input.codes.data(), product_ids.size()}, product_ids};
  data.neighbor_distance = measure_neighbor_distance(photos, thread_count);
  return split_crowded_groups(photos, group_photos(photos, data.neighbor_distance), thread_count);
}

// Adds the nodes in an order that keeps graph neighbors near in memory. Returns each photo's ID.
Result<simd::HugeArray<VectorId>> add_nodes(const EncodedInput& input, std::size_t thread_count,
                                            IndexData& data) {
  const PhotoGroups groups = find_groups(input, thread_count, data);
  RETURN_IF_ERROR(data.validate_capacity(input.rows.size(), groups.size()));
  // Holds the vectors in group order, and then in node order so that they can be consumed.
  simd::HugeArray<simd::Int8Vector> centroids(groups.size());
  const auto compute_centroids = [&](const graph::Cluster& order) {
    run_in_parallel(thread_count, order.size(), kChunkSize, [&](auto begin, auto end, auto) {
      for (std::size_t rank = begin; rank < end; ++rank) {
        centroids[rank] = compute_node_vector({input.codes}, groups.get_members(order[rank]));
      }
    });
  };
  compute_centroids(graph::make_full_cluster(groups.size()));
  const graph::Cluster order = graph::order_by_similarity(centroids, thread_count);
  compute_centroids(order);
  ::malloc_trim(0);

  simd::HugeArray<VectorId> vector_ids(input.first_rows.size());
  std::vector<simd::FineVector> members;
  consume_elements<simd::Int8Vector>(centroids, [&](std::size_t begin, std::size_t end) {
    for (std::uint32_t node_index = begin; node_index < end; ++node_index) {
      members.clear();
      for (const std::uint32_t photo : groups.get_members(order[node_index])) {
        vector_ids[photo] = {node_index, static_cast<std::uint32_t>(members.size())};
        members.push_back(input.get_vector(input.first_rows[photo]));
      }
      data.add_node(centroids[node_index], members);
    }
  });
  return vector_ids;
}

Status add_nodes_and_rows(EncodedInput input, std::size_t thread_count, IndexData& data) {
  ASSIGN_OR_RETURN(const simd::HugeArray<VectorId> vector_ids,
                   add_nodes(input, thread_count, data));
  input.first_rows = std::vector<std::uint32_t>();
  ::malloc_trim(0);
  data.reserve_rows(input.rows.size());
  consume_elements<EncodedRow>(input.rows, [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index) {
      const EncodedRow& upcoming = input.rows[std::min(index + kPrefetchDistance, end - 1)];
      data.prefetch_buckets(upcoming.get_fields(), hash_vector(input.codes[upcoming.photo_index]));
      __builtin_prefetch(
          &data.get_bottom_layer().nodes[vector_ids[upcoming.photo_index].node_index]);
      const EncodedRow& row = input.rows[index];
      data.add_row(row.get_fields(), vector_ids[row.photo_index], input.get_vector(index));
    }
  });
  return {};
}

// Returns what index::kBuildBytesPerRow leaves for neighbor lists.
std::size_t get_max_list_bytes(IndexData& data) {
  const std::size_t limit_bytes = data.rows.size() * index::kBuildBytesPerRow[Tier::kHot];
  std::size_t used_bytes = data.get_bottom_layer().nodes.size() * kLinkBytesPerNode;
  data.visit_arrays([&](const auto& array) { used_bytes += view_array_bytes(array).size(); });
  return std::max(limit_bytes, used_bytes + kMinListBytes) - used_bytes;
}

}  // namespace

Status build_snapshot(std::vector<ImageRow> rows, const Path& path, std::size_t thread_count) {
  const auto data = std::make_unique<IndexData>();
  RETURN_IF_ERROR(data->validate_capacity(rows.size(), 0));
  EncodedInput input = encode_input(std::move(rows), thread_count);
  RETURN_IF_ERROR(add_nodes_and_rows(std::move(input), thread_count, *data));
  graph::link_all_nodes(data->graph, thread_count, get_max_list_bytes(*data));
  calibrate_index(*data, thread_count);
  return write_snapshot_file(*data, path);
}

}  // namespace kestrel::hot
