#include "roles/builder/change_cache.h"

#include "cluster/record/kept_images.h"

namespace kestrel::builder {
namespace {

constexpr std::size_t kBlockBytes = 4 << 20;

Result<ChangeBlock> read_block(LogPosition after_position, LogPosition through_position,
                               const delta::RecordReader& read_records) {
  ChangeBlock block;
  block.after_position = after_position;
  block.through_position = through_position;
  bool is_full = false;
  const Status status = read_records(
      {after_position, through_position, /*with_vectors=*/false}, [&](const pb::Record& record) {
        block.add_record(record);
        is_full = block.get_memory_bytes() >= kBlockBytes;
        if (!is_full) return Status();
        block.through_position = std::min(through_position, record.last_position());
        return absl::CancelledError("the block is full");
      });
  if (!is_full) RETURN_IF_ERROR(status);
  // The copy has no spare capacity.
  return ChangeBlock(block);
}

}  // namespace

void ChangeBlock::add_record(const pb::Record& record) {
  const std::uint64_t import_id = record.write().import_origin().import_id();
  const record::KeptProductLists& kept_products = record.write().kept_products();
  if (!kept_products.empty()) {
    kept_products_[record.first_position()] = kept_products;
    kept_product_bytes_ += kept_products.SpaceUsedExcludingSelfLong();
  }
  record::RowChangeList changes = record::list_row_changes(record.write(), import_id);
  const std::span<const MerchantId> import_masks = record::list_import_masks(record.write());
  if (!import_masks.empty()) changes = {{RowChange::kMaskMerchant, import_masks}};
  for (const auto& [change, ids] : changes) {
    if (import_id != 0) staged_import_ids_[record.first_position()] = import_id;
    const auto kept_ids = change == RowChange::kMaskProduct
                              ? record::list_kept_images(record.write().upload_images())
                              : std::span<const ImageId>();
    const bool is_upload = record.write().has_upload_images();
    runs_.push_back({record.first_position(), static_cast<std::uint32_t>(ids.size()),
                     static_cast<std::uint32_t>(kept_ids.size()), static_cast<std::uint8_t>(change),
                     is_upload, !kept_products.empty(), import_id != 0,
                     static_cast<std::uint8_t>(get_import_mask(record.write()))});
    ids_.insert(ids_.end(), ids.begin(), ids.end());
    ids_.insert(ids_.end(), kept_ids.begin(), kept_ids.end());
  }
  for (const auto& [product_id, position, words] : record::list_attribute_changes(record)) {
    attribute_changes_.push_back({product_id, position, words.size()});
    attribute_words_.insert(attribute_words_.end(), words.begin(), words.end());
  }
}

Result<std::shared_ptr<const ChangeBlock>> ChangeCache::get_block(
    LogPosition after_position, LogPosition through_position,
    const delta::RecordReader& read_records) {
  const std::lock_guard lock(mutex_);
  if (const auto next = blocks_.upper_bound(after_position); next != blocks_.end()) {
    if (next->second->after_position <= after_position) return next->second;
    through_position = std::min(through_position, next->second->after_position);
  }
  ASSIGN_OR_RETURN(ChangeBlock changes, read_block(after_position, through_position, read_records));
  const auto block = std::make_shared<const ChangeBlock>(std::move(changes));
  blocks_.emplace(block->through_position, block);
  used_bytes_ += block->get_memory_bytes();
  // Every task needs the newest changes.
  for (; used_bytes_ > max_bytes_; blocks_.erase(blocks_.begin())) {
    used_bytes_ -= blocks_.begin()->second->get_memory_bytes();
  }
  return block;
}

void ChangeCache::try_clear() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock.owns_lock()) return;
  blocks_.clear();
  used_bytes_ = 0;
}

}  // namespace kestrel::builder
