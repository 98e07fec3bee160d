// The load generator's record of every write that it has made to one cluster, so that a later run
// knows the cluster's contents. docs/formats/bench-state.md describes the format.
#pragma once

#include <memory>
#include <vector>

#include "base/file.h"
#include "io/rpc/event_loop.h"
#include "tools/load/catalog_write.h"

namespace kestrel::load {

inline constexpr LogPosition kOutcomeUnknown = 0;
inline constexpr LogPosition kOutcomeRejected = UINT64_MAX;

struct RecordedWrite {
  CatalogWrite write;
  // The position of the last item, or one of the two constants above.
  LogPosition outcome = kOutcomeUnknown;

  bool operator==(const RecordedWrite&) const = default;
};

// A background thread writes the changes, so that a stall of the file system is not reported as
// the cluster's write latency. The file is not synced. Not thread-safe.
class StateFile {
 public:
  // Creates the file if it is missing, and locks it. Returns kFailedPrecondition if it is locked or
  // was created for another imported_image_count.
  static Result<StateFile> open(const Path& path, std::uint64_t imported_image_count);

  // Call it before sending the write. Returns its index in get_writes().
  std::size_t add_write(const CatalogWrite& write);
  void set_outcome(std::size_t write_index, LogPosition outcome);
  // Waits for queued changes, and returns the first error of any change.
  Status flush_changes();

  const std::vector<RecordedWrite>& get_writes() const { return writes_; }
  // The same in every run, so that any run can resolve an unknown outcome by resending the write.
  std::string get_idempotency_key(std::size_t write_index) const;

 private:
  struct Writer {
    File file;
    Status status;
    rpc::EventLoop loop;
  };

  Status read_contents(std::string_view contents, std::uint64_t imported_image_count);

  std::unique_ptr<Writer> writer_ = std::make_unique<Writer>();
  std::uint64_t nonce_ = 0;
  std::vector<RecordedWrite> writes_;
};

}  // namespace kestrel::load
