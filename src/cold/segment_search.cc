// One search over several cold segments.
//
// The search scans the resident codes of the cells nearest to the query, which yields most of the
// result's rows as candidates before any read. Each I/O round then reads the pages of the best
// candidates, scores their rows exactly, and follows the edges of the near blocks to candidates
// outside the scanned cells. Every limit is a multiple of the search radius, the squared distance
// of the worst hit, so no setting depends on the scale of the data.
#include <cmath>
#include <deque>

#include "cold/cell_frontier.h"
#include "cold/code_scanner.h"
#include "cold/cold_segment.h"
#include "index/row_filter.h"

namespace kestrel::cold {

namespace {

using index::SearchQuery;
using index::SearchStatistics;
using index::SearchTarget;

// A page is read if a row's estimate is within this many standard deviations of the bound.
constexpr float kDeviationCount = 1.5F;
// The scan width in search radii where edges find the remaining rows, and where they cannot.
constexpr float kWalkScanWidth = 0.5F;
constexpr float kFullScanWidth = 0.85F;
// The edges of blocks within this many search radii are followed.
constexpr float kEdgeSourceRadius = 1.4F;
constexpr std::size_t kCandidatesPerHit = 4;
// Every code of a smaller segment is scanned, with a margin that makes the search effectively
// exact.
constexpr std::size_t kMaxExhaustiveRowCount = 32'768;
constexpr float kExhaustiveDeviationCount = 5;
// No other hit replaces one that is missed just above min_score, so that radius gets this factor.
constexpr float kMinScoreSlack = 1.04F;
constexpr std::size_t kCellsPerStep = 8;
// Ends a search among rows that neither their codes nor their 8-bit vectors tell apart.
constexpr std::size_t kMaxReadsPerHit = 16;
constexpr std::size_t kMinReadLimit = 256;

constexpr float kInfiniteDistance = std::numeric_limits<float>::infinity();

// Returns the squared distance between unit vectors with this cosine.
float convert_to_distance(float score) { return std::max(0.0F, 2 - 2 * score); }

// The state of one target.
struct SegmentSearch {
  SegmentSearch(const SearchQuery& query, SearchTarget& target, std::uint32_t target_index,
                CandidatePool& pool, ScanCounters& counters)
      : target(target),
        file(static_cast<const ColdSegment*>(target.index)->get_file()),
        is_exhaustive(file.resident.codes.size() <= kMaxExhaustiveRowCount),
        filter(*static_cast<const ColdSegment*>(target.index), query),
        scanner(file.resident, query.vector,
                is_exhaustive ? kExhaustiveDeviationCount : kDeviationCount * query.effort,
                target_index, filter, pool, counters) {}

  SearchTarget& target;
  const SegmentFile& file;
  const bool is_exhaustive;
  SegmentFilter filter;
  CodeScanner scanner;
  // Absent if a lookup has listed the passing rows.
  std::optional<CellFrontier> frontier;
  std::vector<std::uint32_t> edge_blocks;  // From the pages of the current round.
};

class BeamSearch {
 public:
  BeamSearch(const SearchQuery& query, std::span<SearchTarget> targets, std::size_t pool_capacity,
             index::HitCollector& hits, SearchStatistics& statistics)
      : query_(query),
        exact_query_(simd::quantize_query(query.vector)),
        centroid_query_(simd::quantize_vector(encode_half_vector(query.vector))),
        hits_(hits),
        statistics_(statistics),
        pool_(pool_capacity) {
    for (SearchTarget& target : targets) {
      if (target.status.ok())
        segments_.emplace_back(query, target, segments_.size(), pool_, counters_);
    }
  }

  // Returns false if the pool was too small to prove the result.
  bool run_search() {
    update_pool_bound();
    for (SegmentSearch& segment : segments_) start_segment(segment);
    for (bool is_first_round = true; !is_read_limit_reached(); is_first_round = false) {
      while (scan_next_cells() && check_deadline()) {
      }
      select_reads(is_first_round ? query_.limit : PageReader::kMaxBatchSize);
      if (reads_.empty() || !check_deadline()) break;
      read_round();
    }
    statistics_.distance_count += counters_.code_count;
    return is_expired_ || is_read_limit_reached() || !pool_.has_overflowed();
  }

 private:
  float get_score_bound() const { return std::max(hits_.get_score_bound(), query_.min_score); }

  void update_pool_bound() {
    const float relaxed_min_score = 1 - kMinScoreSlack * (1 - query_.min_score);
    pool_.raise_score_bound(std::max(hits_.get_score_bound(), relaxed_min_score));
  }

  bool is_read_limit_reached() const {
    return hits_.is_full() &&
           row_page_count_ >= (kMinReadLimit + kMaxReadsPerHit * query_.limit) * query_.effort;
  }

  // Returns false, and fails every target, once the deadline has passed.
  bool check_deadline() {
    if (Clock::now() < query_.deadline) return true;
    is_expired_ = true;
    for (SegmentSearch& segment : segments_) {
      segment.target.status.Update(make_error(StatusCode::kDeadlineExceeded,
                                              "cold search timed out: round_count={}",
                                              statistics_.round_count));
    }
    return false;
  }

  void start_segment(SegmentSearch& segment) {
    if (const auto plan = segment.filter.plan_query_lookup()) return list_rows(segment, *plan);
    CellFrontier& frontier = segment.frontier.emplace(segment.file.resident.tree, centroid_query_);
    nearest_group_distance_ = std::min(nearest_group_distance_, frontier.get_next_group_distance());
    if (segment.target.routing_gap > 0 && nearest_cell_distance_ < kInfiniteDistance) return;
    for (std::size_t count = 0; count < kHomeGroupCount; ++count) {
      if (frontier.get_next_group_distance() < kInfiniteDistance) frontier.open_next_group();
    }
    nearest_cell_distance_ = std::min(nearest_cell_distance_, frontier.get_next_cell_distance());
    scan_cells(segment, frontier, kHomeCellCount, kInfiniteDistance);
  }

  void list_rows(SegmentSearch& segment, const LookupPlan& plan) {
    segment.frontier.reset();
    if (plan.page_count == 0 || !check_deadline()) return;
    statistics_.page_read_count += plan.page_count;
    statistics_.round_count += divide_rounding_up(plan.page_count, PageReader::kMaxBatchSize);
    const auto entries = segment.file.get_lookup_table(plan.kind).find_entries(plan.ranges);
    segment.target.status.Update(entries.status());
    if (entries.ok()) segment.scanner.scan_rows(*entries);
  }

  // Scans the next cell, and up to max_count - 1 more within `max_distance`.
  void scan_cells(SegmentSearch& segment, CellFrontier& frontier, std::size_t max_count,
                  float max_distance) {
    cells_.clear();
    while (cells_.size() < max_count && frontier.get_next_cell_distance() <
                                            (cells_.empty() ? kInfiniteDistance : max_distance)) {
      cells_.push_back(frontier.pop_next_cell());
    }
    segment.scanner.scan_cells(cells_);
  }

  // Returns the score that the worst hit will probably have once the candidates are read.
  float predict_score_bound() {
    scores_.clear();
    for (const index::Hit& hit : hits_.get_hits()) scores_.push_back(hit.score);
    for (const Candidate& candidate : pool_.get_candidates()) scores_.push_back(candidate.estimate);
    if (scores_.size() < query_.limit) return get_score_bound();
    std::ranges::nth_element(scores_, scores_.begin() + query_.limit - 1, std::greater());
    return std::max(scores_[query_.limit - 1], get_score_bound());
  }

  // Returns the largest gap, the distance beyond the nearest centroid, of a cell worth scanning.
  float compute_scan_width() {
    const float score_bound = predict_score_bound();
    // Only the pages of passing rows are read, so the fewer rows pass, the less the edges find.
    const float passed_count = counters_.passed_block_count + 1;
    const float pass_rate = passed_count / (passed_count + counters_.rejected_block_count);
    const float edge_coverage = score_bound > query_.min_score ? std::sqrt(pass_rate) : 0;
    return std::lerp(kFullScanWidth, kWalkScanWidth, edge_coverage) * query_.effort *
           convert_to_distance(score_bound);
  }

  // Opens the nearest group or scans the nearest cells of any segment. Returns false if none is
  // within the scan width.
  bool scan_next_cells() {
    const float width = compute_scan_width();
    while (true) {
      SegmentSearch* nearest = nullptr;
      float min_gap = kInfiniteDistance;
      bool is_group = false;
      for (SegmentSearch& segment : segments_) {
        if (!segment.frontier || !segment.target.status.ok()) continue;
        const float cell_gap = segment.frontier->get_next_cell_distance() - nearest_cell_distance_;
        const float group_gap =
            segment.frontier->get_next_group_distance() - nearest_group_distance_;
        const float gap = std::min(cell_gap, group_gap);
        if (gap < min_gap && (gap <= width || segment.is_exhaustive)) {
          nearest = &segment;
          min_gap = gap;
          is_group = group_gap < cell_gap;
        }
      }
      if (nearest == nullptr) return false;
      if (!is_group) {
        scan_cells(*nearest, *nearest->frontier, kCellsPerStep, nearest_cell_distance_ + width);
        plan_by_visibility(*nearest);
        return true;
      }
      nearest->frontier->open_next_group();
    }
  }

  // Switches to lookups if the buyer sees very few rows. Finding that out evaluates every merchant,
  // so it waits until the scan has spent as much on rejected rows.
  void plan_by_visibility(const SegmentSearch& scanned) {
    if (has_planned_by_visibility_ || scanned.is_exhaustive ||
        counters_.rejected_block_count < scanned.file.resident.merchant_ids.size()) {
      return;
    }
    has_planned_by_visibility_ = true;
    for (SegmentSearch& segment : segments_) {
      if (!segment.frontier) continue;
      if (const auto plan = segment.filter.plan_visibility_lookup()) list_rows(segment, *plan);
    }
  }

  void select_reads(std::size_t max_count) {
    reads_.clear();
    read_segments_.clear();
    const float predicted_bound = predict_score_bound();
    pool_.take_candidates([&](const Candidate& candidate) {
      if (!reads_.empty() && candidate.upper_bound < predicted_bound) return false;
      if (reads_.size() == std::min(max_count, PageReader::kMaxBatchSize)) return false;
      SegmentSearch& segment = segments_[candidate.target_index];
      if (segment.target.status.ok() && segment.scanner.mark_page_requested(candidate.row_index)) {
        reads_.push_back({&segment.file.pages, get_row_page_index(candidate.row_index)});
        read_segments_.push_back(&segment);
      }
      return true;
    });
  }

  void read_round() {
    PageReader& reader = PageReader::get_thread_instance();
    reader.read_pages(reads_);
    ++statistics_.round_count;
    statistics_.page_read_count += reads_.size();
    statistics_.distance_count += reads_.size() * kRowsPerPage;
    row_page_count_ += reads_.size();
    std::array<PageScores, PageReader::kMaxBatchSize> scores;
    for (std::size_t index = 0; index < reads_.size(); ++index) {
      read_segments_[index]->target.status.Update(reads_[index].status);
      if (!reads_[index].status.ok()) continue;
      const auto& page = reader.get_page<RowPage>(index);
      simd::compute_cosines(exact_query_, &page.rows[0].vector, sizeof(StoredRow), kRowsPerPage,
                            scores[index].data());
      collect_hits(*read_segments_[index], (reads_[index].page_index - 1) * kRowsPerPage, page,
                   scores[index]);
    }
    update_pool_bound();
    const float min_source_score = 1 - kEdgeSourceRadius * (1 - predict_score_bound());
    for (std::size_t index = 0; index < reads_.size(); ++index) {
      if (!reads_[index].status.ok()) continue;
      collect_edges(*read_segments_[index], reader.get_page<RowPage>(index), scores[index],
                    min_source_score);
    }
    for (SegmentSearch& segment : segments_) {
      segment.scanner.scan_blocks(segment.edge_blocks);
      segment.edge_blocks.clear();
    }
  }

  using PageScores = std::array<float, kRowsPerPage>;

  void collect_hits(SegmentSearch& segment, std::uint32_t first_row, const RowPage& page,
                    const PageScores& scores) {
    const ResidentSections& resident = segment.file.resident;
    for (std::uint32_t slot = 0; slot < kRowsPerPage; ++slot) {
      const float score = scores[slot];
      if (score < get_score_bound()) continue;
      const std::uint32_t row = first_row + slot;
      const RowTag tag = resident.get_tag(row);
      const index::Hit hit = segment.file.make_hit(page.rows[slot], score);
      if (segment.filter.may_pass(row, tag) && passes_merchant_filters(query_, hit.merchant_id) &&
          passes_row_filters(query_, hit)) {
        hits_.add_hit(hit);
      }
      const bool continues_elsewhere =
          tag.has_older_copy && (resident.is_graph_row(row) || slot + 1 == kRowsPerPage);
      if (continues_elsewhere &&
          (score > hits_.get_score_bound() || hit.position > hits_.get_hits().back().position)) {
        segment.scanner.add_older_copies(row, score, score);
      }
    }
  }

  static void collect_edges(SegmentSearch& segment, const RowPage& page, const PageScores& scores,
                            float min_source_score) {
    if (!segment.frontier || segment.is_exhaustive) return;
    for (std::size_t block = 0; block < kBlocksPerPage; ++block) {
      const auto block_scores = std::span(scores).subspan(block * kRowsPerBlock, kRowsPerBlock);
      if (std::ranges::max(block_scores) < min_source_score) continue;
      for (const auto& edge : std::span(page.edges[block]).first(page.edge_counts[block])) {
        segment.edge_blocks.push_back(edge.get_value());
      }
    }
  }

  const SearchQuery& query_;
  const simd::Int16Query exact_query_;
  const simd::CentroidQuery centroid_query_;
  index::HitCollector& hits_;
  SearchStatistics& statistics_;
  CandidatePool pool_;
  ScanCounters counters_;
  std::deque<SegmentSearch> segments_;
  float nearest_group_distance_ = kInfiniteDistance;
  float nearest_cell_distance_ = kInfiniteDistance;
  std::size_t row_page_count_ = 0;
  bool is_expired_ = false;
  bool has_planned_by_visibility_ = false;
  // Scratch space.
  std::vector<std::uint32_t> cells_;
  std::vector<float> scores_;
  std::vector<PageRead> reads_;
  std::vector<SegmentSearch*> read_segments_;
};

}  // namespace

SearchStatistics search_segments(const SearchQuery& query, std::span<SearchTarget> targets,
                                 index::HitCollector& hits) {
  for (SearchTarget& target : targets) target.status = {};
  SearchStatistics statistics;
  // The pool overflows when most candidates yield no hit, such as the photos of one product.
  std::size_t pool_capacity = kCandidatesPerHit * query.limit + 16;
  while (!BeamSearch(query, targets, pool_capacity, hits, statistics).run_search())
    pool_capacity *= 8;
  return statistics;
}

}  // namespace kestrel::cold
