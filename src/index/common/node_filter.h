// Applies a query's attribute conditions to the nodes of one index, through its summary. It admits
// every node with a row that passes, if the search ends by admitting list_changed_nodes.
#pragma once

#include "index/columns/attribute_store.h"
#include "index/columns/node_matcher.h"
#include "index/common/search_query.h"

namespace kestrel::index {

// Borrows the arguments of create. Not thread-safe.
class NodeFilter {
 public:
  // Returns nothing without conditions, or unless the summary covers the rows below `end_row`.
  static std::optional<NodeFilter> create(const SearchQuery& query,
                                          const columns::AttributeStore* attributes,
                                          std::uint32_t end_row);

  // Removes the nodes that fail, and returns the work. Once the calls have cost as much as a scan
  // of all `node_count` nodes, it makes a bitmap of those. Later nodes have no row to read.
  WorkUnits filter_nodes(std::vector<std::uint32_t>& node_indexes, std::uint32_t node_count) const;
  // A list has two parts, which ascend: those of the first `node_count` nodes that pass, and those
  // of `rows` that pass in the mixed nodes. Both charge their work to the query's budget. Once that
  // stops them, the result is incomplete.
  std::vector<std::uint32_t> list_nodes(std::uint32_t node_count) const;
  std::vector<std::uint32_t> list_mixed_rows(columns::RowRange rows) const;
  // Returns the nodes whose values have changed since the read position. They may repeat.
  std::vector<std::uint32_t> list_changed_nodes() const {
    return summary_.list_changed_nodes(query_.view.read_position);
  }

  // These predict, if `share` of the rows pass, the results of filter_nodes for all nodes, of
  // list_nodes and of list_mixed_rows. The first two include the changed nodes.
  double estimate_admitted_count(std::uint32_t node_count, double share) const;
  double estimate_listed_count(std::uint32_t node_count, double share) const;
  double estimate_mixed_run_count(double share) const {
    return share * store_.get_mixed_runs().get_entry_count();
  }
  WorkUnits estimate_listing_work(std::uint32_t node_count) const {
    return matcher_.estimate_scan_ns(node_count + store_.get_mixed_runs().get_entry_count());
  }

 private:
  NodeFilter(const SearchQuery& query, const columns::AttributeStore& store)
      : query_(query),
        store_(store),
        summary_(store.get_summary()),
        matcher_(summary_, query.conditions) {}

  const SearchQuery& query_;
  const columns::AttributeStore& store_;
  const columns::NodeSummary& summary_;
  columns::NodeMatcher matcher_;
  mutable WorkUnits filter_work_ = 0;
  mutable std::vector<std::uint64_t> bitmap_;
};

}  // namespace kestrel::index
