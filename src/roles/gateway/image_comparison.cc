#include "roles/gateway/image_comparison.h"

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "cluster/record/kept_images.h"
#include "index/simd/fine_vector.h"

namespace kestrel::gateway {
namespace {

constexpr int kMaxConcurrentLookupCount = 16;

HalfVector get_uploaded_vector(const pb::ImageUpload& upload, int index) {
  HalfVector vector;
  std::memcpy(&vector, &upload.vectors()[index * sizeof(vector)], sizeof(vector));
  return vector;
}

// Compares the vectors with the precision of the index, which is exact only in the cold tier.
bool matches_indexed_image(const pb::ImageUpload& upload, int index,
                           const query::ReadResult& stored) {
  if (!stored.vector) return false;
  const query::Image& image = stored.images[0];
  HalfVector vector = get_uploaded_vector(upload, index);
  if (image.tier == Tier::kHot)
    vector = simd::dequantize_fine_vector(simd::quantize_finely(vector));
  return image.product_id == upload.product_ids(index) &&
         image.merchant_id == upload.merchant_ids(index) &&
         image.category_id == (upload.category_ids().empty() ? 0 : upload.category_ids(index)) &&
         stored.vector == vector;
}

using NodeList = std::vector<query::Topology::Node>;

// One of them has found the image. Usually the lookup has asked no other.
NodeList list_answering_hot_nodes(const query::Topology& topology,
                                  const query::ReadResult& lookup) {
  NodeList nodes;
  for (const query::AttemptProfile& attempt : lookup.profile) {
    const auto node =
        std::ranges::find(topology.nodes, attempt.node_name, &query::Topology::Node::name);
    if (attempt.tier == Tier::kHot && attempt.failure && node != topology.nodes.end())
      nodes.push_back(
          {.name = node->name, .address = node->address, .zone = {}, .segment_ids = {}});
  }
  return nodes;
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
      start_lookup(next_index_++, /*may_repeat=*/true);
    }
    if (lookup_count_ > 0) return;
    if (!status_.ok()) return done_(status_);
    record::keep_images(are_unchanged_, upload_);
    done_(std::move(write_));
  }

 private:
  // A hot image that equals the upload's, as far as its index can tell.
  struct HotMatch {
    int index;
    LogPosition position;
    NodeList nodes;  // Those that are yet to be asked for its vector.
    bool may_repeat;
    Status error = absl::NotFoundError("no node holds it any longer");
  };

  void start_lookup(int index, bool may_repeat) {
    const Clock::time_point now = Clock::now();
    query::ReadSpec spec{
        .min_position = min_position_,
        .received_at = now,
        .timeout = std::max<Clock::duration>(deadline_ - now, std::chrono::milliseconds(1)),
        .reads_only_candidates = true};
    spec.request.set_client_id(call_.client_id);
    spec.request.mutable_lookup()->set_image_id(upload_.image_ids(index));
    auto finish_lookup = [self = shared_from_this(), index,
                          may_repeat](const Result<query::ReadResult>& read) {
      const Status status = self->add_result(index, read);
      if (!status.ok() || !self->are_unchanged_[index] || read->images[0].tier == Tier::kCold)
        return self->finish_image(status);
      const auto topology = self->call_.worker->services.cluster.get_topology();
      self->compare_exact_vector({index, read->images[0].position,
                                  list_answering_hot_nodes(*topology, *read), may_repeat});
    };
    // A read can end inside start_read, so its result is posted.
    call_.worker->reads.start_read(std::move(spec), call_.bind_to_loop(std::move(finish_lookup)));
  }

  // The row at a position never changes, so the result holds at the position of the lookup.
  void compare_exact_vector(HotMatch match) {
    if (match.nodes.empty()) {
      // The node may have failed since the lookup, or a handoff may have taken the row.
      if (match.may_repeat && Clock::now() < deadline_)
        return start_lookup(match.index, /*may_repeat=*/false);
      return finish_image(make_error(StatusCode::kUnavailable,
                                     "the vector of image_id={} is unavailable: {}",
                                     upload_.image_ids(match.index), get_message(match.error)));
    }
    const query::Topology::Node node = std::move(match.nodes.back());
    match.nodes.pop_back();
    pb::VectorRequest request;
    request.set_position(match.position);
    request.set_timeout_us(std::max<Clock::duration>(deadline_ - Clock::now(), {}) /
                           std::chrono::microseconds(1));
    auto handle_response = [self = shared_from_this(),
                            match](const Result<pb::VectorResponse>& response) mutable {
      if (!response.ok() && !absl::IsDataLoss(response.status())) {
        if (!absl::IsNotFound(response.status())) match.error = response.status();
        return self->compare_exact_vector(std::move(match));
      }
      // The upload replaces a vector that is lost.
      const HalfVector vector = get_uploaded_vector(self->upload_, match.index);
      self->are_unchanged_[match.index] =
          response.ok() && response->vector() == view_object_bytes(vector);
      self->finish_image({});
    };
    call_.worker->reads.read_vector(node, request, deadline_, std::move(handle_response));
  }

  void finish_image(const Status& status) {
    status_.Update(status);
    --lookup_count_;
    start_lookups();
  }

  Status add_result(int index, const Result<query::ReadResult>& read) {
    if (!read.ok()) return absl::UnavailableError(read.status().message());
    if (!read->vector && std::ranges::any_of(read->coverage.ranges, may_hold_image)) {
      return make_error(StatusCode::kUnavailable,
                        "a partition that may hold image_id={} did not answer in time",
                        upload_.image_ids(index));
    }
    are_unchanged_[index] = matches_indexed_image(upload_, index, *read);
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
