#include "roles/log/state/record_index.h"

#include <algorithm>

#include "base/bytes.h"
#include "cluster/archive/record_history.h"
#include "cluster/record/import_overrides.h"
#include "cluster/record/kept_images.h"
#include "cluster/record/merchant_scan.h"
#include "cluster/record/redaction.h"
#include "cluster/record/versions.h"

namespace kestrel::log {
namespace {

constexpr std::uint64_t kMaxBlockBytes = 1 << 20;

void stamp_delisted_images(const pb::IndexBlock& block, pb::Record& record) {
  const auto& offsets = block.delisted_position_offsets();
  const std::uint64_t first_offset = record.first_position() - block.previous_position();
  const std::uint64_t last_offset = record.last_position() - block.previous_position();
  for (auto offset = std::lower_bound(offsets.begin(), offsets.end(), first_offset);
       offset != offsets.end() && *offset <= last_offset; ++offset) {
    record.mutable_write()->mutable_upload_images()->add_delisted_indexes(*offset - first_offset);
  }
}

std::uint64_t find_term(const pb::IndexBlock& block, LogPosition position) {
  return archive::find_term(block.term_starts(), position);
}

std::uint32_t compute_record_checksum(const pb::Record& record) {
  return compute_checksum(record.SerializeAsString());
}

void add_record_checksum(const pb::Record& record, pb::IndexBlock& block) {
  // A replica of an earlier release may have extended the block without checksums.
  if (block.checksummed_last_position() + 1 != record.first_position()) {
    block.clear_record_checksums();
    block.set_checksummed_after_position(record.first_position() - 1);
  }
  block.add_record_checksums(compute_record_checksum(record));
  block.set_checksummed_last_position(record.last_position());
}

// True also if the block has no checksum for the positions of `record`.
bool matches_checksum(const pb::IndexBlock& block, const pb::Record& record) {
  return record.last_position() <= block.checksummed_after_position() ||
         record.first_position() > block.checksummed_last_position() ||
         std::ranges::count(block.record_checksums(), compute_record_checksum(record)) > 0;
}

// Either the record or the command of its checksum may then be redacted.
bool has_erased_data(const record::ErasureSet& erasures, pb::Record record) {
  return record.is_redacted() || record::redact_record(erasures, record);
}

// Returns the writes of the entry's records.
std::vector<pb::Write> apply_entry_edit(const pb::EntryEdit& edit, pb::Write write) {
  if (write.has_erase()) return record::split_erasure(write.erase());
  if (write.has_scan_page()) record::remove_spared_images(edit.spared_images(), write);
  record::remove_stale_items(std::span(edit.stale_indexes().data(), edit.stale_indexes_size()),
                             write);
  record::remove_superseded_parts(
      std::span(edit.superseded_indexes().data(), edit.superseded_indexes_size()), write);
  record::keep_newer_attributes(edit.newer_attributes(), write);
  if (!edit.kept_products().empty()) *write.mutable_kept_products() = edit.kept_products();
  if (edit.has_staged_delistings()) {
    *write.mutable_upload_images()->mutable_staged_delistings() = edit.staged_delistings();
  }
  if (const auto& indexes = edit.overridden_item_indexes(); !indexes.empty()) {
    std::uint32_t index = 0;
    record::remove_imported_items(
        write, [&](const auto&) { return std::ranges::binary_search(indexes, index++); });
  }
  if (edit.has_scan_completion())
    return record::split_scanned_deletion(edit.scan_completion(), write);
  std::vector<pb::Write> writes;
  writes.push_back(std::move(write));
  return writes;
}

}  // namespace

std::uint64_t count_positions(const pb::Write& write) {
  if (write.has_update_manifest()) return write.update_manifest().reserved_position_count() + 1;
  if (write.has_declare_attributes() || write.has_erase()) return 1;
  if (const auto* changes = record::find_attribute_changes(write)) return changes->changes_size();
  // The fields that the oneof does not hold are empty.
  return write.upload_images().image_ids_size() + write.delete_images().ids_size() +
         write.delete_products().ids_size() + write.delete_merchants().ids_size() +
         write.delist_products().ids_size() + write.relist_products().ids_size() +
         write.change_visibility().changes_size() + (write.has_import_versions() ? 1 : 0);
}

pb::Record make_record(pb::Write write, const RecordCursor& previous, TimeMs entry_time_ms) {
  pb::Record record;
  record.set_first_position(previous.position + 1);
  record.set_last_position(previous.position + count_positions(write));
  record.set_time_ms(std::max(previous.time_ms, entry_time_ms));
  record.set_uploaded_image_count(previous.uploaded_image_count +
                                  record::list_added_images(write.upload_images()).size());
  write.clear_product_owners();
  *record.mutable_write() = std::move(write);
  return record;
}

bool is_skipped_entry(const pb::IndexBlock& block, replica::EntryIndex entry_index) {
  return std::ranges::binary_search(block.skipped_entry_offsets(),
                                    entry_index - block.first_entry_index());
}

namespace {

RecordCursor get_first_cursor(const pb::IndexBlock& block) {
  return {block.previous_position(), block.previous_time_ms(),
          block.previous_uploaded_image_count()};
}

RecordCursor get_end_cursor(const pb::Record& record) {
  return {record.last_position(), record.time_ms(), record.uploaded_image_count()};
}

// Ends at the first entry that cannot be parsed.
std::vector<pb::Record> convert_entries(const pb::IndexBlock& block,
                                        std::span<const replica::CommittedEntry> entries,
                                        RecordCursor cursor) {
  std::vector<pb::Record> records;
  for (const replica::CommittedEntry& entry : entries) {
    const std::uint64_t entry_offset = entry.index - block.first_entry_index();
    if (entry.command.empty() || is_skipped_entry(block, entry.index)) continue;
    pb::LogCommand command;
    if (!command.ParseFromString(entry.command)) break;
    if (command.has_write()) {
      const auto edit = std::ranges::lower_bound(block.entry_edits(), entry_offset, {},
                                                 &pb::EntryEdit::entry_offset);
      const bool has_edit =
          edit != block.entry_edits().end() && edit->entry_offset() == entry_offset;
      for (pb::Write& write : apply_entry_edit(has_edit ? *edit : pb::EntryEdit::default_instance(),
                                               std::move(*command.mutable_write()))) {
        pb::Record& record =
            records.emplace_back(make_record(std::move(write), cursor, entry.time_ms));
        stamp_delisted_images(block, record);
        record.set_term(find_term(block, record.first_position()));
        cursor = get_end_cursor(record);
      }
    } else {
      auto& restored = *command.mutable_restored_records()->mutable_records();
      if (restored.empty()) break;
      std::move(restored.begin(), restored.end(), std::back_inserter(records));
      cursor = get_end_cursor(records.back());
    }
  }
  return records;
}

}  // namespace

std::vector<pb::Record> derive_first_records(const pb::IndexBlock& block,
                                             std::span<const replica::CommittedEntry> entries) {
  return convert_entries(block, entries, get_first_cursor(block));
}

Result<std::vector<pb::Record>> derive_records(const pb::IndexBlock& block,
                                               std::span<const replica::CommittedEntry> entries) {
  std::vector<pb::Record> records = derive_first_records(block, entries);
  const LogPosition position =
      records.empty() ? block.previous_position() : records.back().last_position();
  if (position == block.last_position()) return records;
  return make_error(StatusCode::kDataLoss, "entries from index={} end at position={}, expected={}",
                    block.first_entry_index(), position, block.last_position());
}

Result<std::vector<pb::Record>> derive_last_records(
    const pb::IndexBlock& block, std::span<const replica::CommittedEntry> entries,
    std::uint64_t last_image_count, TimeMs min_time_ms) {
  // A last record that is later than its entry has the time of a restored one.
  if (entries.back().time_ms < block.last_time_ms()) min_time_ms = block.last_time_ms();
  // The sizes of the records do not depend on the cursor, so it is counted back from the end.
  RecordCursor cursor{block.last_position(), std::max(block.previous_time_ms(), min_time_ms),
                      last_image_count};
  for (const pb::Record& record : derive_first_records(block, entries)) {
    cursor.position -= record.last_position() + 1 - record.first_position();
    cursor.uploaded_image_count -= record::list_added_images(record.write().upload_images()).size();
  }
  std::vector<pb::Record> records = convert_entries(block, entries, cursor);
  if (!records.empty() && records.back().time_ms() == block.last_time_ms()) return records;
  return make_error(StatusCode::kDataLoss, "the entries through index={} do not end at time_ms={}",
                    block.last_entry_index(), block.last_time_ms());
}

void RecordIndex::add_entry(const replica::CommittedEntry& entry, const RecordCursor& previous,
                            std::span<const pb::Record> records, pb::EntryEdit edit) {
  const std::lock_guard lock(mutex_);
  if (!fits_last_block(entry.index)) {
    if (records.empty()) return;
    pb::IndexBlock& block = *blocks_.emplace_back(std::make_shared<pb::IndexBlock>());
    block.set_first_entry_index(entry.index);
    block.set_previous_position(previous.position);
    block.set_previous_time_ms(previous.time_ms);
    block.set_previous_uploaded_image_count(previous.uploaded_image_count);
    block.set_restored_time_ms(0);
  }
  pb::IndexBlock& block = *blocks_.back();
  block.set_command_bytes(block.command_bytes() + entry.command.size());
  if (records.empty())
    return block.add_skipped_entry_offsets(entry.index - block.first_entry_index());
  // One response holds a block's records, and these lists can be much larger than their command.
  block.set_command_bytes(block.command_bytes() + edit.scan_completion().ByteSizeLong());
  for (const pb::KeptProducts& list : edit.kept_products())
    block.set_command_bytes(block.command_bytes() + list.ByteSizeLong());
  for (const pb::AttributeValue& value : edit.newer_attributes()) {
    block.set_command_bytes(block.command_bytes() +
                            value.ByteSizeLong() * count_positions(records[0].write()));
  }
  if (edit.ByteSizeLong() > 0) {
    edit.set_entry_offset(entry.index - block.first_entry_index());
    *block.add_entry_edits() = std::move(edit);
  }
  block.set_last_entry_index(entry.index);
  block.set_last_position(records.back().last_position());
  block.set_last_time_ms(records.back().time_ms());
  if (block.last_time_ms() > entry.time_ms) block.set_restored_time_ms(block.last_time_ms());
  uploaded_image_count_ = records.back().uploaded_image_count();
  // Several records in one entry have a term, or are restored and the same in every history.
  if (records.size() == 1 && records[0].term() == 0) add_record_checksum(records[0], block);
  for (const pb::Record& record : records) {
    for (auto* starts : {block.mutable_term_starts(), history_.mutable_term_starts()})
      archive::add_term_start(record.first_position(), record.term(), *starts);
    for (const std::uint32_t index : record.write().upload_images().delisted_indexes()) {
      block.add_delisted_position_offsets(record.first_position() + index -
                                          block.previous_position());
    }
  }
}

void RecordIndex::expire_blocks(LogPosition position) {
  const std::lock_guard lock(mutex_);
  if (blocks_.empty() || blocks_.front()->last_position() > position) return;
  const auto end = std::ranges::upper_bound(blocks_, position, {}, &pb::IndexBlock::last_position);
  restored_history_ = archive::truncate_history(history_, end[-1]->last_position());
  blocks_.erase(blocks_.begin(), end);
}

bool RecordIndex::fits_last_block(replica::EntryIndex entry_index) const {
  return !blocks_.empty() && blocks_.back()->command_bytes() < kMaxBlockBytes &&
         entry_index < blocks_.back()->first_entry_index() + max_block_entry_count_;
}

template <typename Value>
RecordIndex::Block RecordIndex::find_block(Value (pb::IndexBlock::*get_end)() const,
                                           Value value) const {
  const std::lock_guard lock(mutex_);
  const auto block = std::partition_point(blocks_.begin(), blocks_.end(), [&](const auto& other) {
    return std::invoke(get_end, *other) < value;
  });
  if (block == blocks_.end()) return nullptr;
  return *block == blocks_.back() ? std::make_shared<pb::IndexBlock>(**block) : *block;
}

RecordIndex::Block RecordIndex::find_block_by_position(LogPosition position) const {
  return find_block(&pb::IndexBlock::last_position, position);
}

RecordIndex::Block RecordIndex::find_block_by_time(TimeMs time_ms) const {
  return find_block(&pb::IndexBlock::last_time_ms, time_ms);
}

RecordIndex::Block RecordIndex::find_block_by_entry(replica::EntryIndex entry_index) const {
  return find_block(&pb::IndexBlock::last_entry_index, entry_index);
}

std::pair<RecordIndex::Block, std::uint64_t> RecordIndex::find_block_and_image_count(
    replica::EntryIndex entry_index) const {
  const std::lock_guard lock(mutex_);
  const auto block =
      std::ranges::lower_bound(blocks_, entry_index, {}, &pb::IndexBlock::last_entry_index);
  if (block == blocks_.end()) return {};
  if (*block != blocks_.back()) return {*block, block[1]->previous_uploaded_image_count()};
  return {std::make_shared<pb::IndexBlock>(**block), uploaded_image_count_};
}

bool RecordIndex::matches_record(const pb::Record& record) const {
  if (const std::lock_guard lock(mutex_);
      record.last_position() <= restored_history_.last_position())
    return record.term() == archive::find_term(history_.term_starts(), record.first_position());
  const Block block = find_block_by_position(record.last_position());
  return block && record.first_position() > block->previous_position() &&
         record.time_ms() >= block->previous_time_ms() &&
         record.time_ms() <= block->last_time_ms() &&
         record.term() == find_term(*block, record.first_position()) &&
         (matches_checksum(*block, record) || has_erased_data(get_erasures(), record));
}

record::ErasureSet RecordIndex::get_erasures() const {
  const std::lock_guard lock(mutex_);
  return erasures_;
}

void RecordIndex::set_erasures(record::ErasureSet erasures) {
  const std::lock_guard lock(mutex_);
  std::swap(erasures_, erasures);
}

pb::RecordHistory RecordIndex::get_history(LogPosition last_position) const {
  const std::lock_guard lock(mutex_);
  return archive::truncate_history(history_, last_position);
}

std::optional<pb::Record> RecordIndex::find_block_end(LogPosition position) const {
  const Block block = find_block_by_position(position);
  if (!block || block->last_position() != position) return std::nullopt;
  pb::Record record;
  record.set_last_position(position);
  record.set_time_ms(block->last_time_ms());
  record.set_term(find_term(*block, position));
  return record;
}

replica::EntryIndex RecordIndex::find_first_required_entry(LogPosition position,
                                                           replica::EntryIndex next_index) const {
  const std::lock_guard lock(mutex_);
  const auto block =
      std::ranges::upper_bound(blocks_, position, {}, &pb::IndexBlock::last_position);
  if (block != blocks_.end()) return (*block)->first_entry_index();
  return fits_last_block(next_index) ? blocks_.back()->first_entry_index() : next_index;
}

SnapshotPart RecordIndex::capture_snapshot() const {
  const std::lock_guard lock(mutex_);
  auto blocks = blocks_;
  if (!blocks.empty()) blocks.back() = std::make_shared<pb::IndexBlock>(*blocks.back());
  // An index block can hold 2 MB of kept products, and a snapshot block must fit one frame.
  constexpr std::size_t kIndexBlockCount = 16;
  SnapshotPart write_blocks = make_snapshot_part(
      std::move(blocks), kIndexBlockCount,
      [](const auto& index_block, auto& block) { *block.add_index_blocks() = index_block; });
  if (restored_history_.last_position() == 0) return write_blocks;
  return [write_blocks = std::move(write_blocks),
          history = restored_history_](const SnapshotSink& sink) {
    pb::LogSnapshotBlock block;
    *block.mutable_restored_history() = history;
    RETURN_IF_ERROR(sink(std::move(block)));
    return write_blocks(sink);
  };
}

void RecordIndex::replace_blocks(std::vector<pb::IndexBlock> blocks,
                                 std::uint64_t uploaded_image_count,
                                 pb::RecordHistory restored_history) {
  const std::lock_guard lock(mutex_);
  uploaded_image_count_ = uploaded_image_count;
  restored_history_ = std::move(restored_history);
  archive::TermStarts& starts = *history_.mutable_term_starts() = restored_history_.term_starts();
  blocks_.clear();
  for (pb::IndexBlock& block : blocks) {
    const LogPosition first_position = block.previous_position() + 1;
    archive::add_term_start(first_position, find_term(block, first_position), starts);
    for (const pb::TermStart& start : block.term_starts())
      archive::add_term_start(start.position(), start.term(), starts);
    blocks_.push_back(std::make_shared<pb::IndexBlock>(std::move(block)));
  }
}

}  // namespace kestrel::log
