#include "index/cold/search/segment_scan.h"

#include <absl/cleanup/cleanup.h>

namespace kestrel::cold {
namespace {

using index::WorkUnits;

// A dominant merchant interrupts the scan only between steps, and all its rows are scored until
// then.
constexpr std::size_t kNodesPerStep = 256;
// The nearest nodes bypass the node filter, so that routing learns the scores of hidden rows.
constexpr std::size_t kUnfilteredNodeCount = 1024;
constexpr std::size_t kSelectedCellsPerStep = 256;
constexpr std::size_t kSelectedChunksPerStep = 128;
constexpr std::size_t kListedRowsPerStep = 1024;
// A short list costs less than ranking the many cells that its distant hits admit. Under a bound
// from other partitions, they admit fewer.
constexpr std::size_t kMinShortListRowCount = 4096;
constexpr double kShortListRowsPerCell = 0.6;
constexpr std::size_t kDecodedRowsPerWorkUnit = 2;
constexpr WorkUnits kSegmentCost = 3000;
// Evaluating one merchant's visibility.
constexpr WorkUnits kMerchantCost = 2;
// The work of a far query for its hits and its best match, per node of the segment.
constexpr WorkUnits kFarNodeCost = 5;
// The peak memory of a list, with the spare capacity of its vectors, and of one from a lookup
// table.
constexpr std::size_t kBytesPerListRow = 16;
constexpr std::size_t kBytesPerStoredListRow = 2 * sizeof(LookupEntry);

}  // namespace

SegmentScan::SegmentScan(const PassContext& context, index::SearchTarget& search_target,
                         std::uint32_t target_index, const ScanSettings& settings)
    : NodeScorer(settings.rule),
      target(search_target),
      file(get_segment(target).get_file()),
      is_proof(settings.is_proof),
      filter(get_segment(target), context.query, target.attributes),
      rotated_query(file.resident.codebook[0].basis.rotate_vector(context.query.vector)),
      source(file, context.query, target_index, filter, context.pool),
      scanner(file, rotated_query, context.query.effort, settings, filter, source, context.pool),
      context_(context),
      settings_(settings),
      cell_query_{.vector = convert_to_cell_basis(rotated_query), .budget = context.query.budget},
      list_plan_(filter.plan_query_list()),
      has_planned_by_visibility_(!context.query.merchant_ids.empty()) {}

WorkUnits SegmentScan::get_work() const {
  return kSegmentCost + filter_work_ + scanner.get_work() + (chunks_ ? chunks_->get_work() : 0);
}

std::uint64_t SegmentScan::get_code_count() const {
  return cell_statistics_.code_count + scanner.get_code_count();
}

bool SegmentScan::has_resident_list() const {
  return list_plan_ && list_plan_->kind == kByMerchant && list_plan_->ranges.empty();
}

WorkUnits SegmentScan::count_scan_work() const {
  return get_work() + cell_statistics_.byte_count / cells::kBytesPerWorkUnit;
}

bool SegmentScan::finish_step(WorkUnits extra_work) {
  const bool may_continue = context_.run_checkpoint(extra_work) && target.status.ok();
  const float score = scanner.get_ball_score();
  set_scores(score, score);
  return may_continue;
}

void SegmentScan::scan_near_cells(const index::BaseDistances& max_base_distances) {
  if (file.resident.cells.size() == 0 || !finish_step()) return;
  if (should_list_rows()) return list_rows();
  cell_query_.max_base_distances = max_base_distances;
  cell_search_.emplace(*file.resident.cell_index, cell_query_, static_cast<NodeScorer&>(*this),
                       cell_statistics_);
  target.base_distances = cell_statistics_.base_distances;
  declare_far_work();
  if (!finish_step()) return;
  // The target's status and the budget hold every error.
  cell_search_->scan_near_cells().IgnoreError();
  scan_selected_chunks();
  scanner.drain_pipeline();
}

// A list also covers the best match, for which a scan of the hits needs a second one.
bool SegmentScan::is_node_list_cheaper() {
  if (!list_plan_ || !list_plan_->lists_nodes) return false;
  const WorkUnits scan_count = seeks_only_first_hit(context_.query.goal) ? 1 : 3;
  return scan_count * cell_search_.value().estimate_work() > list_plan_->estimate_cost();
}

void SegmentScan::scan_far_cells() {
  if (cell_search_ && !is_listed_ && finish_step() && is_node_list_cheaper()) list_rows();
  if (cell_search_ && !is_listed_ && finish_step()) {
    cell_search_->scan_far_groups().IgnoreError();
    scan_selected_chunks();
  }
  if (filter.get_node_filter()) scan_changed_nodes();
}

// Filters only move the bound, so they never make a query far. A list ends the scan early.
void SegmentScan::declare_far_work() {
  if (target.routing_gap <= 0 && !is_proof && !list_plan_ &&
      !seeks_only_first_hit(context_.query.goal) &&
      cell_statistics_.base_distances[cells::kCellStage] >
          file.header.calibration.min_far_distance) {
    declare_work(context_.query, kFarNodeCost * file.resident.get_node_count());
  }
}

WorkUnits SegmentScan::filter_nodes(const cells::NodeBatch& batch) {
  admitted_nodes_.assign(batch.nodes.begin(), batch.nodes.end());
  const WorkUnits work =
      filter.get_node_filter()->filter_nodes(admitted_nodes_, file.resident.get_node_count());
  admitted_cells_.resize(admitted_nodes_.size());
  for (std::size_t rank = 0, count = 0; count < admitted_nodes_.size(); ++rank) {
    admitted_cells_[count] = batch.cells[rank];
    count += batch.nodes[rank] == admitted_nodes_[count] ? 1 : 0;
  }
  return work;
}

Status SegmentScan::score_nodes(const cells::NodeBatch& batch) {
  std::span nodes = batch.nodes;
  std::span cells = batch.cells;
  if (filter.get_node_filter() && unfiltered_count_ >= kUnfilteredNodeCount) {
    filter_work_ += filter_nodes(batch);
    nodes = admitted_nodes_;
    cells = admitted_cells_;
  } else {
    unfiltered_count_ += nodes.size();
  }
  // A batch that the filter has emptied may still make a list cheaper.
  for (std::size_t begin = 0; begin == 0 || begin < nodes.size(); begin += kNodesPerStep) {
    const std::size_t count = std::min(kNodesPerStep, nodes.size() - begin);
    scanner.scan_nodes(nodes.subspan(begin, count), cells.subspan(begin, count),
                       /*is_cell_scan=*/true);
    // Without a bound, the next cells would pass whole.
    if (context_.pool.get_admission_bound() == kLowestScore) scanner.drain_pipeline();
    if (should_list_rows()) list_rows();
    if (!finish_step() || is_listed_) return absl::CancelledError();
  }
  return {};
}

bool SegmentScan::accept_cell(std::uint32_t cell_index) {
  if (is_listed_) return false;
  if (!chunks_ && has_resident_list() &&
      count_scan_work() >= list_plan_->row_count / kDecodedRowsPerWorkUnit) {
    context_.pool.get_collector().assume_hidden_neighbors();
    chunks_.emplace(file, filter, list_plan_->merchant_indexes);
  }
  if (chunks_ && chunks_->queue_cell(cell_index)) {
    if (++queued_cell_count_ >= kSelectedCellsPerStep ||
        chunks_->count_queued_chunks() >= kSelectedChunksPerStep) {
      scan_selected_chunks();
    }
    return false;
  }
  if (!scanner.is_filter_selective()) return true;
  const std::uint32_t merchant = file.resident.cells[cell_index].sole_merchant_index;
  if (merchant == kMixedMerchants || filter.is_visible(merchant)) return true;
  scanner.count_rejection();
  return false;
}

void SegmentScan::scan_selected_chunks() {
  if (!chunks_ || is_listed_) return;
  queued_cell_count_ = 0;
  const std::span<const std::uint32_t> rows = chunks_->take_visible_rows();
  if (!finish_step()) return;
  scan_rows(rows);
  if (should_list_rows()) list_rows();
}

// A scan ends early if the passing rows are near the query, as those of its own category are. So a
// long list is used only if the scan rejects nearly all rows, or has cost half as much already.
bool SegmentScan::should_list_rows() {
  if (is_listed_) return false;
  const WorkUnits work = count_scan_work();
  if (!has_planned_by_visibility_ && scanner.is_filter_selective() &&
      work > 4 * kMerchantCost * file.resident.merchant_ids.size()) {
    has_planned_by_visibility_ = true;
    std::optional<ListPlan> plan = filter.plan_visibility_list();
    if (plan && (!list_plan_ || plan->estimate_cost() < list_plan_->estimate_cost()))
      list_plan_ = std::move(plan);
  }
  if (!list_plan_) return false;
  const std::size_t row_count = list_plan_->row_count;
  const bool is_bounded = target.routing_gap > 0 && context_.pool.get_exact_bound() > kLowestScore;
  if (row_count <= kMinShortListRowCount ||
      (!is_bounded && row_count <= kShortListRowsPerCell * file.resident.cells.size())) {
    return true;
  }
  // A scan of selected chunks scores only listed rows, so it loses little against the list.
  if (has_resident_list()) return work >= 3 * list_plan_->estimate_cost() / 2;
  return 2 * work >= list_plan_->estimate_cost() ||
         (scanner.is_filter_highly_selective() &&
          row_count <= get_max_listed_row_count(file.get_row_count()));
}

void SegmentScan::list_rows() {
  const ListPlan& plan = list_plan_.value();
  is_listed_ = true;
  context_.pool.get_collector().assume_hidden_neighbors();
  scanner.start_list(settings_.list_rule);
  const absl::Cleanup release_list = [this] { list_bytes_ = 0; };
  list_bytes_ = plan.row_count * (plan.page_count > 0 ? kBytesPerStoredListRow : kBytesPerListRow);
  if (!finish_step(plan.page_count * index::kPageReadCost)) return;
  if (plan.lists_nodes)
    scan_listed_nodes(filter.get_node_filter()->list_nodes(file.resident.get_node_count()));
  context_.statistics.page_read_count += plan.page_count;
  context_.statistics.round_count += divide_rounding_up(plan.page_count, PageReader::kMaxBatchSize);
  const auto rows = filter.list_rows(plan);
  target.status.Update(rows.status());
  if (!rows.ok()) return;
  if (plan.kind == kByTime) source.set_time_exact();
  scan_rows(*rows);
}

void SegmentScan::scan_listed_nodes(std::span<const std::uint32_t> nodes) {
  const std::span ranges = file.resident.cell_index->node_ranges.get_span();
  std::array<std::uint32_t, kNodesPerStep> cells;
  std::uint32_t cell = 0;
  while (finish_step() && !nodes.empty()) {
    const std::size_t count = std::min(kNodesPerStep, nodes.size());
    for (std::size_t rank = 0; rank < count; ++rank) {
      while (nodes[rank] >= ranges[cell].first_node + ranges[cell].node_count) ++cell;
      cells[rank] = cell;
    }
    scanner.scan_nodes(nodes.first(count), {cells.data(), count}, /*is_cell_scan=*/false);
    nodes = nodes.subspan(count);
  }
}

void SegmentScan::scan_changed_nodes() {
  std::vector<std::uint32_t> nodes = filter.get_node_filter()->list_changed_nodes();
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  scan_listed_nodes(nodes);
}

void SegmentScan::scan_rows(std::span<const std::uint32_t> rows) {
  while (!rows.empty()) {
    const auto step = rows.first(std::min(kListedRowsPerStep, rows.size()));
    scanner.scan_rows(step);
    if (!finish_step(step.size() * index::kScannedDistanceCost)) return;
    rows = rows.subspan(step.size());
  }
}

float SegmentScan::find_sufficient_best_score() const {
  // Without a bound, the scan has scored every row.
  if (is_proof || is_listed_ || context_.pool.get_exact_bound() == kLowestScore)
    return kLowestScore;
  const float share = file.header.calibration.clear_match_share;
  return 1 - share * share * (1 - context_.pool.get_exact_bound());
}

}  // namespace kestrel::cold
