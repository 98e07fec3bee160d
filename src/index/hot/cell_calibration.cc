#include "index/hot/cell_calibration.h"

#include "base/bytes.h"
#include "index/cells/calibration.h"
#include "index/hot/cell_scorer.h"
#include "index/hot/graph_search.h"

namespace kestrel::hot {
namespace {

constexpr std::size_t kWorkSampleCount = 32;
// A search for the best match is cheap up to this work, which is about that of its messages.
constexpr index::WorkUnits kCheapScanWork = 100'000;
constexpr std::array kCheapScales = {1.2F, 1.5F, 2.0F, INFINITY};

class HotCalibrationTarget final : public cells::CalibrationTarget {
 public:
  HotCalibrationTarget(const IndexData& data, RowRange rows, const cells::CellIndex& index)
      : data_(data),
        rows_(rows),
        read_position_(data.rows.read_field(rows.end - 1, kPosition)),
        index_(index) {}

  std::optional<cells::StoredPhoto> draw_photo(std::uint64_t random_bits) const override {
    return read_row(rows_.begin + random_bits % rows_.size());
  }

  std::optional<cells::StoredPhoto> read_photo(const index::Hit& hit) const override {
    return read_row(hit.row_index);
  }

  void search_graph(const Vector& vector, std::optional<ProductId> excluded_product_id,
                    const cells::HitRule& /*hit_rule*/, index::HitCollector& hits) const override {
    const index::SearchQuery query = make_query(vector, excluded_product_id);
    RowMatcher matcher(data_, query, hits);
    GraphSearch(matcher, data_.calibration.load()).run_until(UINT64_MAX);
  }

  void search_cells(const Vector& vector, std::optional<ProductId> excluded_product_id,
                    const cells::StopRule& rule, index::HitCollector& hits) const override {
    measure_scan(vector, excluded_product_id, rule, hits);
  }

  void find_code_factors(const Vector& vector, const cells::Ball& ball,
                         const cells::StoredPhoto& photo,
                         cells::StageFactors& factors) const override {
    const graph::Layer& layer = data_.get_bottom_layer();
    factors[cells::kNodeStage] = cells::find_code_factor(
        simd::compute_cosine(simd::quantize_query(vector), layer.vectors[photo.node]),
        get_min_member_cosine(layer.nodes[photo.node]), ball);
  }

  // Runs search_cells, and returns its work.
  index::WorkUnits measure_scan(const Vector& vector, std::optional<ProductId> excluded_product_id,
                                const cells::StopRule& rule, index::HitCollector& hits) const {
    index::WorkBudget budget;
    index::SearchQuery query = make_query(vector, excluded_product_id);
    query.budget = &budget;
    RowMatcher matcher(data_, query, hits);
    CellScorer scorer(matcher, rule);
    cells::ScanStatistics statistics;
    cells::scan_cells(index_, scorer.make_cell_query(), scorer, statistics).IgnoreError();
    scorer.finish_scan();
    return budget.get_spent_work();
  }

 private:
  // Borrows `excluded_product_id`.
  index::SearchQuery make_query(const Vector& vector,
                                const std::optional<ProductId>& excluded_product_id) const {
    index::SearchQuery query{.vector = vector,
                             .view = {.read_position = read_position_},
                             .goal = index::SearchGoal::kHits,
                             .visibility = &visibility_,
                             .includes_delisted = true};
    if (excluded_product_id) query.excluded_product_ids = {&*excluded_product_id, 1};
    return query;
  }

  std::optional<cells::StoredPhoto> read_row(std::uint32_t row_index) const {
    if (data_.is_removed(row_index) || data_.states.is_masked(row_index, read_position_))
      return std::nullopt;
    const StoredRow row = data_.rows.read_row(row_index);
    const std::uint32_t node_index = row[kNodeIndex];
    return cells::StoredPhoto{
        .vector = simd::undo_rotation(convert_to_direction(data_.get_fine_vector(row))),
        .node_vector = simd::dequantize_vector(data_.get_bottom_layer().vectors[node_index]),
        .product_id = row[kProductId],
        .node = node_index,
        .row_index = row_index};
  }

  const IndexData& data_;
  const RowRange rows_;
  const LogPosition read_position_;
  const cells::CellIndex& index_;
  const MerchantFilter visibility_ = MerchantFilter::make_unrestricted();
};

}  // namespace

void calibrate_cells(const IndexData& data, RowRange rows, std::size_t thread_count,
                     const std::stop_token& stop_token, NodeCells& cells) {
  if (rows.size() == 0) return;
  const HotCalibrationTarget target(data, rows, cells.get_index());
  cells::CalibratedRules rules = cells::calibrate_rules(
      cells.get_index(), target, {.thread_count = thread_count, .stop_token = stop_token});
  std::vector<cells::StoredPhoto> photos;
  for (std::size_t sample = 0; sample < kWorkSampleCount; ++sample) {
    if (const auto photo = target.draw_photo(mix_bits(~sample))) photos.push_back(*photo);
  }
  if (photos.empty() || stop_token.stop_requested()) return;

  const auto measure_mean_work = [&](const cells::StopRule& trial_rule) {
    index::WorkUnits work = 0;
    for (const cells::StoredPhoto& photo : photos) {
      index::HitCollector hits(trial_rule.last_hit ? index::kCalibratedLimit : 1,
                               /*group_by_product=*/true);
      work += target.measure_scan(photo.vector, photo.product_id, trial_rule, hits);
    }
    return work / photos.size();
  };
  // The probes cover only some kinds of match, so a cheap scan is widened, up to a proof.
  const cells::HitRule calibrated_rule = rules.first_hit;
  for (const float scale : kCheapScales) {
    const cells::HitRule wider_rule =
        std::isinf(scale) ? cells::kExactRule : scale_factors(calibrated_rule, scale);
    if (measure_mean_work({.first_hit = wider_rule}) > kCheapScanWork) break;
    rules.first_hit = rules.joint_first_hit = wider_rule;
  }
  const index::WorkUnits work = measure_mean_work({rules.first_hit, rules.last_hit});
  cells.calibration = {
      rules, static_cast<std::uint32_t>(std::min<index::WorkUnits>(work, UINT32_MAX)),
      std::max(kMinClearMatchShare, cells::calibrate_clear_match_share(
                                        cells.get_index(), target, rules.last_hit,
                                        {.thread_count = thread_count, .stop_token = stop_token}))};
}

}  // namespace kestrel::hot
