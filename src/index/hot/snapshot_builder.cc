#include "index/hot/snapshot_builder.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/parallel.h"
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

constexpr std::size_t kPrefetchDistance = 8;

struct EncodedRow {
  const ImageRow* row;
  VectorId vector_id;
  std::uint64_t vector_hash;
};

// Adds the nodes in an order that keeps graph neighbors near in memory. Returns each photo's ID.
Result<std::vector<VectorId>> add_nodes(const Photos& photos, std::span<const ImageRow> rows,
                                        std::span<const std::uint32_t> first_rows,
                                        std::size_t thread_count, IndexData& data) {
  data.neighbor_distance = measure_neighbor_distance(photos, thread_count);
  const PhotoGroups groups =
      split_crowded_groups(photos, group_photos(photos, data.neighbor_distance), thread_count);
  RETURN_IF_ERROR(data.validate_capacity(rows.size(), groups.size()));
  simd::HugeArray<simd::Int8Vector> centroids(groups.size());
  run_in_parallel(thread_count, groups.size(), kChunkSize, [&](auto begin, auto end, auto) {
    for (std::size_t group = begin; group < end; ++group) {
      centroids[group] = compute_node_vector(photos, groups.get_members(group));
    }
  });
  std::vector<VectorId> vector_ids(photos.vectors.size());
  std::vector<simd::FineVector> members;
  for (const std::uint32_t group : graph::order_by_similarity(centroids, thread_count)) {
    const std::uint32_t node_index = data.get_bottom_layer().nodes.size();
    members.clear();
    for (const std::uint32_t photo : groups.get_members(group)) {
      vector_ids[photo] = {node_index, static_cast<std::uint32_t>(members.size())};
      members.push_back(simd::quantize_finely(rows[first_rows[photo]].vector));
    }
    data.add_node(centroids[group], members);
  }
  return vector_ids;
}

Result<simd::HugeArray<EncodedRow>> add_vectors(std::span<const ImageRow> rows,
                                                std::size_t thread_count, IndexData& data) {
  const graph::DuplicateGroups duplicates = graph::group_duplicates(rows, thread_count);
  simd::HugeArray<ProductId> product_ids(duplicates.vectors.size());
  simd::HugeArray<std::uint32_t> first_rows(duplicates.vectors.size());
  for (std::size_t index = rows.size(); index-- > 0;) {
    product_ids[duplicates.group_indexes[index]] = rows[index].product_id;
    first_rows[duplicates.group_indexes[index]] = index;
  }
  ASSIGN_OR_RETURN(
      const std::vector<VectorId> vector_ids,
      add_nodes({duplicates.vectors, product_ids}, rows, first_rows, thread_count, data));
  simd::HugeArray<EncodedRow> encoded_rows(rows.size());
  run_in_parallel(thread_count, rows.size(), kChunkSize, [&](auto begin, auto end, auto) {
    for (std::size_t index = begin; index < end; ++index) {
      const std::uint32_t photo = duplicates.group_indexes[index];
      encoded_rows[index] = {&rows[index], vector_ids[photo],
                             hash_vector(duplicates.vectors[photo])};
    }
  });
  return encoded_rows;
}

void add_rows(simd::HugeArray<EncodedRow> entries, IndexData& data) {
  const auto get_position = [](const EncodedRow& entry) { return entry.row->position; };
  if (!std::ranges::is_sorted(entries, {}, get_position))
    std::ranges::sort(entries, {}, get_position);
  data.reserve_rows(entries.size());
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const EncodedRow& upcoming = entries[std::min(index + kPrefetchDistance, entries.size() - 1)];
    data.prefetch_buckets(*upcoming.row, upcoming.vector_hash);
    __builtin_prefetch(&data.get_bottom_layer().nodes[upcoming.vector_id.node_index]);
    const EncodedRow& entry = entries[index];
    data.add_row(*entry.row, entry.vector_id, simd::quantize_finely(entry.row->vector));
  }
}

}  // namespace

Status build_snapshot(std::span<const ImageRow> rows, const Path& path, std::size_t thread_count) {
  const auto data = std::make_unique<IndexData>();
  RETURN_IF_ERROR(data->validate_capacity(rows.size(), 0));
  ASSIGN_OR_RETURN(simd::HugeArray<EncodedRow> encoded_rows,
                   add_vectors(rows, thread_count, *data));
  // Linking sets the peak memory, so the rows are added after it.
  graph::link_all_nodes(data->graph, thread_count);
  add_rows(std::move(encoded_rows), *data);
  calibrate_index(*data, thread_count);
  return write_snapshot_file(*data, path);
}

}  // namespace kestrel::hot
