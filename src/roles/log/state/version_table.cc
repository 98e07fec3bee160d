#include "roles/log/state/version_table.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "cluster/record/versions.h"
#include "roles/log/state/deduplication.h"

namespace kestrel::log {
namespace {

// An idle log advances in steps of KeyTable::kMaxIdleDuration.
constexpr TimeMs kMaxStepMs = kHourMs / 2;
// Expired entries stay below 1 in this many.
constexpr std::size_t kSweptEntriesPerVersion = 64;
// Without writes, a pass ends long before Entry::hour wraps.
constexpr std::size_t kSweptEntriesPerHour = 1 << 16;
constexpr std::size_t kEntriesPerBlock = 100'000;
constexpr std::uint64_t kOverflowBucketCount = 1'048'573;  // A prime. Stored IDs depend on it.

}  // namespace

void VersionTable::advance_time(TimeMs time_ms) {
  const TimeMs step_ms = std::clamp<TimeMs>(time_ms - last_time_ms_, 0, kMaxStepMs);
  if (size_ > 0) {
    const std::uint16_t previous_hour = get_hour();
    elapsed_ms_ += step_ms;
    if (get_hour() != previous_hour) {
      size_ -= hour_counts_.back();
      hour_counts_.pop_back();
      hour_counts_.push_front(0);
      if (replacements_)
        replacements_->expire_generations(elapsed_ms_ - kHourMs * TimeMs{kRetentionHours});
      size_ > 0 ? sweep_entries(kSweptEntriesPerHour) : clear_versions();
    }
  }
  last_time_ms_ = time_ms;
}

void VersionTable::enable_replacement_index() {
  if (replacements_) return;
  replacements_.emplace();
  std::uint64_t max_version = 0;
  const std::size_t end = entries_.count_items_below({.kind = pb::VERSION_KIND_IMAGES + 1});
  for (std::size_t index = 0; index < end; index += kEntriesPerBlock) {
    for (const Entry& entry : entries_.list_items(index, std::min(kEntriesPerBlock, end - index))) {
      if (!is_expired(entry)) max_version = std::max(max_version, std::uint64_t{entry.version});
    }
  }
  if (max_version > 0) replacements_->add_unindexed_version(max_version, elapsed_ms_);
}

void VersionTable::enable_positions(LogPosition position) {
  if (!std::exchange(has_positions_, true) && replacements_)
    replacements_->fill_positions(position);
}

std::vector<VersionTable::Entry> VersionTable::make_entries(const pb::Write& write) const {
  if (write.has_import_versions()) return make_imported_entries(write.import_versions());
  const std::uint16_t kind = record::get_version_kind(write);
  std::vector<Entry> entries;
  for (int index = 0; const std::uint64_t id : record::list_versioned_ids(write))
    entries.push_back({id, write.versions(index++), kind, get_hour()});
  return entries;
}

std::vector<VersionTable::Entry> VersionTable::make_imported_entries(
    const pb::VersionList& list) const {
  std::vector<Entry> entries;
  for (int index = 0; index < list.ids_size(); ++index) {
    const Entry entry{list.ids(index), list.versions(index),
                      static_cast<std::uint16_t>(list.kind()),
                      static_cast<std::uint16_t>(get_hour() - list.ages_hours(index))};
    if (list.ages_hours(index) >= kRetentionHours) continue;
    const std::optional<Entry> stored = find_entry(entry);
    if (!stored || (list.replaces_lower_versions() && stored->version < entry.version))
      entries.push_back(entry);
  }
  return entries;
}

Result<std::vector<std::uint32_t>> VersionTable::find_stale_items(
    const pb::Write& write, std::optional<std::uint64_t> snapshot_version) const {
  std::vector<std::uint32_t> stale_indexes;
  if (write.versions().empty()) return stale_indexes;
  const std::vector<Entry> entries = make_entries(write);
  if (entries.empty()) {
    return make_error(StatusCode::kInvalidArgument, "version_count={} does not match the write",
                      write.versions_size());
  }
  absl::flat_hash_map<std::uint64_t, std::optional<std::uint64_t>> versions_by_id;
  std::size_t new_count = 0;
  std::vector<Entry> current_entries;
  auto unindexed_versions = find_unindexed_versions(write);
  const auto precedes_replacement = [&](const Entry& entry) {
    if (!replacements_ || !write.has_delete_images()) return false;
    if (const auto version = replacements_->find_image_version(entry.id))
      return *version > entry.version;
    return unindexed_versions[ImageId{entry.id}] > entry.version;
  };
  for (std::uint32_t index = 0; const Entry& entry : entries) {
    const std::uint64_t version = entry.version;
    if (version <= snapshot_version) {
      stale_indexes.push_back(index++);
      continue;
    }
    const auto [item, is_first] = versions_by_id.try_emplace(std::uint64_t{entry.id});
    if (is_first) {
      item->second = find_version(entry);
      new_count += !item->second || (entry.kind == pb::VERSION_KIND_MODE && !find_entry(entry));
    }
    const bool is_stale = item->second >= version || precedes_replacement(entry);
    is_stale ? stale_indexes.push_back(index) : current_entries.push_back(entry);
    item->second = std::max(item->second.value_or(0), version);
    ++index;
  }
  if (allows_overflow_ && record::is_removal(write)) return stale_indexes;
  RETURN_IF_ERROR(
      check_capacity(new_count, max_count_ - (write.has_upload_images() ? max_count_ / 16 : 0)));
  RETURN_IF_ERROR(check_overflow(write, std::move(current_entries)));
  return stale_indexes;
}

std::optional<std::uint64_t> VersionTable::find_version(const Entry& entry) const {
  const std::optional<Entry> stored = find_entry(entry);
  const auto version = stored ? std::optional(std::uint64_t{stored->version}) : std::nullopt;
  if (entry.kind != pb::VERSION_KIND_MODE) return version;
  return std::max(version, find_version({.id = entry.id, .kind = pb::VERSION_KIND_RULES}));
}

auto VersionTable::make_part_entries(const pb::Write& write)
    -> std::vector<std::pair<Entry, std::uint32_t>> {
  std::vector<std::pair<Entry, std::uint32_t>> parts;
  const auto add_parts = [&](std::uint16_t kind, const auto& ids) {
    for (std::uint32_t index = 0; const std::uint64_t id : ids)
      parts.emplace_back(Entry{id, write.versions(0), kind}, index++);
  };
  add_parts(pb::VERSION_KIND_IMAGE_DELETION, write.upload_images().image_ids());
  add_parts(pb::VERSION_KIND_MERCHANT_DELETION, write.upload_images().merchant_ids());
  for (const pb::VisibilityChange& change : write.change_visibility().changes()) {
    if (change.replace() && change.mode() != pb::MERCHANT_MODE_UNSPECIFIED)
      add_parts(pb::VERSION_KIND_MODE, std::array{change.merchant_id()});
  }
  return parts;
}

std::vector<std::uint32_t> VersionTable::find_superseded_parts(const pb::Write& write) const {
  absl::btree_set<std::uint32_t> indexes;
  for (const auto& [entry, index] : make_part_entries(write)) {
    if (const auto stored = find_entry(entry); stored && stored->version >= entry.version)
      indexes.insert(index);
  }
  return {indexes.begin(), indexes.end()};
}

bool VersionTable::may_precede_unindexed_product(const pb::Write& write) const {
  if (!replacements_ || (!write.has_delete_images() && !write.has_delete_merchants())) return false;
  const std::uint64_t max_version = replacements_->get_max_unindexed_version();
  return std::ranges::any_of(make_entries(write), [&](const Entry& entry) {
    // An image's indexed replacement has masked the copies that unindexed ones saved.
    return entry.version < max_version &&
           (write.has_delete_merchants() || !replacements_->find_image_version(entry.id));
  });
}

bool VersionTable::may_have_newer_images(MerchantId merchant_id, std::uint64_t version) const {
  return replacements_ && (version < replacements_->get_max_unindexed_version() ||
                           replacements_->has_newer_replacement(merchant_id, version));
}

std::optional<std::uint64_t> VersionTable::find_product_version(ProductId product_id) const {
  return find_version({.id = product_id, .kind = pb::VERSION_KIND_IMAGES});
}

// Each version of a product deletes the images of the earlier ones, so only the stored one counts.
std::uint64_t VersionTable::find_saved_version(const ImageLocation& image) const {
  const std::optional<std::uint64_t> version = find_product_version(image.product_id);
  if (!version || !replacements_) return 0;
  const bool is_saved = replacements_->may_be_unindexed(*version, image.position) ||
                        replacements_->find_image_version(image.image_id) == version;
  return is_saved ? *version : 0;
}

absl::flat_hash_map<ImageId, std::uint64_t> VersionTable::find_unindexed_versions(
    const pb::Write& write) const {
  absl::flat_hash_map<ImageId, std::uint64_t> versions;
  if (!replacements_ || !write.has_delete_images()) return versions;
  const pb::ProductOwners& owners = write.product_owners();
  for (int index = 0; index < std::min(owners.owner_ids_size(), owners.product_ids_size());
       ++index) {
    const std::uint64_t version = find_product_version(owners.product_ids(index)).value_or(0);
    // Every position is at least 0, so without one the version spares its whole product.
    const bool has_position = has_positions_ && index < owners.positions_size();
    if (!replacements_->may_be_unindexed(version, has_position ? owners.positions(index) : 0))
      continue;
    std::uint64_t& max_version = versions[owners.owner_ids(index)];
    max_version = std::max(max_version, version);
  }
  return versions;
}

// They may follow the gateway's lookup for a deletion, as a replacement may.
void VersionTable::index_imported_images(const pb::ImageUpload& upload, LogPosition position) {
  if (!replacements_) return;
  std::vector<std::optional<std::uint64_t>> versions;
  for (const ProductId product_id : upload.product_ids())
    versions.push_back(find_product_version(product_id));
  replacements_->add_images(upload, versions, elapsed_ms_, position);
}

void VersionTable::index_replacements(const pb::Write& write, const std::vector<Entry>& entries,
                                      LogPosition position) {
  if (!replacements_ || entries.empty()) return;
  if (write.has_upload_images()) {
    replacements_->add_replacement(write.upload_images(), entries[0].version, elapsed_ms_,
                                   position);
  } else if (write.has_import_versions() && entries[0].kind == pb::VERSION_KIND_IMAGES) {
    for (const Entry& entry : entries)
      replacements_->add_unindexed_version(entry.version, elapsed_ms_, position);
  }
}

VersionTable::Entry VersionTable::make_overflow_entry(Entry entry) {
  entry.id = (entry.id * 8 + entry.kind) % kOverflowBucketCount;
  entry.kind = pb::VERSION_KIND_OVERFLOW;
  return entry;
}

Status VersionTable::check_overflow(const pb::Write& write, std::vector<Entry> entries) const {
  if (entries.empty() ||
      entries_.count_items_below({.kind = pb::VERSION_KIND_OVERFLOW}) == entries_.get_size()) {
    return {};
  }
  for (const Entry& entry : std::vector(entries)) {
    if (entry.kind == pb::VERSION_KIND_MODE)
      entries.push_back({entry.id, entry.version, pb::VERSION_KIND_RULES});
  }
  for (const auto& part : make_part_entries(write)) entries.push_back(part.first);
  for (const Entry& entry : entries) {
    const std::optional<Entry> bucket = find_entry(make_overflow_entry(entry));
    if (!bucket || bucket->version < entry.version) continue;
    return make_error(
        StatusCode::kResourceExhausted,
        "version={} of id={} may precede a removal that was saved while the version table was "
        "full: send the current state with a version above {}, or without one",
        std::uint64_t{entry.version}, std::uint64_t{entry.id}, std::uint64_t{bucket->version});
  }
  return {};
}

std::vector<VersionTable::Entry> VersionTable::replace_excess_entries(
    std::vector<Entry> entries) const {
  absl::btree_set<Entry> added;
  for (Entry& entry : entries) {
    if (find_entry(entry) || added.contains(entry)) continue;
    if (size_ + added.size() < max_count_) {
      added.insert(entry);
    } else {
      entry = make_overflow_entry(entry);
      entry.version = std::max(std::uint64_t{entry.version}, find_version(entry).value_or(0));
    }
  }
  std::ranges::sort(entries, {}, [](const Entry& entry) { return entry.version; });
  return entries;
}

bool VersionTable::has_higher_version(const pb::Write& write) const {
  return !find_superseded_parts(write).empty() || may_precede_unindexed_product(write) ||
         std::ranges::any_of(make_entries(write), [&](const Entry& entry) {
           const std::uint64_t version = entry.version;
           return write.has_upload_images() ? find_version(entry) >= version
                                            : find_version(entry) > version;
         });
}

Status VersionTable::check_import(const pb::VersionList& list) const {
  const bool is_overflow = list.kind() == pb::VERSION_KIND_OVERFLOW;
  return check_capacity(make_imported_entries(list).size(),
                        max_count_ + (is_overflow ? kOverflowBucketCount : 0));
}

Status VersionTable::check_capacity(std::size_t new_count, std::size_t max_count) const {
  if (new_count == 0 || size_ + new_count <= max_count) return {};
  return make_error(
      StatusCode::kResourceExhausted,
      "the version table is full (version_count={} limit={}): retry after older "
      "versions have expired, which takes 7 days from their write, or omit the version",
      size_, max_count);
}

void VersionTable::add_versions(const pb::Write& write, LogPosition max_saved_position) {
  if (has_positions_ && replacements_ && write.has_upload_images() && write.versions().empty())
    replacements_->remove_images(write.upload_images());
  if (write.has_import_origin()) index_imported_images(write.upload_images(), max_saved_position);
  if (write.versions().empty() && !write.has_import_versions()) return;
  std::vector<Entry> entries = make_entries(write);
  index_replacements(write, entries, max_saved_position);
  if (allows_overflow_ && size_ + entries.size() > max_count_ && record::is_removal(write))
    entries = replace_excess_entries(std::move(entries));
  std::vector<EntrySet::Edit> edits;
  // Of equal IDs, the set keeps the last item, which has the highest version.
  for (const Entry& entry : absl::btree_set<Entry>(entries.rbegin(), entries.rend())) {
    if (const std::optional<Entry> stored = find_entry(entry)) {
      --hour_counts_[get_age_hours(*stored)];
      --size_;
    }
    count_entry(entry);
    edits.push_back({entry, /*is_insertion=*/true});
  }
  entries_.apply_edits(edits);
  sweep_entries(kSweptEntriesPerVersion * edits.size());
}

std::uint16_t VersionTable::get_hour() const {
  return elapsed_ms_ / kHourMs % (1 << kHourBitCount);
}

std::optional<VersionTable::Entry> VersionTable::find_entry(const Entry& key) const {
  const std::optional<Entry> entry = entries_.find_item(key);
  return entry && !is_expired(*entry) ? entry : std::nullopt;
}

void VersionTable::count_entry(const Entry& entry) {
  ++hour_counts_[get_age_hours(entry)];
  ++size_;
}

void VersionTable::sweep_entries(std::size_t entry_count) {
  if (entries_.get_size() == size_) return;
  if (sweep_index_ >= entries_.get_size()) sweep_index_ = 0;
  std::vector<EntrySet::Edit> edits;
  for (const Entry& entry : entries_.list_items(sweep_index_, entry_count)) {
    if (is_expired(entry)) edits.push_back({entry, /*is_insertion=*/false});
  }
  entries_.apply_edits(edits);
  sweep_index_ += entry_count - edits.size();
}

VersionTable::View VersionTable::get_view() const {
  View view;
  view.entries_ = entries_;
  view.hour_ = get_hour();
  return view;
}

pb::VersionList VersionTable::View::list_versions(pb::VersionKind kind, std::uint64_t min_id,
                                                  std::size_t limit) const {
  pb::VersionList list;
  list.set_kind(kind);
  for (std::size_t index =
           entries_.count_items_below({.id = min_id, .kind = static_cast<std::uint16_t>(kind)});
       index < entries_.get_size(); index += limit) {
    for (const Entry& entry : entries_.list_items(index, limit)) {
      if (entry.kind != kind || std::cmp_equal(list.ids_size(), limit)) return list;
      if (entry.get_age_hours(hour_) >= kRetentionHours) continue;
      list.add_ids(entry.id);
      list.add_versions(entry.version);
      list.add_ages_hours(entry.get_age_hours(hour_));
    }
  }
  return list;
}

SnapshotPart VersionTable::capture_snapshot(bool is_staged) const {
  return [table = *this, is_staged](const SnapshotSink& sink) {
    const auto write_block = [&](pb::VersionBlock stored) {
      stored.set_elapsed_ms(table.elapsed_ms_);
      stored.set_last_time_ms(table.last_time_ms_);
      stored.set_indexes_replacements(table.replacements_.has_value());
      pb::LogSnapshotBlock block;
      block.set_are_versions_staged(is_staged);
      *block.mutable_version_block() = std::move(stored);
      return sink(std::move(block));
    };
    const std::size_t end = std::max<std::size_t>(table.entries_.get_size(), is_staged ? 1 : 0);
    for (std::size_t index = 0; index < end; index += kEntriesPerBlock) {
      pb::VersionBlock stored;
      for (const Entry& entry : table.entries_.list_items(index, kEntriesPerBlock)) {
        if (table.is_expired(entry)) continue;
        for (const std::uint64_t value : std::array<std::uint64_t, 4>{
                 entry.kind, entry.id, entry.version, table.get_age_hours(entry)}) {
          stored.add_values(value);
        }
      }
      RETURN_IF_ERROR(write_block(std::move(stored)));
    }
    if (!table.replacements_) return Status();
    return table.replacements_->write_blocks([&](pb::ReplacementBlock replacements) {
      pb::VersionBlock stored;
      *stored.mutable_replacements() = std::move(replacements);
      return write_block(std::move(stored));
    });
  };
}

void VersionTable::restore_block(const pb::VersionBlock& block) {
  elapsed_ms_ = block.elapsed_ms();
  last_time_ms_ = block.last_time_ms();
  if (block.indexes_replacements()) {
    if (!replacements_) replacements_.emplace();
    if (block.has_replacements()) replacements_->restore_block(block.replacements());
  }
  std::vector<EntrySet::Edit> edits;
  const auto& values = block.values();
  for (int index = 0; index + 4 <= values.size(); index += 4) {
    const Entry entry{.id = values[index + 1],
                      .version = values[index + 2],
                      .kind = static_cast<std::uint16_t>(values[index]),
                      .hour = static_cast<std::uint16_t>(get_hour() - values[index + 3])};
    if (is_expired(entry)) continue;
    count_entry(entry);
    edits.push_back({entry, /*is_insertion=*/true});
  }
  entries_.apply_edits(edits);
}

}  // namespace kestrel::log
