// Small objects with the records that no chunk holds yet. The one with the last key is the *head*:
// it gives the position and the history to which the store can be restored.
// See docs/formats/checkpoint.md.
#pragma once

#include "cluster/archive/archive.h"

namespace kestrel::archive {

inline constexpr const char* kTailKeyPrefix = "log/tail/";

// Ordered like its key.
struct TailKey {
  std::uint64_t term = 0;  // Of the leader that wrote the object.
  ChunkRange range;

  // NOLINTNEXTLINE(modernize-use-nullptr): reports the 0 in the generated comparison.
  auto operator<=>(const TailKey&) const = default;
  std::string get_key() const;
};

std::optional<TailKey> parse_tail_key(const std::string& text);
Result<std::set<TailKey>> list_tail_keys(store::ObjectStore& store);
// Succeeds only once it has read the object back.
Status write_tail_object(store::ObjectStore& store, TailKey key, const pb::TailObject& tail);
// Returns kDataLoss unless the object holds exactly the range of `key`.
Result<pb::TailObject> read_tail_object(store::ObjectStore& store, TailKey key);

}  // namespace kestrel::archive
