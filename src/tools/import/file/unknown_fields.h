// The fields, columns and path components that the import does not store. Any of them may say that
// a row is deleted or restricted, and neither its name nor its values tell, so the user decides.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"

namespace kestrel::import_file {

struct IgnoreOptions {
  // A name also covers its dotted members: `status` covers the column `status.name`.
  std::vector<std::string> ignored_names;
  bool ignores_other_fields = false;

  bool has_name(std::string_view name) const;
};

// Collects a bounded number of names from all files. Thread-safe.
class UnknownFields {
 public:
  explicit UnknownFields(IgnoreOptions options) : options_(std::move(options)) {}

  // `line_number` is 0 for a component of the file's path.
  void add_field(std::string_view name, const std::string& file_name, std::uint64_t line_number);
  // The quoted names that the options permit.
  std::vector<std::string> list_ignored_names() const;
  // Returns kInvalidArgument with all other names, if there are any.
  Status check_all_ignored() const;

 private:
  using Location = std::pair<std::string, std::uint64_t>;

  const IgnoreOptions options_;
  mutable Mutex mutex_;
  std::set<std::string> ignored_names_ GUARDED_BY(mutex_);
  // The first location of each name.
  std::map<std::string, Location> refused_names_ GUARDED_BY(mutex_);
};

}  // namespace kestrel::import_file
