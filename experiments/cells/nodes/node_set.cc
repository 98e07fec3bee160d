#include "cells/nodes/node_set.h"

#include <absl/container/btree_set.h>

#include "base/parallel.h"
#include "index/cells/vector_math.h"
#include "index/graph/clustering.h"
#include "index/hot/photo_grouping.h"

namespace kestrel::cells {
namespace {

// The nodes of one chunk share the origin of their cold codes, as those of a cold cell do.
constexpr std::size_t kChunkSize = 128;

// Rounds each component of `point - origin` to the best uniform levels for a normal distribution.
Column quantize_residual(const Column& point, const Column& origin, int bit_count) {
  const float max_level = (1 << (bit_count - 1)) - 0.5F;
  const float step = (bit_count == 2 ? 0.996F : 0.586F) * (point - origin).norm() / 8;
  if (step == 0) return origin;
  const auto levels = ((point - origin).array() / step).floor() + 0.5F;
  return origin + step * levels.min(max_level).max(-max_level).matrix();
}

void encode_node(std::uint32_t node, Tier tier, const Column& origin, NodeSet& set) {
  const std::span<const Photo> photos = set.get_photos(node);
  Column point = view_column(set.decode_node(node));
  if (tier == Tier::kCold) {
    point = quantize_residual(point, origin, 3);
    set.vectors[node] = encode_direction(convert_to_vector(point));
  }
  const Vector node_vector = set.decode_node(node);
  set.nodes[node].min_cosine = 1;
  for (std::size_t rank = 0; rank < photos.size(); ++rank) {
    const std::size_t index = set.nodes[node].first_photo + rank;
    Photo& photo = set.photos[index];
    const Vector stored = decode_half_vector(set.rows[photo.row_index].vector);
    photo.inverse_norm = 1 / view_column(stored).norm();
    const Vector vector = set.decode_photo(photo);
    Vector decoded = vector;
    if (tier == Tier::kCold) {
      view_column(decoded) =
          photos.size() == 1 ? point : quantize_residual(view_column(vector), point, 2);
    }
    set.photo_codes[index] = encode_direction(decoded);
    photo.cosine = view_column(vector).dot(view_column(normalize_code(set.photo_codes[index])));
    set.nodes[node].min_cosine =
        std::min(set.nodes[node].min_cosine, view_column(vector).dot(view_column(node_vector)));
  }
}

}  // namespace

void NodeSet::read_shape(std::uint32_t node, NodeShape& shape) const {
  shape.vector = decode_node(node);
  shape.owner = tags[node].owner;
  shape.photos.clear();
  for (const Photo& photo : get_photos(node)) shape.photos.push_back(decode_photo(photo));
}

Vector NodeSet::decode_node(std::uint32_t node) const { return normalize_code(vectors[node]); }

Vector NodeSet::decode_photo(const Photo& photo) const {
  Vector vector = simd::rotate_vector(decode_half_vector(rows[photo.row_index].vector));
  view_column(vector) *= photo.inverse_norm;
  return vector;
}

NodeSet::NodeSet(std::span<const ImageRow> image_rows, Tier tier, std::size_t thread_count)
    : rows(image_rows), photo_codes(rows.size()), photos(rows.size()), nodes_by_row(rows.size()) {
  std::vector<ProductId> product_ids(rows.size());
  run_in_parallel(thread_count, rows.size(), 4096, [&](auto begin, auto end, auto) {
    for (std::size_t index = begin; index < end; ++index) {
      photo_codes[index] = simd::quantize_vector(rows[index].vector);
      product_ids[index] = rows[index].product_id;
    }
  });
  const hot::Photos input{photo_codes, product_ids};
  const hot::PhotoGroups groups =
      hot::group_photos(input, hot::measure_neighbor_distance(input, thread_count), thread_count);
  std::vector<simd::Int8Vector> unordered_vectors(groups.size());
  run_in_parallel(thread_count, groups.size(), 4096, [&](auto begin, auto end, auto) {
    for (std::size_t group = begin; group < end; ++group)
      unordered_vectors[group] = hot::compute_node_vector(input, groups.get_members(group));
  });

  absl::btree_set<MerchantId> merchants;
  for (std::size_t group = 0; group < groups.size(); ++group)
    merchants.insert(rows[groups.get_members(group)[0]].merchant_id);
  merchant_ids.assign(merchants.begin(), merchants.end());
  KESTREL_CHECK(merchant_ids.size() <= 65'536, "merchant_count={}", merchant_ids.size());

  vectors = simd::HugeArray<simd::Int8Vector>(groups.size());
  nodes = simd::HugeArray<Node>(groups.size() + 1);
  std::uint32_t photo_count = 0;
  for (const std::uint32_t group : graph::order_by_similarity(unordered_vectors, thread_count)) {
    vectors[tags.size()] = unordered_vectors[group];
    for (const std::uint32_t row_index : groups.get_members(group)) {
      photos[photo_count++].row_index = row_index;
      nodes_by_row[row_index] = tags.size();
    }
    const ImageRow& row = rows[groups.get_members(group)[0]];
    const auto owner = std::ranges::lower_bound(merchant_ids, row.merchant_id);
    tags.push_back({static_cast<std::uint16_t>(owner - merchant_ids.begin()), row.category_id});
    nodes[tags.size()].first_photo = photo_count;
  }
  run_in_parallel(thread_count, size(), kChunkSize, [&](auto begin, auto end, auto) {
    Column origin = Column::Zero();
    for (std::size_t node = begin; node < end; ++node)
      origin += view_column(decode_node(node)) / (end - begin);
    for (std::size_t node = begin; node < end; ++node) encode_node(node, tier, origin, *this);
  });
}

}  // namespace kestrel::cells
