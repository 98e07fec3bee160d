#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <deque>
#include <optional>
#include <shared_mutex>
#include <vector>

#include "tools/load/catalog_write.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::load {

inline constexpr LogPosition kLatestPosition = UINT64_MAX;

// The synthetic import: image i has position first_position + i.
struct ImportedCorpus {
  std::uint64_t image_count = 0;
  LogPosition first_position = 1;
  synthetic::Corpus kind = synthetic::Corpus::kReference;  // Of later uploads and queries too.
  bool has_attributes = false;  // Likewise. See synthetic::ProductValues.

  Vector embed_image(ImageId image_id) const { return synthetic::embed_image(image_id, kind); }
  // Returns the lowest image ID with a position above `position`, or image_count.
  ImageId find_first_image_after(LogPosition position) const;
};

enum class Visibility { kVisible, kNotUploaded, kRemoved, kHidden };

struct ImageState {
  Visibility visibility = Visibility::kNotUploaded;
  LogPosition position = 0;
};

struct AcknowledgedWrite {
  CatalogWrite write;
  LogPosition position;
  Clock::time_point time;
};

// Returns the index of the buyer's region in synthetic::kRegions.
std::uint64_t get_region_index(BuyerId buyer_id);
// True if the buyer lives in the restricted region, and the merchant excludes it.
bool is_restricted(BuyerId buyer_id, MerchantId merchant_id);

// The expected contents of the cluster at any log position, derived from the initial merchant
// rules and acknowledged writes alone. It shares no logic with the server. Thread-safe.
class CatalogModel {
 public:
  explicit CatalogModel(ImportedCorpus corpus);

  // `position` is that of the write's last item. Writes may be added in any order.
  void add_write(const CatalogWrite& write, LogPosition position,
                 Clock::time_point acknowledged_at);
  // Returns the added writes in their order, without the first `skipped_count`.
  std::vector<AcknowledgedWrite> list_writes(std::size_t skipped_count) const;

  ImageState get_image_state(ImageId image_id, BuyerId buyer_id, LogPosition as_of_position) const;
  // Requires a corpus with attributes.
  std::int32_t get_price(ProductId product_id, LogPosition as_of_position) const;
  // True if the buyer sees the image at every position from `position` on that follows the import.
  bool is_visible_since(ImageId image_id, BuyerId buyer_id, LogPosition position) const;
  // Returns the highest position that was acknowledged before `time`, or 0.
  LogPosition find_acknowledged_position(Clock::time_point time) const;
  // A lower bound on the imported products above `after_position` that were never removed.
  std::int64_t count_intact_products(LogPosition after_position) const;
  // Exceeds the ID of every known image.
  ImageId get_image_id_limit() const;
  bool is_approved_only(MerchantId merchant_id) const { return is_approved_only_[merchant_id]; }
  const ImportedCorpus& get_corpus() const { return corpus_; }

 private:
  struct FlagChange {
    LogPosition position : 63;
    bool is_set : 1;
  };
  // By subject and argument, in ascending position.
  using FlagHistories = absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>,
                                            absl::InlinedVector<FlagChange, 1>>;
  struct Upload {
    ImageId first_image_id;
    LogPosition first_position;
  };
  struct Acknowledgement {
    Clock::time_point time;
    LogPosition position;
  };

  // The next three methods require mutex_.
  void add_flag_change(const CatalogWrite& write, LogPosition position);
  bool is_flag_set(WriteKind kind, std::uint64_t subject, std::uint64_t argument,
                   LogPosition as_of_position, LogPosition min_position = 0) const;
  std::optional<LogPosition> find_position(ImageId image_id) const;

  const ImportedCorpus corpus_;
  std::vector<bool> is_approved_only_;
  mutable std::shared_mutex mutex_;  // Guards the fields below.
  std::array<FlagHistories, static_cast<std::size_t>(WriteKind::kUpload)> flags_by_kind_;
  // By product and position.
  absl::btree_map<std::pair<ProductId, LogPosition>, std::int32_t> changed_prices_;
  absl::btree_map<ImageId, Upload> uploads_by_last_image_id_;
  std::vector<Acknowledgement> acknowledgements_;  // Ascending in both fields.
  std::deque<AcknowledgedWrite> writes_;
};

}  // namespace kestrel::load
