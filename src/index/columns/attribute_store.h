// The product attributes of one index's rows, readable at any recent log position.
//
// Consecutive rows of one product with equal values form a run, which stores the values once. A
// change names a product, so it affects every row of a run, and runs never split. The store may
// cover only the index's first rows, or none and then take no memory: later rows have no values.
//
// The columns hold the newest values. The history holds those that recent changes replaced, and a
// reader locks it only for a run that has such a change.
//
// One writer at a time calls the non-const methods, in log order. Any number of threads call the
// const methods meanwhile, with a read_position that the writer has completely applied.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <optional>

#include "base/mutex.h"
#include "base/types.h"
#include "index/columns/column.h"
#include "index/columns/mixed_runs.h"
#include "index/columns/run_map.h"

namespace kestrel::columns {

// Counts the changes in the histories of all stores of the process. Each takes about 100 bytes.
std::uint64_t count_retained_changes();

class AttributeStore {
 public:
  // Only reserves address space, so a growing index passes the largest row count it may reach.
  explicit AttributeStore(std::uint32_t max_row_count);
  ~AttributeStore();
  AttributeStore(const AttributeStore&) = delete;
  AttributeStore& operator=(const AttributeStore&) = delete;

  // Covers the next row. `continues_product` must be false unless the previous row has the same
  // product.
  void append_row(bool continues_product, AttributeSpan values);
  // `row_indexes` are covered rows of one product. Changes the whole run of each.
  void change_rows(std::span<const std::uint32_t> row_indexes, AttributeSpan change,
                   LogPosition position);
  // Frees the history that only reads before `position` need.
  void expire_history(LogPosition position);
  // Frees the values of the rows below `first_row`, which nothing may change any more. get_values
  // then gives them arbitrary values. One more thread may call it.
  void release_rows(std::uint32_t first_row);

  // The next three load a file, and keep no history.
  void append_loaded_row(bool starts_run);
  void overwrite_run(std::uint32_t run_index, AttributeSpan values);
  // Returns the column, and creates it if necessary. An attribute's kind never changes.
  Column& create_column(std::size_t attribute, AttributeKind kind);

  std::uint32_t get_row_count() const { return runs_.get_row_count(); }
  std::uint32_t get_max_row_count() const { return max_row_count_; }
  std::uint32_t get_run_count() const;
  bool has_changed_after(LogPosition position) const { return last_change_position_ > position; }
  // Defined for every row index.
  AttributeValues get_values(std::uint32_t row_index, LogPosition read_position) const;
  std::uint64_t get_memory_bytes() const;
  // Predicts the part of that which the summary takes once it is filled.
  std::uint64_t estimate_summary_bytes() const;

  // The index's tier keeps it in step with the rows. An index has at most one node for each row.
  NodeSummary& get_summary() { return summary_; }
  const NodeSummary& get_summary() const { return summary_; }
  const MixedRuns& get_mixed_runs() const { return mixed_runs_; }
  // Stores the newest values of a node's rows in the summary. If they differ, or with `is_mixed`,
  // the node becomes mixed, and their runs are stored instead.
  void summarize_node(std::uint32_t node_index, std::span<const std::uint32_t> row_indexes,
                      bool is_mixed, LogPosition position);

  const RunMap& get_runs() const { return runs_; }
  // Null if no row has had the attribute.
  const Column* find_column(std::size_t attribute) const { return columns_[attribute]; }
  // Returns those of 64 runs whose columns may hold changes after `read_position`. Call it after
  // reading the columns.
  std::uint64_t find_changed_runs(std::size_t word_index, LogPosition read_position) const {
    if (!has_changed_after(read_position)) return 0;
    return history_flags_[word_index].load(std::memory_order_acquire);
  }
  // Returns the run's values at `read_position`, unless no later change has begun.
  std::optional<AttributeValues> find_replaced_values(std::uint32_t run_index,
                                                      LogPosition read_position) const;

 private:
  struct Change {
    LogPosition position;
    std::uint64_t previous_sequence;  // The run's preceding change, or 0.
    std::uint32_t run_index;
    AttributeValues replaced_values;
  };

  void change_run(std::uint32_t run_index, AttributeSpan change, LogPosition position);
  AttributeValues load_values(std::uint32_t run_index) const;
  void store_values(std::uint32_t run_index, AttributeSpan words);

  const std::uint32_t max_row_count_;
  RunMap runs_;
  NodeSummary summary_;
  MixedRuns mixed_runs_;
  std::array<std::atomic<Column*>, kAttributeSlotCount> columns_{};
  WordArray history_flags_;  // Set for the runs that have a change in the history.
  std::atomic<std::uint32_t> released_row_count_ = 0;
  std::atomic<std::uint32_t> released_run_count_ = 0;
  // Only the writer uses the next three fields.
  std::vector<std::unique_ptr<Column>> owned_columns_;
  std::uint32_t run_count_ = 0;
  std::optional<AttributeValues> last_run_values_;  // Absent if the next row must start a run.

  // Stored before the columns of each change, so a reader that sees those sees it too.
  alignas(64) std::atomic<LogPosition> last_change_position_ = 0;
  mutable Mutex mutex_;
  std::deque<Change> changes_ ABSL_GUARDED_BY(mutex_);
  std::uint64_t first_sequence_ ABSL_GUARDED_BY(mutex_) = 1;  // Of changes_.front().
  absl::flat_hash_map<std::uint32_t, std::uint64_t> last_sequence_by_run_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace kestrel::columns
