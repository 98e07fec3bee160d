#include "cold/code_scanner.h"

namespace kestrel::cold {
namespace {

// The pool's threshold is refreshed after this many codes.
constexpr std::uint32_t kCodesPerScan = 128;
// The random accesses of this many blocks overlap.
constexpr std::size_t kBlocksPerBatch = 64;
constexpr std::uint32_t kMinCopyBatchSize = 16;
// A row whose estimate is within this many deviations of 1 may be the query's own vector, and is
// read even if the bound is close to 1. That margin is far below 1 - kMinIdenticalEstimate.
constexpr float kIdenticalDeviationCount = 7;
constexpr float kMinIdenticalEstimate = 0.96F;

void prefetch_block(const simd::ResidualCode* codes) {
  __builtin_prefetch(codes);
  __builtin_prefetch(codes + kRowsPerBlock - 1);
}

void prefetch_cell(const Cell& cell) {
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

simd::CodeThreshold CodeScanner::make_threshold(const Cell& cell) const {
  const float min_score = pool_.get_threshold();
  const float margin = deviation_count_ * query_.compute_deviation(min_score);
  return {
      .centroid_score = cell.length * simd::compute_cosine(centroid_query_, cell.direction),
      .margin = min_score < kMinIdenticalEstimate ? margin : std::max(margin, identical_margin_),
      .min_score = min_score};
}

float CodeScanner::compute_upper_bound(const simd::CodeMatch& match) const {
  const float scale = simd::decode_scale(match.tag);
  if (const float bound = match.estimate + scale * identical_margin_; bound >= 1) return bound;
  return match.estimate + scale * deviation_count_ * query_.compute_deviation(match.estimate);
}

void CodeScanner::add_best_match(std::uint32_t first_row,
                                 std::span<const simd::CodeMatch> matches) {
  const simd::CodeMatch* best = nullptr;
  for (const simd::CodeMatch& match : matches) {
    if (best != nullptr && match.estimate <= best->estimate) continue;
    const auto tag = std::bit_cast<RowTag>(match.tag);
    if (filter_.may_pass(first_row + match.index, tag)) {
      best = &match;
    } else if (tag.has_older_copy) {
      add_older_copies(first_row + match.index, match.estimate, compute_upper_bound(match));
    }
  }
  ++(best != nullptr ? counters_.passed_block_count : counters_.rejected_block_count);
  if (best == nullptr) return;
  pool_.add_candidate(
      {compute_upper_bound(*best), best->estimate, first_row + best->index, target_index_});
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

void CodeScanner::scan_cell(const Cell& cell) {
  simd::CodeThreshold threshold = make_threshold(cell);
  std::array<simd::CodeMatch, kCodesPerScan> matches;
  const std::uint32_t end_row = cell.first_row + cell.row_count;
  for (std::uint32_t row = cell.first_row; row < end_row; row += kCodesPerScan) {
    threshold.min_score = pool_.get_threshold();
    const std::span codes(&resident_.codes[row], std::min(kCodesPerScan, end_row - row));
    const std::size_t match_count =
        simd::scan_codes(query_.code_query, codes, threshold, matches.data());
    for (std::size_t begin = 0, end = 0; begin < match_count; begin = end) {
      const std::uint32_t block = matches[begin].index / kRowsPerBlock;
      while (end < match_count && matches[end].index / kRowsPerBlock == block) ++end;
      add_best_match(row, {&matches[begin], end - begin});
    }
  }
  counters_.code_count += cell.row_count;
}

void CodeScanner::scan_cells(std::span<const std::uint32_t> cell_indexes) {
  for (const std::uint32_t cell : cell_indexes) prefetch_cell(resident_.cells[cell]);
  for (const std::uint32_t cell : cell_indexes) {
    is_cell_scanned_[cell] = true;
    scan_cell(resident_.cells[cell]);
  }
}

void CodeScanner::scan_blocks(std::span<const std::uint32_t> block_indexes) {
  std::array<std::pair<std::uint32_t, const Cell*>, kBlocksPerBatch> unscanned_blocks;
  std::array<simd::CodeMatch, kRowsPerBlock> matches;
  for (std::size_t begin = 0; begin < block_indexes.size(); begin += kBlocksPerBatch) {
    const auto batch =
        block_indexes.subspan(begin, std::min(kBlocksPerBatch, block_indexes.size() - begin));
    const auto& first_cells = resident_.first_cell_by_page;
    for (const std::uint32_t block : batch)
      prefetch_cell(resident_.cells[first_cells[block / kBlocksPerPage]]);
    std::size_t block_count = 0;
    for (const std::uint32_t block : batch) {
      const std::uint32_t first_row = block * kRowsPerBlock;
      const std::uint32_t cell = resident_.find_cell(first_row);
      if (is_cell_scanned_[cell]) continue;
      prefetch_block(&resident_.codes[first_row]);
      unscanned_blocks[block_count++] = {first_row, &resident_.cells[cell]};
    }
    for (const auto& [first_row, cell] : std::span(unscanned_blocks).first(block_count)) {
      const std::size_t match_count =
          simd::scan_codes(query_.code_query, {&resident_.codes[first_row], kRowsPerBlock},
                           make_threshold(*cell), matches.data());
      if (match_count > 0 && matched_blocks_.insert(first_row).second) {
        add_best_match(first_row, {matches.data(), match_count});
      }
    }
    counters_.code_count += block_count * kRowsPerBlock;
  }
}

void CodeScanner::scan_rows(std::span<const LookupEntry> entries) {
  constexpr std::size_t kPrefetchDistance = 32;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const std::uint32_t later_row =
        entries[std::min(index + kPrefetchDistance, entries.size() - 1)].row_index;
    if (resident_.is_graph_row(later_row)) {
      prefetch_block(&resident_.codes[later_row - later_row % kRowsPerBlock]);
      prefetch_cell(resident_.cells[resident_.first_cell_by_page[later_row / kRowsPerPage]]);
    }
    const std::uint32_t row = entries[index].row_index;
    if (!filter_.may_pass(row, resident_.get_tag(row))) continue;
    const std::uint32_t graph_row = resident_.find_graph_row(row);
    const simd::CodeThreshold threshold =
        make_threshold(resident_.cells[resident_.find_cell(graph_row)]);
    const std::uint32_t slot = graph_row % kRowsPerBlock;
    std::array<simd::CodeMatch, kRowsPerBlock> matches;
    const std::size_t match_count =
        simd::scan_codes(query_.code_query, {&resident_.codes[graph_row - slot], kRowsPerBlock},
                         threshold, matches.data());
    for (const simd::CodeMatch& match : std::span(matches).first(match_count)) {
      if (match.index != slot) continue;
      pool_.add_candidate({compute_upper_bound(match), match.estimate, row, target_index_});
    }
    ++counters_.code_count;
  }
}

}  // namespace kestrel::cold
