#include "roles/gateway/image_comparison.h"

#include <algorithm>
#include <cstring>

#include "cluster/record/kept_images.h"
#include "index/simd/fine_vector.h"

namespace kestrel::gateway {
namespace {

constexpr int kMaxConcurrentLookupCount = 16;

bool is_image_unchanged(const pb::ImageUpload& upload, int index, const query::ReadResult& stored) {
  if (!stored.vector) return false;
  const query::Image& image = stored.images[0];
  HalfVector vector;
  std::memcpy(&vector, &upload.vectors()[index * sizeof(vector)], sizeof(vector));
  // A hot index stores only the code from which both tiers compute their scores.
  const HalfVector decoded = simd::dequantize_fine_vector(simd::quantize_finely(vector));
  return image.product_id == upload.product_ids(index) &&
         image.merchant_id == upload.merchant_ids(index) &&
         image.category_id == (upload.category_ids().empty() ? 0 : upload.category_ids(index)) &&
         (stored.vector == vector || stored.vector == decoded);
}

// The rows of a pending import are not stored yet, and the replacement masks them.
bool may_hold_image(const query::CoverageRange& range) {
  return range.outcome.failure != query::Failure::kNone &&
         range.outcome.failure != query::Failure::kImportPending;
}

class ImageComparison : public std::enable_shared_from_this<ImageComparison> {
 public:
  ImageComparison(Call call, pb::Write write, LogPosition min_position, Deadline deadline,
                  std::function<void(Result<pb::Write>)> done)
      : call_(std::move(call)),
        write_(std::move(write)),
        min_position_(min_position),
        deadline_(deadline),
        done_(std::move(done)),
        are_unchanged_(upload_.image_ids_size()) {
    upload_.mutable_kept_images()->set_checked_position(UINT64_MAX);
  }

  void start_lookups() {
    for (; status_.ok() && next_index_ < upload_.image_ids_size() &&
           lookup_count_ < kMaxConcurrentLookupCount;
         ++lookup_count_) {
      start_lookup(next_index_++);
    }
    if (lookup_count_ > 0) return;
    if (!status_.ok()) return done_(status_);
    record::keep_images(are_unchanged_, upload_);
    done_(std::move(write_));
  }

 private:
  void start_lookup(int index) {
    const Clock::time_point now = Clock::now();
    query::ReadSpec spec{
        .min_position = min_position_,
        .received_at = now,
        .timeout = std::max<Clock::duration>(deadline_ - now, std::chrono::milliseconds(1)),
        .reads_only_candidates = true};
    spec.request.set_client_id(call_.client_id);
    spec.request.mutable_lookup()->set_image_id(upload_.image_ids(index));
    auto finish_lookup = [self = shared_from_this(), index](const Result<query::ReadResult>& read) {
      self->status_.Update(self->add_result(index, read));
      --self->lookup_count_;
      self->start_lookups();
    };
    // A read can end inside start_read, so its result is posted.
    call_.worker->reads.start_read(std::move(spec), call_.bind_to_loop(std::move(finish_lookup)));
  }

  Status add_result(int index, const Result<query::ReadResult>& read) {
    if (!read.ok()) return absl::UnavailableError(read.status().message());
    if (!read->vector && std::ranges::any_of(read->coverage.ranges, may_hold_image)) {
      return make_error(StatusCode::kUnavailable,
                        "a partition that may hold image_id={} did not answer in time",
                        upload_.image_ids(index));
    }
    are_unchanged_[index] = is_image_unchanged(upload_, index, *read);
    pb::KeptImages& kept = *upload_.mutable_kept_images();
    kept.set_checked_position(std::min(kept.checked_position(), read->coverage.read_position));
    return {};
  }

  const Call call_;
  pb::Write write_;
  pb::ImageUpload& upload_ = *write_.mutable_upload_images();
  const LogPosition min_position_;
  const Deadline deadline_;
  const std::function<void(Result<pb::Write>)> done_;
  std::vector<bool> are_unchanged_;
  int next_index_ = 0;
  int lookup_count_ = 0;  // In progress.
  Status status_;
};

}  // namespace

void keep_unchanged_images(const Call& call, pb::Write replacement, LogPosition min_position,
                           Deadline deadline, std::function<void(Result<pb::Write>)> done) {
  std::make_shared<ImageComparison>(call, std::move(replacement), min_position, deadline,
                                    std::move(done))
      ->start_lookups();
}

}  // namespace kestrel::gateway
