#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/image_row.h"
#include "cluster/proto/record.pb.h"

namespace kestrel::bulk_import {

// The rows of an import, by index. They are valid, have distinct image IDs, and are ordered by
// upload time. The const methods are thread-safe.
class RowSource {
 public:
  virtual ~RowSource() = default;

  virtual std::uint64_t get_row_count() const = 0;
  // Short text that is equal for two sources exactly if they hold the same rows, on any machine.
  // Shards and resumed runs of one import are matched by it.
  virtual std::string get_fingerprint() const = 0;
  // Sets every field of rows[i] to that of row first_index + i, with 0 for position and
  // is_delisted.
  virtual Status read_rows(std::uint64_t first_index, std::span<ImageRow> rows) const = 0;

  // Called before read_rows with the log time at which the import began, which is the same in every
  // shard and resumed run. No upload time may be later.
  virtual void set_start_time(TimeMs /*time_ms*/) {}
  // change_visibility writes. They are applied only to merchants that have no mode.
  virtual std::vector<pb::Write> get_merchant_rules() const { return {}; }
};

}  // namespace kestrel::bulk_import
