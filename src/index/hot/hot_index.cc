#include "index/hot/hot_index.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/bytes.h"
#include "index/common/row_filter.h"
#include "index/graph/clustering.h"
#include "index/hot/index_data.h"
#include "index/hot/photo_grouping.h"
#include "index/hot/snapshot_file.h"

namespace kestrel::hot {
namespace {

// Keyed by the bytes of a code.
using VectorIds = absl::flat_hash_map<std::string_view, VectorId>;

// Returns the ID of every code, after adding nodes for those that `data` does not have yet.
VectorIds add_vectors(std::span<const ImageRow> rows, std::span<const simd::Int8Vector> codes,
                      IndexData& data) {
  VectorIds vector_ids;
  std::vector<simd::Int8Vector> new_vectors;
  std::vector<ProductId> product_ids;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const std::optional<VectorId> existing = data.find_vector(codes[index]);
    if (vector_ids.emplace(view_array_bytes(codes[index]), existing.value_or(0)).second &&
        !existing) {
      new_vectors.push_back(codes[index]);
      product_ids.push_back(rows[index].product_id);
    }
  }
  const PhotoGroups groups = group_photos({new_vectors, product_ids}, data.neighbor_distance);
  for (std::size_t group = 0; group < groups.size(); ++group) {
    const std::span<const std::uint32_t> members = groups.get_members(group);
    VectorId vector_id =
        data.add_node(graph::compute_centroid(new_vectors, members), new_vectors, members);
    for (const std::uint32_t photo : members)
      vector_ids.at(view_array_bytes(new_vectors[photo])) = vector_id++;
  }
  return vector_ids;
}

void apply_change(RowChange change, std::uint64_t id, LogPosition position, IndexData& data) {
  const auto change_row = [&](std::uint32_t row_index) {
    if (change == RowChange::kDelistProduct || change == RowChange::kRelistProduct) {
      data.states.set_delisted(row_index, change == RowChange::kDelistProduct, position);
    } else if (data.rows[row_index].position < position) {
      data.states.mask_row(row_index, position);
    }
    return true;
  };
  if (change == RowChange::kMaskImage) {
    data.rows_by_image.visit_candidates(mix_bits(id), [&](std::uint32_t row_index) {
      if (data.rows[row_index].image_id != id) return true;
      // Whatever masked this copy came after the upload that masked all older ones.
      return !data.states.is_masked(row_index, position) && change_row(row_index);
    });
  } else if (change != RowChange::kMaskMerchant) {
    data.rows_by_product.visit_candidates(mix_bits(id), [&](std::uint32_t row_index) {
      return data.rows[row_index].product_id != id || change_row(row_index);
    });
  } else if (const auto merchant_index = data.merchants.find_merchant(id)) {
    data.merchants.visit_rows(*merchant_index, change_row);
  }
}

bool is_row_present(const IndexData& data, std::uint32_t row_index, index::ReadView view) {
  return index::contains_position(view, data.rows[row_index].position) &&
         !data.states.is_masked(row_index, view.read_position);
}

// The result has no vector.
ImageRow make_image_row(const IndexData& data, std::uint32_t row_index, index::ReadView view) {
  const StoredRow& row = data.rows[row_index];
  return {.image_id = row.image_id,
          .product_id = row.product_id,
          .merchant_id = data.merchants.get_merchant_id(row.merchant_index),
          .position = row.position,
          .uploaded_at_ms = row.uploaded_at_ms,
          .is_delisted = data.states.get_state(row_index, view.read_position).is_delisted};
}

}  // namespace

std::unique_ptr<HotIndex> HotIndex::create_empty() {
  return std::make_unique<HotIndex>(std::make_unique<IndexData>());
}

Result<std::unique_ptr<HotIndex>> HotIndex::load_snapshot(const Path& path) {
  auto data = std::make_unique<IndexData>();
  RETURN_IF_ERROR(read_snapshot_file(path, *data));
  return std::make_unique<HotIndex>(std::move(data));
}

HotIndex::HotIndex(std::unique_ptr<IndexData> data) : data_(std::move(data)) {}
HotIndex::~HotIndex() = default;

Status HotIndex::append_rows(std::span<const ImageRow> rows) {
  RETURN_IF_ERROR(validate_rows(rows, data_->rows.size()));
  std::vector<simd::Int8Vector> codes;
  codes.reserve(rows.size());
  for (const ImageRow& row : rows) codes.push_back(simd::quantize_vector(row.vector));
  const VectorIds vector_ids = add_vectors(rows, codes, *data_);
  for (std::size_t index = 0; index < rows.size(); ++index) {
    data_->add_row(rows[index],
                   {vector_ids.at(view_array_bytes(codes[index])), hash_vector(codes[index]),
                    simd::compute_refinement(rows[index].vector)});
  }
  return {};
}

std::size_t HotIndex::link_pending_rows(std::size_t max_row_count) {
  std::size_t linked_count = 0;
  for (; linked_count < max_row_count; ++linked_count) {
    const auto nearby_nodes = data_->linker.link_next_node();
    if (!nearby_nodes) break;
    // Concurrent callers may overwrite each other's step, which only slows the estimate.
    data_->neighbor_distance = update_neighbor_distance(data_->neighbor_distance, *nearby_nodes);
  }
  return linked_count;
}

std::size_t HotIndex::get_pending_row_count() const { return data_->linker.get_pending_count(); }

Status HotIndex::apply_changes(RowChange change, std::span<const std::uint64_t> ids,
                               LogPosition first_position) {
  for (std::size_t index = 0; index < ids.size(); ++index) {
    apply_change(change, ids[index], first_position + index, *data_);
  }
  return {};
}

void HotIndex::expire_history(LogPosition position) { data_->states.expire_history(position); }

Result<std::optional<ImageRow>> HotIndex::find_image(ImageId image_id, index::ReadView view) const {
  std::optional<ImageRow> match;
  data_->rows_by_image.visit_candidates(mix_bits(image_id), [&](std::uint32_t row_index) {
    if (data_->rows[row_index].image_id != image_id || !is_row_present(*data_, row_index, view))
      return true;
    match = make_image_row(*data_, row_index, view);
    match->vector = encode_half_vector(
        simd::dequantize_vector(data_->get_vector(data_->row_vector_ids[row_index])));
    return false;
  });
  return match;
}

std::uint64_t HotIndex::count_images(index::ReadView view) const {
  const RowRange range = data_->find_rows(view);
  return range.size() - data_->states.count_masked(range.begin, range.end, view.read_position);
}

Result<std::vector<ImageRow>> HotIndex::list_merchant_images(MerchantId merchant_id,
                                                             ImageId min_image_id,
                                                             std::size_t limit,
                                                             index::ReadView view) const {
  std::vector<std::pair<ImageId, std::uint32_t>> matches;
  if (const auto merchant_index = data_->merchants.find_merchant(merchant_id)) {
    data_->merchants.visit_rows(*merchant_index, [&](std::uint32_t row_index) {
      const ImageId image_id = data_->rows[row_index].image_id;
      if (image_id >= min_image_id && is_row_present(*data_, row_index, view))
        matches.emplace_back(image_id, row_index);
      return true;
    });
  }
  std::vector<ImageRow> rows(std::min(limit, matches.size()));
  // The matches are newest first and IDs tend to ascend, which is partial_sort's worst case.
  std::ranges::nth_element(matches, matches.begin() + rows.size());
  std::sort(matches.begin(), matches.begin() + rows.size());
  for (std::size_t rank = 0; rank < rows.size(); ++rank)
    rows[rank] = make_image_row(*data_, matches[rank].second, view);
  return rows;
}

index::IndexUsage HotIndex::get_usage() const {
  const std::uint64_t masked_row_count =
      data_->states.count_masked(index::ReadView().read_position);
  const std::uint32_t row_count = data_->rows.size();
  std::uint64_t memory_bytes = sizeof(IndexData) + data_->states.get_memory_bytes(row_count);
  data_->visit_arrays([&](const auto& array) { memory_bytes += array.get_span().size_bytes(); });
  return {
      .row_count = row_count, .masked_row_count = masked_row_count, .memory_bytes = memory_bytes};
}

}  // namespace kestrel::hot
