#include "index/cold/search/calibration.h"

#include "base/parallel_tasks.h"
#include "index/cold/format/arrays.h"
#include "index/cold/search/cell_frontier.h"
#include "index/cold/search/scan_width.h"
#include "index/cold/search/segment_search.h"
#include "index/common/planted_matches.h"

namespace kestrel::cold {
namespace {

constexpr std::size_t kMinSampleCount = 144;
constexpr std::size_t kMaxSampleCount = 384;
constexpr std::size_t kRowsPerSample = 4096;
// The share of a complete scan's hits that each class of queries may miss.
constexpr double kMaxMissRate = 0.015;
// The third of a class with the farthest hits may miss this much more.
constexpr double kFarthestThirdFactor = 1.3;
// The minimum protects parts of the data that are too small for the sample to represent.
constexpr ScanWidths kMinWidths = {.cell_width = 5.5F, .border_width = 0.45F, .far_width = 2};
constexpr ScanWidths kMaxWidths = {.cell_width = 16,
                                   .border_width = 1.5F,
                                   .filtered_width = 16,
                                   .far_width = 16,
                                   .secondary_width = 16};
constexpr float kMinFilteredShare = 0.7F;  // Of cell_width.
// In a smaller segment, the filtered probes would list their rows instead of testing the width.
constexpr std::size_t kMinFilteredRowCount = 1'000'000;
// The filtered and the far class have a probe in only one of this many samples.
constexpr std::size_t kRareClassInterval = 3;
constexpr float kMatchWidthExponent = 0.7F;
constexpr int kBisectionCount = 5;
// A sample reads this many rows, from a range of the file that spans a few cells.
constexpr std::size_t kLocalRowCount = 8;
constexpr std::uint32_t kLocalRange = 4096;
// A query is dropped if a complete scan costs more than this per row, as it does among near ties.
constexpr index::WorkUnits kMaxWorkPerRow = 6;

// A search, and the result that it should have.
struct Probe {
  Vector vector;
  std::optional<ProductId> excluded_product_id;
  std::uint32_t limit = 10;
  float min_score = -1;
  bool is_filtered = false;
  bool is_secondary = false;  // See search_with_widths.
  std::size_t expected_count = 0;
  float best_expected_score = 0;
  float worst_expected_score = 0;
};

// The query classes that one range of rows yields.
struct Sample {
  Probe stored_row;  // With its own product excluded.
  Probe new_item;    // Distributed like the rows around it, but a copy of none.
  // The same two, as queries of another partition.
  Probe secondary_row;
  Probe secondary_item;
  Probe filtered;   // The new item, for a buyer who sees kFilteredShare of the merchants.
  Probe far_query;  // A random vector, as a query of another partition.
  // These expect one hit, just above min_score.
  Probe nearest_neighbor;
  Probe new_photo;  // Of a stored item.
};

class Calibrator {
 public:
  Calibrator(const ColdSegment& segment, std::size_t thread_count)
      : segment_(segment),
        row_count_(segment.get_file().header.graph_row_count),
        thread_count_(thread_count),
        samples_(std::clamp(row_count_ / kRowsPerSample, kMinSampleCount, kMaxSampleCount)) {}

  Result<ScanWidths> find_widths() {
    RETURN_IF_ERROR(run_parallel_tasks(thread_count_, samples_.size(),
                                       [&](std::size_t index) { return draw_sample(index); }));
    ScanWidths widths = {.cell_width = kMinWidths.cell_width,
                         .border_width = kMinWidths.border_width};
    RETURN_IF_ERROR(raise_width(&Sample::stored_row, &ScanWidths::cell_width, widths));
    RETURN_IF_ERROR(raise_width(&Sample::new_item, &ScanWidths::cell_width, widths));
    RETURN_IF_ERROR(raise_width(&Sample::new_photo, &ScanWidths::border_width, widths));
    RETURN_IF_ERROR(raise_width(&Sample::nearest_neighbor, &ScanWidths::border_width, widths));
    widths.secondary_width = widths.cell_width;
    RETURN_IF_ERROR(raise_width(&Sample::secondary_row, &ScanWidths::secondary_width, widths));
    RETURN_IF_ERROR(raise_width(&Sample::secondary_item, &ScanWidths::secondary_width, widths));
    widths.filtered_width =
        (row_count_ >= kMinFilteredRowCount ? kMinFilteredShare : 1) * widths.cell_width;
    RETURN_IF_ERROR(
        raise_width(&Sample::filtered, &ScanWidths::filtered_width, widths, widths.cell_width));
    describe_far_queries(widths);
    if (widths.far_distance > widths.near_distance) {
      widths.far_width = kMinWidths.far_width;
      RETURN_IF_ERROR(raise_width(&Sample::far_query, &ScanWidths::far_width, widths));
    }
    ASSIGN_OR_RETURN(const float match_effort, find_match_effort(widths));
    return widen_for_matches(widths, match_effort);
  }

  Result<float> find_match_effort(ScanWidths widths) const {
    std::vector<Vector> rows(index::kPlantedRowCount);
    for (std::size_t index = 0; index < rows.size(); ++index) {
      ASSIGN_OR_RETURN(const std::vector<StoredRow> local_rows, read_local_rows(~index));
      rows[index] = decode_half_vector(local_rows[0].vector);
      normalize_in_place(rows[index]);
    }
    std::vector<index::PlantedRow> planted_rows(rows.size());
    RETURN_IF_ERROR(run_parallel_tasks(thread_count_, rows.size(), [&](std::size_t index) {
      Status status;
      const auto run_search = [&](const index::SearchQuery& query, float match_effort,
                                  index::SearchTarget& target, index::HitCollector& hits) {
        target.index = &segment_;
        search_with_widths(query, widen_for_matches(widths, match_effort),
                           std::min(match_effort, 1.0F), target, hits);
        if (!index::is_work_limit_error(target.status)) status.Update(target.status);
      };
      const auto read_vector = [&](const index::Hit& hit) -> std::optional<Vector> {
        const Result<std::optional<ImageRow>> image = segment_.find_image(hit.image_id, {});
        status.Update(image.status());
        if (!image.ok() || !image->has_value()) return std::nullopt;
        return decode_half_vector((*image)->vector);
      };
      planted_rows[index] = index::plant_row(rows, index, get_allowance(), run_search, read_vector);
      return status;
    }));
    return index::select_match_effort(planted_rows);
  }

 private:
  // An effort above 1 makes up for cells whose extents overstate their distances.
  static ScanWidths widen_for_matches(ScanWidths widths, float match_effort) {
    for (float* width :
         {&widths.cell_width, &widths.secondary_width, &widths.filtered_width, &widths.far_width}) {
      *width *= std::pow(std::max(match_effort, 1.0F), kMatchWidthExponent);
    }
    return widths;
  }

  index::WorkUnits get_allowance() const { return 1'000'000 + kMaxWorkPerRow * row_count_; }

  // Leaves both distances 0 if random vectors are not clearly farther than the other queries.
  void describe_far_queries(ScanWidths& widths) const {
    const ResidentSections& resident = segment_.get_file().resident;
    std::vector<float> near_distances;
    std::vector<float> far_distances;
    std::vector<float> far_variances;
    const auto add_probe = [&](const Probe& probe, std::vector<float>& distances) {
      if (probe.expected_count == 0) return;
      const simd::CentroidQuery query(simd::quantize_vector(probe.vector));
      const CellFrontier frontier(resident.tree, query);
      distances.push_back(frontier.get_centroid_distance());
      if (&distances == &far_distances) {
        far_variances.push_back(measure_query_variance(resident, frontier, probe.vector));
      }
    };
    for (const Sample& sample : samples_) {
      add_probe(sample.stored_row, near_distances);
      add_probe(sample.new_item, near_distances);
      add_probe(sample.far_query, far_distances);
    }
    if (near_distances.empty() || 2 * kRareClassInterval * far_distances.size() < samples_.size()) {
      return;
    }
    const float near_distance = find_quantile(near_distances, 0.95);
    const float far_distance = find_quantile(far_distances, 0.2);
    if (far_distance < 1.1F * near_distance) return;
    // Queries of other partitions and noisy photos lie somewhat beyond the near probes.
    widths.near_distance = (near_distance + far_distance) / 2;
    widths.far_distance = far_distance;
    widths.far_variance = std::max(find_quantile(far_variances, 0.5), 0.01F);
  }

  Result<std::vector<StoredRow>> read_local_rows(std::uint64_t seed) const {
    const ResidentSections& resident = segment_.get_file().resident;
    const std::uint32_t first_row = mix_bits(seed) % row_count_;
    std::vector<LookupEntry> entries;
    for (seed = mix_bits(seed); entries.size() < kLocalRowCount; seed = mix_bits(seed)) {
      const std::uint32_t row = (first_row + seed % kLocalRange) % row_count_;
      if (!resident.is_padding(resident.get_tag(row))) entries.push_back({.row_index = row});
    }
    return segment_.get_file().read_rows(entries);
  }

  static void expect_one_hit(float score, Probe& probe) {
    probe.limit = probe.expected_count = 1;
    probe.worst_expected_score = probe.min_score = score - 0.05F * (1 - score) - 1e-4F;
  }

  Status draw_sample(std::size_t sample_index) {
    ASSIGN_OR_RETURN(const std::vector<StoredRow> rows, read_local_rows(sample_index));
    Vector row = decode_half_vector(rows[0].vector);
    normalize_in_place(row);
    Vector mean{};
    Vector noise{};  // Has the covariance of the rows.
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const Vector vector = decode_half_vector(rows[index].vector);
      add_scaled_vector(vector, 1.0F / kLocalRowCount, mean);
      add_scaled_vector(vector, (index % 2 == 0 ? -1 : 1) / std::sqrt(float{kLocalRowCount}),
                        noise);
    }
    Sample& sample = samples_[sample_index];
    sample.stored_row = {.vector = row, .excluded_product_id = rows[0].hit.product_id};
    RETURN_IF_ERROR(find_expected_hits(sample.stored_row));
    if (sample.stored_row.expected_count > 0) {
      sample.nearest_neighbor = sample.stored_row;
      expect_one_hit(sample.stored_row.best_expected_score, sample.nearest_neighbor);
    }
    sample.new_photo.vector = row;
    add_scaled_vector(noise, 0.5F, sample.new_photo.vector);
    if (normalize_in_place(sample.new_photo.vector) > 0) {
      expect_one_hit(compute_dot_product(row, sample.new_photo.vector), sample.new_photo);
      index::HitCollector hits(1, true);
      ASSIGN_OR_RETURN(const bool is_cheap,
                       search_within_allowance(sample.new_photo, kMinWidths, hits));
      if (!is_cheap) sample.new_photo.expected_count = 0;
    }
    sample.new_item.vector = mean;
    add_scaled_vector(noise, 0.9F, sample.new_item.vector);
    if (normalize_in_place(sample.new_item.vector) == 0) return {};
    RETURN_IF_ERROR(find_expected_hits(sample.new_item));
    sample.secondary_row = sample.stored_row;
    sample.secondary_item = sample.new_item;
    sample.secondary_row.is_secondary = sample.secondary_item.is_secondary = true;
    if (sample_index % kRareClassInterval != 0) return {};
    sample.filtered = {.vector = sample.new_item.vector, .is_filtered = true};
    RETURN_IF_ERROR(find_expected_hits(sample.filtered));
    sample.far_query = {.vector = make_random_direction(sample_index), .is_secondary = true};
    return find_expected_hits(sample.far_query);
  }

  Status search_probe(const Probe& probe, ScanWidths widths, index::WorkBudget* budget,
                      index::HitCollector& hits) const {
    index::SearchQuery query{.vector = probe.vector,
                             .limit = probe.limit,
                             .visibility = probe.is_filtered ? &filtered_visibility_ : &visibility_,
                             .min_score = probe.min_score,
                             .budget = budget};
    if (probe.excluded_product_id) query.excluded_product_ids = {&*probe.excluded_product_id, 1};
    index::SearchTarget target{&segment_, probe.is_secondary ? kUnboundedDistance : 0};
    // The widths must suffice for a query with a near match, which scans no further.
    search_with_widths(query, widths, /*match_effort=*/0, target, hits);
    return target.status;
  }

  // Returns false if the search was truncated.
  Result<bool> search_within_allowance(const Probe& probe, ScanWidths widths,
                                       index::HitCollector& hits) const {
    index::WorkBudget budget = index::make_limited_budget(get_allowance());
    const Status status = search_probe(probe, widths, &budget, hits);
    if (index::is_work_limit_error(status)) return false;
    RETURN_IF_ERROR(status);
    return true;
  }

  Status find_expected_hits(Probe& probe) const {
    index::HitCollector hits(probe.limit, true);
    ASSIGN_OR_RETURN(
        const bool is_complete,
        search_within_allowance(
            probe, {.cell_width = kExhaustiveScanWidth, .filtered_width = kExhaustiveScanWidth},
            hits));
    if (!is_complete || hits.get_hits().empty()) return {};
    probe.expected_count = hits.get_hits().size();
    probe.best_expected_score = hits.get_hits().front().score;
    probe.worst_expected_score = hits.get_hits().back().score;
    return {};
  }

  // False if no probe of the class expects a hit, because nothing is known then.
  Result<bool> reaches_target(Probe Sample::*query_class, ScanWidths widths) const {
    struct Outcome {
      float worst_score;
      std::size_t expected_count;
      std::size_t found_count;
    };
    std::vector<Outcome> outcomes(samples_.size());
    RETURN_IF_ERROR(run_parallel_tasks(thread_count_, samples_.size(), [&](std::size_t index) {
      const Probe& probe = samples_[index].*query_class;
      if (probe.expected_count == 0) return Status();
      index::HitCollector hits(probe.limit, true);
      RETURN_IF_ERROR(search_probe(probe, widths, nullptr, hits));
      outcomes[index] = {probe.worst_expected_score, probe.expected_count, 0};
      for (const index::Hit& hit : hits.get_hits()) {
        if (hit.score >= probe.worst_expected_score) ++outcomes[index].found_count;
      }
      return Status();
    }));
    std::erase_if(outcomes, [](const Outcome& outcome) { return outcome.expected_count == 0; });
    if (outcomes.empty()) return false;
    std::ranges::stable_sort(outcomes, {}, &Outcome::worst_score);
    const auto compute_miss_rate = [&](std::size_t probe_count) {
      double expected_count = 0;
      double found_count = 0;
      for (const Outcome& outcome : std::span(outcomes).first(probe_count)) {
        expected_count += outcome.expected_count;
        found_count += outcome.found_count;
      }
      return 1 - found_count / expected_count;
    };
    // Probes among near duplicates are easy, and must not hide the misses of the others.
    return compute_miss_rate(outcomes.size()) <= kMaxMissRate &&
           compute_miss_rate(divide_rounding_up(outcomes.size(), 3)) <=
               kFarthestThirdFactor * kMaxMissRate;
  }

  Status raise_width(Probe Sample::*query_class, float ScanWidths::*width, ScanWidths& widths,
                     std::optional<float> max_width = {}) const {
    ASSIGN_OR_RETURN(bool is_enough, reaches_target(query_class, widths));
    if (is_enough) return {};
    float low = widths.*width;
    float high = max_width.value_or(kMaxWidths.*width);
    for (int step = 0; step < kBisectionCount; ++step) {
      widths.*width = std::sqrt(low * high);
      ASSIGN_OR_RETURN(is_enough, reaches_target(query_class, widths));
      (is_enough ? high : low) = widths.*width;
    }
    widths.*width = high;
    return {};
  }

  const ColdSegment& segment_;
  const std::size_t row_count_;
  const std::size_t thread_count_;
  const MerchantFilter visibility_ = MerchantFilter::make_unrestricted();
  const MerchantFilter filtered_visibility_ = MerchantFilter::select_merchants([](MerchantId id) {
    return static_cast<float>(mix_bits(id) % 1000) < 1000 * kFilteredShare;
  });
  std::vector<Sample> samples_;
};

}  // namespace

Result<ScanWidths> calibrate_scan_widths(const ColdSegment& segment, std::size_t thread_count) {
  if (is_scanned_exhaustively(segment.get_file())) return kMaxWidths;
  return Calibrator(segment, thread_count).find_widths();
}

Result<float> calibrate_match_effort(const ColdSegment& segment, std::size_t thread_count) {
  const SegmentFile& file = segment.get_file();
  if (file.resident.signs.size() * index::kScannedCodeCost <= index::kCheapMatchWork) return 1;
  ASSIGN_OR_RETURN(const float match_effort,
                   Calibrator(segment, thread_count).find_match_effort(file.header.scan_widths));
  return std::min(match_effort, 1.0F);
}

}  // namespace kestrel::cold
