#include "index/cold/search/segment_search.h"

#include <deque>
#include <utility>

#include "index/cold/search/buffer_reservation.h"
#include "index/cold/search/calibration.h"
#include "index/cold/search/segment_scan.h"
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

// The edges of blocks within this multiple of the bound's squared distance are followed.
constexpr float kEdgeSourceRadius = 1.25F;

bool is_exact_goal(index::SearchGoal goal) {
  return goal == index::SearchGoal::kExactFirstHit || goal == index::SearchGoal::kExactHits;
}

ScanSettings choose_settings(const SearchQuery& query, const SearchTarget& target) {
  const SegmentFile& file = get_segment(target).get_file();
  if (is_exact_goal(query.goal) || is_proved_always(file))
    return {{.last_hit = cells::kExactRule}, cells::kExactRule, /*is_proof=*/true};
  const auto apply_effort = [&](cells::HitRule rule) {
    // A lower effort shrinks the ball instead. See CodeScanner::get_ball_score.
    for (cells::StageFactors* factors : {&rule.near_factors, &rule.far_factors}) {
      for (float& factor : *factors) factor = std::min(factor * std::max(query.effort, 1.0F), 1.0F);
    }
    return rule;
  };
  const cells::CalibratedRules& rules = file.header.calibration.rules;
  // Only the query's own partition is certain to have been searched for the hits.
  const cells::HitRule& first_hit_rule =
      target.routing_gap > 0 ? rules.first_hit : rules.joint_first_hit;
  return {{.last_hit =
               apply_effort(seeks_only_first_hit(query.goal) ? first_hit_rule : rules.last_hit)},
          apply_effort(rules.first_hit),
          /*is_proof=*/false};
}

// A search with any goal but SearchGoal::kHitsAndBestMatch.
class Search {
 public:
  Search(const SearchQuery& query, std::span<SearchTarget* const> targets,
         index::HitCollector& hits, SearchStatistics& statistics,
         const cells::HitRule* trial_rule = nullptr)
      : query_(query),
        targets_(targets),
        trial_rule_(trial_rule),
        scorer_(query.vector),
        hits_(hits),
        statistics_(statistics),
        pool_(query, hits),
        context_{query, pool_, statistics, std::bind_front(&Search::run_checkpoint, this)} {
    for (const SearchTarget* target : targets) {
      settings_.push_back(
          trial_rule != nullptr
              ? ScanSettings{{.last_hit = *trial_rule}, *trial_rule, /*is_proof=*/false}
              : choose_settings(query, *target));
    }
  }

  void run_passes() {
    do {
      run_pass();
      for (const SegmentScan& segment : segments_)
        statistics_.distance_count += segment.get_code_count();
    } while (!is_stopped_ && pool_.restart_if_bound_was_missed());
    for (const SegmentScan& segment : segments_) {
      segment.target.is_proved = segment.is_proof && segment.target.status.ok();
      if (query_.goal == index::SearchGoal::kHits)
        segment.target.sufficient_best_score = segment.find_sufficient_best_score();
    }
  }

 private:
  struct PageScores {
    std::array<float, kMaxRowsPerPage> cosines;
  };

  struct ReadRow {
    float cosine;
    std::uint16_t read_index;
    std::uint16_t slot;
  };

  void run_pass() {
    segments_.clear();
    charged_work_ = 0;
    index::BaseDistances base_distances = query_.max_base_distances;
    for (std::size_t index = 0; index < targets_.size() && charge_budget(); ++index) {
      SearchTarget& target = *targets_[index];
      // The own partition keeps its nearest cells, which hold any row with the query's vector.
      segments_.emplace_back(context_, target, index, settings_[index])
          .scan_near_cells(target.routing_gap > 0 ? base_distances : index::kNoBaseDistances);
      std::ranges::transform(base_distances, target.base_distances, base_distances.begin(),
                             std::ranges::min);
    }
    for (SegmentScan& segment : segments_) segment.scan_far_cells();
    while (charge_budget() && read_candidates()) {
    }
  }

  bool run_checkpoint(WorkUnits extra_work) {
    if (charge_budget(extra_work) && pool_.needs_early_read()) read_candidates();
    return !is_stopped_;
  }

  // Returns false if no candidate is worth a read.
  bool read_candidates() {
    for (SegmentScan& segment : segments_) segment.scanner.flush_nodes();
    const bool is_early = pool_.needs_early_read();
    const std::vector<Candidate> candidates = pool_.take_candidates(PageReader::kMaxBatchSize);
    if (candidates.empty() && !is_early) return false;
    read_round(candidates);
    return true;
  }

  // Charges the scans since the last call, and `extra_work`. Returns false, and fails every target,
  // if the search must stop.
  bool charge_budget(WorkUnits extra_work = 0) {
    if (is_stopped_) return false;
    WorkUnits work = 0;
    std::size_t buffer_bytes = pool_.get_buffer_bytes();
    for (const SegmentScan& segment : segments_) {
      work += segment.get_work();
      buffer_bytes += segment.get_buffer_bytes();
    }
    Status status = charge_work(query_, work - std::exchange(charged_work_, work) + extra_work);
    status.Update(buffers_.resize_to(buffer_bytes));
    if (status.ok()) return true;
    is_stopped_ = true;
    for (SearchTarget* target : targets_) target->status.Update(status);
    return false;
  }

  void read_round(std::span<const Candidate> candidates) {
    reads_.clear();
    read_segments_.clear();
    std::vector<std::pair<const Candidate*, std::size_t>> copies_and_reads;
    for (const Candidate& candidate : candidates) {
      SegmentScan& segment = segments_[candidate.target_index];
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
    for (SegmentScan& segment : segments_) segment.scanner.scan_queued_blocks();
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
    }
  }

  void collect_hit(const ReadRow& near_row, const RowPage& page) {
    const SegmentScan& segment = *read_segments_[near_row.read_index];
    const RowFormat& format = segment.file.header.row_format;
    const std::uint32_t row =
        format.get_first_row(reads_[near_row.read_index].page_index) + near_row.slot;
    const RowTag tag = segment.file.resident.get_tag(row);
    if (!segment.filter.may_pass(row, tag)) return;
    const index::Hit hit = segment.file.make_hit(
        page, row, scorer_.compute_score(format.read_fine_vector(page, near_row.slot)));
    const index::RowFilter& row_filter = segment.filter.get_row_filter();
    if (!row_filter.passes_hit(hit)) return;
    hits_.add_hit(row_filter.locate_hit(hit, row));
    pool_.record_score(segment.source.make_product_key(row, tag), hit.score);
  }

  // Adds the next copies of the candidate's vector, unless they rank after the last hit.
  void continue_copies(const Candidate& candidate, const RowPage& page) {
    SegmentScan& segment = segments_[candidate.target_index];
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

  void collect_edges(SegmentScan& segment, const RowPage& page, const PageScores& scores,
                     float min_source_score) const {
    if (!segment.needs_edges() || trial_rule_ != nullptr) return;
    const RowFormat& format = segment.file.header.row_format;
    for (std::size_t block = 0; block < format.get_blocks_per_page(); ++block) {
      const auto cosines = std::span(scores.cosines).subspan(block * kRowsPerBlock, kRowsPerBlock);
      if (std::ranges::max(cosines) <= min_source_score) continue;
      segment.scanner.queue_blocks(format.get_edges(page, block));
    }
  }

  const SearchQuery& query_;
  const std::span<SearchTarget* const> targets_;
  const cells::HitRule* const trial_rule_;
  const index::Scorer scorer_;
  index::HitCollector& hits_;
  SearchStatistics& statistics_;
  CandidatePool pool_;
  const PassContext context_;
  std::vector<ScanSettings> settings_;  // By target.
  std::deque<SegmentScan> segments_;
  BufferReservation buffers_;
  WorkUnits charged_work_ = 0;
  bool is_stopped_ = false;
  // Of the current round.
  std::vector<PageRead> reads_;
  std::vector<SegmentScan*> read_segments_;
};

}  // namespace

SearchStatistics search_segments(const SearchQuery& query, std::span<SearchTarget> targets,
                                 index::HitCollector& hits) {
  using enum index::SearchGoal;
  SearchStatistics statistics;
  const auto run_search = [&](index::SearchGoal goal, const auto& is_selected) {
    std::vector<SearchTarget*> selected;
    for (SearchTarget& target : targets) {
      if (target.status.ok() && is_selected(target)) selected.push_back(&target);
    }
    if (selected.empty()) return;
    SearchQuery step = query;
    step.goal = goal;
    step.effort *= index::compute_page_widening(query.excluded_product_ids.size());
    if (query.is_exhaustive || is_exact_goal(query.goal)) step.effort = 1;
    step = index::apply_goal(step, hits);
    Search(step, selected, hits, statistics).run_passes();
  };
  for (SearchTarget& target : targets) {
    target.status = {};
    target.is_proved = false;
    target.base_distances = index::kNoBaseDistances;
  }
  const index::SearchGoal goal = query.is_exhaustive ? kExactHits : query.goal;
  // A proof costs far less from a good bound.
  const bool lacks_bound = goal == kExactFirstHit ? hits.get_best_score() == kLowestScore
                                                  : goal == kExactHits && !hits.is_full();
  if (goal == kHits || goal == kHitsAndBestMatch || lacks_bound)
    run_search(kHits, [](const SearchTarget&) { return true; });
  if (goal == kHitsAndBestMatch) {
    run_search(kBestMatch, [&](const auto& target) { return needs_best_match(target, hits); });
  } else if (goal != kHits) {
    run_search(goal, [](const SearchTarget& target) { return !target.is_proved; });
  }
  return statistics;
}

SearchStatistics search_with_rule(const SearchQuery& query, const cells::HitRule& rule,
                                  SearchTarget& target, index::HitCollector& hits) {
  SearchStatistics statistics;
  Search(query, std::array{&target}, hits, statistics, &rule).run_passes();
  return statistics;
}

}  // namespace kestrel::cold
