#include "index/hot/region_lists.h"

#include <algorithm>
#include <numeric>

#include "base/bytes.h"
#include "index/graph/clustering.h"
#include "index/hot/index_data.h"
#include "index/simd/nearest_columns.h"

namespace kestrel::hot {
namespace {

constexpr std::size_t kRegionSampleCount = 32 * simd::kMaxColumnCount;
constexpr std::size_t kIterationCount = 4;
// New lists are due when the appended rows exceed this count and this fraction of the index.
constexpr std::uint32_t kMinAppendedRowCount = 16'384;
constexpr std::uint32_t kRowsPerAppendedRow = 32;
// New centroids, which cost more than the lists of a small index, are due after this fraction.
constexpr std::uint32_t kRowsPerUntrainedRow = 4;
constexpr std::size_t kRowsPerStep = 16'384;
// The lists' memory limit, about 1% of that of the index.
constexpr double kMaxBytesPerNode = 1.4;
constexpr double kMaxBytesPerRow = 0.7;

std::vector<simd::Int8Vector> train_centroids(const IndexData& data, RowRange rows) {
  std::vector<simd::Int8Vector> samples;
  for (std::size_t index = 0; index < kRegionSampleCount; ++index) {
    const std::uint32_t row_index = rows.begin + mix_bits(index) % rows.size();
    if (!data.is_removed(row_index))
      samples.push_back(
          data.get_bottom_layer().vectors[data.rows.read_field(row_index, kNodeIndex)]);
  }
  std::vector<simd::Int8Vector> centroids;
  if (samples.size() < simd::kMaxColumnCount) return centroids;
  for (const graph::Cluster& cluster : graph::split_cluster(
           samples, graph::make_full_cluster(samples.size()),
           {.leader_count = simd::kMaxColumnCount, .iteration_count = kIterationCount})) {
    if (!cluster.empty()) centroids.push_back(graph::compute_centroid(samples, cluster));
  }
  return centroids;
}

std::vector<std::uint16_t> assign_regions(const IndexData& data,
                                          std::span<const std::uint32_t> node_indexes,
                                          std::span<const simd::Int8Vector> centroids) {
  constexpr std::size_t kChunkSize = 512;
  std::vector<std::uint16_t> regions;
  std::vector<simd::NearestColumns> nearest(kChunkSize);
  while (!node_indexes.empty()) {
    const auto chunk = node_indexes.first(std::min(kChunkSize, node_indexes.size()));
    simd::find_nearest_columns(
        graph::gather_vectors(data.get_bottom_layer().vectors.get_span(), chunk), centroids,
        nearest.data());
    for (std::size_t index = 0; index < chunk.size(); ++index)
      regions.push_back(nearest[index].get_column(0));
    node_indexes = node_indexes.subspan(chunk.size());
  }
  return regions;
}

// Adds the merchant's list to `lists`, unless their memory would exceed max_memory_bytes.
void add_merchant_list(const IndexData& data, std::uint32_t merchant_index,
                       std::size_t max_memory_bytes, RegionLists& lists) {
  const std::size_t offset_bytes = (lists.centroids.size() + 1) * sizeof(std::uint32_t);
  if (lists.memory_bytes + offset_bytes > max_memory_bytes) return;
  RegionList list;
  std::vector<RegionEntry> entries;
  std::vector<std::uint32_t> node_indexes;
  data.visit_merchant_rows(merchant_index, 0, [&](std::uint32_t row_index) {
    if (row_index >= lists.end_row || data.is_removed(row_index)) return;
    ++list.row_count;
    const std::uint32_t node_index = data.rows.read_field(row_index, kNodeIndex);
    if (!entries.empty() && node_indexes.back() == node_index &&
        entries.back().get_rows().end == row_index &&
        entries.back().get_rows().size() < kMaxMemberCount) {
      ++entries.back().extra_row_count;
    } else {
      entries.push_back({.first_row = row_index, .extra_row_count = 0});
      node_indexes.push_back(node_index);
    }
  });
  const std::size_t list_bytes = offset_bytes + entries.size() * sizeof(RegionEntry);
  if (lists.memory_bytes + list_bytes > max_memory_bytes) return;
  const std::vector<std::uint16_t> regions = assign_regions(data, node_indexes, lists.centroids);
  list.offsets.resize(lists.centroids.size() + 1);
  for (const std::uint16_t region : regions) ++list.offsets[region];
  std::partial_sum(list.offsets.begin(), list.offsets.end(), list.offsets.begin());
  list.entries.resize(entries.size());
  for (std::size_t index = entries.size(); index-- > 0;)
    list.entries[--list.offsets[regions[index]]] = entries[index];
  lists.lists_by_merchant.emplace(merchant_index, std::move(list));
  lists.memory_bytes += list_bytes;
}

}  // namespace

std::shared_ptr<const RegionLists> RegionListStore::get_lists() const {
  const std::lock_guard lock(current_mutex_);
  return current_;
}

void RegionListStore::start_build(const IndexData& data) {
  next_ = std::make_shared<RegionLists>();
  const std::uint32_t first_row = data.first_row;
  // The writer may still be adding the last row to its merchant's runs.
  next_->end_row = data.rows.size() - 1;
  max_memory_bytes_ = kMaxBytesPerNode * data.get_bottom_layer().nodes.size() +
                      kMaxBytesPerRow * data.get_row_count();
  std::vector<std::pair<std::uint32_t, std::uint32_t>> merchants;  // Row counts and indexes.
  for (std::uint32_t index = 0; index < data.merchants.get_list_count(); ++index) {
    const std::uint32_t row_count = data.merchants.get_row_count(index);
    if (row_count >= RegionLists::kMinMerchantRowCount) merchants.emplace_back(row_count, index);
  }
  if (merchants.empty() || first_row >= next_->end_row ||
      max_memory_bytes_ < simd::kMaxColumnCount * sizeof(simd::Int8Vector))
    return;
  next_->centroids = get_lists()->centroids;
  if (next_->centroids.empty() ||
      next_->end_row - trained_end_row_ > data.get_row_count() / kRowsPerUntrainedRow) {
    next_->centroids = train_centroids(data, {first_row, next_->end_row});
    trained_end_row_ = next_->end_row;
  }
  next_->memory_bytes = next_->centroids.size() * sizeof(simd::Int8Vector);
  if (next_->centroids.empty()) return;
  std::ranges::sort(merchants);
  for (const auto& [row_count, index] : merchants) pending_merchants_.push_back(index);
}

bool RegionListStore::run_build_step(const IndexData& data) {
  const std::unique_lock build_lock(build_mutex_, std::try_to_lock);
  if (!build_lock.owns_lock()) return false;
  const auto guard = data.epochs.enter_read();
  if (next_ == nullptr) {
    if (data.rows.size() - get_lists()->end_row <
        std::max(kMinAppendedRowCount, data.get_row_count() / kRowsPerAppendedRow))
      return false;
    start_build(data);
  }
  for (std::size_t row_count = 0; !pending_merchants_.empty(); pending_merchants_.pop_back()) {
    if (row_count >= kRowsPerStep) return true;
    add_merchant_list(data, pending_merchants_.back(), max_memory_bytes_, *next_);
    row_count += data.merchants.get_row_count(pending_merchants_.back());
  }
  const auto previous = get_lists();  // It is destroyed outside the lock.
  const std::lock_guard lock(current_mutex_);
  current_ = std::move(next_);
  return false;
}

}  // namespace kestrel::hot
