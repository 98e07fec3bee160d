// Compares first stages for the cold index's scan, on the cells that real searches visit: the signs
// of each row, against one code for each block of 4 rows, whatever their products. The index uses
// neither, but one code for each run of similar photos. See journal/cold-nodes.md.
#include <numeric>

#include "cold/measurement.h"
#include "index/cells/cell_search.h"
#include "index/cold/format/arrays.h"
#include "index/cold/search/segment_search.h"

namespace kestrel::cold {
namespace {

constexpr std::size_t kMarginCount = 24;
constexpr float kMarginStep = 0.25F;  // In standard deviations.
constexpr double kMaxMissRate = 0.01;

// The outcomes of one first stage at each margin.
struct Stage {
  void add_row(std::size_t min_passing_margin, bool is_hit) {
    ++row_counts[min_passing_margin];
    hit_counts[min_passing_margin] += is_hit ? 1 : 0;
  }

  // Prints the share of passing rows at the narrowest margin that keeps enough hits.
  void print_result() const {
    const double hit_count = std::accumulate(hit_counts.begin(), hit_counts.end(), 0.0);
    double kept_hit_count = 0;
    double passing_count = 0;
    for (std::size_t margin = 0; kept_hit_count < (1 - kMaxMissRate) * hit_count; ++margin) {
      kept_hit_count += hit_counts[margin];
      passing_count += row_counts[margin];
    }
    fmt::print("{{\"stage\": \"{}\", \"bytes_per_row\": {}, \"passing_share\": {:.4f}}}\n", name,
               bytes_per_row,
               passing_count / std::accumulate(row_counts.begin(), row_counts.end(), 0.0));
  }

  std::string_view name;
  double bytes_per_row;
  // By the lowest margin that passes. The last element stands for none.
  std::array<double, kMarginCount + 1> row_counts{};
  std::array<double, kMarginCount + 1> hit_counts{};
};

std::size_t find_min_margin(float excess_distance, float deviation) {
  const float margin = std::ceil(excess_distance / (kMarginStep * deviation + 1e-9F));
  return static_cast<std::size_t>(std::clamp(margin, 0.0F, float{kMarginCount}));
}

class Comparison {
 public:
  explicit Comparison(const ColdSegment& segment)
      : segment_(segment),
        resident_(segment.get_file().resident),
        basis_(resident_.codebook[0].basis) {}

  Status add_query(const Vector& vector) {
    const auto visibility = MerchantFilter::make_unrestricted();
    const index::SearchQuery query{.vector = vector, .visibility = &visibility};
    index::HitCollector hits(query.limit, query.group_by_product);
    index::SearchTarget target{&segment_};
    search_segments(query, {&target, 1}, hits);
    RETURN_IF_ERROR(target.status);
    query_ = basis_.rotate_vector(vector);
    max_distance_ = 2 - 2 * hits.get_score_bound();
    for (const std::uint32_t cell_index : list_scanned_cells(hits.get_score_bound())) {
      const Cell& cell = resident_.cells[cell_index];
      std::vector<LookupEntry> entries;
      for (std::uint32_t row = cell.first_row; row < cell.first_row + cell.row_count; ++row) {
        if (!resident_.is_padding(resident_.get_tag(row))) entries.push_back({.row_index = row});
      }
      ASSIGN_OR_RETURN(const auto rows, segment_.get_file().read_rows(entries));
      for (std::size_t first = 0; first < rows.size(); first += kRowsPerBlock) {
        add_block(cell_index,
                  std::span(rows).subspan(
                      first, std::min<std::size_t>(kRowsPerBlock, rows.size() - first)),
                  hits);
      }
    }
    return {};
  }

  void print_results() const {
    for (const Stage& stage : {row_signs_, block_signs_, block_means_}) stage.print_result();
  }

 private:
  std::vector<std::uint32_t> list_scanned_cells(float score_bound) const {
    struct CellLister : cells::NodeScorer {
      using NodeScorer::NodeScorer;
      Status score_nodes(const cells::NodeBatch& /*batch*/) override { return {}; }
      bool accept_cell(std::uint32_t cell) override {
        cell_indexes.push_back(cell);
        return false;
      }

      std::vector<std::uint32_t> cell_indexes;
    };
    const cells::StopRule rule{.last_hit = segment_.get_file().header.calibration.rules.last_hit};
    CellLister lister(rule);
    lister.set_scores(score_bound, score_bound);
    cells::ScanStatistics statistics;
    cells::scan_cells(*resident_.cell_index, {.vector = convert_to_cell_basis(query_)}, lister,
                      statistics)
        .IgnoreError();
    return lister.cell_indexes;
  }

  // Returns the squared distance of `point` by its signs, and the variance of that estimate.
  std::pair<float, float> estimate_by_signs(Vector point, const Vector& centroid) const {
    Vector offset = query_;
    add_scaled_vector(centroid, -1, offset);
    add_scaled_vector(centroid, -1, point);
    const float norm = normalize_in_place(point);
    for (float& component : point) component = std::copysign(0.125F, component);
    // The accuracy of the signs of normally distributed components.
    constexpr CodeAccuracy kAccuracy{.mean_cosine = 0.8F, .orthogonal_deviation = 0.0945F};
    const float squared_offset = compute_dot_product(offset, offset);
    const float deviation = 2 * norm * kAccuracy.orthogonal_deviation *
                            std::sqrt(std::min(max_distance_, squared_offset));
    return {squared_offset +
                norm * (norm - 2 * compute_dot_product(offset, point) / kAccuracy.mean_cosine),
            deviation * deviation};
  }

  static float compute_distance(Vector left, const Vector& right) {
    add_scaled_vector(right, -1, left);
    return compute_dot_product(left, left);
  }

  void add_block(std::uint32_t cell_index, std::span<const StoredRow> rows,
                 const index::HitCollector& hits) {
    const Vector centroid = convert_from_fixed_point(resident_.centroids[cell_index]);
    std::vector<Vector> vectors;
    Vector mean{};
    for (const StoredRow& row : rows) {
      add_scaled_vector(vectors.emplace_back(basis_.rotate_vector(decode_half_vector(row.vector))),
                        1.0F / static_cast<float>(rows.size()), mean);
    }
    const float squared_radius = 1 - std::min(compute_dot_product(mean, mean), 1.0F);
    // A row's offset from the mean is taken to have 20 effective dimensions.
    const float spread_variance = 4 * squared_radius * max_distance_ / 20;
    const auto [block_distance, block_variance] = estimate_by_signs(mean, centroid);
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const bool is_hit =
          std::ranges::count(hits.get_hits(), rows[index].hit.position, &index::Hit::position) > 0;
      const auto [distance, variance] = estimate_by_signs(vectors[index], centroid);
      row_signs_.add_row(find_min_margin(distance - max_distance_, std::sqrt(variance)), is_hit);
      block_signs_.add_row(find_min_margin(block_distance + squared_radius - max_distance_,
                                           std::sqrt(block_variance + spread_variance)),
                           is_hit);
      block_means_.add_row(
          find_min_margin(compute_distance(query_, mean) + squared_radius - max_distance_,
                          std::sqrt(spread_variance)),
          is_hit);
    }
  }

  const ColdSegment& segment_;
  const ResidentSections& resident_;
  const ResidualBasis& basis_;
  Vector query_{};
  float max_distance_ = 0;
  Stage row_signs_{"signs of each row", 9};
  Stage block_signs_{"signs of each block", 2.5};
  // The exact mean bounds what a code of 2 bits per axis, a norm and a radius can reach.
  Stage block_means_{"exact mean of each block", 4.5};
};

Status compare_stages(const BenchmarkOptions& options) {
  ASSIGN_OR_RETURN(const dataset::Dataset data, dataset::make_dataset(options.dataset));
  ASSIGN_OR_RETURN(SegmentFile file, SegmentFile::open(options.index_path));
  const ColdSegment segment(std::move(file));
  Comparison comparison(segment);
  for (const Vector& query : data.queries) RETURN_IF_ERROR(comparison.add_query(query));
  comparison.print_results();
  return {};
}

}  // namespace
}  // namespace kestrel::cold

int main(int argc, char** argv) {
  kestrel::cold::BenchmarkOptions options;
  CLI::App app("Compares first scan stages on a segment that cold_benchmark has built.");
  add_benchmark_options(app, options);
  CLI11_PARSE(app, argc, argv);
  return kestrel::cold::report_status(kestrel::cold::compare_stages(options));
}
