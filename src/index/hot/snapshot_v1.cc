#include "index/hot/snapshot_v1.h"

#include <algorithm>

#include "index/graph/pruning.h"

namespace kestrel::hot {
namespace {

constexpr std::uint32_t kV1MaxRowCount = 1U << 26;
constexpr std::size_t kV1LayerCount = 5;
constexpr std::uint32_t kV1LayerRatio = 32;
// A vector ID is the index of a single node, or this plus the index of a member.
constexpr std::uint32_t kFirstMemberId = kV1MaxRowCount;
constexpr std::size_t kConversionPrefetchDistance = 8;

struct V1Node {
  std::array<std::uint32_t, 30> edges;
  std::uint16_t in_degree;
  std::uint16_t member_count;
  std::uint32_t payload;
};
static_assert(sizeof(V1Node) == 128);

struct V1Row {
  ImageId image_id;
  ProductId product_id;
  LogPosition position : 51;
  [[gnu::packed]] TimeMs uploaded_at_ms : 50;
  std::uint32_t merchant_index : 26;
  bool has_older_copy : 1;
  simd::Refinement refinement;
};
static_assert(sizeof(V1Row) == 48);

struct V1Merchant {
  MerchantId merchant_id;
  std::uint64_t list_head;
};

template <typename T>
using Array = simd::GrowingArray<T>;

struct V1Arrays {
  // The members of each node of layer 0 are [first_members[i], first_members[i + 1]).
  std::vector<std::uint32_t> first_members = {0};
  Array<simd::Int8Vector> member_vectors{kV1MaxRowCount};
  Array<std::uint32_t> member_rows{kV1MaxRowCount};
  Array<V1Row> rows{kV1MaxRowCount};
  Array<std::uint32_t> row_vector_ids{kV1MaxRowCount};
  Array<V1Merchant> merchants{kV1MaxRowCount};
};

// Reads the vectors and edges. The nodes get their payloads and radii later.
Status read_layer(BlockReader& stream, graph::Layer& layer,
                  std::vector<std::uint32_t>* first_members) {
  Array<V1Node> nodes(layer.nodes.capacity());
  RETURN_IF_ERROR(stream.read_array(layer.vectors));
  RETURN_IF_ERROR(stream.read_array(nodes));
  layer.edges.resize(nodes.size());
  layer.nodes.resize(nodes.size());
  std::vector<std::uint32_t> targets;
  for (std::uint32_t index = 0; index < nodes.size(); ++index) {
    for (const std::uint32_t target :
         nodes[std::min<std::size_t>(index + 1, nodes.size() - 1)].edges) {
      __builtin_prefetch(&layer.vectors[target]);
      __builtin_prefetch(&layer.nodes[target]);
    }
    targets.clear();
    std::ranges::remove_copy(nodes[index].edges, std::back_inserter(targets), index);
    if (targets.size() > graph::kMaxDegree) {
      targets = graph::prune_edges(layer, index, targets, graph::kMaxDegree);
    }
    graph::EdgeList::Slots unused_slots;
    unused_slots.fill(index);
    layer.edges[index].store_slots(unused_slots);
    layer.set_edges(index, targets);
    layer.update_edge_length(index);
    if (first_members != nullptr) {
      first_members->push_back(first_members->back() + nodes[index].member_count);
    }
  }
  return {};
}

Status read_arrays(BlockReader& stream, graph::SearchGraph& graph, V1Arrays& arrays) {
  for (std::size_t level = 0; level < kV1LayerCount; ++level) {
    RETURN_IF_ERROR(
        read_layer(stream, graph.layers[level], level == 0 ? &arrays.first_members : nullptr));
  }
  RETURN_IF_ERROR(stream.read_array(arrays.member_vectors));
  RETURN_IF_ERROR(stream.read_array(arrays.member_rows));
  RETURN_IF_ERROR(stream.read_array(arrays.rows));
  RETURN_IF_ERROR(stream.read_array(arrays.row_vector_ids));
  const auto skip_hash_tables = [&](int table_count) -> Status {
    for (int index = 0; index < 2 * table_count; ++index) {
      Array<std::uint32_t> links(kV1MaxRowCount);
      RETURN_IF_ERROR(stream.read_array(links));
    }
    return {};
  };
  RETURN_IF_ERROR(skip_hash_tables(3));
  RETURN_IF_ERROR(stream.read_array(arrays.merchants));
  Array<std::array<std::uint32_t, 16>> merchant_chunks(kV1MaxRowCount);
  RETURN_IF_ERROR(stream.read_array(merchant_chunks));
  return skip_hash_tables(1);
}

// Returns the ID of each member.
std::vector<VectorId> convert_nodes(const V1Arrays& arrays, IndexData& data) {
  std::vector<VectorId> member_ids;
  member_ids.reserve(arrays.member_vectors.size());
  std::vector<simd::FineVector> members;
  graph::Layer& bottom = data.graph.layers[0];
  for (std::uint32_t index = 0; index < bottom.nodes.size(); ++index) {
    members.clear();
    for (std::size_t member = member_ids.size(); member < arrays.first_members[index + 1];
         ++member) {
      const std::size_t upcoming =
          std::min(member + kConversionPrefetchDistance, arrays.member_rows.size() - 1);
      __builtin_prefetch(&arrays.rows[arrays.member_rows[upcoming]].refinement);
      member_ids.push_back({index, static_cast<std::uint32_t>(members.size())});
      members.push_back(simd::combine_codes(arrays.member_vectors[member],
                                            arrays.rows[arrays.member_rows[member]].refinement));
    }
    const EncodedNode content = encode_members(bottom.vectors[index], members);
    bottom.nodes[index].payload = data.store_members(content);
    bottom.nodes[index].radius = content.radius;
  }
  for (std::size_t level = 1; level < kV1LayerCount; ++level) {
    graph::Layer& layer = data.graph.layers[level];
    for (std::uint32_t index = 0; index < layer.nodes.size(); ++index) {
      const std::uint32_t lower_index = index * kV1LayerRatio;
      graph::Node& lower = data.graph.layers[level - 1].nodes[lower_index];
      lower.state = graph::NodeState::kPromoted;
      layer.nodes[index].payload = lower_index;
      layer.nodes[index].radius = lower.radius;
    }
  }
  return member_ids;
}

void convert_rows(const V1Arrays& arrays, std::span<const VectorId> member_ids, IndexData& data) {
  const auto get_id = [&](std::size_t row_index) {
    const std::uint32_t id = arrays.row_vector_ids[row_index];
    return id < kFirstMemberId ? VectorId{id, 0} : member_ids[id - kFirstMemberId];
  };
  const auto get_code = [&](std::size_t row_index) -> const simd::Int8Vector& {
    const std::uint32_t id = arrays.row_vector_ids[row_index];
    return id < kFirstMemberId ? data.get_bottom_layer().vectors[id]
                               : arrays.member_vectors[id - kFirstMemberId];
  };
  const auto make_row = [&](std::size_t row_index) {
    const V1Row& row = arrays.rows[row_index];
    return ImageRow{.image_id = row.image_id,
                    .product_id = row.product_id,
                    .merchant_id = arrays.merchants[row.merchant_index].merchant_id,
                    .position = row.position,
                    .uploaded_at_ms = row.uploaded_at_ms};
  };
  const std::size_t row_count = arrays.rows.size();
  data.reserve_rows(row_count);
  for (std::size_t index = 0; index < row_count; ++index) {
    const std::size_t upcoming = std::min(index + kConversionPrefetchDistance, row_count - 1);
    __builtin_prefetch(&get_code(std::min(upcoming + kConversionPrefetchDistance, row_count - 1)));
    data.prefetch_buckets(make_row(upcoming), hash_vector(get_code(upcoming)));
    data.add_row(make_row(index), get_id(index),
                 simd::combine_codes(get_code(index), arrays.rows[index].refinement));
  }
}

}  // namespace

Status convert_v1_arrays(BlockReader& stream, IndexData& data) {
  V1Arrays arrays;
  RETURN_IF_ERROR(read_arrays(stream, data.graph, arrays));
  convert_rows(arrays, convert_nodes(arrays, data), data);
  return {};
}

}  // namespace kestrel::hot
