#include "index/cold/code_scanner.h"

namespace kestrel::cold {
namespace {

// The pool's threshold is refreshed after this many codes.
constexpr std::uint32_t kMaxRangeRowCount = 64;
constexpr std::size_t kPrefetchRowCount = 256;

constexpr std::size_t kSeenBlockTableSize = 2048;
constexpr std::uint32_t kMinCopyBatchSize = 16;
// A row whose estimate is within this many deviations of 1 may be the query's own vector, and is
// read even if the bound is close to 1. That margin is far below 1 - kMinIdenticalEstimate.
constexpr float kIdenticalDeviationCount = 7;
constexpr float kMinIdenticalEstimate = 0.96F;

// g++ deletes calls to a function that only prefetches, unless it inlines them first.
[[gnu::always_inline]] inline void prefetch_codes(std::span<const simd::CodeBlock> blocks) {
  const std::string_view bytes = view_array_bytes(blocks);
  for (std::size_t offset = 0; offset < bytes.size(); offset += 64) {
    __builtin_prefetch(&bytes[offset]);
  }
  __builtin_prefetch(&bytes.back());
}

// Returns the blocks from the one that holds `first_row`.
std::span<const simd::CodeBlock> get_blocks(const ResidentSections& resident,
                                            std::uint32_t first_row,
                                            std::uint32_t row_count = kRowsPerBlock) {
  return {&resident.code_blocks[first_row / kRowsPerBlock], row_count / kRowsPerBlock};
}

[[gnu::always_inline]] inline void prefetch_cell(const Cell& cell) {
  __builtin_prefetch(&cell.direction);
  __builtin_prefetch(&cell.row_count);
}

}  // namespace

CodeScanner::CodeScanner(const ResidentSections& resident, const Vector& query,
                         float deviation_count, std::uint32_t target_index, SegmentFilter& filter,
                         CandidatePool& pool, ScanCounters& counters)
    : resident_(resident),
      centroid_query_(simd::quantize_query(query)),
      query_(resident.quantizer[0].quantize_query(query)),
      deviation_count_(deviation_count),
      identical_margin_(kIdenticalDeviationCount * query_.compute_deviation(1)),
      target_index_(target_index),
      filter_(filter),
      pool_(pool),
      counters_(counters),
      is_cell_scanned_(resident.cells.size()) {}

float CodeScanner::compute_margin(float score) const {
  return deviation_count_ * pool_.get_margin_factor() * query_.compute_deviation(score);
}

simd::CodeThreshold CodeScanner::make_threshold(std::uint32_t cell_index) {
  CentroidScore& cached = centroid_scores_[cell_index % centroid_scores_.size()];
  if (cached.cell_index != cell_index) {
    const Cell& cell = resident_.cells[cell_index];
    cached = {cell_index, cell.length * simd::compute_cosine(centroid_query_, cell.direction)};
  }
  const float min_score = pool_.get_threshold();
  const float margin = compute_margin(min_score);
  return {
      .centroid_score = cached.score,
      .margin = min_score < kMinIdenticalEstimate ? margin : std::max(margin, identical_margin_),
      .min_score = min_score};
}

float CodeScanner::compute_upper_bound(const simd::CodeMatch& match) const {
  const float scale = simd::decode_scale(match.tag);
  if (const float bound = match.estimate + scale * identical_margin_; bound >= 1) return bound;
  return match.estimate + scale * compute_margin(match.estimate);
}

void CodeScanner::add_best_match(std::span<const simd::CodeMatch> matches) {
  const simd::CodeMatch* best = nullptr;
  for (const simd::CodeMatch& match : matches) {
    if (best != nullptr && match.estimate <= best->estimate) continue;
    const auto tag = std::bit_cast<RowTag>(match.tag);
    if (filter_.may_pass(match.index, tag)) {
      best = &match;
    } else if (tag.has_older_copy) {
      add_older_copies(match.index, match.estimate, compute_upper_bound(match));
    }
  }
  if (best == nullptr) {
    ++counters_.rejected_block_count;
    return;
  }

  pool_.add_candidate({compute_upper_bound(*best), best->estimate, best->index, target_index_});
}

void CodeScanner::add_older_copies(std::uint32_t row_index, float estimate, float upper_bound) {
  const std::uint32_t first_copy_row =
      resident_.find_older_copy(resident_.find_graph_row(row_index));
  row_index = resident_.find_older_copy(row_index);
  // The batch grows with the copies already passed, so a long run takes few I/O rounds.
  std::uint32_t remaining_count = kMinCopyBatchSize + (row_index - first_copy_row) / 2;
  for (std::uint32_t last_page = 0; remaining_count > 0; ++row_index) {
    const RowTag tag = resident_.get_tag(row_index);
    if (filter_.may_pass(row_index, tag)) {
      --remaining_count;
      if (const std::uint32_t page = get_row_page_index(row_index); page != last_page) {
        if (requested_pages_.contains(page)) return;  // That page continues the run itself.
        pool_.add_candidate({upper_bound, estimate, row_index, target_index_});
        last_page = page;
      }
    }
    if (!tag.has_older_copy) return;
  }
}

void CodeScanner::scan_range(const CodeRange& range) {
  std::array<simd::CodeMatch, kMaxRangeRowCount> matches;
  const std::size_t match_count =
      simd::scan_codes(query_.code_query, get_blocks(resident_, range.first_row, range.row_count),
                       make_threshold(range.cell_index), matches.data());
  // Matches wait for one range, so that the prefetches for their filters complete.
  filter_pending_matches();
  for (simd::CodeMatch& match : std::span(matches).first(match_count)) {
    match.index += range.first_row;
    filter_.prefetch_row(match.index, std::bit_cast<RowTag>(match.tag));
    pending_matches_.push_back(match);
  }
  counters_.code_count += range.row_count;
}

void CodeScanner::filter_pending_matches() {
  for (auto begin = pending_matches_.begin(), end = begin; begin != pending_matches_.end();
       begin = end) {
    const std::uint32_t block = begin->index / kRowsPerBlock;
    while (end != pending_matches_.end() && end->index / kRowsPerBlock == block) ++end;
    add_best_match({begin, end});
  }
  pending_matches_.clear();
}

void CodeScanner::scan_ranges() {
  auto next_prefetch = ranges_.begin();
  std::size_t prefetched_row_count = 0;
  for (const CodeRange& range : ranges_) {
    for (; next_prefetch != ranges_.end() && prefetched_row_count < kPrefetchRowCount;
         ++next_prefetch) {
      prefetch_codes(get_blocks(resident_, next_prefetch->first_row, next_prefetch->row_count));
      prefetched_row_count += next_prefetch->row_count;
    }
    scan_range(range);
    prefetched_row_count -= range.row_count;
  }
  ranges_.clear();
  filter_pending_matches();
}

void CodeScanner::scan_cells(std::span<const std::uint32_t> cell_indexes) {
  for (const std::uint32_t cell_index : cell_indexes) prefetch_cell(resident_.cells[cell_index]);
  for (const std::uint32_t cell_index : cell_indexes) {
    is_cell_scanned_[cell_index] = true;
    const Cell& cell = resident_.cells[cell_index];
    for (std::uint32_t offset = 0; offset < cell.row_count; offset += kMaxRangeRowCount) {
      ranges_.push_back({cell_index, cell.first_row + offset,
                         std::min(kMaxRangeRowCount, cell.row_count - offset)});
    }
  }
  scan_ranges();
}

void CodeScanner::queue_blocks(std::span<const Edge> edges) {
  seen_blocks_.resize(kSeenBlockTableSize);
  for (const Edge& edge : edges) {
    const std::uint32_t block = edge.get_block_index();
    if (std::exchange(seen_blocks_[block % kSeenBlockTableSize], block + 1) == block + 1) continue;
    __builtin_prefetch(&resident_.first_cell_by_page[block / kBlocksPerPage]);
    queued_blocks_.push_back(block);
  }
}

void CodeScanner::scan_queued_blocks() {
  for (const std::uint32_t block : queued_blocks_) {
    prefetch_cell(resident_.cells[resident_.first_cell_by_page[block / kBlocksPerPage]]);
  }
  for (const std::uint32_t block : queued_blocks_) {
    const std::uint32_t cell_index = resident_.find_cell(block * kRowsPerBlock);
    if (is_cell_scanned_[cell_index]) continue;
    ranges_.push_back({cell_index, block * kRowsPerBlock, kRowsPerBlock});
  }
  queued_blocks_.clear();
  scan_ranges();
}

void CodeScanner::scan_rows(std::span<const LookupEntry> entries) {
  constexpr std::size_t kPrefetchDistance = 32;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const std::uint32_t later_row =
        entries[std::min(index + kPrefetchDistance, entries.size() - 1)].row_index;
    if (resident_.is_graph_row(later_row)) {
      prefetch_codes(get_blocks(resident_, later_row));
      prefetch_cell(resident_.cells[resident_.first_cell_by_page[later_row / kRowsPerPage]]);
    }
    const std::uint32_t row = entries[index].row_index;
    if (!filter_.may_pass(row, resident_.get_tag(row))) continue;
    const std::uint32_t graph_row = resident_.find_graph_row(row);
    const simd::CodeThreshold threshold = make_threshold(resident_.find_cell(graph_row));
    const std::uint32_t slot = graph_row % kRowsPerBlock;
    std::array<simd::CodeMatch, kRowsPerBlock> matches;
    const std::size_t match_count = simd::scan_codes(
        query_.code_query, get_blocks(resident_, graph_row), threshold, matches.data());
    for (const simd::CodeMatch& match : std::span(matches).first(match_count)) {
      if (match.index != slot) continue;
      pool_.add_candidate({compute_upper_bound(match), match.estimate, row, target_index_});
    }
    ++counters_.code_count;
  }
}

}  // namespace kestrel::cold
