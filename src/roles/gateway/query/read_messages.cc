#include "roles/gateway/query/read_messages.h"

#include <absl/container/flat_hash_set.h>

#include <cstring>

#include "cluster/proto/packed_hit.h"
#include "roles/gateway/query/id_filter.h"
#include "roles/gateway/query/image_merge.h"

namespace kestrel::query {
namespace {

// Applies the rule of index::HitCollector to merged `hits`, which can repeat a product.
void write_full_merchants(const std::vector<Image>& hits, pb::SearchOperation& search) {
  search.clear_full_merchant_ids();
  search.clear_full_merchant_scores();
  const std::size_t cap = std::max(search.max_per_merchant(), search.candidates_per_merchant());
  absl::flat_hash_map<MerchantId, absl::flat_hash_set<std::uint64_t>> keys_by_merchant;
  for (const Image& hit : hits) {
    if (search.has_min_score() && hit.score <= search.min_score()) break;
    auto& keys = keys_by_merchant[hit.merchant_id];
    if (keys.insert(search.group_by_product() ? hit.product_id : hit.position).second &&
        keys.size() == cap) {
      search.add_full_merchant_ids(hit.merchant_id);
      search.add_full_merchant_scores(hit.score);
    }
  }
}

std::shared_ptr<const pb::AttributeValues> share_attributes(const pb::AttributeValues& list) {
  return list.values().empty() ? nullptr : std::make_shared<pb::AttributeValues>(list);
}

}  // namespace

HalfVector encode_query(const pb::SearchOperation& search) {
  Vector vector;
  KESTREL_CHECK(search.vector().size() == sizeof(vector), "size={}", search.vector().size());
  std::memcpy(vector.data(), search.vector().data(), sizeof(vector));
  return encode_half_vector(vector);
}

std::optional<std::uint64_t> find_id_key(const pb::ReadRequest& request) {
  if (request.has_lookup()) return make_image_key(request.lookup().image_id());
  if (request.list().has_product_id()) return make_product_key(request.list().product_id());
  return std::nullopt;
}

// Under a merchant cap, a node's hit can displace two seeds, so only their bounds are sent.
void write_seeds(const std::vector<Image>& hits, std::optional<float> min_score,
                 pb::SearchOperation& search) {
  search.clear_seed_keys();
  search.clear_seed_scores();
  search.clear_min_score();
  if (min_score) search.set_min_score(*min_score);
  if (search.max_per_merchant() > 0) {
    const std::optional<float> bound = find_score_bound(search, hits);
    if (bound && bound > min_score) search.set_min_score(*bound);
    return write_full_merchants(hits, search);
  }
  search.mutable_seed_keys()->Reserve(hits.size());
  search.mutable_seed_scores()->Reserve(hits.size());
  for (const Image& hit : hits) {
    search.add_seed_keys(search.group_by_product() ? hit.product_id : hit.position);
    search.add_seed_scores(hit.score);
  }
}

Failure convert_outcome(pb::TargetOutcome outcome) {
  switch (outcome) {
    case pb::TARGET_OUTCOME_COMPLETE:
      return Failure::kNone;
    case pb::TARGET_OUTCOME_NOT_HELD:
    case pb::TARGET_OUTCOME_POSITION_EXPIRED:
      return Failure::kNotLoaded;
    case pb::TARGET_OUTCOME_LAGGING:
      return Failure::kLagging;
    case pb::TARGET_OUTCOME_TIMEOUT:
      return Failure::kTimeout;
    case pb::TARGET_OUTCOME_OVERLOADED:
      return Failure::kOverloaded;
    case pb::TARGET_OUTCOME_CORRUPT:
      return Failure::kCorrupt;
    case pb::TARGET_OUTCOME_WORK_LIMIT:
      return Failure::kWorkLimit;
    default:
      return Failure::kUnavailable;
  }
}

bool append_images(Tier tier, const pb::ReadResponse& response, MergedHits& hits) {
  const std::size_t packed_count = response.packed_hits().size() / sizeof(PackedHit);
  if (packed_count == 0 && response.images().empty()) return false;
  std::vector<Image>& images = hits.images;
  if (images.empty()) images.reserve(packed_count * 3 / 2 + response.images_size());
  for (std::size_t index = 0; index < packed_count; ++index) {
    PackedHit hit;
    std::memcpy(&hit, &response.packed_hits()[index * sizeof(hit)], sizeof(hit));
    images.push_back({hit.image_id, hit.product_id, hit.merchant_id, hit.position,
                      hit.uploaded_at_ms, hit.score, /*is_delisted=*/false, tier,
                      static_cast<CategoryId>(hit.category_id)});
    if (std::cmp_less(index, response.hit_attributes_size()))
      images.back().attributes = share_attributes(response.hit_attributes(static_cast<int>(index)));
  }
  for (const pb::Image& image : response.images()) {
    images.push_back({image.image_id(), image.product_id(), image.merchant_id(), image.position(),
                      image.uploaded_at_ms(), image.score(), image.is_delisted(), tier,
                      static_cast<CategoryId>(image.category_id()),
                      share_attributes(image.attributes())});
    if (image.vector().size() == sizeof(HalfVector)) {
      std::memcpy(hits.vector.emplace().data(), image.vector().data(), sizeof(HalfVector));
    }
  }
  return true;
}

}  // namespace kestrel::query
