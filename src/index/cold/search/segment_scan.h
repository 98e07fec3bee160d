// Finds the candidates of one segment in one pass of a search: by a scan of its cells or, under a
// selective filter, from a list of the passing rows.
#pragma once

#include <functional>

#include "index/cells/cell_search.h"
#include "index/cold/search/chunk_selection.h"
#include "index/cold/search/code_scanner.h"

namespace kestrel::cold {

inline const ColdSegment& get_segment(const index::SearchTarget& target) {
  return *static_cast<const ColdSegment*>(target.index);
}

// What the scans of one pass share.
struct PassContext {
  const index::SearchQuery& query;
  CandidatePool& pool;
  index::SearchStatistics& statistics;
  // Runs between the steps of a scan. It charges the scans' work and its argument, and may read
  // pages. Returns false if the search must stop.
  std::function<bool(index::WorkUnits)> run_checkpoint;
};

// Borrows its reference arguments. A failed read sets the status of the target. Not thread-safe.
class SegmentScan final : private cells::NodeScorer {
 public:
  SegmentScan(const PassContext& context, index::SearchTarget& target, std::uint32_t target_index,
              const ScanSettings& settings);

  // Call each once, in this order.
  void scan_near_cells(const index::BaseDistances& max_base_distances);
  void scan_far_cells();

  // False if edges cannot lead to a row that the scan has missed.
  bool needs_edges() const { return !is_listed_ && !is_proof && !chunks_; }
  // Without that of the cell scan, which charges the budget itself.
  index::WorkUnits get_work() const;
  std::uint64_t get_code_count() const;
  std::size_t get_buffer_bytes() const { return scanner.get_buffer_bytes() + list_bytes_; }
  // See SearchTarget. Requires that a pass for the hits has ended.
  float find_sufficient_best_score() const;

  index::SearchTarget& target;
  const SegmentFile& file;
  const bool is_proof;
  const SegmentFilter filter;
  const Vector rotated_query;
  CandidateSource source;
  CodeScanner scanner;

 private:
  Status score_nodes(const cells::NodeBatch& batch) override;
  bool accept_cell(std::uint32_t cell_index) override;

  // Runs the checkpoint, and shrinks the ball. Returns false if this scan must stop.
  bool finish_step(index::WorkUnits extra_work = 0);
  void declare_far_work();
  bool should_list_rows();
  // Requires that the near cells are scanned.
  bool is_node_list_cheaper();
  void list_rows();
  bool has_resident_list() const;
  index::WorkUnits count_scan_work() const;
  void scan_selected_chunks();
  // Returns the work. The result is in admitted_nodes_ and admitted_cells_.
  index::WorkUnits filter_nodes(const cells::NodeBatch& batch);
  // `nodes` must ascend.
  void scan_listed_nodes(std::span<const std::uint32_t> nodes);
  void scan_changed_nodes();
  void scan_rows(std::span<const std::uint32_t> rows);

  const PassContext& context_;
  const ScanSettings& settings_;
  cells::CellQuery cell_query_;
  cells::ScanStatistics cell_statistics_;
  std::optional<cells::CellSearch> cell_search_;
  std::optional<ListPlan> list_plan_;
  // For a resident list. It replaces the sign scan once that has cost as much as decoding the list.
  std::optional<ChunkSelection> chunks_;
  std::size_t queued_cell_count_ = 0;  // Of chunks_.
  std::vector<std::uint32_t> admitted_nodes_;
  std::vector<std::uint32_t> admitted_cells_;
  std::size_t unfiltered_count_ = 0;
  index::WorkUnits filter_work_ = 0;
  std::size_t list_bytes_ = 0;  // Set before a list is read, and until it has been scored.
  bool has_planned_by_visibility_;
  bool is_listed_ = false;  // Every passing row has been scored.
};

}  // namespace kestrel::cold
