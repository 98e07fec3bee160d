#include "roles/log/archive/cached_record.h"

#include <algorithm>
#include <cstring>

namespace kestrel::log {

void remove_vectors(pb::Record& record) {
  if (record.write().has_upload_images())
    record.mutable_write()->mutable_upload_images()->clear_vectors();
}

VectorSelection VectorSelector::select_vectors(
    const pb::ReadRecordsRequest& request, const std::shared_ptr<const pb::Manifest>& manifest) {
  if (request.omits_writes()) return {.omits_writes = true};
  if (!request.with_vectors() || !request.has_vector_filter()) return {request.with_vectors()};
  const auto& requested_ids = request.vector_filter().partition_ids();
  std::vector<PartitionId> partition_ids(requested_ids.begin(), requested_ids.end());
  std::ranges::sort(partition_ids);

  const std::lock_guard lock(mutex_);
  if (const pb::RoutingTree& tree = manifest->hot().routing(); &tree != tree_.get()) {
    tree_ = {manifest, &tree};
    router_ = routing::Router::create(tree).value_or(nullptr);
    leaf_ids_ = router_ ? router_->get_partition_ids() : std::vector<PartitionId>();
    std::ranges::sort(leaf_ids_);
  }
  if (!std::ranges::includes(leaf_ids_, partition_ids)) return {true};
  return {true, router_, std::move(partition_ids)};
}

CachedRecord::CachedRecord(pb::Record& record) : last_position_(record.last_position()) {
  if (record.write().has_upload_images()) {
    vectors_.swap(*record.mutable_write()->mutable_upload_images()->mutable_vectors());
  }
  without_vectors_ = record.SerializeAsString();
  pb::Write* const write = record.release_write();
  without_write_ = record.SerializeAsString();
  record.set_allocated_write(write);
}

std::size_t CachedRecord::get_memory_bytes() const {
  const std::size_t image_count = vectors_.size() / sizeof(HalfVector);
  return 2 * sizeof(CachedRecord) + get_size_bytes(true) + image_count * sizeof(PartitionId);
}

std::string CachedRecord::serialize_record(const VectorSelection& selection) const {
  if (selection.omits_writes) return without_write_;
  std::string bytes = without_vectors_;
  if (!selection.has_vectors || vectors_.empty()) return bytes;
  // A parser merges concatenated messages.
  pb::Record addition;
  pb::ImageUpload& upload = *addition.mutable_write()->mutable_upload_images();
  selection.router ? add_selected_vectors(selection, upload) : upload.set_vectors(vectors_);
  addition.AppendToString(&bytes);
  return bytes;
}

void CachedRecord::add_selected_vectors(const VectorSelection& selection,
                                        pb::ImageUpload& upload) const {
  const std::lock_guard lock(mutex_);
  if (router_.lock() != selection.router) {
    router_ = selection.router;
    partition_ids_.clear();
    for (std::size_t offset = 0; offset < vectors_.size(); offset += sizeof(HalfVector)) {
      HalfVector vector;
      std::memcpy(&vector, &vectors_[offset], sizeof(vector));
      partition_ids_.push_back(selection.router->assign_partition(vector));
    }
  }
  pb::IndexList& selected = *upload.mutable_selected_images();
  for (std::size_t index = 0; index < partition_ids_.size(); ++index) {
    if (!std::ranges::binary_search(selection.partition_ids, partition_ids_[index])) continue;
    selected.add_indexes(index);
    upload.mutable_vectors()->append(vectors_, index * sizeof(HalfVector), sizeof(HalfVector));
  }
}

}  // namespace kestrel::log
