#include "index/hot/product_table.h"

namespace kestrel::hot {

ProductTable::ProductTable(const RowTable& rows, std::size_t max_row_count)
    : rows_(rows),
      sampled_first_rows_(max_row_count / kRunsPerSample + 1),
      runs_by_product_(max_row_count) {}

void ProductTable::add_row(std::uint32_t row_index) {
  if (!starts_run(row_index)) return;
  if (runs_by_product_.size() % kRunsPerSample == 0) sampled_first_rows_.push_back(row_index);
  const auto hash_row = [&](std::uint32_t row) {
    return hash_id(rows_.read_field(row, kProductId));
  };
  runs_by_product_.add_item(hash_row(row_index),
                            [&](std::uint32_t run) { return hash_row(find_first_row(run)); });
}

void ProductTable::rehash_runs(std::uint64_t seed) {
  std::uint32_t row_index = 0;
  runs_by_product_.rehash_items([&](std::uint32_t) {
    while (!starts_run(row_index)) ++row_index;
    return hash_id(rows_.read_field(row_index++, kProductId), seed);
  });
}

// The last row stays, because the next add_row reads it.
void ProductTable::drop_rows(std::uint32_t first_row) {
  while (first_sample_ + 1 < sampled_first_rows_.size() &&
         sampled_first_rows_[first_sample_ + 1] < first_row) {
    ++first_sample_;
  }
  runs_by_product_.drop_items(first_sample_ * kRunsPerSample);
}

std::uint32_t ProductTable::release_dropped_runs() {
  runs_by_product_.release_dropped_items();
  sampled_first_rows_.release_prefix(first_sample_);
  return sampled_first_rows_[first_sample_];
}

bool ProductTable::starts_run(std::uint32_t row_index) const {
  return row_index % kMaxRunLength == 0 ||
         rows_.read_field(row_index, kProductId) != rows_.read_field(row_index - 1, kProductId);
}

std::uint32_t ProductTable::find_first_row(std::uint32_t run_index) const {
  std::uint32_t row_index = sampled_first_rows_[run_index / kRunsPerSample];
  for (std::uint32_t skipped_count = 0; skipped_count < run_index % kRunsPerSample;) {
    if (starts_run(++row_index)) ++skipped_count;
  }
  return row_index;
}

}  // namespace kestrel::hot
