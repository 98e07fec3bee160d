// Finds the rows of a product. The photos of a product are usually consecutive, so the hash table
// holds runs of such rows. One writer at a time adds rows. A concurrent visit_rows takes no lock,
// and may visit a row twice.
#pragma once

#include "index/hot/hash_chains.h"
#include "index/hot/row_table.h"

namespace kestrel::hot {

// Borrows `rows`.
class ProductTable {
 public:
  ProductTable(const RowTable& rows, std::size_t max_row_count);

  // Call it for each row in turn, after adding it to the RowTable.
  void add_row(std::uint32_t row_index);
  void reserve_runs(std::size_t run_count) { runs_by_product_.reserve_items(run_count); }
  // Like the two methods of HashChains. A few earlier rows stay visible, and the second method
  // returns the first row that the table still reads.
  void drop_rows(std::uint32_t first_row);
  std::uint32_t release_dropped_runs();
  void rehash_runs(std::uint64_t seed);  // See HashChains::rehash_items.
  [[gnu::always_inline]] void prefetch_product(ProductId product_id) const {
    runs_by_product_.prefetch_bucket(hash_id(product_id));
  }

  // Calls visit(row_index) for the product's rows from `first_row` on, in no particular order.
  template <typename Visit>
  void visit_rows(ProductId product_id, std::uint32_t first_row, const Visit& visit) const {
    runs_by_product_.visit_candidates(hash_id(product_id), [&](std::uint32_t run_index) {
      const std::uint32_t begin = find_first_row(run_index);
      if (rows_.read_field(begin, kProductId) != product_id) return true;
      std::uint32_t row_index = begin;
      do {
        if (row_index >= first_row) visit(row_index);
      } while (++row_index < rows_.size() && !starts_run(row_index));
      return begin > first_row;
    });
  }

  template <typename Visit>
  void visit_arrays(const Visit& visit) {
    visit(sampled_first_rows_);
    runs_by_product_.visit_arrays(visit);
  }

 private:
  static constexpr std::uint32_t kRunsPerSample = 8;
  // A run also starts at each multiple of this, which bounds the work of find_first_row.
  static constexpr std::uint32_t kMaxRunLength = 64;

  bool starts_run(std::uint32_t row_index) const;
  std::uint32_t find_first_row(std::uint32_t run_index) const;

  const RowTable& rows_;
  simd::GrowingArray<std::uint32_t> sampled_first_rows_;  // Of every kRunsPerSample-th run.
  HashChains runs_by_product_;
  std::uint32_t first_sample_ = 0;  // Of the runs that were not dropped.
};

}  // namespace kestrel::hot
