// Keeps an erasure of merchants from deleting what another merchant has just uploaded.
//
// A change of attributes names only its product, so the erasure of a merchant must name the
// merchant's products too. The log does not know them. A gateway reads them from the search nodes,
// and sends a pb::ErasureCheck. This class decides about the uploads after those reads.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/mutex.h"
#include "roles/log/state/log_state_machine.h"

namespace kestrel::log {

// Returns the rejection of an erasure whose merchants' products are not or cannot be known.
std::optional<pb::AppendResponse> check_erased_products(const LogState& state,
                                                        const pb::AppendRequest& request);
pb::AppendResponse make_products_unknown_rejection();

// Holds the uploads that this replica has recently received as the leader. Thread-safe.
class ErasureGuard {
 public:
  using UploadId = std::uint64_t;

  // The default is 8 MB, or 160 s of an evening peak.
  explicit ErasureGuard(std::size_t max_image_count = 250'000)
      : max_image_count_(max_image_count) {}

  // Call it before the upload is proposed, and finish_upload once it has any outcome. `position` is
  // the log's at that time.
  UploadId begin_upload(const pb::ImageUpload& upload);
  void finish_upload(UploadId id, LogPosition position);
  // Requires that `position` reflects every entry of the earlier terms.
  void observe_term(std::uint64_t term, LogPosition position);

  // Whether no other merchant can have uploaded one of the check's items after its read_position,
  // if the erasure is the next proposal of `term`.
  bool is_current(const pb::ErasureCheck& check, std::uint64_t term) const;

 private:
  struct UploadedImage {
    ImageId image_id;
    ProductId product_id;
    MerchantId merchant_id;
    LogPosition max_position = 0;
  };

  const std::size_t max_image_count_;
  mutable Mutex mutex_;
  UploadId last_upload_id_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::flat_hash_map<UploadId, std::vector<UploadedImage>> pending_uploads_
      ABSL_GUARDED_BY(mutex_);
  std::deque<UploadedImage> finished_images_ ABSL_GUARDED_BY(mutex_);
  // While term_ lasts, the two hold every upload after after_position_.
  std::uint64_t term_ ABSL_GUARDED_BY(mutex_) = 0;
  LogPosition after_position_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace kestrel::log
