#include "index/common/node_filter.h"

namespace kestrel::index {

std::optional<NodeFilter> NodeFilter::create(const SearchQuery& query,
                                             const columns::AttributeStore* attributes,
                                             std::uint32_t end_row) {
  if (query.conditions.empty() || attributes == nullptr ||
      !attributes->get_summary().is_published() ||
      attributes->get_summary().get_row_count() < end_row) {
    return std::nullopt;
  }
  return NodeFilter(query, *attributes);
}

WorkUnits NodeFilter::filter_nodes(std::vector<std::uint32_t>& node_indexes,
                                   std::uint32_t node_count) const {
  WorkUnits work = node_indexes.size();
  if (bitmap_.empty()) {
    const WorkUnits scan_work = matcher_.estimate_scan_ns(node_count);
    if (filter_work_ <= scan_work) {
      work = matcher_.estimate_filter_ns(node_indexes.size());
      filter_work_ += work;
      matcher_.filter_nodes(node_indexes);
      return work;
    }
    bitmap_ = matcher_.make_bitmap(node_count);
    work += scan_work;
  }
  std::uint32_t* end = node_indexes.data();
  for (const std::uint32_t node : node_indexes) {
    *end = node;
    if (node / 64 < bitmap_.size()) end += bitmap_[node / 64] >> node % 64 & 1;
  }
  node_indexes.resize(end - node_indexes.data());
  return work;
}

std::vector<std::uint32_t> NodeFilter::list_nodes(std::uint32_t node_count) const {
  constexpr std::uint32_t kNodesPerStep = 1 << 17;
  constexpr WorkUnits kListedNodeCost = 2;
  std::vector<std::uint32_t> node_indexes;
  std::uint32_t begin = 0;
  for (WorkUnits work = 0; charge_work(query_.budget, work) && begin < node_count;) {
    const std::uint32_t end = std::min(begin + kNodesPerStep, node_count);
    const std::size_t previous_count = node_indexes.size();
    matcher_.append_nodes(begin, end, node_indexes);
    work = matcher_.estimate_scan_ns(end - begin) +
           (node_indexes.size() - previous_count) * kListedNodeCost;
    begin = end;
  }
  return node_indexes;
}

std::vector<std::uint32_t> NodeFilter::list_mixed_rows(columns::RowRange rows) const {
  constexpr WorkUnits kListedRowCost = 20;
  std::vector<std::uint32_t> row_indexes;
  rows.end = std::min(rows.end, store_.get_row_count());
  if (matcher_.lists_mixed_nodes() || rows.begin >= rows.end) return row_indexes;
  const columns::MixedRuns& mixed_runs = store_.get_mixed_runs();
  std::vector<std::uint32_t> runs = mixed_runs.list_runs(query_.conditions);
  const columns::RunMap& run_map = store_.get_runs();
  std::erase_if(
      runs, [first_run = run_map.find_run(rows.begin), last_run = run_map.find_run(rows.end - 1)](
                std::uint32_t run) { return run < first_run || run > last_run; });
  run_map.append_rows(runs, rows, row_indexes);
  if (!charge_work(query_.budget, matcher_.estimate_scan_ns(mixed_runs.get_entry_count()) +
                                      row_indexes.size() * kListedRowCost))
    return {};
  return row_indexes;
}

double NodeFilter::estimate_admitted_count(std::uint32_t node_count, double share) const {
  return std::min<double>(node_count, share * node_count + summary_.get_mixed_count() +
                                          summary_.count_changed_nodes(query_.view.read_position));
}

double NodeFilter::estimate_listed_count(std::uint32_t node_count, double share) const {
  if (matcher_.lists_mixed_nodes()) return estimate_admitted_count(node_count, share);
  return share * node_count + summary_.count_changed_nodes(query_.view.read_position);
}

}  // namespace kestrel::index
