#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "cluster/proto/log.pb.h"
#include "cluster/routing/router.h"

namespace kestrel::log {

void remove_vectors(pb::Record& record);

// The vectors that one reader gets.
struct VectorSelection {
  bool has_vectors = false;
  // If set, only those that it assigns to partition_ids, which are ascending.
  std::shared_ptr<const routing::Router> router = nullptr;
  std::vector<PartitionId> partition_ids = {};
  bool omits_writes = false;
};

// Resolves requests against the hot tier's routing tree. Thread-safe.
class VectorSelector {
 public:
  // Selects every vector if the filter names a partition that is staged or retired in `manifest`.
  VectorSelection select_vectors(const pb::ReadRecordsRequest& request,
                                 const std::shared_ptr<const pb::Manifest>& manifest);

 private:
  std::mutex mutex_;  // Guards the fields below.
  std::shared_ptr<const pb::RoutingTree> tree_;
  std::shared_ptr<const routing::Router> router_;  // Of tree_. Null if that is malformed.
  std::vector<PartitionId> leaf_ids_;              // Ascending.
};

// A record that is serialized and routed once for all readers. Thread-safe.
class CachedRecord {
 public:
  // Takes the vectors out of `record`.
  explicit CachedRecord(pb::Record& record);

  LogPosition get_last_position() const { return last_position_; }
  std::size_t get_size_bytes(bool has_vectors) const {
    return without_vectors_.size() + (has_vectors ? vectors_.size() : 0);
  }
  std::size_t get_memory_bytes() const;
  std::string serialize_record(const VectorSelection& selection) const;

 private:
  void add_selected_vectors(const VectorSelection& selection, pb::ImageUpload& upload) const;

  const LogPosition last_position_;
  std::string without_vectors_;
  std::string without_write_;
  std::string vectors_;

  mutable std::mutex mutex_;  // Guards the fields below.
  mutable std::weak_ptr<const routing::Router> router_;
  mutable std::vector<PartitionId> partition_ids_;  // Of each image, by router_.
};

}  // namespace kestrel::log
