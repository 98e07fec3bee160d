#include "roles/log/state/replacement_index.h"

#include <absl/container/btree_set.h>
#include <absl/hash/hash.h>

namespace kestrel::log {
namespace {

constexpr TimeMs kMaxGenerationDurationMs = 24 * TimeMs{3'600'000};
constexpr std::size_t kFullGenerationCount = 8;
constexpr std::size_t kReplacementsPerBlock = 100'000;
constexpr std::size_t kImageFilterWordCount = 1 << 18;  // 8 bits for each image of a generation.

// Returns the index of a word of the filter, and three of its bits. No result depends on the hash.
std::pair<std::size_t, std::uint64_t> find_filter_bits(ImageId image_id) {
  const std::uint64_t hash = absl::Hash<ImageId>()(image_id);
  const auto get_bit = [&](int shift) { return std::uint64_t{1} << (hash >> shift) % 64; };
  return {hash % kImageFilterWordCount, get_bit(40) | get_bit(46) | get_bit(52)};
}

template <typename Entry>
void edit_entries(std::vector<Entry> entries, PersistentSet<Entry>& set, bool is_insertion) {
  std::sort(entries.begin(), entries.end());
  std::vector<typename PersistentSet<Entry>::Edit> edits;
  for (const Entry& entry : entries) {
    if (edits.empty() || edits.back().item < entry) edits.push_back({entry, is_insertion});
  }
  set.apply_edits(edits);
}

}  // namespace

void ReplacementIndex::add_replacement(const pb::ImageUpload& upload, std::uint64_t version,
                                       TimeMs time_ms, LogPosition position) {
  add_images(upload, std::vector(upload.image_ids_size(), std::optional(version)), time_ms,
             position);
}

void ReplacementIndex::add_images(const pb::ImageUpload& upload,
                                  std::span<const std::optional<std::uint64_t>> versions,
                                  TimeMs time_ms, LogPosition position) {
  std::vector<ImageEntry> images;
  std::vector<MerchantEntry> merchants;
  std::uint64_t max_version = 0;
  for (int index = 0; index < upload.image_ids_size(); ++index) {
    if (!versions[index]) continue;
    const std::uint64_t version = versions[index].value_or(0);
    max_version = std::max(max_version, version);
    images.push_back({upload.image_ids(index), version});
    merchants.push_back({upload.merchant_ids(index), version, upload.product_ids(index)});
  }
  if (images.empty()) return;
  Generation& generation = select_generation(time_ms);
  generation.max_version = std::max(generation.max_version, max_version);
  generation.max_position = position;
  generation.insert_images(std::move(images));
  edit_entries(std::move(merchants), generation.merchants, /*is_insertion=*/true);
  evict_generations();
}

void ReplacementIndex::remove_images(const pb::ImageUpload& upload) {
  for (Generation& generation : generations_) {
    std::vector<ImageEntry> images;
    for (const ImageId id : upload.image_ids()) {
      if (generation.find_image(id)) images.push_back({id});
    }
    if (!images.empty()) edit_entries(std::move(images), generation.images, /*is_insertion=*/false);
  }
}

void ReplacementIndex::add_unindexed_version(std::uint64_t version, TimeMs time_ms,
                                             LogPosition position) {
  Generation& generation = select_generation(time_ms);
  generation.max_unindexed_version = std::max(generation.max_unindexed_version, version);
  generation.max_unindexed_position = std::max(generation.max_unindexed_position, position);
}

void ReplacementIndex::fill_positions(LogPosition position) {
  for (Generation& generation : generations_) {
    if (generation.max_version > 0 && generation.max_position == 0)
      generation.max_position = position;
    if (generation.max_unindexed_version > 0 && generation.max_unindexed_position == 0)
      generation.max_unindexed_position = position;
  }
}

void ReplacementIndex::expire_generations(TimeMs min_time_ms) {
  while (!generations_.empty() && generations_.front().last_time_ms < min_time_ms)
    generations_.pop_front();
}

ReplacementIndex::Generation& ReplacementIndex::select_generation(TimeMs time_ms) {
  if (generations_.empty() ||
      generations_.back().get_entry_count() >= max_entry_count_ / kFullGenerationCount ||
      time_ms - generations_.back().first_time_ms >= kMaxGenerationDurationMs) {
    generations_.push_back({.first_time_ms = time_ms});
  }
  generations_.back().last_time_ms = time_ms;
  return generations_.back();
}

void ReplacementIndex::evict_generations() {
  std::size_t entry_count = 0;
  for (auto generation = generations_.rbegin(); generation != generations_.rend(); ++generation) {
    entry_count += generation->get_entry_count();
    if (entry_count <= max_entry_count_) continue;
    *generation = {.first_time_ms = generation->first_time_ms,
                   .last_time_ms = generation->last_time_ms,
                   .max_unindexed_version =
                       std::max(generation->max_version, generation->max_unindexed_version),
                   .max_unindexed_position =
                       std::max(generation->max_position, generation->max_unindexed_position)};
  }
}

std::optional<std::uint64_t> ReplacementIndex::find_image_version(ImageId image_id) const {
  for (auto generation = generations_.rbegin(); generation != generations_.rend(); ++generation) {
    if (const auto entry = generation->find_image(image_id)) return entry->version;
  }
  return std::nullopt;
}

bool ReplacementIndex::has_newer_replacement(MerchantId merchant_id, std::uint64_t version) const {
  return std::ranges::any_of(generations_, [&](const Generation& generation) {
    const auto [begin, end] = generation.find_newer_entries(merchant_id, version);
    return begin < end;
  });
}

bool ReplacementIndex::may_be_unindexed(std::uint64_t version, LogPosition position) const {
  return std::ranges::any_of(generations_, [&](const Generation& generation) {
    return version <= generation.max_unindexed_version &&
           position <= generation.max_unindexed_position;
  });
}

void ReplacementIndex::Generation::insert_images(std::vector<ImageEntry> entries) {
  for (const ImageEntry& entry : entries) {
    if (!image_filter)
      image_filter = std::make_shared<std::vector<std::uint64_t>>(kImageFilterWordCount);
    const auto [index, bits] = find_filter_bits(entry.image_id);
    (*image_filter)[index] |= bits;
  }
  edit_entries(std::move(entries), images, /*is_insertion=*/true);
}

auto ReplacementIndex::Generation::find_image(ImageId image_id) const -> std::optional<ImageEntry> {
  const auto [index, bits] = find_filter_bits(image_id);
  if (!image_filter || ((*image_filter)[index] & bits) != bits) return std::nullopt;
  return images.find_item({image_id});
}

std::pair<std::size_t, std::size_t> ReplacementIndex::Generation::find_newer_entries(
    MerchantId merchant_id, std::uint64_t version) const {
  if (max_version <= version) return {};
  return {merchants.count_items_below({merchant_id, version + 1}),
          merchant_id == UINT64_MAX ? merchants.get_size()
                                    : merchants.count_items_below({merchant_id + 1})};
}

std::optional<std::vector<ProductId>> ReplacementIndex::list_newer_products(
    MerchantId merchant_id, std::uint64_t version, std::size_t max_count) const {
  absl::btree_set<ProductId> product_ids;
  for (const Generation& generation : generations_) {
    const auto [begin, end] = generation.find_newer_entries(merchant_id, version);
    for (std::size_t index = begin; index < end; index += kReplacementsPerBlock) {
      for (const MerchantEntry& entry :
           generation.merchants.list_items(index, std::min(kReplacementsPerBlock, end - index))) {
        product_ids.insert(entry.product_id);
      }
      if (product_ids.size() > max_count) return std::nullopt;
    }
  }
  return std::vector(product_ids.begin(), product_ids.end());
}

std::uint64_t ReplacementIndex::get_max_unindexed_version() const {
  std::uint64_t version = 0;
  for (const Generation& generation : generations_)
    version = std::max(version, generation.max_unindexed_version);
  return version;
}

Status ReplacementIndex::write_blocks(
    const std::function<Status(pb::ReplacementBlock)>& sink) const {
  for (const Generation& generation : generations_) {
    const std::size_t end =
        std::max({generation.images.get_size(), generation.merchants.get_size(), std::size_t{1}});
    for (std::size_t index = 0; index < end; index += kReplacementsPerBlock) {
      pb::ReplacementBlock block;
      block.set_starts_generation(index == 0);
      block.set_first_time_ms(generation.first_time_ms);
      block.set_last_time_ms(generation.last_time_ms);
      block.set_max_version(generation.max_version);
      block.set_max_unindexed_version(generation.max_unindexed_version);
      block.set_max_position(generation.max_position);
      block.set_max_unindexed_position(generation.max_unindexed_position);
      for (const ImageEntry& entry : generation.images.list_items(index, kReplacementsPerBlock)) {
        for (const std::uint64_t value : {entry.image_id, entry.version})
          block.add_image_values(value);
      }
      for (const MerchantEntry& entry :
           generation.merchants.list_items(index, kReplacementsPerBlock)) {
        for (const std::uint64_t value : {entry.merchant_id, entry.version, entry.product_id})
          block.add_merchant_values(value);
      }
      RETURN_IF_ERROR(sink(std::move(block)));
    }
  }
  return {};
}

void ReplacementIndex::restore_block(const pb::ReplacementBlock& block) {
  if (block.starts_generation() || generations_.empty()) {
    generations_.push_back({block.first_time_ms(), block.last_time_ms(), block.max_version(),
                            block.max_unindexed_version(), block.max_position(),
                            block.max_unindexed_position()});
  }
  std::vector<ImageEntry> images;
  for (int index = 0; index + 2 <= block.image_values_size(); index += 2)
    images.push_back({block.image_values(index), block.image_values(index + 1)});
  std::vector<MerchantEntry> merchants;
  const auto& values = block.merchant_values();
  for (int index = 0; index + 3 <= values.size(); index += 3)
    merchants.push_back({values[index], values[index + 1], values[index + 2]});
  generations_.back().insert_images(std::move(images));
  edit_entries(std::move(merchants), generations_.back().merchants, /*is_insertion=*/true);
}

}  // namespace kestrel::log
