#include "cluster/log_client/log_state.h"

#include <algorithm>

#include "cluster/manifest/update.h"

namespace kestrel::log_client {
namespace {

constexpr std::int64_t kSliceItemCount = 250'000;

// Keeps kSliceItemCount of the shard's buyers and regions, from `first_item`, and every mode. The
// slices only add to a rule, so applying all of them equals applying the shard. Returns true if
// items follow the slice.
bool keep_slice(std::int64_t first_item, pb::VisibilityChanges& shard) {
  const auto trim_list = [&](auto& list) {
    const std::int64_t size = list.size();
    list.erase(list.begin() + std::clamp<std::int64_t>(first_item + kSliceItemCount, 0, size),
               list.end());
    list.erase(list.begin(), list.begin() + std::clamp<std::int64_t>(first_item, 0, size));
    first_item -= size;
  };
  for (pb::VisibilityChange& change : *shard.mutable_changes()) {
    trim_list(*change.mutable_approve_buyers());
    trim_list(*change.mutable_block_buyers());
    trim_list(*change.mutable_exclude_regions());
  }
  return first_item + kSliceItemCount < 0;
}

}  // namespace

Status LogState::apply_record(const pb::Record& record) {
  if (record.first_position() != position + 1) {
    return make_error(StatusCode::kDataLoss, "record with first_position={} follows position={}",
                      record.first_position(), position);
  }
  const pb::Write& write = record.write();
  if (write.has_change_visibility()) rules = rules->apply_changes(write.change_visibility());
  if (write.has_update_manifest()) {
    auto next = manifest::apply_update(*manifest, write.update_manifest(), record.first_position());
    if (!next.ok()) return absl::DataLossError(next.status().message());
    manifest = std::make_shared<pb::Manifest>(*std::move(next));
  }
  position = record.last_position();
  time_ms = record.time_ms();
  uploaded_image_count = record.uploaded_image_count();
  return {};
}

pb::StatePage LogState::export_page(std::uint64_t cursor) const {
  constexpr std::size_t kPageBytes = 1 << 20;
  pb::StatePage page;
  page.set_position(position);
  page.set_time_ms(time_ms);
  page.set_uploaded_image_count(uploaded_image_count);
  if (cursor == 0) *page.mutable_manifest() = *manifest;
  // A cursor is shard_index + kShardCount * (the shard's items in earlier pages).
  constexpr std::size_t kShardCount = visibility::RuleSet::kShardCount;
  for (std::size_t size = 0; size < kPageBytes;) {
    pb::VisibilityChanges shard;
    rules->export_shard(cursor % kShardCount, shard);
    const bool has_later_items = keep_slice(cursor / kShardCount, shard);
    size += shard.ByteSizeLong();
    page.mutable_rules()->MergeFrom(shard);
    cursor = has_later_items ? cursor + kShardCount * kSliceItemCount : (cursor + 1) % kShardCount;
    if (cursor == 0) break;
  }
  page.set_next_cursor(cursor);
  return page;
}

void LogState::import_page(const pb::StatePage& page) {
  position = page.position();
  time_ms = page.time_ms();
  uploaded_image_count = page.uploaded_image_count();
  if (page.has_manifest()) manifest = std::make_shared<pb::Manifest>(page.manifest());
  rules = rules->apply_changes(page.rules());
}

}  // namespace kestrel::log_client
