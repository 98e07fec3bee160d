// What recent versioned replacements of products' images have saved. The deletion of an image or
// merchant names no product, so the log needs this to compare their versions.
#pragma once

#include <deque>
#include <memory>
#include <tuple>

#include "base/persistent_set.h"
#include "base/types.h"
#include "roles/log/state/snapshot_sink.h"

namespace kestrel::log {

// Holds one entry per image and one per replacement, in generations that expire whole. Beyond its
// limit, the oldest generations keep only their highest version, as an unindexed one. Times are
// those of the VersionTable's clock. A `position` bounds those of the saved images, or is 0 below
// kMerchantScanLevel. Deterministic. Copies share their entries. Not thread-safe, but write_blocks
// of a copy may run on another thread.
class ReplacementIndex {
 public:
  static constexpr std::size_t kMaxEntryCount = 16'000'000;

  explicit ReplacementIndex(std::size_t max_entry_count = kMaxEntryCount)
      : max_entry_count_(max_entry_count) {}

  void add_replacement(const pb::ImageUpload& upload, std::uint64_t version, TimeMs time_ms,
                       LogPosition position = 0);
  // Adds the images of `upload` that have one of `versions`, which is parallel to them.
  void add_images(const pb::ImageUpload& upload,
                  std::span<const std::optional<std::uint64_t>> versions, TimeMs time_ms,
                  LogPosition position);
  // For an upload without a version, whose images replace those that a version has saved.
  void remove_images(const pb::ImageUpload& upload);
  // Records the version of a product whose images and merchant are unknown.
  void add_unindexed_version(std::uint64_t version, TimeMs time_ms, LogPosition position = 0);
  // Gives `position` to what was added without one.
  void fill_positions(LogPosition position);
  // Drops the generations whose last change precedes `min_time_ms`.
  void expire_generations(TimeMs min_time_ms);

  // Returns the version of the latest indexed replacement that saved the image.
  std::optional<std::uint64_t> find_image_version(ImageId image_id) const;
  bool has_newer_replacement(MerchantId merchant_id, std::uint64_t version) const;
  // Whether `version` can be an unindexed one that has saved the image at `position`.
  bool may_be_unindexed(std::uint64_t version, LogPosition position) const;
  // Only for feature level 3. Returns the distinct products of the merchant's indexed replacements
  // with a version above `version`, or nothing if there are more than `max_count`.
  std::optional<std::vector<ProductId>> list_newer_products(MerchantId merchant_id,
                                                            std::uint64_t version,
                                                            std::size_t max_count) const;
  // Returns 0 if there is none.
  std::uint64_t get_max_unindexed_version() const;

  Status write_blocks(const std::function<Status(pb::ReplacementBlock)>& sink) const;
  void restore_block(const pb::ReplacementBlock& block);

 private:
  struct ImageEntry {
    ImageId image_id = 0;
    std::uint64_t version = 0;

    bool operator<(const ImageEntry& other) const { return image_id < other.image_id; }
  };
  struct MerchantEntry {
    MerchantId merchant_id = 0;
    std::uint64_t version = 0;
    ProductId product_id = 0;

    bool operator<(const MerchantEntry& other) const {
      return std::tie(merchant_id, version, product_id) <
             std::tie(other.merchant_id, other.version, other.product_id);
    }
  };
  struct Generation {
    TimeMs first_time_ms = 0;
    TimeMs last_time_ms = 0;
    std::uint64_t max_version = 0;  // Of the entries.
    std::uint64_t max_unindexed_version = 0;
    LogPosition max_position = 0;  // Of the entries.
    LogPosition max_unindexed_position = 0;
    PersistentSet<ImageEntry> images = {};
    PersistentSet<MerchantEntry> merchants = {};
    // A Bloom filter of `images`, or null without any. Copies share it, and only add to it.
    std::shared_ptr<std::vector<std::uint64_t>> image_filter = nullptr;

    void insert_images(std::vector<ImageEntry> entries);
    std::optional<ImageEntry> find_image(ImageId image_id) const;

    std::size_t get_entry_count() const { return images.get_size() + merchants.get_size(); }
    // Returns the indexes [begin, end) of the merchant's entries with a version above `version`.
    std::pair<std::size_t, std::size_t> find_newer_entries(MerchantId merchant_id,
                                                           std::uint64_t version) const;
  };

  // Returns the generation that takes a change at `time_ms`.
  Generation& select_generation(TimeMs time_ms);
  void evict_generations();

  std::size_t max_entry_count_;
  std::deque<Generation> generations_;  // Oldest first.
};

}  // namespace kestrel::log
