#include "index/hot/snapshot_builder.h"

#include <malloc.h>

#include <algorithm>
#include <cstring>
#include <future>

#include "base/bytes.h"
#include "base/parallel.h"
#include "index/common/row_costs.h"
#include "index/graph/bulk_linker.h"
#include "index/graph/clustering.h"
#include "index/graph/duplicate_groups.h"
#include "index/hot/crowded_groups.h"
#include "index/hot/index_data.h"
#include "index/hot/photo_grouping.h"
#include "index/hot/snapshot_file.h"

namespace kestrel::hot {
namespace {

constexpr std::size_t kChunkSize = 256;
constexpr std::size_t kNodesPerBatch = 8192;
constexpr std::size_t kPrefetchDistance = 16;
// Nodes need their photos' refinements in another order than the rows'. Each of this many passes
// over the rows copies those of one range of nodes into memory.
constexpr std::size_t kRefinementPassCount = 4;
// Less work is not worth dividing.
constexpr std::size_t kMinWorkingBytes = 16 << 20;

// A row without the 8-bit code of its vector.
struct EncodedRow {
  std::array<char, offsetof(ImageRow, attribute_id)> fields;
  std::uint32_t photo_index : 31;
  std::uint32_t differs_from_first_copy : 1;  // In its refinement.
  std::uint64_t code_hash;
  simd::FineRefinement refinement;

  // Leaves the vector zero.
  ImageRow get_fields() const {
    ImageRow row{};
    std::memcpy(&row, fields.data(), fields.size());
    return row;
  }
};

// A photo is a distinct code. Each array has one element per photo, and `codes` may have more.
struct PhotoTable {
  simd::HugeArray<simd::Int8Vector> codes;
  std::vector<std::uint32_t> first_rows;
  simd::HugeArray<VectorRows> vector_rows;
};

class SnapshotBuilder {
 public:
  SnapshotBuilder(IndexData& data, std::size_t thread_count, const simd::ScratchSpace& scratch)
      : data_(data), thread_count_(thread_count), scratch_(scratch) {
    const auto adopt_array = [&](auto& array) {
      scratch.adopt_mapping(array.data(), array.capacity() * sizeof(array[0]));
    };
    adopt_array(data.graph.layers[0].edges);
    data.visit_row_arrays(adopt_array);
  }

  Status build_index(std::pmr::vector<ImageRow> input, std::uint32_t version) {
    const std::size_t row_count = input.size();
    RETURN_IF_ERROR(add_nodes(find_photos(encode_rows(std::move(input)))));
    ::malloc_trim(0);
    std::size_t working_bytes = compute_link_working_bytes(row_count);
    std::future<void> rows_added = std::async(std::launch::async, [&] { add_rows(); });
    // Linking overlaps that, unless it needs the memory of rows_.
    if (working_bytes < data_.get_bottom_layer().nodes.size() * graph::kMaxWorkingBytesPerNode) {
      rows_added.wait();
      working_bytes = compute_link_working_bytes(row_count);
    }
    graph::link_all_nodes(data_.graph, thread_count_, working_bytes, scratch_);
    rows_added.get();
    // Calibration's longest walks need buffers for much of the graph, on every thread.
    graph::Layer& layer = data_.graph.layers[0];
    scratch_.unload_from_memory(layer.vectors.data(), layer.vectors.get_memory_bytes());
    scratch_.unload_from_memory(layer.edges.data(), layer.edges.get_memory_bytes());
    ::malloc_trim(0);
    derive_search_data(data_, thread_count_, version);
    return {};
  }

 private:
  template <typename Body>
  void for_each_index(std::size_t first, std::size_t last, const Body& body) const {
    run_in_parallel(thread_count_, last - first, kChunkSize, [&](auto begin, auto end, auto) {
      for (std::uint32_t index = first + begin; index < first + end; ++index) body(index);
    });
  }

  // Sets rows_, and returns the code of each.
  simd::HugeArray<simd::Int8Vector> encode_rows(std::pmr::vector<ImageRow> input) {
    sort_in_parallel(thread_count_, std::span(input), &ImageRow::position);
    rows_ = scratch_.make_array<EncodedRow>(input.size());
    simd::HugeArray<simd::Int8Vector> codes(input.size());
    simd::consume_elements(std::span(input), [&](std::size_t begin, std::size_t end) {
      for_each_index(begin, end, [&](std::uint32_t index) {
        const simd::FineVector vector = simd::quantize_finely(input[index].vector);
        codes[index] = simd::get_coarse_code(vector);
        EncodedRow& row = rows_[index];
        std::memcpy(row.fields.data(), &input[index], row.fields.size());
        row.code_hash = hash_vector(codes[index]);
        row.refinement = simd::get_fine_refinement(vector);
      });
    });
    return codes;
  }

  // Also completes rows_.
  PhotoTable find_photos(simd::HugeArray<simd::Int8Vector> codes) {
    graph::DuplicateGroups duplicates = graph::group_duplicates(codes, thread_count_);
    simd::HugeArray<VectorRows> vector_rows(duplicates.first_indexes.size());
    for_each_index(0, rows_.size(), [&](std::uint32_t index) {
      EncodedRow& row = rows_[index];
      row.photo_index = duplicates.group_indexes[index];
      row.differs_from_first_copy =
          row.refinement != rows_[duplicates.first_indexes[row.photo_index]].refinement;
    });
    for (std::uint32_t index = 0; index < rows_.size(); ++index) {
      const std::uint32_t photo = duplicates.group_indexes[index];
      if (index != duplicates.first_indexes[photo]) {
        const EncodedRow& row = rows_[index];
        const EncodedRow& older = rows_[vector_rows[photo].newest_row];
        vector_rows[photo].record_copy(older.get_fields().uploaded_at_ms,
                                       row.get_fields().uploaded_at_ms,
                                       older.refinement == row.refinement);
      }
      vector_rows[photo].newest_row = index;
    }
    return {std::move(codes), std::move(duplicates.first_indexes), std::move(vector_rows)};
  }

  // Also sets data_.neighbor_distance.
  PhotoGroups find_groups(const PhotoTable& table) {
    simd::HugeArray<ProductId> product_ids(table.first_rows.size());
    for_each_index(0, product_ids.size(), [&](std::uint32_t photo) {
      product_ids[photo] = rows_[table.first_rows[photo]].get_fields().product_id;
    });
    const Photos photos{{table.codes.data(), product_ids.size()}, product_ids};
    data_.neighbor_distance = measure_neighbor_distance(photos, thread_count_);
    const PhotoGroups groups = group_photos(photos, data_.neighbor_distance, thread_count_);
    return split_crowded_groups(photos, groups, thread_count_);
  }

  // Returns the groups in an order that keeps graph neighbors near in memory.
  graph::Cluster order_groups(const PhotoTable& photos, const PhotoGroups& groups) const {
    simd::HugeArray<simd::Int8Vector> centroids(groups.size());
    for_each_index(0, groups.size(), [&](std::uint32_t group) {
      centroids[group] = compute_node_vector({photos.codes}, groups.get_members(group));
    });
    return graph::order_by_similarity(centroids, thread_count_);
  }

  // Also sets vector_ids_.
  Status add_nodes(const PhotoTable& photos) {
    const PhotoGroups groups = find_groups(photos);
    RETURN_IF_ERROR(data_.validate_capacity(rows_.size(), groups.size()));
    ::malloc_trim(0);
    const graph::Cluster order = order_groups(photos, groups);
    ::malloc_trim(0);
    vector_ids_ = simd::HugeArray<VectorId>(photos.first_rows.size());
    for_each_index(0, order.size(), [&](std::uint32_t node_index) {
      for (std::uint32_t member = 0; const auto photo : groups.get_members(order[node_index])) {
        vector_ids_[photo] = {node_index, member++};
      }
    });
    for (std::size_t rank = 0; rank < order.size();) {
      PhotoGroups range;
      while (rank < order.size() &&
             range.members.size() <= vector_ids_.size() / kRefinementPassCount) {
        std::ranges::copy(groups.get_members(order[rank++]), std::back_inserter(range.members));
        range.offsets.push_back(range.members.size());
      }
      add_node_range(photos, range);
      auto& edges = data_.graph.layers[0].edges;
      simd::release_pages(edges.data(), edges.get_memory_bytes());  // Linking overwrites them.
    }
    return {};
  }

  // Adds one node for each of `groups`.
  void add_node_range(const PhotoTable& photos, const PhotoGroups& groups) {
    const std::uint32_t first_node = data_.get_bottom_layer().nodes.size();
    simd::HugeArray<simd::FineRefinement> refinements(groups.members.size());
    for_each_index(0, vector_ids_.size(), [&](std::uint32_t photo) {
      const VectorId id = vector_ids_[photo];
      if (const std::uint32_t group = id.node_index - first_node; group < groups.size()) {
        refinements[groups.offsets[group] + id.member_index] =
            rows_[photos.first_rows[photo]].refinement;
      }
    });
    std::vector<EncodedNode> nodes(std::min(kNodesPerBatch, groups.size()));
    for (std::size_t begin = 0; begin < groups.size(); begin += kNodesPerBatch) {
      nodes.resize(std::min(kNodesPerBatch, groups.size() - begin));
      for_each_index(begin, begin + nodes.size(), [&](std::uint32_t group) {
        const std::span<const std::uint32_t> members = groups.get_members(group);
        std::array<simd::FineVector, kMaxMemberCount> vectors;
        std::array<VectorRows, kMaxMemberCount> vector_rows;
        for (std::size_t member = 0; member < members.size(); ++member) {
          vector_rows[member] = photos.vector_rows[members[member]];
          vectors[member] = simd::combine_codes(photos.codes[members[member]],
                                                refinements[groups.offsets[group] + member]);
        }
        EncodedNode& node = nodes[group - begin];
        node = encode_node(compute_node_vector({photos.codes}, members),
                           std::span(vectors).first(members.size()));
        node.vector_rows = vector_rows;
      });
      for (const EncodedNode& node : nodes) data_.add_node(node);
    }
  }

  // Writes nothing that linking reads, and reads nothing that it writes.
  void add_rows() {
    data_.reserve_rows(rows_.size());
    simd::consume_elements<EncodedRow>(rows_, [&](std::size_t begin, std::size_t end) {
      for (std::size_t index = begin; index < end; ++index) {
        const EncodedRow& upcoming = rows_[std::min(index + kPrefetchDistance, end - 1)];
        data_.prefetch_buckets(upcoming.get_fields(), upcoming.code_hash);
        __builtin_prefetch(
            &data_.get_bottom_layer().nodes[vector_ids_[upcoming.photo_index].node_index]);
        const EncodedRow& row = rows_[index];
        const VectorId id = vector_ids_[row.photo_index];
        const bool has_refinement = !data_.is_group(id.node_index) || row.differs_from_first_copy;
        data_.append_to_row_tables(row.get_fields(), id, row.code_hash,
                                   has_refinement ? &row.refinement : nullptr);
      }
    });
    rows_ = {};
    vector_ids_ = {};
  }

  // Returns what the build's memory bound leaves besides the graph and the rows.
  std::size_t compute_link_working_bytes(std::size_t row_count) {
    std::size_t limit_bytes = row_count * index::kBuildBytesPerRow[Tier::kHot];
    std::size_t used_bytes = vector_ids_.size() * sizeof(VectorId) +
                             data_.get_bottom_layer().nodes.size() * graph::kMaxGraphBytesPerNode;
    if (!scratch_.uses_files()) {
      limit_bytes = row_count * index::kInMemoryHotBuildBytesPerRow;
      used_bytes += rows_.size() * sizeof(EncodedRow);  // Their row tables will be no larger.
      data_.visit_row_arrays([&](const auto& array) { used_bytes += array.get_memory_bytes(); });
    }
    return std::max(limit_bytes, used_bytes + kMinWorkingBytes) - used_bytes;
  }

  IndexData& data_;
  const std::size_t thread_count_;
  const simd::ScratchSpace& scratch_;
  simd::HugeArray<EncodedRow> rows_;      // By position.
  simd::HugeArray<VectorId> vector_ids_;  // By photo.
};

}  // namespace

Status build_snapshot(std::pmr::vector<ImageRow> rows, const Path& path, std::size_t thread_count,
                      const simd::ScratchSpace& scratch, std::uint32_t version) {
  const auto data = std::make_unique<IndexData>();
  RETURN_IF_ERROR(data->validate_capacity(rows.size(), 0));
  RETURN_IF_ERROR(
      SnapshotBuilder(*data, thread_count, scratch).build_index(std::move(rows), version));
  return write_snapshot_file(*data, path, version);
}

}  // namespace kestrel::hot
