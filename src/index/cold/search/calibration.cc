#include "index/cold/search/calibration.h"

#include <mutex>

#include "index/cells/cell_search.h"
#include "index/cold/format/arrays.h"
#include "index/cold/search/code_scanner.h"
#include "index/cold/search/segment_search.h"

namespace kestrel::cold {
namespace {

// Edges lead to many of the hits that the scan misses.
constexpr double kHitMissScale = 2;
// A probe is dropped if its search costs more than this per row, as it does among near ties.
constexpr index::WorkUnits kMaxProbeWorkPerRow = 30;
// A scan for the best match is cheap up to this work, which is about that of the page reads for the
// hits.
constexpr index::WorkUnits kCheapScanWork = 150'000;

class SegmentTarget final : public cells::CalibrationTarget {
 public:
  explicit SegmentTarget(const ColdSegment& segment)
      : segment_(segment), file_(segment.get_file()), resident_(file_.resident) {}

  std::optional<cells::StoredPhoto> draw_photo(std::uint64_t random_bits) const override {
    const std::uint32_t row = random_bits % resident_.graph_row_count;
    if (resident_.is_padding(resident_.get_tag(row))) return std::nullopt;
    std::optional<cells::StoredPhoto> photo = read_graph_row(row);
    if (photo) photo->node_vector = compute_product_mean(photo->product_id);
    return photo;
  }

  std::optional<cells::StoredPhoto> read_photo(const index::Hit& hit) const override {
    return read_graph_row(resident_.find_graph_row(hit.row_index));
  }

  void search_graph(const Vector& query, std::optional<ProductId> excluded_product_id,
                    const cells::HitRule& hit_rule, index::HitCollector& hits) const override {
    search_cells(query, excluded_product_id, {.last_hit = hit_rule}, hits);
  }

  void search_cells(const Vector& vector, std::optional<ProductId> excluded_product_id,
                    const cells::StopRule& rule, index::HitCollector& hits) const override {
    index::WorkBudget budget =
        index::make_limited_budget(kMaxProbeWorkPerRow * resident_.graph_row_count);
    index::SearchQuery query{
        .vector = vector,
        .goal = rule.last_hit ? index::SearchGoal::kHits : index::SearchGoal::kBestMatch,
        .limit = hits.get_limit(),
        .visibility = &visibility_,
        .budget = &budget};
    if (excluded_product_id) query.excluded_product_ids = {&*excluded_product_id, 1};
    index::SearchTarget target{&segment_};
    index::HitCollector found_hits = hits;
    search_with_rule(query, rule.last_hit ? *rule.last_hit : rule.first_hit.value(), target,
                     found_hits);
    if (index::is_work_limit_error(target.status)) return;
    record_status(target.status);
    hits = std::move(found_hits);
  }

  // The deviations of the estimates replace a factor of the photo stage.
  void find_code_factors(const Vector& query, const cells::Ball& ball,
                         const cells::StoredPhoto& photo,
                         cells::StageFactors& factors) const override {
    factors[cells::kNodeStage] = CodeScanner::find_node_factor(
        resident_, resident_.codebook[0].basis.rotate_vector(query), ball, photo.row_index);
  }

  Vector rotate_vector(const Vector& vector) const override {
    return convert_to_cell_basis(resident_.codebook[0].basis.rotate_vector(vector));
  }

  // Returns the work of a search for the best match, without its page reads.
  index::WorkUnits measure_scan(const Vector& vector, const cells::HitRule& rule) const {
    index::WorkBudget budget = index::make_limited_budget(10 * kCheapScanWork);
    index::SearchTarget target{&segment_};
    index::HitCollector hits(1, /*group_by_product=*/true);
    const index::SearchStatistics statistics =
        search_with_rule({.vector = vector,
                          .goal = index::SearchGoal::kBestMatch,
                          .limit = 1,
                          .visibility = &visibility_,
                          .budget = &budget},
                         rule, target, hits);
    return budget.get_spent_work() - statistics.page_read_count * index::kPageReadCost;
  }

  Status get_status() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  void record_status(const Status& status) const {
    const std::lock_guard lock(mutex_);
    status_.Update(status);
  }

  std::vector<StoredRow> read_rows(std::span<const LookupEntry> entries) const {
    Result<std::vector<StoredRow>> rows = file_.read_rows(entries);
    record_status(rows.status());
    return std::move(rows).value_or(std::vector<StoredRow>());
  }

  std::optional<cells::StoredPhoto> read_graph_row(std::uint32_t row_index) const {
    const std::vector<StoredRow> rows = read_rows(std::array{LookupEntry{.row_index = row_index}});
    if (rows.empty()) return std::nullopt;
    Vector vector = decode_half_vector(rows[0].vector);
    normalize_in_place(vector);
    return cells::StoredPhoto{
        .vector = vector,
        .node_vector = vector,
        .product_id = rows[0].hit.product_id,
        .node = resident_.nodes.count_nodes(resident_.nodes.find_rows(row_index).first_row),
        .row_index = row_index};
  }

  // Only similar photos share a node, so a node would not show how the others differ.
  Vector compute_product_mean(ProductId product_id) const {
    const KeyRange range{product_id, product_id};
    const LookupTable table = file_.get_lookup_table(kByProduct);
    std::vector<std::uint32_t> pages = table.select_pages({&range, 1});
    pages.resize(std::min<std::size_t>(pages.size(), 2));
    const Result<std::vector<LookupEntry>> entries = table.find_entries({&range, 1}, pages);
    record_status(entries.status());
    Vector mean{};
    if (!entries.ok()) return mean;
    for (const StoredRow& row : read_rows(
             std::span(*entries).first(std::min<std::size_t>(entries->size(), kRowsPerBlock))))
      add_scaled_vector(decode_half_vector(row.vector), 1, mean);
    normalize_in_place(mean);
    return mean;
  }

  const ColdSegment& segment_;
  const SegmentFile& file_;
  const ResidentSections& resident_;
  const MerchantFilter visibility_ = MerchantFilter::make_unrestricted();
  mutable std::mutex mutex_;  // Guards status_.
  mutable Status status_;
};

// The probes cover only some kinds of match. So the stages follow their true bounds, from the first
// on, as long as that is cheap.
void widen_cheap_rules(const SegmentTarget& target, cells::CalibratedRules& rules) {
  constexpr std::size_t kSampleCount = 32;
  // A query between two stored photos has no near match, even among reposts.
  std::vector<Vector> queries;
  for (std::uint64_t seed = 0; seed < kSampleCount; ++seed) {
    auto photo = target.draw_photo(mix_bits(~seed));
    const auto other_photo = target.draw_photo(mix_bits(seed + 1));
    if (!photo || !other_photo) continue;
    add_scaled_vector(other_photo->vector, 1, photo->vector);
    if (normalize_in_place(photo->vector) > 0) queries.push_back(photo->vector);
  }
  cells::HitRule rule = rules.first_hit;
  rule.near_factors[cells::kGroupStage] = rule.far_factors[cells::kGroupStage] = 1;
  for (const cells::Stage stage : {cells::kCellStage, cells::kCodeStage, cells::kNodeStage}) {
    rule.near_factors[stage] = rule.far_factors[stage] = 1;
    index::WorkUnits work = 0;
    for (const Vector& query : queries) work += target.measure_scan(query, rule);
    if (queries.empty() || work > queries.size() * kCheapScanWork) return;
    rules.first_hit = rules.joint_first_hit = rule;
  }
}

// See ScanCalibration.
float measure_min_far_distance(const cells::CellIndex& index, const SegmentTarget& target) {
  constexpr std::size_t kSampleCount = 256;
  const auto measure_distance = [&](const Vector& query) {
    return cells::measure_base_distances(index, target.rotate_vector(query))[cells::kCellStage];
  };
  std::vector<float> stored_distances;
  std::vector<float> random_distances;
  for (std::uint64_t seed = 0; seed < kSampleCount; ++seed) {
    random_distances.push_back(measure_distance(make_random_direction(seed)));
    if (const auto photo = target.draw_photo(mix_bits(~seed)))
      stored_distances.push_back(measure_distance(photo->vector));
  }
  if (stored_distances.empty()) return HUGE_VALF;
  const float near_distance = find_quantile(stored_distances, 0.95);
  const float far_distance = find_quantile(random_distances, 0.2);
  if (far_distance < 1.1F * near_distance) return HUGE_VALF;
  // Noisy photos lie somewhat beyond the stored ones.
  return std::min(std::lerp(near_distance, far_distance, 0.75F), 1.7F * near_distance);
}

}  // namespace

Result<ScanCalibration> calibrate_scan(const ColdSegment& segment, std::size_t thread_count) {
  if (is_proved_always(segment.get_file())) return ScanCalibration();
  const cells::CellIndex& index = *segment.get_file().resident.cell_index;
  const SegmentTarget target(segment);
  const cells::CalibrationOptions options{.hit_miss_scale = kHitMissScale,
                                          .thread_count = thread_count};
  cells::CalibratedRules rules = cells::calibrate_rules(index, target, options);
  widen_cheap_rules(target, rules);
  const ScanCalibration calibration{
      rules, measure_min_far_distance(index, target),
      cells::calibrate_clear_match_share(index, target, rules.last_hit, options)};
  RETURN_IF_ERROR(target.get_status());
  return calibration;
}

}  // namespace kestrel::cold
