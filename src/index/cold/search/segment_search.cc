#include "index/cold/search/segment_search.h"

#include <deque>
#include <utility>

#include "index/cold/search/calibration.h"
#include "index/cold/search/cell_frontier.h"
#include "index/cold/search/chunk_selection.h"
#include "index/cold/search/code_scanner.h"
#include "index/cold/search/scan_width.h"
#include "index/common/page_widening.h"
#include "index/common/row_filter.h"
#include "index/common/scorer.h"
#include "index/common/search_goal.h"

namespace kestrel::cold {
namespace {

using index::SearchQuery;
using index::SearchStatistics;
using index::SearchTarget;
using index::WorkUnits;

// Widens the margins of both stages to at least 5 standard deviations.
constexpr float kExhaustiveMarginFactor = 4;
// The edges of blocks within this multiple of the bound's squared distance are followed.
constexpr float kEdgeSourceRadius = 1.25F;
// The hit count for which ScanWidths::cell_width is calibrated.
constexpr float kUsualHitCount = 10;
// See CandidatePool::is_bounded_by_min_score.
constexpr float kMinScoreSlack = 1.1F;
// See compute_match_distance. journal/w5-match-on-another-background.md has the measurements.
constexpr float kMatchOffsetWeight = 0.9F;
constexpr float kOffsetPerNearestDistance = 1.5F;
constexpr float kMaxOffsetPerBestDistance = 2;
constexpr std::size_t kCellsPerStep = 16;
// A dominant merchant interrupts the scan only between steps, and all its rows are scored until
// then.
constexpr std::size_t kCappedCellsPerStep = 2;
constexpr std::size_t kSelectedCellsPerStep = 128;
constexpr std::size_t kMinShortListRowCount = 4096;
constexpr std::size_t kCellsPerShortListRow = 5;
constexpr std::size_t kListedRowsPerStep = 1024;
constexpr WorkUnits kSegmentCost = 3000;
constexpr WorkUnits kCentroidCost = 4;
// Evaluating one merchant's visibility.
constexpr WorkUnits kMerchantCost = 2;
// After this much work, the bound of a far query predicts its scan.
constexpr WorkUnits kPredictionWork = 100'000;
// The work of a scan per code, with its share of cells, candidates and reads.
constexpr WorkUnits kPredictedCodeCost = 2;

// Reads cost more than the scan, so a low effort mostly saves reads.
float get_scan_effort(const SearchQuery& query) {
  return query.effort < 1 ? std::pow(query.effort, 0.125F) : query.effort;
}

struct ScanSettings {
  ScanWidths widths;
  float match_effort;
};

// The triangle inequality for the members of nodes doubles the cost of a dense segment's scan, so
// its share of their offsets falls faster than the match effort.
float get_offset_share(float match_effort) { return match_effort * match_effort; }

MarginFactors choose_margins(const SearchQuery& query, bool is_exhaustive, float match_effort) {
  if (is_exhaustive) return {kExhaustiveMarginFactor, kExhaustiveMarginFactor, 1};
  // The cells of the hits are few, so they get the whole inequality. It serves the later hits too.
  const bool has_whole_offsets = match_effort > 0 && query.goal != index::SearchGoal::kBestMatch;
  return {get_scan_effort(query), query.effort,
          has_whole_offsets ? 1 : get_offset_share(match_effort)};
}

// The state of one target in one pass.
struct SegmentSearch {
  SegmentSearch(const SearchQuery& query, const simd::CentroidQuery& centroid_query,
                SearchTarget& target, std::uint32_t target_index,
                std::optional<ScanSettings> trial_settings, bool shares_bound, CandidatePool& pool)
      : target(target),
        pool(pool),
        index(*static_cast<const ColdSegment*>(target.index)),
        file(index.get_file()),
        is_exhaustive(query.is_exhaustive || is_scanned_exhaustively(file)),
        widths(trial_settings ? trial_settings->widths : file.header.scan_widths),
        match_effort(trial_settings ? trial_settings->match_effort : file.match_effort),
        goal(query.goal),
        match_weight(is_exhaustive ? 0 : kMatchOffsetWeight * query.effort * match_effort),
        filter(index, query),
        source(file, query, target_index, filter, pool),
        scanner(file, query, choose_margins(query, is_exhaustive, match_effort), filter, source,
                pool),
        frontier(file.resident.tree, centroid_query),
        list_plan(filter.plan_query_list()) {
    frontier.set_scan_width(
        is_exhaustive ? kExhaustiveScanWidth
                      : get_scan_effort(query) *
                            choose_scan_width(widths, file.resident, frontier, query.vector,
                                              filter.estimate_visible_share(),
                                              target.routing_gap > 0, shares_bound));
  }

  // Returns the squared distance up to which cells are scanned.
  //
  // The estimate of a cell assumes that the query is independent of its rows. That fails for a
  // photo of a stored item, whose distance can be far lower. Its row lies in one of the nearest
  // cells, or across their borders by a share of that distance. The fewer hits a search has,
  // the fewer edges lead to what the scan misses, and the wider that border is.
  float compute_scan_distance(float score_bound, float best_score) const {
    const bool is_bounded = pool.is_bounded_by_min_score();
    const float slack = is_bounded ? kMinScoreSlack : 1;
    const float distance =
        std::min(slack * convert_to_squared_distance(score_bound), kUnboundedDistance);
    const float hit_share =
        is_bounded ? 0 : static_cast<float>(pool.count_likely_hits()) / kUsualHitCount;
    const float border_width =
        std::lerp(widths.border_width, kUsualBorderWidth, std::min(hit_share, 1.0F));
    const float nearest = frontier.get_nearest_distance();
    const float border =
        nearest - target.routing_gap + border_width * std::sqrt(nearest * distance);
    return std::max({distance, border, compute_match_distance(score_bound, best_score)});
  }
  // A match on another background lies in a cell far from the nearest ones, whose estimate also
  // counts the row's offset within the cell. Returns the estimate up to which a cell may hold a row
  // above the best hit. A very near best hit is a match already, and a nearer row is its neighbor.
  float compute_match_distance(float score_bound, float best_score) const {
    const float best_distance = convert_to_squared_distance(std::max(best_score, -1.0F));
    const float distance = std::min(best_distance, convert_to_squared_distance(score_bound));
    const float offset = std::clamp(kOffsetPerNearestDistance * frontier.get_nearest_distance(),
                                    distance, kMaxOffsetPerBestDistance * best_distance);
    // A product whose photos differ in the query's direction has rows beyond its cell's estimate.
    const float product_distance =
        extend_distance(distance, get_offset_share(match_effort) * scanner.get_max_scored_offset());
    return std::min(std::max(distance + match_weight * offset, product_distance),
                    kUnboundedDistance);
  }
  float predict_scan_distance() const {
    return compute_scan_distance(pool.predict_score_bound(),
                                 seeks_match ? pool.predict_best_score() : 1);
  }
  // Cells beyond this distance can be discarded for the rest of the pass.
  float compute_max_scan_distance() const {
    return compute_scan_distance(pool.get_admission_bound(),
                                 goal == index::SearchGoal::kHits ? 1 : kLowestScore);
  }
  // See SearchTarget. Requires that the pass has ended.
  float find_sufficient_best_score() const {
    if (is_listed || is_exhaustive) return kLowestScore;
    const float score_bound = pool.predict_score_bound();
    const float scan_distance = predict_scan_distance();
    return index::find_sufficient_best_score([&](float best_score) {
      return compute_match_distance(score_bound, best_score) <= scan_distance;
    });
  }

  // Scoring this many rows costs less than ranking the many cells that their distant hits admit.
  std::size_t get_short_list_row_count() const {
    return std::max(kMinShortListRowCount, file.resident.cells.size() / kCellsPerShortListRow);
  }

  // True if the query names merchants whose lists are resident, but too long to score whole.
  bool should_select_chunks() const {
    return !is_exhaustive && !has_planned_by_visibility && list_plan &&
           list_plan->kind == kByMerchant && list_plan->ranges.empty() &&
           list_plan->row_count > get_short_list_row_count();
  }

  WorkUnits get_work() const {
    return kSegmentCost + scanner.get_work() + (chunks ? chunks->get_work() : 0) +
           frontier.get_scored_centroid_count() * kCentroidCost;
  }

  SearchTarget& target;
  const CandidatePool& pool;
  const ColdSegment& index;
  const SegmentFile& file;
  const bool is_exhaustive;
  const ScanWidths widths;
  const float match_effort;
  const index::SearchGoal goal;
  const float match_weight;
  const SegmentFilter filter;
  CandidateSource source;
  CodeScanner scanner;
  CellFrontier frontier;
  std::optional<ListPlan> list_plan;
  std::optional<ChunkSelection> chunks;
  bool has_planned_by_visibility = false;
  bool seeks_match = false;  // The scan extends to compute_match_distance.
  bool is_listed = false;    // Every passing row has been scored, so cells and edges add nothing.
};

class Search {
 public:
  Search(const SearchQuery& query, std::span<SearchTarget> targets, index::HitCollector& hits,
         std::optional<ScanSettings> trial_settings)
      : query_(query),
        targets_(targets),
        trial_settings_(trial_settings),
        scorer_(query.vector),
        centroid_query_(simd::quantize_vector(encode_half_vector(query.vector))),
        hits_(hits),
        pool_(query, hits) {}

  SearchStatistics run_passes() {
    for (SearchTarget& target : targets_) target.status = {};
    do {
      run_pass();
      for (const SegmentSearch& segment : segments_) {
        statistics_.distance_count += segment.scanner.get_code_count();
      }
    } while (!is_stopped_ && pool_.restart_if_bound_was_missed());
    for (const SegmentSearch& segment : segments_)
      segment.target.sufficient_best_score = segment.find_sufficient_best_score();
    return statistics_;
  }

 private:
  struct PageScores {
    std::array<float, kMaxRowsPerPage> cosines;  // kLowestScore if a row's edges must be ignored.
  };

  struct ReadRow {
    float cosine;
    std::uint16_t read_index;
    std::uint16_t slot;
  };

  void run_pass() {
    segments_.clear();
    charged_work_ = 0;
    for (SearchTarget& target : targets_) {
      if (!charge_budget()) return;
      if (!target.status.ok()) continue;
      start_segment(segments_.emplace_back(query_, centroid_query_, target, segments_.size(),
                                           trial_settings_, shares_bound_, pool_));
    }
    while (true) {
      while (charge_budget() && !pool_.needs_early_read() && scan_next_cells()) {
        if (!has_declared_work_ && charged_work_ >= kPredictionWork) declare_far_work();
      }
      if (is_stopped_) return;
      for (SegmentSearch& segment : segments_) segment.scanner.flush_nodes();
      const bool has_finished_scan = !pool_.needs_early_read();
      const std::vector<Candidate> candidates = pool_.take_candidates(PageReader::kMaxBatchSize);
      if (!candidates.empty() || !has_finished_scan) {
        read_round(candidates);
      } else if (!start_match_scan()) {
        return;
      }
    }
  }

  // It comes last, so that a search that its budget stops there already has its other hits. Returns
  // false if it had started before.
  bool start_match_scan() {
    if (query_.goal == index::SearchGoal::kHits) return false;
    bool is_new = false;
    for (SegmentSearch& segment : segments_) {
      is_new |= !std::exchange(segment.seeks_match, true);
      if (!segment.is_exhaustive)
        segment.scanner.set_best_hit_offset_share(get_offset_share(segment.match_effort));
    }
    return is_new;
  }

  // Charges the scans since the last call, and `extra_work`. Returns false, and fails every target,
  // if the search must stop.
  bool charge_budget(WorkUnits extra_work = 0) {
    if (is_stopped_) return false;
    WorkUnits work = 0;
    for (const SegmentSearch& segment : segments_) work += segment.get_work();
    const Status status =
        charge_work(query_, work - std::exchange(charged_work_, work) + extra_work);
    if (status.ok()) return true;
    is_stopped_ = true;
    for (SearchTarget& target : targets_) target.status.Update(status);
    return false;
  }

  // Filters only move the bound, so they never make a query far. A list ends the scan early.
  void declare_far_work() {
    has_declared_work_ = true;
    if (query_.is_exhaustive) return;
    for (SegmentSearch& segment : segments_) {
      if (segment.target.routing_gap > 0 || segment.list_plan || segment.is_listed ||
          !is_far_query(segment.widths, segment.frontier)) {
        continue;
      }
      const float share = segment.frontier.estimate_cell_share(segment.predict_scan_distance());
      declare_work(query_, share * segment.file.resident.signs.size() * kPredictedCodeCost);
    }
  }

  void start_segment(SegmentSearch& segment) {
    if (segment.target.routing_gap <= 0 && segment.should_select_chunks()) {
      scan_selected_rows(segment, segment.frontier.pop_nearest_cells(), /*are_nearest_cells=*/true);
    } else if (segment.target.routing_gap <= 0) {
      if (should_list_rows(segment)) return list_rows(segment);
      segment.scanner.queue_cells(segment.frontier.pop_nearest_cells(), /*are_nearest_cells=*/true);
      segment.scanner.scan_queued_cells();
      segment.scanner.drain_pipeline();
    }
    segment.frontier.queue_clusters(segment.compute_max_scan_distance());
  }

  // A scan ends early if the passing rows are near the query, as those of its own category are. So
  // a long list is used only if the scan rejects nearly all rows, or has cost half as much already.
  static bool should_list_rows(SegmentSearch& segment) {
    const WorkUnits work = segment.scanner.get_work();
    if (!segment.has_planned_by_visibility && segment.scanner.is_filter_selective() &&
        work > 4 * kMerchantCost * segment.file.resident.merchant_ids.size()) {
      segment.has_planned_by_visibility = true;
      std::optional<ListPlan> plan = segment.filter.plan_visibility_list();
      if (plan &&
          (!segment.list_plan || plan->estimate_cost() < segment.list_plan->estimate_cost())) {
        segment.list_plan = std::move(plan);
      }
    }
    if (!segment.list_plan) return false;
    const std::size_t row_count = segment.list_plan->row_count;
    return row_count <= segment.get_short_list_row_count() ||
           2 * work >= segment.list_plan->estimate_cost() ||
           (segment.scanner.is_filter_highly_selective() &&
            row_count <= get_max_listed_row_count(segment.file.get_row_count()));
  }

  void list_rows(SegmentSearch& segment) {
    const ListPlan& plan = segment.list_plan.value();
    segment.is_listed = true;
    hits_.assume_hidden_neighbors();
    segment.scanner.flush_nodes();
    if (!charge_budget(plan.page_count * index::kPageReadCost)) return;
    statistics_.page_read_count += plan.page_count;
    statistics_.round_count += divide_rounding_up(plan.page_count, PageReader::kMaxBatchSize);
    const auto rows = segment.filter.list_rows(plan);
    segment.target.status.Update(rows.status());
    if (!rows.ok()) return;
    if (plan.kind == kByTime) segment.source.set_time_exact();
    scan_rows(segment, *rows);
  }

  void scan_selected_rows(SegmentSearch& segment, std::span<const std::uint32_t> cell_indexes,
                          bool are_nearest_cells = false) {
    if (!segment.chunks) {
      hits_.assume_hidden_neighbors();
      segment.chunks.emplace(segment.file, segment.filter,
                             segment.list_plan.value().merchant_indexes);
      scan_rows(segment, segment.chunks->list_copy_rows());
    }
    // A cell that one selected merchant fills is scanned, because listed rows skip the first stage.
    std::vector<std::uint32_t> filled_cells;
    std::vector<std::uint32_t> other_cells;
    for (const std::uint32_t cell_index : cell_indexes) {
      const std::uint32_t owner = segment.file.resident.cells[cell_index].sole_merchant_index;
      const bool is_filled = owner != kMixedMerchants && segment.filter.is_visible(owner);
      (is_filled && !are_nearest_cells ? filled_cells : other_cells).push_back(cell_index);
    }
    scan_rows(segment, segment.chunks->list_cell_rows(other_cells));
    segment.scanner.queue_cells(filled_cells, /*are_nearest_cells=*/false);
  }

  void scan_rows(SegmentSearch& segment, std::span<const std::uint32_t> rows) {
    for (std::span remaining = rows; !remaining.empty();) {
      const auto step = remaining.first(std::min(kListedRowsPerStep, remaining.size()));
      if (!charge_budget(step.size() * index::kScannedDistanceCost)) return;
      segment.scanner.scan_rows(step);
      remaining = remaining.subspan(step.size());
    }
  }

  // Continues with the segment that has the nearest cell. Returns false if no segment has a cell
  // within its scan distance.
  bool scan_next_cells() {
    SegmentSearch* nearest = nullptr;
    for (SegmentSearch& segment : segments_) {
      if (segment.scanner.has_queued_cells() && segment.target.status.ok()) {
        segment.scanner.scan_queued_cells();
        return true;
      }
      const float distance = segment.frontier.get_next_distance();
      if (!segment.is_listed && segment.target.status.ok() &&
          distance <= segment.predict_scan_distance() &&
          (nearest == nullptr || distance < nearest->frontier.get_next_distance())) {
        nearest = &segment;
      }
    }
    if (nearest == nullptr) return false;
    if (nearest->should_select_chunks()) {
      scan_selected_rows(*nearest, nearest->frontier.pop_cells(
                                       kSelectedCellsPerStep, nearest->predict_scan_distance(),
                                       nearest->compute_max_scan_distance()));
    } else if (should_list_rows(*nearest)) {
      list_rows(*nearest);
    } else {
      nearest->scanner.queue_cells(
          nearest->frontier.pop_cells(
              pool_.has_merchant_cap() ? kCappedCellsPerStep : kCellsPerStep,
              nearest->predict_scan_distance(), nearest->compute_max_scan_distance()),
          /*are_nearest_cells=*/false);
      nearest->scanner.scan_queued_cells();
      // A search without seeds scans further while its bound is in the pipeline. Calibration must
      // not rely on that.
      if (trial_settings_) nearest->scanner.drain_pipeline();
    }
    return true;
  }

  void read_round(std::span<const Candidate> candidates) {
    reads_.clear();
    read_segments_.clear();
    std::vector<std::pair<const Candidate*, std::size_t>> copies_and_reads;
    for (const Candidate& candidate : candidates) {
      SegmentSearch& segment = segments_[candidate.target_index];
      if (!segment.target.status.ok()) continue;
      std::size_t index = 0;
      while (index < reads_.size() && (read_segments_[index] != &segment ||
                                       reads_[index].page_index != candidate.page_index)) {
        ++index;
      }
      if (index == reads_.size()) {
        reads_.push_back({&segment.file.pages, candidate.page_index});
        read_segments_.push_back(&segment);
      }
      if (candidate.next_copy_count > 0) copies_and_reads.emplace_back(&candidate, index);
    }
    if (!charge_budget(reads_.size() * index::kPageReadCost)) return;
    PageReader& reader = PageReader::get_thread_instance();
    reader.read_pages(reads_);
    statistics_.round_count += reads_.empty() ? 0 : 1;
    statistics_.page_read_count += reads_.size();
    std::vector<PageScores> scores(reads_.size());
    std::vector<ReadRow> near_rows;
    near_rows.reserve(reads_.size() * kMaxRowsPerPage);
    for (std::size_t index = 0; index < reads_.size(); ++index) {
      read_segments_[index]->target.status.Update(reads_[index].status);
      if (!reads_[index].status.ok()) continue;
      score_page(index, reader.get_page<RowPage>(index), scores[index], near_rows);
    }
    // The best rows come first, so that few others need a score.
    std::ranges::make_heap(near_rows, {}, &ReadRow::cosine);
    for (; !near_rows.empty() && near_rows[0].cosine >= get_min_cosine(); near_rows.pop_back()) {
      collect_hit(near_rows[0], reader.get_page<RowPage>(near_rows[0].read_index));
      std::ranges::pop_heap(near_rows, {}, &ReadRow::cosine);
    }
    pool_.update_bounds();
    for (const auto& [candidate, index] : copies_and_reads) {
      if (reads_[index].status.ok()) continue_copies(*candidate, reader.get_page<RowPage>(index));
    }
    const float min_source_score = 1 - kEdgeSourceRadius * (1 - pool_.predict_score_bound());
    for (std::size_t index = 0; index < reads_.size(); ++index) {
      if (!reads_[index].status.ok()) continue;
      collect_edges(*read_segments_[index], reader.get_page<RowPage>(index), scores[index],
                    min_source_score);
    }
    for (SegmentSearch& segment : segments_) segment.scanner.scan_queued_blocks();
  }

  // No row with a lower cosine can enter the result.
  float get_min_cosine() const {
    return std::max(hits_.get_score_bound(), query_.min_score) - index::kMaxScoreError;
  }

  void score_page(std::uint16_t read_index, const RowPage& page, PageScores& scores,
                  std::vector<ReadRow>& near_rows) {
    const RowFormat& format = read_segments_[read_index]->file.header.row_format;
    statistics_.distance_count += format.rows_per_page;
    format.multiply_vectors(page, query_.vector, scores.cosines.data());
    const float min_cosine = get_min_cosine();
    for (std::uint16_t slot = 0; slot < format.rows_per_page; ++slot) {
      if (scores.cosines[slot] >= min_cosine) {
        near_rows.push_back({scores.cosines[slot], read_index, slot});
      }
      if (trial_settings_ &&
          std::ranges::binary_search(query_.excluded_product_ids,
                                     format.read_fields(page, slot)[kProductId])) {
        scores.cosines[slot] = kLowestScore;
      }
    }
  }

  void collect_hit(const ReadRow& near_row, const RowPage& page) {
    const SegmentSearch& segment = *read_segments_[near_row.read_index];
    const RowFormat& format = segment.file.header.row_format;
    const std::uint32_t row =
        format.get_first_row(reads_[near_row.read_index].page_index) + near_row.slot;
    const RowTag tag = segment.file.resident.get_tag(row);
    if (!segment.filter.may_pass(row, tag)) return;
    const index::Hit hit = segment.file.make_hit(
        page, row, scorer_.compute_score(format.read_fine_vector(page, near_row.slot)));
    if (!passes_row_filters(query_, hit)) return;
    hits_.add_hit(hit);
    pool_.record_score(segment.source.make_product_key(row, tag), hit.score);
  }

  // Adds the next copies of the candidate's vector, unless they rank after the last hit.
  void continue_copies(const Candidate& candidate, const RowPage& page) {
    SegmentSearch& segment = segments_[candidate.target_index];
    const RowFormat& format = segment.file.header.row_format;
    const index::Hit hit =
        segment.file.make_hit(page, candidate.row_index,
                              scorer_.compute_score(format.read_fine_vector(
                                  page, candidate.row_index % format.rows_per_page)));
    if (hit.score < query_.min_score || hit.uploaded_at_ms < query_.min_uploaded_at_ms) return;
    if (hits_.is_full() && !index::HitCollector::ranks_before(hit, hits_.get_hits().back())) return;
    segment.source.add_copies(
        {segment.file.resident.find_older_copy(candidate.row_index), hit.score, 0},
        candidate.next_copy_count);
  }

  void collect_edges(SegmentSearch& segment, const RowPage& page, const PageScores& scores,
                     float min_source_score) const {
    if (segment.is_listed || segment.is_exhaustive || segment.chunks) return;
    if (trial_settings_ && segment.target.routing_gap > 0) return;
    const RowFormat& format = segment.file.header.row_format;
    for (std::size_t block = 0; block < format.get_blocks_per_page(); ++block) {
      const auto cosines = std::span(scores.cosines).subspan(block * kRowsPerBlock, kRowsPerBlock);
      if (std::ranges::max(cosines) <= min_source_score) continue;
      segment.scanner.queue_blocks(format.get_edges(page, block));
    }
  }

  const SearchQuery& query_;
  const std::span<SearchTarget> targets_;
  const std::optional<ScanSettings> trial_settings_;
  const index::Scorer scorer_;
  const simd::CentroidQuery centroid_query_;
  index::HitCollector& hits_;
  const bool shares_bound_ = hits_.is_full() || targets_.size() > 1;
  CandidatePool pool_;
  std::deque<SegmentSearch> segments_;
  SearchStatistics statistics_;
  WorkUnits charged_work_ = 0;
  bool is_stopped_ = false;
  bool has_declared_work_ = false;
  // Of the current round.
  std::vector<PageRead> reads_;
  std::vector<SegmentSearch*> read_segments_;
};

}  // namespace

SearchStatistics search_segments(const SearchQuery& query, std::span<SearchTarget> targets,
                                 index::HitCollector& hits) {
  SearchQuery widened_query = index::apply_goal(query, hits);
  widened_query.effort *= index::compute_page_widening(query.excluded_product_ids.size());
  return Search(widened_query, targets, hits, std::nullopt).run_passes();
}

void search_with_widths(const SearchQuery& query, ScanWidths widths, float match_effort,
                        SearchTarget& target, index::HitCollector& hits) {
  const SearchQuery goal_query = index::apply_goal(query, hits);
  Search(goal_query, {&target, 1}, hits, ScanSettings{widths, match_effort}).run_passes();
}

}  // namespace kestrel::cold
