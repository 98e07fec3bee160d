#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/proto/manifest.pb.h"
#include "io/store/object_store.h"

namespace kestrel::controller {

// Reads the segment's index file and row files from the store and verifies their checksums.
// Returns kDataLoss if one is corrupt or missing. `throttle` runs after each read with its size.
Status scrub_segment(store::ObjectStore& store, const pb::Segment& segment,
                     const std::function<void(std::uint64_t byte_count)>& throttle);

// Compares a listing of the store with the manifest. Not thread-safe. Borrows `store`.
class IncompleteSegmentFinder {
 public:
  explicit IncompleteSegmentFinder(store::ObjectStore& store) : store_(store) {}

  // Returns the committed segments with a file that is missing or truncated. The manifest has no
  // sizes of row files, so this reads the directory of each one that is new or has a new size.
  Result<std::set<SegmentId>> list_incomplete_segments(const pb::Manifest& manifest);

 private:
  // Returns true if `object` ends before the end of the row set's section.
  bool is_truncated(const store::ObjectInfo& object, const pb::RowSet& row_set);

  store::ObjectStore& store_;
  std::map<std::string, std::uint64_t> verified_sizes_;  // Of the row files with every section.
};

}  // namespace kestrel::controller
