// The arrays of a hot index, shared by its build, snapshot, update and search code.
//
// There are three levels. A row is one uploaded image. Rows with equal codes share one vector.
// Similar vectors of one product share one graph node, whose own vector is their centroid.
//
// One writer at a time calls the non-const methods, and readers take no lock.
#pragma once

#include <optional>

#include "base/image_row.h"
#include "index/common/row_states.h"
#include "index/common/search_query.h"
#include "index/graph/online_linker.h"
#include "index/graph/search_graph.h"
#include "index/hot/hash_chains.h"
#include "index/hot/merchant_lists.h"

namespace kestrel::hot {

inline constexpr std::uint32_t kMaxRowCount = graph::kMaxNodeCount;
inline constexpr std::uint32_t kNoRow = UINT32_MAX;

// The index of a node with a single vector, or kFirstMemberId + an index into member_vectors.
using VectorId = std::uint32_t;
inline constexpr VectorId kFirstMemberId = kMaxRowCount;

struct StoredRow {
  ImageId image_id;
  ProductId product_id;
  LogPosition position : 51;
  [[gnu::packed]] TimeMs uploaded_at_ms : 50;
  std::uint32_t merchant_index : 26;
  bool has_older_copy : 1;  // An earlier row has the same vector.
  simd::Refinement refinement;
};
static_assert(sizeof(StoredRow) == 48);

// Returns kInvalidArgument if a position or upload time does not fit a StoredRow, and
// kResourceExhausted if an index with `existing_row_count` rows cannot take `rows`.
Status validate_rows(std::span<const ImageRow> rows, std::size_t existing_row_count);

std::uint64_t hash_vector(const simd::Int8Vector& vector);

// What a row stores of its vector.
struct RowVector {
  VectorId id;
  std::uint64_t hash;
  simd::Refinement refinement;
};

struct RowRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;

  std::uint32_t size() const { return end - begin; }
  bool contains(std::uint32_t row_index) const { return row_index - begin < size(); }
};

struct IndexData {
  // Adds an unlinked node for vectors[members[0]], vectors[members[1]] and so on, which must be
  // new. Returns the first of their consecutive IDs.
  VectorId add_node(const simd::Int8Vector& centroid, std::span<const simd::Int8Vector> vectors,
                    std::span<const std::uint32_t> members);
  // Requires a validated row whose position exceeds all others. Ignores row.vector.
  void add_row(const ImageRow& row, const RowVector& vector);

  std::optional<VectorId> find_vector(const simd::Int8Vector& vector) const;
  const simd::Int8Vector& get_vector(VectorId id) const {
    return id < kFirstMemberId ? graph.layers[0].vectors[id] : member_vectors[id - kFirstMemberId];
  }
  // Returns kNoRow until the vector's first row is added.
  std::uint32_t get_newest_row(VectorId id) const {
    return id < kFirstMemberId ? graph.layers[0].nodes[id].payload
                               : member_rows[id - kFirstMemberId];
  }
  RowRange find_rows(index::ReadView view) const;

  // Calls visit(simd::GrowingArray&) for each array, in the order of the snapshot format.
  template <typename Visit>
  void visit_arrays(const Visit& visit) {
    for (graph::Layer& layer : graph.layers) {
      visit(layer.vectors);
      visit(layer.nodes);
    }
    visit(member_vectors);
    visit(member_rows);
    visit(rows);
    visit(row_vector_ids);
    rows_by_image.visit_arrays(visit);
    rows_by_product.visit_arrays(visit);
    rows_by_vector.visit_arrays(visit);
    merchants.visit_arrays(visit);
  }

  // A node with a payload_size of 0 has a single vector, and its payload is that vector's newest
  // row. Any other node has the members [payload, payload + payload_size).
  graph::SearchGraph graph;
  graph::OnlineLinker linker{graph};
  simd::GrowingArray<simd::Int8Vector> member_vectors{kMaxRowCount};
  simd::GrowingArray<std::atomic<std::uint32_t>> member_rows{kMaxRowCount};  // The newest of each.

  simd::GrowingArray<StoredRow> rows{kMaxRowCount};  // In ascending position.
  simd::GrowingArray<VectorId> row_vector_ids{kMaxRowCount};
  HashChains rows_by_image{kMaxRowCount};
  HashChains rows_by_product{kMaxRowCount};
  HashChains rows_by_vector{kMaxRowCount};
  MerchantLists merchants{kMaxRowCount};
  index::RowStates states{kMaxRowCount};

  std::atomic<bool> is_time_ordered = true;  // Upload times never decrease with the row index.
  std::atomic<float> neighbor_distance = 0;  // See photo_grouping.h.
};

}  // namespace kestrel::hot
