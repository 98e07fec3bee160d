#include "index/hot/calibration.h"

#include <algorithm>
#include <cmath>

#include "base/bytes.h"
#include "base/parallel.h"
#include "index/hot/graph_search.h"
#include "index/hot/row_scanner.h"

namespace kestrel::hot {
namespace {

struct SampleKind {
  // The weight of an unrelated photo is log-uniform in this range.
  float min_weight;
  float max_weight;
  // Leaves room for the sampling error, for queries unlike the samples and for routing.
  float max_miss_share;
};
// A mixture of two photos is harder than most real queries, and a stored photo is easier.
constexpr std::array<SampleKind, 5> kKinds = {
    {{0, 0, 0.018F}, {0.03F, 0.3F, 0.02F}, {0, 0, 0.018F}, {0.3F, 1, 0.024F}, {1, 1, 0.024F}}};

// A walk with a higher margin would cost more than a scan.
constexpr std::array<float, CalibrationSample::kMarginCount> kMargins = {
    0.06F, 0.08F, 0.1F, 0.12F, 0.14F, 0.16F, 0.18F, 0.205F, 0.235F, 0.27F};
// The work of a search grows exponentially with its margin, at a rate that this one measures.
constexpr float kProbedMargin = 0.18F;
// Work up to this costs less than the search's messages, so it is not worth saving.
constexpr double kNegligibleWork = 20'000;
constexpr double kScanWorkPerNegligibleWork = 8;
constexpr std::uint32_t kLimit = index::kCalibratedLimit;
// A result that lacks over half of its hits is useless, so its misses count this many times.
constexpr std::size_t kFailureWeight = 4;
constexpr float kTieTolerance = 1e-5F;
constexpr float kMaxClearShare = 0.8F;  // No CellCalibration::clear_match_share is higher.
constexpr std::size_t kSampleCount = 500;
// A build this large takes more samples, because its searches have less recall to spare.
constexpr std::size_t kMinLargeRowCount = 2'000'000;
constexpr std::size_t kLargeSampleCount = 1500;
constexpr std::size_t kSamplesPerScan = 18;
// A bin uses its own samples, and further ones up to this fraction of all.
constexpr std::size_t kSamplesPerWindowSample = 5;
// With fewer samples, the missing ones count as perfect, so one miss does not decide the margin.
constexpr std::size_t kMinSampleCount = 16;
// An exhaustive search beyond this work is reading copies of one photo, and tells nothing of the
// graph.
constexpr index::WorkUnits kMaxWork = 1'000'000;
constexpr index::WorkUnits kMaxWorkPerNode = 400;
// Misses come in groups of about this many, so their variance is this multiple of their number.
constexpr double kMissesPerMissingQuery = 3;
// An online sample is due after this many linked nodes, and after these shares of the nodes.
constexpr std::uint32_t kMinNodesPerSample = 32;
constexpr std::uint32_t kSamplesPerAddedNodes = kSampleCount;
constexpr std::uint32_t kSamplesPerAllNodes = 4096;
// A selection costs more than a sample of a small index, so it waits for this fraction of new ones.
constexpr std::size_t kSamplesPerNewSample = 32;

Vector get_row_vector(const IndexData& data, const StoredRow& row) {
  return decode_half_vector(simd::dequantize_fine_vector(data.get_fine_vector(row)));
}

index::WorkUnits get_max_work(const IndexData& data) {
  return kMaxWork + kMaxWorkPerNode * data.get_bottom_layer().nodes.size();
}

struct SampleQuery {
  Vector vector;
  ProductId excluded_product_id;
  LogPosition read_position;
  SampleKind kind;
};

// The state of a sample's exhaustive search. Its fields refer to each other, so it must not move.
struct ExactSearch {
  ExactSearch(const IndexData& data, const SampleQuery& sample_query)
      : sample(sample_query),
        budget(index::make_limited_budget(get_max_work(data))),
        matcher(data, query, hits) {}

  const SampleQuery sample;
  index::WorkBudget budget;
  const MerchantFilter visibility = MerchantFilter::make_unrestricted();
  const index::SearchQuery query{.vector = sample.vector,
                                 .view = {.read_position = sample.read_position},
                                 .limit = kLimit,
                                 .visibility = &visibility,
                                 .excluded_product_ids = {&sample.excluded_product_id, 1},
                                 .includes_delisted = true,
                                 .budget = &budget};
  index::HitCollector hits{query.limit, query.group_by_product};
  RowMatcher matcher;
};

CalibrationSample measure_query(const IndexData& data, ExactSearch& exact) {
  if (exact.matcher.is_stopped() || !exact.hits.is_full()) return {};
  const index::WorkUnits max_work = get_max_work(data);
  index::SearchQuery query = exact.query;
  query.budget = nullptr;
  const std::vector<index::Hit>& expected = exact.hits.get_hits();

  // Without the planner, whose scan would hide the misses of a small index.
  std::size_t distance_count = 0;
  float nearest_distance = 0;
  const auto search_hits = [&](const Calibration& calibration) {
    index::HitCollector hits(query.limit, query.group_by_product);
    RowMatcher matcher(data, query, hits);
    GraphSearch search(matcher, calibration);
    search.run_until(max_work);
    distance_count = search.get_visited_count();
    nearest_distance = search.get_nearest_distance();
    return hits.is_full() ? hits.get_hits() : expected;  // The planner scans after a short result.
  };
  CalibrationSample sample{};
  search_hits(Calibration::make_uniform(kProbedMargin));
  sample.probed_distance_count = distance_count;
  // A higher margin is assumed to miss no more.
  for (std::size_t step = 0; step < kMargins.size(); ++step) {
    const std::vector<index::Hit> hits = search_hits(Calibration::make_uniform(kMargins[step]));
    const float bound = exact.matcher.get_max_distance(hits.back().score);
    std::size_t found_count = std::ranges::count_if(hits, [&](const index::Hit& hit) {
      return hit.score >= expected.back().score - kTieTolerance;
    });
    // Without a clear match, the search for the best one finds the rows above the first hit.
    if (exact.matcher.get_max_distance(hits[0].score) > kMaxClearShare * bound) {
      found_count += std::ranges::count_if(
          expected, [&](const index::Hit& hit) { return hit.score > hits[0].score; });
    }
    if (step == 0) {
      sample.bound = bound;
      sample.nearest_distance = nearest_distance;
      sample.min_distance_count = distance_count;
    }
    sample.sufficient_distance_count = distance_count;
    if (found_count >= expected.size()) break;
    const std::size_t miss_count = expected.size() - found_count;
    sample.miss_counts[step] = miss_count * (miss_count > found_count ? kFailureWeight : 1);
  }
  return sample;
}

// Returns nothing if it draws a removed row.
std::optional<SampleQuery> draw_query(const IndexData& data, RowRange rows,
                                      std::size_t sample_index) {
  const auto draw_row = [&](std::uint64_t key) {
    const std::uint32_t row_index = rows.begin + mix_bits(key) % rows.size();
    return data.is_removed(row_index) ? std::nullopt : std::optional(data.rows.read_row(row_index));
  };
  const std::optional<StoredRow> drawn_row = draw_row(2 * sample_index);
  const std::optional<StoredRow> other_row = draw_row(2 * sample_index + 1);
  if (!drawn_row || !other_row) return std::nullopt;
  const SampleKind& kind = kKinds[sample_index % kKinds.size()];
  SampleQuery query{get_row_vector(data, *drawn_row), (*drawn_row)[kProductId],
                    data.rows.read_field(rows.end - 1, kPosition), kind};
  std::array<double, kDimension> components{};
  if (kind.min_weight > 0) {
    const double fraction = static_cast<double>(mix_bits(~sample_index)) * 0x1p-64;
    const double weight = kind.min_weight * std::pow(kind.max_weight / kind.min_weight, fraction);
    std::ranges::transform(query.vector, get_row_vector(data, *other_row), components.begin(),
                           [=](float own, float other) { return own + weight * other; });
  }
  query.vector = normalize_vector(components).value_or(query.vector);
  return query;
}

// Measures the samples from `first_index` on. Their exhaustive searches take turns on each block of
// nodes, which is then read from memory once. A sample that draws a removed row is left out.
std::vector<CalibrationSample> measure_samples(const IndexData& data, RowRange rows,
                                               std::size_t first_index, std::size_t count) {
  constexpr std::uint32_t kNodesPerBlock = 2048;
  std::deque<ExactSearch> searches;
  for (std::size_t index = first_index; index < first_index + count; ++index) {
    if (const auto query = draw_query(data, rows, index)) searches.emplace_back(data, *query);
  }
  const std::uint32_t node_count = data.get_bottom_layer().nodes.size();
  for (std::uint32_t begin = 0; begin < node_count; begin += kNodesPerBlock) {
    for (ExactSearch& search : searches) scan_nodes(search.matcher, begin, begin + kNodesPerBlock);
  }
  std::vector<CalibrationSample> samples;
  for (ExactSearch& search : searches) {
    const SampleKind& kind = search.sample.kind;
    CalibrationSample& sample = samples.emplace_back(measure_query(data, search));
    sample.max_miss_count = kLimit * kind.max_miss_share;
    sample.min_weight = kind.min_weight;
  }
  return samples;
}

// Returns the margin at which the misses exceed the target by `deviation_count` standard
// deviations. Interpolates, so that sampling noise moves the result only a little. Returns
// infinity if none suffices.
float select_margin(std::span<const CalibrationSample> samples, double deviation_count) {
  if (samples.empty()) return kMargins[0];
  double max_miss_count = 0;
  for (const CalibrationSample& sample : samples) max_miss_count += sample.max_miss_count;
  max_miss_count *= std::max(1.0 * kMinSampleCount / samples.size(), 1.0);
  max_miss_count += deviation_count * std::sqrt(kMissesPerMissingQuery * max_miss_count);
  // A few misses that remain at the highest margin must not make every search pay for it.
  double remaining_count = 0;
  for (const CalibrationSample& sample : samples) remaining_count += sample.miss_counts.back();
  if (remaining_count <= max_miss_count)
    max_miss_count = std::max(max_miss_count, remaining_count + max_miss_count / 2);
  double previous_count = 0;
  for (std::size_t step = 0; step < kMargins.size(); ++step) {
    double miss_count = 0;
    for (const CalibrationSample& sample : samples) miss_count += sample.miss_counts[step];
    if (miss_count <= max_miss_count) {
      if (step == 0) return kMargins[0];
      return std::lerp(kMargins[step], kMargins[step - 1],
                       (max_miss_count - miss_count) / (previous_count - miss_count));
    }
    previous_count = miss_count;
  }
  return INFINITY;
}

void calibrate_bin(const IndexData& data, std::span<CalibrationSample> samples,
                   double deviation_count, std::size_t bin, Calibration& calibration) {
  double graph_work = 0;
  double probed_work = 0;
  for (const CalibrationSample& sample : samples) {
    graph_work += 1.0 * kWalkCostPerDistance * sample.min_distance_count / samples.size();
    probed_work += 1.0 * kWalkCostPerDistance * sample.probed_distance_count / samples.size();
  }
  // Easy samples must not hide the misses of the means of two photos.
  const std::span means(samples.begin(), std::partition(samples.begin(), samples.end(),
                                                        [](const CalibrationSample& sample) {
                                                          return sample.min_weight == 1;
                                                        }));
  const float margin =
      std::max(select_margin(samples, deviation_count), select_margin(means, deviation_count + 2));
  const double margin_per_doubling =
      (kProbedMargin - kMargins[0]) / std::log2(std::max(probed_work / graph_work, 1.1));
  // In a small index it stays far below the work at which the planner scans instead.
  const double negligible_work =
      std::min(kNegligibleWork, 1.0 * data.get_bottom_layer().get_node_count() * kScannedNodeCost /
                                    kScanWorkPerNegligibleWork);
  // A query may be harder than the samples, so a cheap search uses the margin that costs little.
  const float cheap_margin =
      kMargins[0] + margin_per_doubling * std::log2(negligible_work / graph_work);
  calibration.margins[bin] = std::min(std::max(margin, cheap_margin), kMargins.back());
  calibration.scan_flags[bin] = std::isinf(margin) ? 1 : 0;
}

Calibration select_calibration(const IndexData& data, std::vector<CalibrationSample> samples,
                               double deviation_count) {
  Calibration calibration = Calibration::make_uniform();
  std::erase_if(samples, [](const CalibrationSample& sample) { return sample.bound == 0; });
  if (samples.empty()) return calibration;
  std::ranges::sort(samples, {}, &CalibrationSample::bound);
  const std::size_t stored_count =
      std::ranges::count(samples, 0.0F, &CalibrationSample::min_weight);
  for (std::size_t rank = 0; const CalibrationSample& sample : samples) {
    if (sample.min_weight > 0) continue;
    // Few searches end below the default margin, because GraphSearch extends a short walk.
    const double default_count =
        sample.min_distance_count *
        std::pow(1.0 * sample.probed_distance_count / std::max(sample.min_distance_count, 1U),
                 (Calibration::kDefaultMargin - kMargins[0]) / (kProbedMargin - kMargins[0]));
    calibration.distance_count +=
        std::max<std::size_t>(sample.sufficient_distance_count, default_count) / stored_count;
    if (rank++ == stored_count * 9 / 10) calibration.near_distance = sample.bound;
  }
  // A scan serves the far queries.
  std::erase_if(samples, [&](const CalibrationSample& sample) {
    return calibration.is_far(std::min(sample.bound, sample.nearest_distance));
  });
  const std::size_t window_size = samples.size() / kSamplesPerWindowSample + 1;
  for (std::size_t bin = 0; bin < Calibration::kBinCount; ++bin) {
    const auto get_offset = [=](const CalibrationSample& sample) {
      return std::abs(Calibration::convert_to_bin(sample.bound) - bin);
    };
    std::ranges::sort(samples, {}, get_offset);
    const std::size_t own_count =
        std::ranges::upper_bound(samples, 0.5F, {}, get_offset) - samples.begin();
    calibrate_bin(data, std::span(samples).first(std::max(own_count, window_size)), deviation_count,
                  bin, calibration);
  }
  return calibration;
}

}  // namespace

void calibrate_index(IndexData& data, std::size_t thread_count) {
  if (data.rows.size() == 0) return;
  std::vector<CalibrationSample> samples(data.rows.size() < kMinLargeRowCount ? kSampleCount
                                                                              : kLargeSampleCount);
  run_in_parallel(thread_count, samples.size(), kSamplesPerScan, [&](auto begin, auto end, auto) {
    std::ranges::copy(measure_samples(data, {0, data.rows.size()}, begin, end - begin),
                      &samples[begin]);
  });
  data.calibration.store(select_calibration(data, std::move(samples), 0));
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
  std::vector<CalibrationSample> samples = measure_samples(data_, rows, sample_index, 1);
  if (samples.empty()) return;
  samples[0].node_count = node_count;
  lock.lock();
  recent_samples_.push_back(samples[0]);
  // A much smaller index needed less margin.
  while (recent_samples_.size() > kSampleCount ||
         recent_samples_.front().node_count < node_count / 2) {
    recent_samples_.pop_front();
  }
  if (++new_sample_count_ * kSamplesPerNewSample < recent_samples_.size()) return;
  new_sample_count_ = 0;
  // The settings never fall below the initial ones, so sampling noise alone would raise them. While
  // those describe most rows, only a significant excess of misses does.
  const double deviation_count = 3.0 * (rows.begin - first_row) / (rows.end - first_row);
  Calibration selected =
      select_calibration(data_, {recent_samples_.begin(), recent_samples_.end()}, deviation_count);
  for (std::size_t bin = 0; bin < Calibration::kBinCount; ++bin) {
    selected.margins[bin] = std::max(selected.margins[bin], initial_calibration_.margins[bin]);
    selected.scan_flags[bin] |= initial_calibration_.scan_flags[bin];
  }
  if (rows.begin - first_row > rows.size()) {
    selected.distance_count = initial_calibration_.distance_count;
    selected.near_distance = initial_calibration_.near_distance;
  }
  data_.calibration.store(selected);
}

}  // namespace kestrel::hot
