#include "index/hot/index_data.h"

#include <algorithm>

#include "base/bytes.h"
#include "index/cells/vector_math.h"

namespace kestrel::hot {
namespace {

VectorId read_vector_id(const RowTable& rows, std::uint32_t row_index) {
  return {static_cast<std::uint32_t>(rows.read_field(row_index, kNodeIndex)),
          static_cast<std::uint32_t>(rows.read_field(row_index, kMemberIndex))};
}

simd::FineVector decode_member(const IndexData& data, VectorId id) {
  return data.get_group(id.node_index)
      .decode_member(data.get_bottom_layer().vectors[id.node_index], id.member_index);
}

// The release stores match the loads in get_vector_rows.
void store_vector_rows(VectorId id, VectorRows vector_rows, IndexData& data) {
  const auto word = std::bit_cast<std::uint32_t>(vector_rows);
  if (data.is_group(id.node_index)) {
    data.get_group(id.node_index)
        .get_owner_word(id.member_index)
        .store(word, std::memory_order_release);
  } else {
    data.graph.layers[0].nodes[id.node_index].payload.store(word, std::memory_order_release);
  }
}

}  // namespace

Status IndexData::validate_capacity(std::size_t row_count, std::size_t node_count) const {
  const std::size_t free_row_count =
      std::min<std::size_t>(kMaxRowCount - rows.size(), groups.get_free_member_count());
  const std::size_t free_node_count = std::min(get_bottom_layer().get_remaining_capacity(),
                                               kMaxMerchantCount - merchants.get_list_count());
  if (row_count <= free_row_count && node_count <= free_node_count) return {};
  return make_error(StatusCode::kResourceExhausted,
                    "row_count={} and node_count={} exceed the remaining capacity of a hot index: "
                    "free_row_count={} free_node_count={}",
                    row_count, node_count, free_row_count, free_node_count);
}

std::uint64_t hash_vector(const simd::Int8Vector& vector, std::uint64_t seed) {
  return compute_checksum(view_array_bytes(vector), seed);
}

Vector convert_to_direction(const simd::Int8Vector& code) {
  Vector direction;
  std::ranges::copy(code, direction.begin());
  cells::view_column(direction).normalize();
  return direction;
}

Vector convert_to_direction(const simd::FineVector& vector) {
  Vector direction;
  std::ranges::transform(vector, direction.begin(), [](float value) { return value - 7.5F; });
  cells::view_column(direction).normalize();
  return direction;
}

EncodedNode encode_members(const simd::Int8Vector& base,
                           std::span<const simd::FineVector> members) {
  if (members.size() <= 1) return {.vector = base};
  const simd::Int16Query center = simd::widen_to_query(base);
  float min_cosine = 1;
  for (const simd::FineVector& member : members) {
    min_cosine = std::min(min_cosine, simd::compute_fine_cosine(center, member));
  }
  return {base, graph::encode_length(graph::convert_to_length(min_cosine)),
          encode_group(base, members)};
}

EncodedNode encode_node(const simd::Int8Vector& centroid,
                        std::span<const simd::FineVector> members) {
  return encode_members(members.size() > 1 ? simd::adjust_base(centroid, members) : centroid,
                        members);
}

std::uint32_t IndexData::store_members(const EncodedNode& node) {
  if (node.radius == 0) return std::bit_cast<std::uint32_t>(node.vector_rows[0]);
  const std::uint32_t offset = groups.add_group(node.group);
  const GroupView group = groups.get_group(offset);
  for (std::size_t member = 0; member < group.get_scales().size(); ++member) {
    group.get_owner_word(member).store(std::bit_cast<std::uint32_t>(node.vector_rows[member]),
                                       std::memory_order_relaxed);
  }
  return offset;
}

std::uint32_t IndexData::add_node(const EncodedNode& node) {
  return graph.layers[0].add_node(node.vector, store_members(node), node.radius);
}

void IndexData::add_alias_nodes(std::uint32_t group_index) {
  const std::lock_guard lock(node_mutex);
  if (aliases_by_group.contains(group_index) || !get_bottom_layer().nodes[group_index].is_live() ||
      get_bottom_layer().get_remaining_capacity() < kMaxMemberCount) {
    return;
  }
  std::vector<std::uint32_t>& aliases = aliases_by_group[group_index];
  for (std::uint32_t member = 0; member < get_group(group_index).get_scales().size(); ++member) {
    aliases.push_back(
        graph.layers[0].add_node(get_code({group_index, member}),
                                 std::bit_cast<std::uint32_t>(AliasPayload{group_index, member})));
  }
}

bool IndexData::has_alias_nodes(std::uint32_t group_index) const {
  const std::lock_guard lock(node_mutex);
  return aliases_by_group.contains(group_index);
}

void IndexData::add_row(const ImageRow& row, VectorId vector_id, const simd::FineVector& vector) {
  const bool is_member = is_group(vector_id.node_index);
  const bool has_refinement = !is_member || decode_member(*this, vector_id) != vector;
  VectorRows vector_rows = get_vector_rows(vector_id);
  vector_rows.is_irregular |= is_member && has_refinement;
  if (vector_rows.newest_row != kNoRow) {
    const StoredRow older_copy = rows.read_row(vector_rows.newest_row);
    vector_rows.record_copy(decode_time(older_copy[kUploadTime]), row.uploaded_at_ms,
                            get_fine_vector(older_copy) == vector);
  }
  vector_rows.newest_row = rows.size();
  const simd::FineRefinement refinement = simd::get_fine_refinement(vector);
  append_to_row_tables(row, vector_id, hash_vector(simd::get_coarse_code(vector)),
                       has_refinement ? &refinement : nullptr);
  measure_refinement(vector_rows.newest_row);
  store_vector_rows(vector_id, vector_rows, *this);
}

void IndexData::measure_refinement(std::uint32_t row_index) {
  if (rows.read_field(row_index, kHasRefinement) == 0) return;
  const StoredRow row = rows.read_row(row_index);
  const VectorId id = get_vector_id(row);
  const Vector stored = is_group(id.node_index) ? convert_to_direction(decode_member(*this, id))
                                                : convert_to_direction(get_code(id));
  const Vector refined = convert_to_direction(get_fine_vector(row));
  const float distance = (cells::view_column(refined) - cells::view_column(stored)).norm();
  if (distance > max_refinement_distance) max_refinement_distance = distance;
}

std::shared_ptr<NodeCells> IndexData::get_cells() const {
  const std::lock_guard lock(cell_mutex_);
  return cells_;
}

void IndexData::set_cells(std::shared_ptr<NodeCells> cells) {
  const std::lock_guard lock(cell_mutex_);
  cells_.swap(cells);
}

void IndexData::append_to_row_tables(const ImageRow& row, VectorId vector_id,
                                     std::uint64_t vector_hash,
                                     const simd::FineRefinement* refinement) {
  const std::uint32_t row_index = rows.size();
  const StoredRow previous = row_index == 0 ? StoredRow() : rows.read_row(row_index - 1);
  KESTREL_CHECK(row_index == 0 || row.position > previous[kPosition],
                "position={} previous_position={}", row.position, previous[kPosition]);
  const std::uint32_t merchant_index = merchants.add_key(row.merchant_id);
  if (merchant_index == merchant_ordinals.size()) {
    merchant_ordinals.push_back(assign_merchant_ordinal(row.merchant_id));
  }
  removed_rows.resize(row_index / 64 + 1);
  if (row.is_delisted != 0) states.initialize_delisted(row_index);
  const std::size_t refinement_index = refinements.size();
  if (refinement != nullptr) refinements.push_back(*refinement);
  rows.add_row({row.image_id, row.product_id, row.position, encode_time(row.uploaded_at_ms),
                merchant_index, row.category_id, vector_id.node_index, vector_id.member_index,
                refinement_index, refinement != nullptr ? 1U : 0U});

  merchants.add_row(merchant_index, row_index,
                    row_index == 0 || previous[kMerchantIndex] != merchant_index);
  categories.add_row(categories.add_key(row.category_id), row_index,
                     row_index == 0 || previous[kCategoryId] != row.category_id);
  rows_by_image.add_item(hash_id(row.image_id), [&](std::uint32_t item) {
    return hash_id(rows.read_field(item, kImageId));
  });
  products.add_row(row_index);
  rows_by_vector.add_item(vector_hash, [&](std::uint32_t item) {
    return is_removed(item) ? 0 : hash_vector(get_code(read_vector_id(rows, item)));
  });
}

void IndexData::reserve_rows(std::size_t row_count) {
  rows_by_image.reserve_items(row_count);
  rows_by_vector.reserve_items(row_count);
  products.reserve_runs(get_bottom_layer().nodes.size());  // About one run per node.
}

void IndexData::prefetch_buckets(const ImageRow& row, std::uint64_t vector_hash) const {
  rows_by_image.prefetch_bucket(hash_id(row.image_id));
  products.prefetch_product(row.product_id);
  rows_by_vector.prefetch_bucket(vector_hash);
}

void IndexData::rehash_tables(std::uint64_t seed) {
  rows_by_image.rehash_items(
      [&](std::uint32_t item) { return hash_id(rows.read_field(item, kImageId), seed); });
  products.rehash_runs(seed);
  rows_by_vector.rehash_items(
      [&](std::uint32_t item) { return hash_vector(get_code(read_vector_id(rows, item)), seed); });
  merchants.rehash_keys(seed);
  categories.rehash_keys(seed);
}

void IndexData::finish_load() {
  rows.finish_load();
  removed_rows.resize(rows.size() / 64 + 1);
  for (graph::Layer& layer : graph.layers) {
    layer.linked_count = layer.nodes.size();
    layer.added_indexes.resize(layer.linked_count);
    layer.added_indexes.release_prefix(layer.linked_count);
    graph::LengthCode max_radius = 0;
    for (const graph::Node& node : layer.nodes.get_span()) {
      max_radius = std::max(max_radius, node.radius);
    }
    layer.max_radius = max_radius;
  }
  for (std::size_t index = merchant_ordinals.size(); index < merchants.get_list_count(); ++index) {
    merchant_ordinals.push_back(assign_merchant_ordinal(merchants.get_key(index)));
  }
}

std::optional<VectorId> IndexData::find_vector(const simd::Int8Vector& code) const {
  std::optional<VectorId> match;
  rows_by_vector.visit_candidates(hash_vector(code), [&](std::uint32_t row_index) {
    if (is_removed(row_index)) return true;
    const VectorId id = read_vector_id(rows, row_index);
    if (get_code(id) == code) match = id;
    return !match;
  });
  return match;
}

VectorRows IndexData::get_vector_rows(VectorId id) const {
  return std::bit_cast<VectorRows>(
      is_group(id.node_index) ? get_group(id.node_index).get_owner_word(id.member_index).load()
                              : get_bottom_layer().nodes[id.node_index].payload.load());
}

simd::Int8Vector IndexData::get_code(VectorId id) const {
  return is_group(id.node_index) ? simd::get_coarse_code(decode_member(*this, id))
                                 : get_bottom_layer().vectors[id.node_index];
}

simd::FineVector IndexData::get_fine_vector(const StoredRow& row) const {
  if (row[kHasRefinement] == 0) return decode_member(*this, get_vector_id(row));
  return simd::combine_codes(get_code(get_vector_id(row)), refinements[row[kRefinementIndex]]);
}

RowRange IndexData::find_rows(index::ReadView view) const {
  const std::uint32_t first = first_row;
  const std::uint32_t row_count = rows.size();
  const auto count_rows_up_to = [&](LogPosition position) -> std::uint32_t {
    const auto is_included = [&](std::uint32_t row_index) {
      return rows.read_field(row_index, kPosition) <= position;
    };
    if (row_count == first || !is_included(first)) return first;
    // A read position is usually among the last rows, which are cached.
    std::uint32_t suffix_size = 1;
    while (!is_included(row_count - suffix_size)) {
      suffix_size = std::min<std::uint64_t>(row_count - first, suffix_size * std::uint64_t{16});
    }
    std::uint32_t last_included = row_count - suffix_size;
    for (std::uint32_t step = std::bit_floor(suffix_size); step > 0; step /= 2) {
      if (last_included + step < row_count && is_included(last_included + step))
        last_included += step;
    }
    return last_included + 1;
  };
  const std::uint32_t begin = count_rows_up_to(view.after_position);
  return {begin, std::max(begin, count_rows_up_to(view.read_position))};
}

}  // namespace kestrel::hot
