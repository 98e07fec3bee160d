// The load generator's record of every write that it has made to one cluster, so that a later run
// knows the cluster's contents. docs/formats/bench-state.md describes the format.
#pragma once

#include <vector>

#include "base/file.h"
#include "load/catalog_write.h"

namespace kestrel::load {

inline constexpr LogPosition kOutcomeUnknown = 0;
inline constexpr LogPosition kOutcomeRejected = UINT64_MAX;

struct RecordedWrite {
  CatalogWrite write;
  // The position of the last item, or one of the two constants above.
  LogPosition outcome = kOutcomeUnknown;

  bool operator==(const RecordedWrite&) const = default;
};

// Survives a crash of the process, but is not synced. Not thread-safe.
class StateFile {
 public:
  // Creates the file if it is missing, and locks it. Returns kFailedPrecondition if it is locked or
  // was created for another imported_image_count.
  static Result<StateFile> open(const Path& path, std::uint64_t imported_image_count);

  // Call it before sending the write. Returns its index in get_writes().
  Result<std::size_t> add_write(const CatalogWrite& write);
  Status set_outcome(std::size_t write_index, LogPosition outcome);

  const std::vector<RecordedWrite>& get_writes() const { return writes_; }
  // The same in every run, so that any run can resolve an unknown outcome by resending the write.
  std::string get_idempotency_key(std::size_t write_index) const;

 private:
  Status read_contents(std::string_view contents, std::uint64_t imported_image_count);

  File file_;
  std::uint64_t nonce_ = 0;
  std::vector<RecordedWrite> writes_;
};

}  // namespace kestrel::load
