#include "index/hot/index_data.h"

#include <algorithm>

#include "base/bytes.h"

namespace kestrel::hot {

Status validate_rows(std::span<const ImageRow> rows, std::size_t existing_row_count) {
  if (existing_row_count + rows.size() > kMaxRowCount) {
    return make_error(StatusCode::kResourceExhausted,
                      "row_count={} exceeds the maximum of {} for a hot index",
                      existing_row_count + rows.size(), kMaxRowCount);
  }
  for (const ImageRow& row : rows) {
    const StoredRow stored{.position = row.position, .uploaded_at_ms = row.uploaded_at_ms};
    if (stored.position != row.position || stored.uploaded_at_ms != row.uploaded_at_ms) {
      return make_error(
          StatusCode::kInvalidArgument,
          "image_id={}: position={} exceeds 51 bits or uploaded_at_ms={} exceeds 50 bits",
          row.image_id, row.position, row.uploaded_at_ms);
    }
  }
  return {};
}

std::uint64_t hash_vector(const simd::Int8Vector& vector) {
  return compute_checksum(view_array_bytes(vector));
}

VectorId IndexData::add_node(const simd::Int8Vector& centroid,
                             std::span<const simd::Int8Vector> vectors,
                             std::span<const std::uint32_t> members) {
  if (members.size() == 1) return graph.layers[0].add_node(vectors[members[0]], kNoRow);
  const std::uint32_t first_member = member_vectors.size();
  for (const std::uint32_t member : members) {
    member_rows[member_vectors.size()].store(kNoRow, std::memory_order_relaxed);
    member_vectors.push_back(vectors[member]);
  }
  member_rows.resize(member_vectors.size());
  graph.layers[0].add_node(centroid, first_member, members.size());
  return kFirstMemberId + first_member;
}

void IndexData::add_row(const ImageRow& row, const RowVector& vector) {
  const std::uint32_t row_index = rows.size();
  if (row_index > 0) {
    const StoredRow& previous = rows[row_index - 1];
    KESTREL_CHECK(row.position > previous.position, "position={} previous_position={}",
                  row.position, LogPosition{previous.position});
    if (row.uploaded_at_ms < previous.uploaded_at_ms) is_time_ordered = false;
  }
  std::atomic<std::uint32_t>& newest_row = vector.id < kFirstMemberId
                                               ? graph.layers[0].nodes[vector.id].payload
                                               : member_rows[vector.id - kFirstMemberId];
  const std::uint32_t merchant_index = merchants.add_merchant(row.merchant_id);
  if (row.is_delisted != 0) states.initialize_delisted(row_index);
  row_vector_ids.push_back(vector.id);
  rows.push_back({row.image_id, row.product_id, row.position, row.uploaded_at_ms, merchant_index,
                  newest_row != kNoRow, vector.refinement});

  merchants.add_row(merchant_index, row_index);
  rows_by_image.add_item(mix_bits(row.image_id),
                         [&](std::uint32_t item) { return mix_bits(rows[item].image_id); });
  rows_by_product.add_item(mix_bits(row.product_id),
                           [&](std::uint32_t item) { return mix_bits(rows[item].product_id); });
  rows_by_vector.add_item(vector.hash, [&](std::uint32_t item) {
    return hash_vector(get_vector(row_vector_ids[item]));
  });
  newest_row.store(row_index, std::memory_order_release);  // Matches the load in get_newest_row.
}

std::optional<VectorId> IndexData::find_vector(const simd::Int8Vector& vector) const {
  std::optional<VectorId> match;
  rows_by_vector.visit_candidates(hash_vector(vector), [&](std::uint32_t row_index) {
    if (get_vector(row_vector_ids[row_index]) == vector) match = row_vector_ids[row_index];
    return !match;
  });
  return match;
}

RowRange IndexData::find_rows(index::ReadView view) const {
  const std::span<const StoredRow> all_rows = rows.get_span();
  const auto count_rows_up_to = [&](LogPosition position) -> std::uint32_t {
    const auto is_included = [=](const StoredRow& row) { return row.position <= position; };
    if (all_rows.empty() || !is_included(all_rows.front())) return 0;
    // A read position is usually among the last rows, which are cached.
    std::size_t suffix_size = 1;
    while (!is_included(all_rows[all_rows.size() - suffix_size])) {
      suffix_size = std::min(all_rows.size(), suffix_size * 16);
    }
    return std::ranges::partition_point(all_rows.last(suffix_size), is_included) - all_rows.begin();
  };
  const std::uint32_t begin = count_rows_up_to(view.after_position);
  return {begin, std::max(begin, count_rows_up_to(view.read_position))};
}

}  // namespace kestrel::hot
