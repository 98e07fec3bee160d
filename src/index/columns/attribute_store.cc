#include "index/columns/attribute_store.h"

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace kestrel::columns {
namespace {

std::atomic<std::uint64_t> retained_change_count = 0;

}  // namespace

std::uint64_t count_retained_changes() { return retained_change_count; }

AttributeStore::AttributeStore(std::uint32_t max_row_count)
    : max_row_count_(max_row_count),
      runs_(max_row_count),
      summary_(max_row_count),
      mixed_runs_(max_row_count),
      history_flags_(reserve_words(count_words(max_row_count) + 1)) {}

AttributeStore::~AttributeStore() { retained_change_count -= changes_.size(); }

Column& AttributeStore::create_column(std::size_t attribute, AttributeKind kind) {
  if (columns_[attribute] == nullptr) {
    columns_[attribute] =
        owned_columns_.emplace_back(std::make_unique<Column>(kind, max_row_count_)).get();
  }
  Column& column = *columns_[attribute];
  KESTREL_CHECK(column.get_kind() == kind, "attribute={} has two kinds", attribute);
  return column;
}

void AttributeStore::store_values(std::uint32_t run_index, AttributeSpan words) {
  while (!words.empty()) {
    const AttributeWord& first = words.front();
    const AttributeSpan value = find_attribute_words(words, first.attribute);
    if (first.kind != AttributeKind::kUnset) {
      create_column(first.attribute, first.kind).store_value(run_index, value);
    } else if (Column* const column = columns_[first.attribute]) {
      column->store_value(run_index, {});
    }
    words = words.subspan(value.size());
  }
}

AttributeValues AttributeStore::load_values(std::uint32_t run_index) const {
  AttributeValues values;
  for (std::size_t attribute = 0; attribute < columns_.size(); ++attribute) {
    if (const Column* const column = columns_[attribute])
      column->append_value(run_index, static_cast<std::uint8_t>(attribute), values);
  }
  return values;
}

void AttributeStore::append_row(bool continues_product, AttributeSpan values) {
  KESTREL_CHECK(get_row_count() < max_row_count_, "max_row_count={}", max_row_count_);
  const bool starts_run =
      !continues_product || !last_run_values_ || !std::ranges::equal(*last_run_values_, values);
  if (starts_run) {
    store_values(run_count_++, values);
    last_run_values_.emplace(values.begin(), values.end());
  }
  runs_.append_row(starts_run);
}

void AttributeStore::append_loaded_row(bool starts_run) {
  run_count_ += starts_run ? 1 : 0;
  runs_.append_row(starts_run);
}

void AttributeStore::overwrite_run(std::uint32_t run_index, AttributeSpan values) {
  for (const auto& column : owned_columns_) column->store_value(run_index, {});
  store_values(run_index, values);
}

void AttributeStore::change_rows(std::span<const std::uint32_t> row_indexes, AttributeSpan change,
                                 LogPosition position) {
  std::optional<std::uint32_t> previous_run;
  for (const std::uint32_t row_index : row_indexes) {
    const std::uint32_t run_index = runs_.find_run(row_index);
    if (std::exchange(previous_run, run_index) != run_index)
      change_run(run_index, change, position);
  }
}

void AttributeStore::change_run(std::uint32_t run_index, AttributeSpan change,
                                LogPosition position) {
  AttributeValues values = load_values(run_index);
  if (apply_attribute_change(values, change) == values) return;
  if (run_index + 1 == run_count_) last_run_values_.reset();
  last_change_position_ = std::max(last_change_position_.load(), position);
  {
    const MutexLock lock(mutex_);
    const std::uint64_t sequence = first_sequence_ + changes_.size();
    changes_.push_back({position, std::exchange(last_sequence_by_run_[run_index], sequence),
                        run_index, std::move(values)});
  }
  ++retained_change_count;
  Plane{history_flags_.data()}.store_bit(run_index, true);
  store_values(run_index, change);
}

void AttributeStore::summarize_node(std::uint32_t node_index,
                                    std::span<const std::uint32_t> row_indexes, bool is_mixed,
                                    LogPosition position) {
  constexpr std::uint32_t kNoRun = UINT32_MAX;
  absl::InlinedVector<std::pair<std::uint32_t, AttributeValues>, 2> runs;
  for (const std::uint32_t row_index : row_indexes) {
    const std::uint32_t run = row_index < get_row_count() ? runs_.find_run(row_index) : kNoRun;
    if (!runs.empty() && runs.back().first == run) continue;
    runs.emplace_back(run, run != kNoRun ? load_values(run) : AttributeValues());
    is_mixed |= runs.back().second != runs.front().second;
  }
  if (!is_mixed) {
    return summary_.store_node(
        node_index, runs.empty() ? AttributeSpan() : AttributeSpan(runs.front().second), position);
  }
  summary_.store_node(node_index, std::nullopt, position);
  mixed_runs_.release_runs(released_run_count_);
  for (const auto& [run, values] : runs) mixed_runs_.store_run(run, values);
}

void AttributeStore::expire_history(LogPosition position) {
  summary_.expire_history(position);
  const MutexLock lock(mutex_);
  if (changes_.empty()) return;
  for (; !changes_.empty() && changes_.front().position <= position; ++first_sequence_) {
    const std::uint32_t run_index = changes_.front().run_index;
    changes_.pop_front();
    --retained_change_count;
    const auto last = last_sequence_by_run_.find(run_index);
    if (last->second != first_sequence_) continue;
    last_sequence_by_run_.erase(last);
    Plane{history_flags_.data()}.store_bit(run_index, false);
  }
  if (last_sequence_by_run_.size() < last_sequence_by_run_.capacity() / 8)
    last_sequence_by_run_.rehash(0);
}

void AttributeStore::release_rows(std::uint32_t first_row) {
  const std::uint32_t row_count = get_row_count();
  if (row_count == 0) return;
  first_row = std::min(first_row, row_count - 1);
  if (first_row <= released_row_count_) return;
  const std::uint32_t first_run = runs_.release_rows(first_row);
  for (const auto& entry : columns_) {
    if (const Column* const column = entry) column->release_runs(first_run);
  }
  simd::release_pages(history_flags_.data(), first_run / kRunsPerWord * sizeof(Word));
  released_row_count_ = first_row;
  released_run_count_ = first_run;
}

std::uint32_t AttributeStore::get_run_count() const {
  const std::uint32_t row_count = get_row_count();
  return row_count == 0 ? 0 : runs_.find_run(row_count - 1) + 1;
}

std::optional<AttributeValues> AttributeStore::find_replaced_values(
    std::uint32_t run_index, LogPosition read_position) const {
  const MutexLock lock(mutex_);
  const auto last = last_sequence_by_run_.find(run_index);
  if (last == last_sequence_by_run_.end()) return std::nullopt;
  const Change* oldest = nullptr;
  for (std::uint64_t sequence = last->second; sequence >= first_sequence_;) {
    const Change& change = changes_[sequence - first_sequence_];
    if (change.position <= read_position) break;
    oldest = &change;
    sequence = change.previous_sequence;
  }
  return oldest == nullptr ? std::nullopt : std::optional(oldest->replaced_values);
}

AttributeValues AttributeStore::get_values(std::uint32_t row_index,
                                           LogPosition read_position) const {
  if (row_index >= get_row_count()) return {};
  const std::uint32_t run_index = runs_.find_run(row_index);
  AttributeValues values = load_values(run_index);
  const std::uint64_t changed_runs = find_changed_runs(run_index / kRunsPerWord, read_position);
  if ((changed_runs >> run_index % kRunsPerWord & 1) == 0) return values;
  return find_replaced_values(run_index, read_position).value_or(std::move(values));
}

std::uint64_t AttributeStore::get_memory_bytes() const {
  const std::uint32_t released_row_count = released_row_count_;
  const std::uint32_t released_run_count = released_run_count_;
  const std::size_t row_count = get_row_count() - released_row_count;
  const std::size_t run_count = std::max(get_run_count(), released_run_count) - released_run_count;
  std::uint64_t byte_count = RunMap::get_memory_bytes(row_count, run_count);
  byte_count += summary_.get_memory_bytes() + mixed_runs_.get_memory_bytes();
  std::size_t bits_per_run = 1;
  for (const auto& entry : columns_) {
    const Column* const column = entry;
    if (column == nullptr) continue;
    bits_per_run += column->get_bits_per_run();
    byte_count += sizeof(Column);
  }
  const MutexLock lock(mutex_);
  return byte_count + count_words(run_count) * sizeof(Word) * bits_per_run +
         changes_.size() * sizeof(Change) +
         last_sequence_by_run_.capacity() * (sizeof(*last_sequence_by_run_.begin()) + 1);
}

std::uint64_t AttributeStore::estimate_summary_bytes() const {
  std::size_t bits_per_node = 1;
  for (const auto& entry : columns_) {
    const Column* const column = entry;
    if (column == nullptr) continue;
    bits_per_node +=
        column->get_kind() == AttributeKind::kInteger ? kKeyBits : column->get_bits_per_run();
  }
  return count_words(get_run_count()) * sizeof(Word) * bits_per_node;
}

}  // namespace kestrel::columns
