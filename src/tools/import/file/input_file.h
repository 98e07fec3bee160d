// What the readers of all text formats share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <set>

#include "tools/import/file/row_parser.h"

namespace kestrel::import_file {

// The kinds of values that the unknown fields have in one block of rows. Not thread-safe.
class BlockValueKinds {
 public:
  // The other fields are judged by their names. `field` must outlive this object.
  void add_value(const UnknownField& field, std::string_view text) {
    if (field.is_declared || field.meaning != FieldMeaning::kNone) return;
    std::uint32_t& kinds = kinds_[&field];
    if ((kinds & bulk_import::kOtherValue) == 0) kinds |= classify_value(text);
  }
  const auto& get_kinds() const { return kinds_; }

 private:
  absl::flat_hash_map<const UnknownField*, std::uint32_t> kinds_;
};

// Collects the names of ignored fields, up to a limit. Thread-safe.
class IgnoredFields {
 public:
  void add_name(std::string_view name) {
    constexpr std::size_t kMaxNameCount = 64;
    const std::lock_guard lock(mutex_);
    if (names_.size() < kMaxNameCount) names_.insert(quote_text(name));
  }
  std::vector<std::string> list_names() const {
    const std::lock_guard lock(mutex_);
    return {names_.begin(), names_.end()};
  }

  // Returns an error unless every call has the same sorted `names`.
  Status add_presence_names(const std::vector<std::string>& names) {
    const std::lock_guard lock(mutex_);
    if (!presence_names_) presence_names_ = names;
    return bulk_import::check_presence_fields(*presence_names_, names);
  }
  std::optional<std::vector<std::string>> list_presence_names() const {
    const std::lock_guard lock(mutex_);
    return presence_names_;
  }

  void add_value_kinds(const BlockValueKinds& block) {
    constexpr std::size_t kMaxFieldCount = 4096;
    const std::lock_guard lock(mutex_);
    for (const auto& [field, kinds] : block.get_kinds()) {
      const std::string name = quote_text(field->name);
      if (value_kinds_.size() < kMaxFieldCount || value_kinds_.contains(name))
        value_kinds_[name] |= kinds;
    }
  }
  bulk_import::FieldValueKinds get_value_kinds() const {
    const std::lock_guard lock(mutex_);
    return value_kinds_;
  }

 private:
  mutable std::mutex mutex_;
  std::set<std::string> names_;
  bulk_import::FieldValueKinds value_kinds_;
  std::optional<std::vector<std::string>> presence_names_;
};

// The unparsed rows of a block.
class TextRecords {
 public:
  // Bounds a block's memory, however long its rows are.
  bool is_full(std::size_t max_count) const {
    constexpr std::size_t kMaxBytes = 1 << 20;
    return get_count() >= max_count || text_.size() >= kMaxBytes;
  }
  void add_record(std::string_view text, std::uint64_t line_number) {
    records_.push_back({text_.size(), text.size(), line_number});
    text_ += text;
  }
  std::size_t get_count() const { return records_.size(); }
  std::string_view get_text(std::size_t index) const {
    return std::string_view(text_).substr(records_[index].offset, records_[index].size);
  }
  // The line on which the record starts.
  std::uint64_t get_line_number(std::size_t index) const { return records_[index].line_number; }
  std::uint64_t get_last_line_number() const {
    return records_.empty() ? 0 : records_.back().line_number;
  }

 private:
  struct Record {
    std::size_t offset;
    std::size_t size;
    std::uint64_t line_number;
  };

  std::string text_;
  std::vector<Record> records_;
};

}  // namespace kestrel::import_file
