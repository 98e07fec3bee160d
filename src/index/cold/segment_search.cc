// One search over several cold segments.
//
// The search scans the resident codes of the cells nearest to the query, which yields most of the
// result's rows as candidates before any read. Each I/O round then reads the pages of the best
// candidates, scores their rows exactly, and follows the edges of the near blocks to candidates
// outside the scanned cells. Every limit is a multiple of the search radius, the squared distance
// of the worst hit, so no setting depends on the scale of the data.

#include <deque>
#include <utility>

#include "index/cold/cell_frontier.h"
#include "index/cold/code_scanner.h"
#include "index/cold/cold_segment.h"
#include "index/common/row_filter.h"

namespace kestrel::cold {
namespace {

using index::SearchQuery;
using index::SearchStatistics;
using index::SearchTarget;

// A page is read if a row's estimate is within this many standard deviations of the bound.
constexpr float kDeviationCount = 1.5F;
constexpr float kExhaustiveDeviationCount = 5;
// The edges of blocks within this many search radii are followed.
constexpr float kEdgeSourceRadius = 1.25F;
// A node without the query's own partition contributes only its best hits to the merged result. It
// raises its score bound by this share of its lowest routing gap, up to a share of the distance.
constexpr float kRemoteBoundWeight = 0.15F;
constexpr float kMaxRemoteBoundShare = 0.25F;
// Cells are also scanned up to a gap of this share of the scan width, which matters when even the
// nearest centroid is farther than the hits.
constexpr float kMinGapShare = 0.7F;
constexpr std::size_t kCandidatesPerHit = 4;

// No other hit replaces one that is missed above min_score, so that search radius is multiplied by
// kMinScoreSlack and its scan is wider.
constexpr float kMinScoreSlack = 1.1F;
constexpr float kMinScoreExtraWidth = 0.6F;
constexpr std::size_t kCellsPerStep = 8;
// Ends a search among rows that neither their codes nor their stored vectors tell apart.
constexpr std::size_t kMaxReadsPerHit = 16;
constexpr std::size_t kMinReadLimit = 256;
// Ends the scan for a query that is unlike every stored vector, to which all cells are about
// equally near. An ordinary search scores under 5% of this. See journal/scale.md.
constexpr std::size_t kMinCodeLimit = 2'000'000;
constexpr std::size_t kMaxCodesPerHit = 20'000;

// Returns the squared distance between unit vectors with this cosine.
float convert_to_distance(float score) { return std::max(0.0F, 2 - 2 * score); }

// The state of one target.
struct SegmentSearch {
  SegmentSearch(const SearchQuery& query, SearchTarget& target, std::uint32_t target_index,
                CandidatePool& pool, ScanCounters& counters)
      : target(target),
        index(*static_cast<const ColdSegment*>(target.index)),
        file(index.get_file()),
        is_exhaustive(index.is_scanned_exhaustively()),
        filter(index, query),
        scanner(file.resident, query.vector,
                is_exhaustive ? kExhaustiveDeviationCount : kDeviationCount * query.effort,
                target_index, filter, pool, counters) {}

  SearchTarget& target;
  const ColdSegment& index;
  const SegmentFile& file;
  const bool is_exhaustive;
  SegmentFilter filter;
  CodeScanner scanner;
  // Absent if a lookup has listed the passing rows.
  std::optional<CellFrontier> frontier;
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
      if (!target.status.ok()) continue;
      segments_.emplace_back(query, target, segments_.size(), pool_, counters_);
    }
    if (!std::ranges::all_of(segments_, &SegmentSearch::is_exhaustive)) {
      remote_bound_offset_ = kRemoteBoundWeight * targets[0].routing_gap;
    }
  }

  // Returns false if the pool was too small, so that the search must be repeated.
  bool run_search() {
    update_pool_bound();
    for (SegmentSearch& segment : segments_) start_segment(segment);
    while (!is_read_limit_reached()) {
      while (scan_next_cells() && charge_budget()) {
      }
      if (pool_.get_candidates().empty() || !charge_budget()) break;
      // Candidates on pages already read yield no read, but may have ended the scan too early.
      select_reads(row_page_count_ == 0 ? query_.limit : PageReader::kMaxBatchSize);
      if (!reads_.empty() && charge_budget(reads_.size())) read_round();
    }
    statistics_.distance_count += counters_.code_count;
    return is_stopped_ || is_read_limit_reached() || !pool_.has_overflowed();
  }

 private:
  float get_score_bound() const { return std::max(hits_.get_score_bound(), query_.min_score); }

  float anticipate_remote_hits(float score_bound) const {
    return score_bound + std::min(remote_bound_offset_, kMaxRemoteBoundShare * (1 - score_bound));
  }

  void update_pool_bound() {
    const float relaxed_min_score = 1 - kMinScoreSlack * (1 - query_.min_score);
    pool_.raise_score_bound(
        std::max(anticipate_remote_hits(hits_.get_score_bound()), relaxed_min_score));
  }

  bool is_read_limit_reached() const {
    return hits_.is_full() &&
           row_page_count_ >= (kMinReadLimit + kMaxReadsPerHit * query_.limit) * query_.effort;
  }

  // The limit applies only while the hits and candidates can fill the result.
  bool is_code_limit_reached() const {
    return counters_.code_count >=
               (kMinCodeLimit + kMaxCodesPerHit * query_.limit) * query_.effort &&
           hits_.get_hits().size() + pool_.get_candidates().size() >= query_.limit;
  }

  // Charges the codes scanned since the last call and `page_count` reads. Returns false, and fails
  // every target, if the search must stop.
  bool charge_budget(std::size_t page_count = 0) {
    const std::size_t code_count =
        counters_.code_count - std::exchange(charged_code_count_, counters_.code_count);
    const Status status = charge_work(
        query_, code_count * index::kScannedCodeCost + page_count * index::kPageReadCost);
    if (status.ok()) return true;
    is_stopped_ = true;
    for (SegmentSearch& segment : segments_) segment.target.status.Update(status);
    return false;
  }

  void start_segment(SegmentSearch& segment) {
    if (const auto plan = segment.filter.plan_query_lookup()) return list_rows(segment, *plan);

    segment.frontier.emplace(segment.file.resident.tree, centroid_query_);
    if (segment.target.routing_gap > 0) return;

    segment.scanner.scan_cells(segment.frontier->pop_home_cells());
  }

  void list_rows(SegmentSearch& segment, const LookupPlan& plan) {
    segment.frontier.reset();
    if (plan.page_count == 0 || !charge_budget(plan.page_count)) return;
    statistics_.page_read_count += plan.page_count;
    statistics_.round_count += divide_rounding_up(plan.page_count, PageReader::kMaxBatchSize);
    const auto entries = segment.file.get_lookup_table(plan.kind).find_entries(plan.ranges);
    segment.target.status.Update(entries.status());
    if (entries.ok()) segment.scanner.scan_rows(*entries);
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

  // Scans a few cells of the segment that has the lowest gap. Returns false if no segment has a
  // cell within its scan width, or at the code limit.
  bool scan_next_cells() {
    if (is_code_limit_reached()) return false;
    const float score_bound = predict_score_bound();
    const float radius = convert_to_distance(anticipate_remote_hits(score_bound));
    const float extra_width = score_bound > query_.min_score ? 0 : kMinScoreExtraWidth;
    SegmentSearch* nearest = nullptr;
    float nearest_max_gap = 0;
    for (SegmentSearch& segment : segments_) {
      if (!segment.frontier || !segment.target.status.ok()) continue;
      const float width = query_.effort * (segment.index.get_scan_width() + extra_width) * radius;
      const float max_gap =
          segment.is_exhaustive
              ? kInfiniteDistance
              : std::max(kMinGapShare * width, segment.frontier->compute_gap(radius + width));
      const float gap = segment.frontier->get_next_gap();
      if (gap < max_gap && (nearest == nullptr || gap < nearest->frontier->get_next_gap())) {
        nearest = &segment;
        nearest_max_gap = max_gap;
      }
    }
    if (nearest == nullptr) return false;
    nearest->scanner.scan_cells(nearest->frontier->pop_cells(kCellsPerStep, nearest_max_gap));
    plan_by_visibility(*nearest);
    return true;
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
    // A candidate below the predicted bound waits, because this round will probably eliminate it.
    const float predicted_bound = predict_score_bound();
    const float min_upper_bound =
        predicted_bound > query_.min_score ? predicted_bound : kLowestScore;
    pool_.take_candidates([&](const Candidate& candidate) {
      if (!reads_.empty() && candidate.upper_bound < min_upper_bound) return false;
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
      simd::compute_cosines(exact_query_, page.vectors.data(), sizeof(simd::Int8Vector),
                            kRowsPerPage, scores[index].data());
      collect_hits(*read_segments_[index], (reads_[index].page_index - 1) * kRowsPerPage, page,
                   scores[index]);
    }
    update_pool_bound();
    const float min_source_score =
        1 - kEdgeSourceRadius * (1 - anticipate_remote_hits(predict_score_bound()));
    for (std::size_t index = 0; index < reads_.size(); ++index) {
      if (!reads_[index].status.ok()) continue;
      collect_edges(*read_segments_[index], reader.get_page<RowPage>(index), scores[index],
                    min_source_score);
    }
    for (SegmentSearch& segment : segments_) segment.scanner.scan_queued_blocks();
  }

  using PageScores = std::array<float, kRowsPerPage>;

  void collect_hits(SegmentSearch& segment, std::uint32_t first_row, const RowPage& page,
                    const PageScores& scores) {
    const ResidentSections& resident = segment.file.resident;
    const float min_unrefined_score = simd::get_min_unrefined_cosine(get_score_bound());
    for (std::uint32_t slot = 0; slot < kRowsPerPage; ++slot) {
      if (scores[slot] < min_unrefined_score) continue;
      const float score =
          simd::compute_refined_cosine(exact_query_, page.vectors[slot], page.refinements[slot]);
      if (score < get_score_bound()) continue;
      const std::uint32_t row = first_row + slot;
      const RowTag tag = resident.get_tag(row);
      const index::Hit hit = segment.file.make_hit(page, slot, score);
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
      segment.scanner.queue_blocks(segment.file.header.row_format.get_edges(page, block));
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

  float remote_bound_offset_ = 0;
  std::size_t row_page_count_ = 0;
  std::size_t charged_code_count_ = 0;
  bool is_stopped_ = false;
  bool has_planned_by_visibility_ = false;
  // Scratch space.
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
  while (!BeamSearch(query, targets, pool_capacity, hits, statistics).run_search()) {
    pool_capacity *= 8;
  }
  return statistics;
}

}  // namespace kestrel::cold
