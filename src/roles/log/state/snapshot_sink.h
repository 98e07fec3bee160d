#pragma once

#include <functional>

#include "base/status.h"
#include "cluster/proto/log_storage.pb.h"

namespace kestrel::log {

using SnapshotSink = std::function<Status(pb::LogSnapshotBlock block)>;
// Serializes one component's captured state. Runs on any thread while the component changes.
using SnapshotPart = std::function<Status(const SnapshotSink& sink)>;

// Returns a part that calls add_item(item, block) for `items`, with `items_per_block` in a block.
template <typename Items, typename AddItem>
SnapshotPart make_snapshot_part(Items items, std::size_t items_per_block, AddItem add_item) {
  return [items = std::move(items), items_per_block, add_item](const SnapshotSink& sink) {
    for (std::size_t begin = 0; begin < items.size(); begin += items_per_block) {
      pb::LogSnapshotBlock block;
      const std::size_t end = std::min(begin + items_per_block, items.size());
      for (std::size_t index = begin; index < end; ++index) add_item(*items[index], block);
      RETURN_IF_ERROR(sink(std::move(block)));
    }
    return Status();
  };
}

}  // namespace kestrel::log
