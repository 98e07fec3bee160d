// Recognizes an append whose rows a committed one has had. Each of them was then stored or skipped,
// so a write has removed any that does not exist now, even if no record names its ID.
//
// The manifest forgets an import's input at the commit, but its updates in the log do not.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "cluster/proto/record.pb.h"
#include "tools/import/input_scan.h"

namespace kestrel::bulk_import {

// An append that skips every row has no plan with its fingerprint. An update with this edit must
// precede its commit.
void record_empty_append_input(const InputScan& scan, pb::ImportPreparation& preparation);

// Not thread-safe.
class RepetitionDetector {
 public:
  // Borrows `scan`.
  RepetitionDetector(const InputScan& scan, LogPosition base_position)
      : scan_(scan), base_position_(base_position) {}

  // Call it for each write after `base_position`.
  void add_write(const pb::Write& write);
  // Ignores an append with a lower base position, which may have skipped rows that are valid now.
  bool is_repetition(const pb::Manifest& manifest) const;

 private:
  const InputScan& scan_;
  const LogPosition base_position_;
  // Of the imports with these rows, committed or not.
  absl::flat_hash_set<std::uint64_t> job_ids_;
  absl::flat_hash_set<std::uint64_t> preparation_ids_;
};

}  // namespace kestrel::bulk_import
