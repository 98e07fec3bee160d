// Selects the cheapest of the scans of row_scanner.h that read every row which passes the filters.
#pragma once

#include "index/hot/row_matcher.h"

namespace kestrel::hot {

// Borrows `matcher`. Not thread-safe.
class ExactScan {
 public:
  // Counts the rows that pass each filter, except that of visibility.
  explicit ExactScan(RowMatcher& matcher);

  // Counts the rows of the visible merchants too, unless the scan costs less. Idempotent.
  void select_merchants();
  index::WorkUnits get_selection_work() const;

  // These two estimate shares of all rows, as far as they are counted.
  double get_passing_share() const;
  double get_merchant_share() const { return get_share(merchants_.row_count); }
  // The share of the nodes that the matcher's node filter admits, or 1 without one.
  double get_node_share() const { return node_share_; }
  // The visible merchants. Requires a merchant share below 1.
  std::span<const std::uint32_t> get_merchant_indexes() const { return merchants_.list_indexes; }

  index::WorkUnits get_work() const { return std::min(get_node_scan_work(), get_row_scan_work()); }
  // False if the scan reads all nodes.
  bool scans_rows() const { return get_row_scan_work() <= get_node_scan_work(); }
  // Returns the number of distances.
  std::size_t run_scan();

 private:
  // The lists of one column that pass its filter.
  struct ListSelection {
    std::vector<std::uint32_t> list_indexes;
    std::size_t row_count = kMaxRowCount;  // Until it is known.

    void add_list(const RunLists& lists, std::uint32_t list_index) {
      list_indexes.push_back(list_index);
      row_count += lists.get_row_count(list_index);
    }
  };

  double get_share(double row_count) const;
  std::size_t get_min_listed_count() const;
  index::WorkUnits get_row_scan_work() const;
  index::WorkUnits get_node_scan_work() const;

  RowMatcher& matcher_;
  const IndexData& data_;
  const index::SearchQuery& query_;
  ListSelection merchants_;
  ListSelection categories_;
  float attribute_share_ = 1;
  index::WorkUnits attribute_scan_work_ = UINT64_MAX;
  double node_share_ = 1;
  index::WorkUnits node_list_work_ = UINT64_MAX;
  bool has_selected_merchants_ = false;
};

}  // namespace kestrel::hot
