#include "index/hot/calibration.h"

#include <algorithm>
#include <cmath>

#include "base/bytes.h"
#include "base/parallel.h"
#include "index/hot/graph_search.h"
#include "index/hot/row_scanner.h"

namespace kestrel::hot {
namespace {

enum SampleKind : std::size_t { kStoredPhoto, kMeanOfPhotos, kRandomVector, kKindCount };
using Samples = std::deque<CalibrationSample>;
using SamplesByKind = std::array<Samples, kKindCount>;

constexpr std::array<float, CalibrationSample::kMarginCount> kMargins = {Calibration::kMinMargin,
                                                                         0.12F,
                                                                         0.14F,
                                                                         0.16F,
                                                                         0.18F,
                                                                         0.205F,
                                                                         0.235F,
                                                                         0.27F,
                                                                         0.31F,
                                                                         0.36F,
                                                                         0.42F};
constexpr std::array<std::uint32_t, CalibrationSample::kLayerChoiceCount> kScannedLayers = {
    graph::kLayerCount, 3, 2, 1};
// A higher margin costs too much to serve the few near queries that need it.
constexpr float kMaxNearMargin = 0.27F;
// The work of a search doubles with about this much more margin.
constexpr float kMarginPerDoubling = 0.05F;
constexpr std::uint32_t kLimit = 10;
// Leaves room for the sampling error, for queries unlike the samples and for routing.
// The mean of two photos is harder than most real queries, and a stored photo is easier. A far
// query has its hits in many partitions, each of which searches under a tighter bound than here.
constexpr std::array<double, kKindCount> kMaxMissShares = {0.018, 0.024, 0.012};
constexpr float kTieTolerance = 1e-5F;
constexpr std::size_t kSamplesPerKind = 160;
// A build this large takes twice as many near samples, because its searches have less recall to
// spare.
constexpr std::size_t kMinDoubledRowCount = 2'000'000;
// With fewer samples, the missing ones count as perfect, so one miss does not decide the margin.
constexpr std::size_t kMinSampleCount = 16;
// An exhaustive search beyond this work is reading copies of one photo, and tells nothing of the
// graph.
constexpr index::WorkUnits kMaxWork = 1'000'000;
constexpr index::WorkUnits kMaxWorkPerNode = 400;
// An online sample is due after this many linked nodes, and after these shares of the nodes.
constexpr std::uint32_t kMinNodesPerSample = 32;
constexpr std::uint32_t kSamplesPerAddedNodes = kKindCount * kSamplesPerKind;
constexpr std::uint32_t kSamplesPerAllNodes = 4096;

Vector get_row_vector(const IndexData& data, const StoredRow& row) {
  return decode_half_vector(simd::dequantize_fine_vector(data.get_fine_vector(row)));
}

CalibrationSample measure_query(const IndexData& data, index::SearchQuery query,
                                std::span<const std::uint32_t> scanned_layers) {
  const index::Scorer scorer(query.vector);
  const index::WorkUnits max_work =
      kMaxWork + kMaxWorkPerNode * data.get_bottom_layer().nodes.size();
  index::WorkBudget budget(Deadline::max(), [&](index::WorkUnits work) {
    return work > max_work ? index::make_work_limit_error(work, max_work) : Status();
  });
  index::HitCollector exact_hits(query.limit, query.group_by_product);
  query.budget = &budget;
  RowMatcher exact_matcher(data, query, scorer, exact_hits);
  scan_nodes(exact_matcher);
  if (exact_matcher.is_stopped() || !exact_hits.is_full()) return {};
  query.budget = nullptr;
  const std::vector<index::Hit>& expected = exact_hits.get_hits();

  // Without the planner, whose scan would hide the misses of a small index.
  std::size_t distance_count = 0;
  const auto search_hits = [&](const Calibration& calibration) {
    index::HitCollector hits(query.limit, query.group_by_product);
    RowMatcher matcher(data, query, scorer, hits);
    GraphSearch search(matcher, calibration);
    search.run_until(max_work);
    distance_count = search.get_visited_count();
    return hits.is_full() ? hits.get_hits() : expected;  // The planner scans after a short result.
  };
  CalibrationSample sample{.last_hit_distance = graph::convert_to_length(expected.back().score)};
  // A higher margin or a lower layer is assumed to miss no more.
  for (std::size_t choice = 0; choice < scanned_layers.size(); ++choice) {
    for (std::size_t step = 0; step < kMargins.size(); ++step) {
      if (choice > 0 && sample.miss_counts[choice - 1][step] == 0) break;
      const std::size_t found_count =
          std::ranges::count_if(search_hits({.margin = kMargins[step],
                                             .far_margin = kMargins[step],
                                             .scanned_layer = scanned_layers[choice]}),
                                [&](const index::Hit& hit) {
                                  return hit.score >= expected.back().score - kTieTolerance;
                                });
      if (choice + step == 0) sample.min_distance_count = distance_count;
      if (choice == 0) sample.sufficient_distance_count = distance_count;
      if (found_count >= expected.size()) break;
      sample.miss_counts[choice][step] = expected.size() - found_count;
    }
  }
  return sample;
}

// The kind is sample_index % kKindCount. A random vector has one choice: the current scanned layer.
// Returns nothing if it draws a removed row.
std::optional<CalibrationSample> measure_sample(const IndexData& data, RowRange rows,
                                                std::size_t sample_index) {
  const auto draw_row = [&](std::uint64_t key) {
    const std::uint32_t row_index = rows.begin + mix_bits(key) % rows.size();
    return data.is_removed(row_index) ? std::nullopt : std::optional(data.rows.read_row(row_index));
  };
  const std::optional<StoredRow> drawn_row = draw_row(2 * sample_index);
  const std::optional<StoredRow> other_row = draw_row(2 * sample_index + 1);
  if (!drawn_row || !other_row) return std::nullopt;
  const StoredRow& row = *drawn_row;
  const ProductId product_id = row[kProductId];
  const MerchantFilter visibility = MerchantFilter::make_unrestricted();
  index::SearchQuery query{.vector = get_row_vector(data, row),
                           .view = {.read_position = data.rows.read_field(rows.end - 1, kPosition)},
                           .limit = kLimit,
                           .visibility = &visibility,
                           .excluded_product_ids = {&product_id, 1}};
  if (sample_index % kKindCount == kRandomVector) {
    std::array<double, kDimension> components{};
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      components[axis] = std::popcount(mix_bits(sample_index * kDimension + axis)) - 32;
    }
    query.vector = normalize_vector(components).value_or(query.vector);
    return measure_query(data, query, std::array{data.calibration.load().scanned_layer});
  }
  if (sample_index % kKindCount == kMeanOfPhotos) {
    const Vector other = get_row_vector(data, *other_row);
    std::array<double, kDimension> sum{};
    std::ranges::transform(query.vector, other, sum.begin(), std::plus());
    query.vector = normalize_vector(sum).value_or(other);
  }
  return measure_query(data, query, kScannedLayers);
}

// Interpolates between the margins, so that sampling noise moves the result only a little. Returns
// more than the last margin, by the excess share of misses, if none suffices.
float select_margin(const SamplesByKind& samples_by_kind, SampleKind kind, std::size_t choice) {
  const Samples& samples = samples_by_kind[kind];
  const double max_miss_share = kMaxMissShares[kind];
  const double hit_count = kLimit * std::max(samples.size(), kMinSampleCount);
  double previous_share = 0;
  for (std::size_t step = 0; step < kMargins.size(); ++step) {
    double miss_share = 0;
    for (const auto& sample : samples) miss_share += sample.miss_counts[choice][step] / hit_count;
    if (miss_share <= max_miss_share) {
      if (step == 0) return kMargins[0];
      return std::lerp(kMargins[step], kMargins[step - 1],
                       (max_miss_share - miss_share) / (previous_share - miss_share));
    }
    previous_share = miss_share;
  }
  return kMargins.back() + previous_share - max_miss_share;
}

float find_distance_quantile(const Samples& samples, double quantile) {
  if (samples.empty()) return 0;
  std::vector<float> distances;
  for (const CalibrationSample& sample : samples) distances.push_back(sample.last_hit_distance);
  std::ranges::sort(distances);
  return distances[static_cast<std::size_t>(quantile * distances.size())];
}

Calibration select_calibration(const IndexData& data, const SamplesByKind& samples) {
  double graph_work = 0;
  for (const CalibrationSample& sample : samples[kStoredPhoto]) {
    graph_work +=
        1.0 * kWalkCostPerDistance * sample.min_distance_count / samples[kStoredPhoto].size();
  }
  Calibration best;
  double min_work = INFINITY;
  for (std::size_t choice = 0; choice < kScannedLayers.size(); ++choice) {
    const float margin = std::max(select_margin(samples, kStoredPhoto, choice),
                                  select_margin(samples, kMeanOfPhotos, choice));
    const std::size_t scanned_count =
        choice == 0 ? 0 : data.graph.layers[kScannedLayers[choice]].nodes.size();
    const double work = graph_work * std::exp2((margin - kMargins[0]) / kMarginPerDoubling) +
                        scanned_count * kScannedNodeCost;
    if (work >= min_work) continue;
    min_work = work;
    best = {.margin = std::min(margin, kMaxNearMargin), .scanned_layer = kScannedLayers[choice]};
  }
  for (const CalibrationSample& sample : samples[kStoredPhoto]) {
    best.distance_count += sample.sufficient_distance_count / samples[kStoredPhoto].size();
  }
  best.far_margin =
      std::clamp(select_margin(samples, kRandomVector, 0), best.margin, kMargins.back());
  best.near_distance = find_distance_quantile(samples[kStoredPhoto], 0.9);
  best.far_distance =
      std::max(best.near_distance, find_distance_quantile(samples[kRandomVector], 0.25));
  return best;
}

}  // namespace

void calibrate_index(IndexData& data, std::size_t thread_count) {
  if (data.rows.size() == 0) return;
  SamplesByKind samples;
  for (const SampleKind kind : {kStoredPhoto, kMeanOfPhotos, kRandomVector}) {
    const bool is_doubled = kind != kRandomVector && data.rows.size() >= kMinDoubledRowCount;
    samples[kind].resize(kSamplesPerKind * (is_doubled ? 2 : 1));
    run_in_parallel(thread_count, samples[kind].size(), 1, [&](std::size_t index, auto, auto) {
      samples[kind][index] = measure_sample(data, {0, data.rows.size()}, index * kKindCount + kind)
                                 .value_or(CalibrationSample());
    });
    data.calibration.store(select_calibration(data, samples));
  }
}

OnlineCalibrator::OnlineCalibrator(IndexData& data)
    : data_(data),
      initial_calibration_(data.calibration.load()),
      initial_row_count_(data.rows.size()),
      initial_node_count_(data.get_bottom_layer().linked_count),
      sampled_node_count_(initial_node_count_) {}

void OnlineCalibrator::update_calibration() {
  std::unique_lock lock(mutex_);
  const std::uint32_t linked_count = data_.get_bottom_layer().linked_count;
  const std::uint32_t node_count =
      linked_count - std::min(linked_count, data_.get_bottom_layer().removed_count.load());
  const std::uint32_t first_row = data_.first_row;
  const RowRange rows{std::max(initial_row_count_, first_row), data_.rows.size()};
  const std::uint32_t interval =
      std::max({kMinNodesPerSample,
                std::min(linked_count - initial_node_count_, node_count) / kSamplesPerAddedNodes,
                node_count / kSamplesPerAllNodes});
  if (linked_count < sampled_node_count_ + interval || rows.size() == 0) return;
  sampled_node_count_ += interval;
  const std::size_t sample_index = sample_count_++;
  lock.unlock();
  std::optional<CalibrationSample> sample = measure_sample(data_, rows, sample_index);
  if (!sample) return;
  sample->node_count = node_count;
  lock.lock();
  Samples& samples = recent_samples_[sample_index % kKindCount];
  samples.push_back(*sample);
  // A much smaller index needed less margin.
  while (samples.size() > kSamplesPerKind || samples.front().node_count < node_count / 2) {
    samples.pop_front();
  }
  Calibration selected = select_calibration(data_, recent_samples_);
  selected.margin = std::max(selected.margin, initial_calibration_.margin);
  selected.far_margin = std::max(selected.far_margin, initial_calibration_.far_margin);
  selected.scanned_layer = std::min(selected.scanned_layer, initial_calibration_.scanned_layer);
  if (rows.begin - first_row > rows.size()) {
    selected.distance_count = initial_calibration_.distance_count;
    selected.near_distance = initial_calibration_.near_distance;
    selected.far_distance = initial_calibration_.far_distance;
  }
  data_.calibration.store(selected);
}

}  // namespace kestrel::hot
