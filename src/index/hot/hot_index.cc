#include "index/hot/hot_index.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "base/bytes.h"
#include "index/common/row_filter.h"
#include "index/hot/calibration.h"
#include "index/hot/change_applier.h"
#include "index/hot/crowded_groups.h"
#include "index/hot/index_data.h"
#include "index/hot/photo_grouping.h"
#include "index/hot/row_evictor.h"
#include "index/hot/search_planner.h"
#include "index/hot/snapshot_file.h"

namespace kestrel::hot {
namespace {

// Keyed by the bytes of a code.
using VectorIds = absl::flat_hash_map<std::string_view, VectorId>;

// Returns the ID of every code, after adding nodes for those that `data` does not have yet.
VectorIds add_vectors(std::span<const ImageRow> rows, std::span<const simd::FineVector> vectors,
                      std::span<const simd::Int8Vector> codes, IndexData& data) {
  VectorIds vector_ids;
  std::vector<std::size_t> first_rows;
  std::vector<simd::Int8Vector> new_codes;
  std::vector<ProductId> product_ids;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const auto [entry, is_first] = vector_ids.try_emplace(view_array_bytes(codes[index]));
    if (!is_first) continue;
    if (const std::optional<VectorId> existing = data.find_vector(codes[index])) {
      entry->second = *existing;
      continue;
    }
    first_rows.push_back(index);
    new_codes.push_back(codes[index]);
    product_ids.push_back(rows[index].product_id);
  }
  const Photos photos{new_codes, product_ids};
  const PhotoGroups groups = group_photos(photos, data.neighbor_distance);
  std::vector<simd::FineVector> members;
  for (std::size_t group = 0; group < groups.size(); ++group) {
    const std::span<const std::uint32_t> photo_indexes = groups.get_members(group);
    members.clear();
    for (const std::uint32_t photo : photo_indexes) members.push_back(vectors[first_rows[photo]]);
    const std::uint32_t node_index =
        data.add_node(encode_node(compute_node_vector(photos, photo_indexes), members));
    for (std::uint32_t member = 0; member < photo_indexes.size(); ++member) {
      vector_ids.at(view_array_bytes(new_codes[photo_indexes[member]])) = {node_index, member};
    }
  }
  return vector_ids;
}

bool is_row_present(const IndexData& data, std::uint32_t row_index, index::ReadView view) {
  return index::contains_position(view, data.rows.read_field(row_index, kPosition)) &&
         !data.states.is_masked(row_index, view.read_position);
}

// The result has no vector.
ImageRow make_image_row(const IndexData& data, std::uint32_t row_index, index::ReadView view) {
  const StoredRow row = data.rows.read_row(row_index);
  return {.image_id = row[kImageId],
          .product_id = row[kProductId],
          .merchant_id = data.merchants.get_key(row[kMerchantIndex]),
          .position = row[kPosition],
          .uploaded_at_ms = decode_time(row[kUploadTime]),
          .is_delisted = data.states.get_state(row_index, view.read_position).is_delisted,
          .category_id = static_cast<CategoryId>(row[kCategoryId])};
}

// Selects the `limit` lowest image IDs >= min_image_id among the rows that `view` contains and that
// visit_rows(visit) passes to `visit`.
template <typename VisitRows>
std::vector<ImageRow> list_lowest_images(const IndexData& data, const VisitRows& visit_rows,
                                         ImageId min_image_id, std::size_t limit,
                                         index::ReadView view, index::WorkBudget* budget) {
  constexpr index::WorkUnits kListedRowCost = 30;
  std::vector<std::pair<ImageId, std::uint32_t>> matches;
  // The matches are newest first and IDs tend to ascend, which is a heap's worst case.
  const auto drop_high_matches = [&] {
    if (matches.size() <= limit) return;
    std::ranges::nth_element(matches, matches.begin() + limit);
    matches.resize(limit);
  };
  visit_rows([&](std::uint32_t row_index) {
    if (!index::charge_work(budget, kListedRowCost)) return;
    const ImageId image_id = data.rows.read_field(row_index, kImageId);
    if (image_id >= min_image_id && is_row_present(data, row_index, view))
      matches.emplace_back(image_id, row_index);
    if (matches.size() / 4 > limit) drop_high_matches();
  });
  drop_high_matches();
  std::ranges::sort(matches);
  std::vector<ImageRow> rows(matches.size());
  for (std::size_t rank = 0; rank < rows.size(); ++rank)
    rows[rank] = make_image_row(data, matches[rank].second, view);
  return rows;
}

// A walk costs about the same however few hits it finds, and a partition that routing nearly
// skipped holds a twentieth of the hits of an adjacent one. So it gets less effort, unless filters
// or a far query spread the hits over many partitions. A later page needs its full effort
// everywhere.
float compute_effort_share(const index::SearchQuery& query, const index::SearchTarget& target,
                           const index::HitCollector& hits, float near_distance) {
  constexpr float kMinEffortShare = 0.5F;
  constexpr float kMaxBoundPerNearDistance = 1.25F;
  if (!hits.is_full() || hits.get_hidden_score() > hits.get_score_bound() ||
      !query.excluded_product_ids.empty() || !query.merchant_ids.empty()) {
    return 1;
  }
  const float bound = graph::convert_to_length(hits.get_score_bound());
  const float skipping_bound = graph::convert_to_length(target.max_score);
  if (bound <= skipping_bound || bound > kMaxBoundPerNearDistance * near_distance) return 1;
  return std::lerp(1.0F, kMinEffortShare, skipping_bound / bound);
}

}  // namespace

std::unique_ptr<HotIndex> HotIndex::create_empty() {
  return std::make_unique<HotIndex>(std::make_unique<IndexData>());
}

Result<std::unique_ptr<HotIndex>> HotIndex::load_snapshot(const Path& path,
                                                          std::size_t thread_count) {
  auto data = std::make_unique<IndexData>();
  RETURN_IF_ERROR(read_snapshot_file(path, *data, thread_count));
  return std::make_unique<HotIndex>(std::move(data));
}

Result<std::unique_ptr<HotIndex>> HotIndex::read_snapshot(const ByteSource& source,
                                                          std::size_t thread_count) {
  auto data = std::make_unique<IndexData>();
  RETURN_IF_ERROR(hot::read_snapshot(source, *data, thread_count));
  return std::make_unique<HotIndex>(std::move(data));
}

HotIndex::HotIndex(std::unique_ptr<IndexData> data)
    : data_(std::move(data)),
      applier_(std::make_unique<ChangeApplier>(*data_)),
      calibrator_(std::make_unique<OnlineCalibrator>(*data_)) {}
HotIndex::~HotIndex() = default;

Status HotIndex::append_rows(std::span<const ImageRow> rows) {
  std::vector<simd::FineVector> vectors(rows.size());
  std::vector<simd::Int8Vector> codes(rows.size());
  for (std::size_t index = 0; index < rows.size(); ++index) {
    vectors[index] = simd::quantize_finely(rows[index].vector);
    codes[index] = simd::get_coarse_code(vectors[index]);
    data_->prefetch_buckets(rows[index], hash_vector(codes[index]));
  }
  const auto guard = data_->epochs.enter_read();
  const std::lock_guard append_lock(data_->append_mutex);
  std::unique_lock lock(data_->node_mutex);
  RETURN_IF_ERROR(data_->validate_capacity(rows.size(), rows.size()));
  const VectorIds vector_ids = add_vectors(rows, vectors, codes, *data_);
  lock.unlock();
  for (std::size_t index = 0; index < rows.size(); ++index) {
    data_->add_row(rows[index], vector_ids.at(view_array_bytes(codes[index])), vectors[index]);
  }
  if (const auto cells = data_->get_cells()) cells->add_rows(*data_, data_->rows.size());
  return {};
}

std::size_t HotIndex::link_pending_rows(std::size_t max_row_count) {
  std::size_t linked_count = 0;
  for (; linked_count < max_row_count; ++linked_count) {
    const auto guard = data_->epochs.enter_read();
    const std::optional<graph::LinkedNode> linked = data_->linker.link_next_node();
    if (!linked) break;
    add_aliases_for_crowded_groups(*linked, *data_);
    if (!data_->is_alias(linked->index)) {
      // Concurrent callers may overwrite each other's step, which only slows the estimate.
      data_->neighbor_distance =
          update_neighbor_distance(data_->neighbor_distance, linked->neighbors);
    }
    calibrator_->update_calibration();
  }
  return linked_count;
}

std::size_t HotIndex::get_pending_row_count() const { return data_->linker.get_pending_count(); }

bool HotIndex::evict_rows(LogPosition after_position, std::size_t thread_count,
                          const std::stop_token& stop_token) {
  const auto link_pending_nodes = [&] { link_pending_rows(get_pending_row_count()); };
  was_eviction_stopped_ =
      was_eviction_stopped_ ||
      !hot::evict_rows(*data_, after_position, link_pending_nodes, thread_count, stop_token);
  return !was_eviction_stopped_;
}

bool HotIndex::needs_cell_rebuild() const { return hot::needs_cell_rebuild(*data_); }

void HotIndex::rebuild_cells(std::size_t thread_count, const std::stop_token& stop_token) {
  hot::rebuild_cells(*data_, thread_count, stop_token);
}

std::uint64_t HotIndex::count_handed_off_rows(LogPosition after_position) const {
  const auto guard = data_->epochs.enter_read();
  const std::uint32_t begin = data_->find_rows({.after_position = after_position}).begin;
  return begin - std::min(begin, data_->first_row.load());
}

std::uint64_t HotIndex::count_deleted_rows() const {
  const std::uint64_t masked_count = data_->states.count_masked(0);
  return masked_count -
         std::min<std::uint64_t>(masked_count, data_->evicted_counts.load().masked_count);
}

Status HotIndex::apply_changes(RowChange change, std::span<const std::uint64_t> ids,
                               LogPosition first_position) {
  apply_and_match({change, ids, first_position});
  return {};
}

std::vector<HotIndex::MatchedChange> HotIndex::apply_and_match(const index::RowChangeRun& run) {
  const auto guard = data_->epochs.enter_read();
  std::vector<MatchedChange> matches;
  for (LogPosition position = run.first_position; const std::uint64_t id : run.ids) {
    if (!run.kept_ids.empty()) {
      for (const ImageId image_id :
           applier_->mask_partially(run.change, id, position, run.kept_ids)) {
        matches.push_back({RowChange::kMaskImage, image_id, position});
      }
    } else if (applier_->apply_change(run.change, id, position)) {
      matches.push_back({run.change, id, position});
    }
    ++position;
  }
  return matches;
}

void HotIndex::expire_history(LogPosition position) { data_->states.expire_history(position); }

Result<std::optional<ImageRow>> HotIndex::find_image(ImageId image_id, index::ReadView view) const {
  const auto guard = data_->epochs.enter_read();
  std::optional<ImageRow> match;
  data_->rows_by_image.visit_candidates(hash_id(image_id), [&](std::uint32_t row_index) {
    if (data_->rows.read_field(row_index, kImageId) != image_id ||
        !is_row_present(*data_, row_index, view))
      return true;
    match = make_image_row(*data_, row_index, view);
    match->vector =
        simd::dequantize_fine_vector(data_->get_fine_vector(data_->rows.read_row(row_index)));
    return false;
  });
  return match;
}

std::uint64_t HotIndex::count_images(index::ReadView view, index::WorkBudget* budget) const {
  const auto guard = data_->epochs.enter_read();
  const RowRange range = data_->find_rows(view);
  constexpr std::uint32_t kRowsPerStep = 1 << 20;
  std::uint64_t image_count = range.size();
  for (std::uint32_t begin = range.begin; begin < range.end; begin += kRowsPerStep) {
    if (!index::charge_work(budget, index::WorkBudget::kCheckpointInterval)) break;
    image_count -= data_->states.count_masked(begin, std::min(begin + kRowsPerStep, range.end),
                                              view.read_position);
  }
  return image_count;
}

Result<std::vector<ImageRow>> HotIndex::list_merchant_images(MerchantId merchant_id,
                                                             ImageId min_image_id,
                                                             std::size_t limit,
                                                             index::ReadView view,
                                                             index::WorkBudget* budget) const {
  const auto guard = data_->epochs.enter_read();
  const auto visit_rows = [&](const auto& visit) {
    if (const auto merchant_index = data_->merchants.find_list(merchant_id))
      data_->visit_merchant_rows(*merchant_index, 0, visit);
  };
  return list_lowest_images(*data_, visit_rows, min_image_id, limit, view, budget);
}

Result<std::vector<ImageRow>> HotIndex::list_product_images(ProductId product_id,
                                                            ImageId min_image_id, std::size_t limit,
                                                            index::ReadView view,
                                                            index::WorkBudget* budget) const {
  const auto guard = data_->epochs.enter_read();
  std::vector<std::uint32_t> row_indexes;
  data_->products.visit_rows(product_id, data_->first_row,
                             [&](std::uint32_t row_index) { row_indexes.push_back(row_index); });
  // A concurrent insert can repeat rows.
  std::ranges::sort(row_indexes);
  row_indexes.erase(std::unique(row_indexes.begin(), row_indexes.end()), row_indexes.end());
  const auto visit_rows = [&](const auto& visit) { std::ranges::for_each(row_indexes, visit); };
  return list_lowest_images(*data_, visit_rows, min_image_id, limit, view, budget);
}

index::IndexUsage HotIndex::get_usage() const {
  constexpr std::size_t kSlotBytes =
      sizeof(simd::Int8Vector) + sizeof(graph::EdgeList) + sizeof(graph::Node);
  const EvictedCounts evicted = data_->evicted_counts;
  index::IndexUsage usage{
      .row_count = data_->rows.size() - evicted.row_count,
      .masked_row_count =
          data_->states.count_masked(index::ReadView().read_position) - evicted.masked_count,
      .memory_bytes = sizeof(IndexData) + data_->merchant_ordinals.get_memory_bytes() +
                      data_->removed_rows.get_memory_bytes() +
                      data_->states.get_memory_bytes(data_->get_row_count()),
      .evicted_row_count = evicted.row_count,
      .reusable_bytes = data_->groups.get_reusable_bytes()};
  for (const graph::Layer& layer : data_->graph.layers) {
    usage.memory_bytes += layer.added_indexes.get_memory_bytes();
    usage.reusable_bytes += layer.released_slot_count * kSlotBytes;
  }
  if (const auto cells = data_->get_cells())
    usage.memory_bytes += cells->get_index().get_memory_bytes();
  data_->visit_arrays([&](const auto& array) { usage.memory_bytes += array.get_memory_bytes(); });
  return usage;
}

std::vector<MerchantId> HotIndex::list_merchants() const {
  std::vector<MerchantId> merchant_ids(data_->merchants.get_list_count());
  for (std::size_t index = 0; index < merchant_ids.size(); ++index) {
    merchant_ids[index] = data_->merchants.get_key(index);
  }
  return merchant_ids;
}

index::SearchStatistics search_indexes(const index::SearchQuery& query,
                                       std::span<index::SearchTarget> targets,
                                       index::HitCollector& hits) {
  index::SearchStatistics statistics;
  for (index::SearchTarget& target : targets) {
    const IndexData& data = static_cast<const HotIndex*>(target.index)->get_data();
    const auto guard = data.epochs.enter_read();
    const float effort_share =
        compute_effort_share(query, target, hits, data.calibration.load().near_distance);
    search_index(data, query, query.effort * effort_share, target, hits, statistics);
  }
  return statistics;
}

}  // namespace kestrel::hot
