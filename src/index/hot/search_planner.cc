// Chooses between the graph and a scan for each index of a search.
//
// The share of rows that pass the filters near the query is unknown, while the cost of a scan is
// known. So the graph search runs first, and the scan takes over once the graph search has cost as
// much. The total is at most about twice that of the better plan.
#include <cmath>

#include "index/hot/graph_search.h"
#include "index/hot/hot_index.h"
#include "index/hot/row_scanner.h"

namespace kestrel::hot {
namespace {

// A scan of this many rows costs about as much as a graph search, and is exact.
constexpr std::size_t kAlwaysScannedRowCount = 4096;
// An unfiltered graph search computes at least this many distances. With filters, the number is
// about inversely proportional to the share of rows that pass.
constexpr double kMinGraphDistanceCount = 500;
constexpr std::size_t kDistancesPerCharge = 1024;

class IndexSearch {
 public:
  IndexSearch(RowMatcher matcher, const simd::Int8Vector& query_code,
              index::SearchStatistics& statistics)
      : matcher_(matcher),
        data_(matcher.get_data()),
        query_code_(query_code),
        statistics_(statistics),
        scan_row_count_(matcher.get_row_range().size()) {}

  Status run_search(float routing_gap) {
    RETURN_IF_ERROR(charge_work(matcher_.get_query(), 0));
    if (!matcher_.get_query().merchant_ids.empty()) list_visible_merchants();
    const double break_even_row_count = std::sqrt(kMinGraphDistanceCount * data_.rows.size());
    if (!matcher_.get_query().is_exhaustive && scan_row_count_ > kAlwaysScannedRowCount &&
        scan_row_count_ > break_even_row_count) {
      ASSIGN_OR_RETURN(const bool is_complete, search_graph(routing_gap));
      if (is_complete) return {};
      list_visible_merchants();
    }
    RowScanner scanner(matcher_, statistics_);
    return scan_row_count_ < matcher_.get_row_range().size()
               ? scanner.scan_merchants(merchant_indexes_)
               : scanner.scan_all_rows();
  }

 private:
  // Returns false if a scan must follow.
  Result<bool> search_graph(float routing_gap) {
    data_.rows_by_vector.prefetch_bucket(hash_vector(query_code_));
    GraphSearch search(matcher_, routing_gap);
    bool has_converged = false;
    while (search.get_distance_count() < scan_row_count_) {
      const std::size_t previous_count = search.get_distance_count();
      has_converged =
          search.run_until(std::min(scan_row_count_, previous_count + kDistancesPerCharge));
      RETURN_IF_ERROR(
          charge_work(matcher_.get_query(),
                      (search.get_distance_count() - previous_count) * index::kGraphDistanceCost));
      if (has_converged) break;
      if (search.get_distance_count() >= data_.merchants.get_merchant_count())
        list_visible_merchants();
    }
    statistics_.distance_count += search.get_distance_count();
    statistics_.round_count += search.get_hop_count();
    // The hash lookup guarantees that a row is found by its own vector, whatever the edges are.
    if (const std::optional<VectorId> vector_id = data_.find_vector(query_code_)) {
      matcher_.offer_copies(data_.get_newest_row(*vector_id), *vector_id,
                            simd::compute_cosine(matcher_.get_components(), query_code_));
    }
    // Without a bound the search has run out of edges, and other rows may still pass.
    return has_converged && std::isfinite(matcher_.get_score_bound());
  }

  // Lowers scan_row_count_ if the merchants that pass the filters own fewer rows. Idempotent.
  void list_visible_merchants() {
    if (std::exchange(has_listed_merchants_, true)) return;
    const index::SearchQuery& query = matcher_.get_query();
    std::size_t row_count = 0;
    const auto add_if_visible = [&](std::uint32_t merchant_index) {
      if (!query.visibility->is_visible(data_.merchants.get_merchant_id(merchant_index))) return;
      merchant_indexes_.push_back(merchant_index);
      row_count += data_.merchants.get_row_count(merchant_index);
    };
    for (const MerchantId merchant_id : query.merchant_ids) {
      if (const auto merchant_index = data_.merchants.find_merchant(merchant_id))
        add_if_visible(*merchant_index);
    }
    if (query.merchant_ids.empty()) {
      for (std::size_t index = data_.merchants.get_merchant_count(); index-- > 0;)
        add_if_visible(index);
    }
    scan_row_count_ = std::min(scan_row_count_, row_count);
  }

  RowMatcher matcher_;
  const IndexData& data_;
  const simd::Int8Vector& query_code_;  // The code that an upload of the query's vector has.
  index::SearchStatistics& statistics_;
  std::size_t scan_row_count_;  // The cost of the cheapest known scan.
  bool has_listed_merchants_ = false;
  std::vector<std::uint32_t> merchant_indexes_;
};

}  // namespace

index::SearchStatistics search_indexes(const index::SearchQuery& query,
                                       std::span<index::SearchTarget> targets,
                                       index::HitCollector& hits) {
  const simd::Int16Query components = simd::quantize_query(query.vector);
  const simd::Int8Vector code = simd::quantize_vector(encode_half_vector(query.vector));
  index::SearchStatistics statistics;
  for (index::SearchTarget& target : targets) {
    const IndexData& data = static_cast<const HotIndex*>(target.index)->get_data();
    target.status = IndexSearch(RowMatcher(data, query, components, hits), code, statistics)
                        .run_search(targets.front().routing_gap);
  }
  return statistics;
}

}  // namespace kestrel::hot
