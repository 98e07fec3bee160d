// The arrays of a hot index, shared by its build, snapshot, update and search code.
//
// There are three levels. A row is one uploaded image. Rows with equal 8-bit codes share one
// vector. Similar vectors of one product form a group and share one graph node, whose own vector is
// their centroid. Any other vector is a node of its own. Every row's simd::FineVector can be
// restored exactly: it is the group's member, unless the row has a refinement of its own. An alias
// is a node that repeats one member of a group (see crowded_groups.h). Snapshots have none.
//
// One writer at a time calls the non-const methods, and readers take no lock. Once rows may be
// evicted (see row_evictor.h), both hold a guard of `epochs`. The fields of the rows before
// first_row are then undefined, and the node of a removed row may belong to another vector.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>

#include "base/image_row.h"
#include "index/common/row_states.h"
#include "index/common/search_query.h"
#include "index/graph/online_linker.h"
#include "index/graph/read_epochs.h"
#include "index/graph/search_graph.h"
#include "index/hot/calibration_table.h"
#include "index/hot/group_store.h"
#include "index/hot/hash_chains.h"
#include "index/hot/node_cells.h"
#include "index/hot/product_table.h"
#include "index/hot/row_table.h"
#include "index/hot/run_lists.h"

namespace kestrel::hot {

inline constexpr std::uint32_t kMaxRowCount = 1U << HashChains::kItemBits;
inline constexpr std::uint32_t kMaxMerchantCount = 1U << 26;
inline constexpr std::uint32_t kNoRow = kMaxRowCount;

struct VectorId {
  std::uint32_t node_index : 29;
  std::uint32_t member_index : 3;  // 0 if the node is not a group.

  bool operator==(const VectorId&) const = default;
};

inline VectorId get_vector_id(const StoredRow& row) {
  return {static_cast<std::uint32_t>(row[kNodeIndex]),
          static_cast<std::uint32_t>(row[kMemberIndex])};
}

// What a vector knows of its rows. It is the payload of a single node, or a member's owner word.
struct VectorRows {
  std::uint32_t newest_row : 30 = kNoRow;
  std::uint32_t has_copies : 1 = 0;
  // The rows differ in their refinements, or an older one has a later upload time.
  std::uint32_t is_irregular : 1 = 0;

  // Sets the flags for a further row. The parameters compare it with newest_row.
  void record_copy(TimeMs older_time_ms, TimeMs time_ms, bool has_equal_refinement) {
    has_copies = 1;
    is_irregular |= older_time_ms > time_ms || !has_equal_refinement;
  }
};

// The payload of an alias. A VectorRows never has its flag, because kNoRow has fewer bits.
struct AliasPayload {
  std::uint32_t node_index : graph::kIndexBits;
  std::uint32_t member_index : 3;
  std::uint32_t is_alias : 1 = 1;
  std::uint32_t unused : 2 = 0;
};

std::uint64_t hash_vector(const simd::Int8Vector& vector, std::uint64_t seed = kProcessHashSeed);

// Both return unit vectors in the basis of simd::rotate_vector.
Vector convert_to_direction(const simd::Int8Vector& code);
Vector convert_to_direction(const simd::FineVector& vector);

// A node that is ready to be added. Encoding it needs no index, so any thread can do that.
struct EncodedNode {
  simd::Int8Vector vector;
  graph::LengthCode radius = 0;
  EncodedGroup group;                                   // Empty without a radius.
  std::array<VectorRows, kMaxMemberCount> vector_rows;  // By member.
};

// Codes 1 to kMaxMemberCount `members` against `base`, which becomes the node's vector.
EncodedNode encode_members(const simd::Int8Vector& base, std::span<const simd::FineVector> members);
// Likewise, with the base near `centroid` that gives the shortest codes. `centroid` is the code of
// a single member.
EncodedNode encode_node(const simd::Int8Vector& centroid,
                        std::span<const simd::FineVector> members);

struct EvictedCounts {
  std::uint32_t row_count = 0;
  std::uint32_t masked_count = 0;  // Among them.
};

struct IndexData {
  // Returns kResourceExhausted unless this many more rows and nodes are certain to fit.
  Status validate_capacity(std::size_t row_count, std::size_t node_count) const;
  // Stores the group of `node`, if it has one, and returns the node's payload.
  std::uint32_t store_members(const EncodedNode& node);
  // Adds an unlinked node for vectors with new codes, and returns its index.
  std::uint32_t add_node(const EncodedNode& node);
  // Adds an unlinked alias for each member of a group, unless it has them or is removed. These two
  // may be called by any thread.
  void add_alias_nodes(std::uint32_t group_index);
  bool has_alias_nodes(std::uint32_t group_index) const;
  // Requires that the position exceeds all others. `vector` replaces row.vector, and has the code
  // of `vector_id`.
  void add_row(const ImageRow& row, VectorId vector_id, const simd::FineVector& vector);
  // The part of add_row that leaves the vector's VectorRows unchanged. `refinement` is null if the
  // row has that of its group's member.
  void append_to_row_tables(const ImageRow& row, VectorId vector_id, std::uint64_t vector_hash,
                            const simd::FineRefinement* refinement);
  // Speeds up add_row for the first `row_count` rows. Requires that there are no rows or readers.
  void reserve_rows(std::size_t row_count);
  void prefetch_buckets(const ImageRow& row, std::uint64_t vector_hash) const;
  // Raises max_refinement_distance for one row.
  void measure_refinement(std::uint32_t row_index);
  // Derives the fields that a snapshot does not store.
  void finish_load();
  // Converts the hash tables between their stored form and the one in memory. Requires no readers
  // and no evicted rows.
  void rehash_tables(std::uint64_t seed);

  const graph::Layer& get_bottom_layer() const { return graph.layers[0]; }
  bool is_group(std::uint32_t node_index) const {
    return get_bottom_layer().nodes[node_index].radius != 0;
  }
  GroupView get_group(std::uint32_t node_index) const {
    return groups.get_group(get_bottom_layer().nodes[node_index].payload);
  }
  // Returns the vector that a node without a radius stands for.
  VectorId get_single_vector(std::uint32_t node_index) const {
    const auto alias =
        std::bit_cast<AliasPayload>(get_bottom_layer().nodes[node_index].payload.load());
    return alias.is_alias != 0 ? VectorId{alias.node_index, alias.member_index}
                               : VectorId{node_index, 0};
  }
  bool is_alias(std::uint32_t node_index) const {
    return !is_group(node_index) && get_single_vector(node_index).node_index != node_index;
  }
  // A removed row is outside the result of find_rows, or masked at every read position.
  bool is_removed(std::uint32_t row_index) const {
    return row_index < first_row || (removed_rows[row_index / 64] >> row_index % 64 & 1) != 0;
  }
  // Includes the removed rows from first_row on.
  std::uint32_t get_row_count() const {
    const std::uint32_t begin = first_row;
    return rows.size() - begin;
  }
  std::optional<VectorId> find_vector(const simd::Int8Vector& code) const;
  VectorRows get_vector_rows(VectorId id) const;
  simd::Int8Vector get_code(VectorId id) const;
  simd::FineVector get_fine_vector(const StoredRow& row) const;
  RowRange find_rows(index::ReadView view) const;
  // The cells may be null. Any thread may call these two.
  std::shared_ptr<NodeCells> get_cells() const;
  void set_cells(std::shared_ptr<NodeCells> cells);

  // Calls visit(row_index) for the merchant's rows from `begin` on, in no particular order.
  template <typename Visit>
  void visit_merchant_rows(std::uint32_t merchant_index, std::uint32_t begin,
                           const Visit& visit) const {
    begin = std::max(begin, first_row.load());
    merchants.visit_runs(merchant_index, [&](std::uint32_t run_begin) {
      for (std::uint32_t row_index = std::max(run_begin, begin);
           row_index < rows.size() && rows.read_field(row_index, kMerchantIndex) == merchant_index;
           ++row_index) {
        visit(row_index);
      }
      return run_begin > begin;
    });
  }

  // Calls visit(simd::GrowingArray&) for each array, in the order of the snapshot format.
  template <typename Visit>
  void visit_arrays(const Visit& visit) {
    for (graph::Layer& layer : graph.layers) {
      visit(layer.vectors);
      visit(layer.edges);
      visit(layer.nodes);
    }
    visit_row_arrays(visit);
  }
  // Likewise for the arrays outside the graph.
  template <typename Visit>
  void visit_row_arrays(const Visit& visit) {
    groups.visit_arrays(visit);
    visit(refinements);
    rows.visit_arrays(visit);
    rows_by_image.visit_arrays(visit);
    products.visit_arrays(visit);
    rows_by_vector.visit_arrays(visit);
    merchants.visit_arrays(visit);
    categories.visit_arrays(visit);
  }

  // The payload of a node with a radius is the offset of its group, and otherwise its VectorRows
  // or an AliasPayload.
  graph::SearchGraph graph;
  graph::OnlineLinker linker{graph};
  GroupStore groups;
  simd::GrowingArray<simd::FineRefinement> refinements{kMaxRowCount};

  RowTable rows{kMaxRowCount};
  HashChains rows_by_image{kMaxRowCount};
  ProductTable products{rows, kMaxRowCount};
  HashChains rows_by_vector{kMaxRowCount};
  RunLists merchants{kMaxMerchantCount, kMaxRowCount};
  RunLists categories{std::size_t{1} << 16, kMaxRowCount};
  simd::GrowingArray<MerchantOrdinal> merchant_ordinals{kMaxMerchantCount};  // By merchant index.
  index::RowStates states{kMaxRowCount};
  // No row is farther from its member of a group, or from the code of its single node.
  std::atomic<float> max_refinement_distance = 0;

  graph::ReadEpochs epochs;
  alignas(64) std::atomic<std::uint32_t> first_row = 0;  // The earlier rows are handed off.
  simd::GrowingArray<std::atomic<std::uint64_t>> removed_rows{kMaxRowCount / 64 + 1};  // A bitmap.
  std::atomic<EvictedCounts> evicted_counts;
  // Excludes an eviction's changes to chains, lists and cells from the writer. Precedes node_mutex.
  std::mutex append_mutex;

  std::atomic<float> neighbor_distance = 0;  // See photo_grouping.h.
  SharedCalibration calibration;

  // Once the index is linked online, this serializes the writers of layer 0 and of `groups`, and
  // guards the next field.
  mutable std::mutex node_mutex;
  absl::flat_hash_map<std::uint32_t, std::vector<std::uint32_t>> aliases_by_group;

 private:
  mutable std::mutex cell_mutex_;  // Guards the pointer.
  std::shared_ptr<NodeCells> cells_;
};

}  // namespace kestrel::hot
