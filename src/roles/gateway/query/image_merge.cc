#include "roles/gateway/query/image_merge.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <tuple>

namespace kestrel::query {
namespace {

bool is_same_row(const Image& left, const Image& right) {
  return left.position == right.position && left.tier == right.tier;
}

// Whether a hit that this merge rejects can be selected by a later one.
bool keeps_candidates(const pb::SearchOperation& search) {
  return search.max_per_merchant() > 0 && search.group_by_product();
}

bool is_deepened(const pb::SearchOperation& search) { return search.candidates_per_merchant() > 0; }

// Takes sorted `hits` in order, skipping repeated products and merchants at their cap.
void select_hits(const pb::SearchOperation& search, std::uint32_t limit, std::vector<Image>& hits) {
  auto kept_end = hits.begin();
  for (const Image& hit : hits) {
    if (kept_end - hits.begin() == limit) break;
    const bool is_duplicate = std::any_of(hits.begin(), kept_end, [&](const Image& kept) {
      return search.group_by_product() ? kept.product_id == hit.product_id : is_same_row(kept, hit);
    });
    const bool is_capped = search.max_per_merchant() > 0 &&
                           std::ranges::count(hits.begin(), kept_end, hit.merchant_id,
                                              &Image::merchant_id) == search.max_per_merchant();
    if (!is_duplicate && !is_capped) *kept_end++ = hit;
  }
  hits.erase(kept_end, hits.end());
}

}  // namespace

void merge_images(const pb::ReadRequest& request, std::vector<Image>& images) {
  if (request.has_search()) {
    std::ranges::sort(images, [](const Image& left, const Image& right) {
      return std::tie(left.score, left.uploaded_at_ms, left.position) >
             std::tie(right.score, right.uploaded_at_ms, right.position);
    });
    const pb::SearchOperation& search = request.search();
    if (!keeps_candidates(search)) select_hits(search, search.limit(), images);
    return;
  }
  std::ranges::sort(images, {}, &Image::image_id);
  images.erase(std::unique(images.begin(), images.end(), is_same_row), images.end());
  if (request.has_list() && images.size() > request.list().limit()) {
    images.resize(request.list().limit());
  }
}

void select_images(const pb::ReadRequest& request, std::vector<Image>& images) {
  const pb::SearchOperation& search = request.search();
  if (!keeps_candidates(search)) return;
  select_hits(search, is_deepened(search) ? search.candidates_per_merchant() : search.limit(),
              images);
}

std::optional<float> find_score_bound(const pb::SearchOperation& search,
                                      const std::vector<Image>& hits) {
  const auto get_bound = [&](const std::vector<Image>& selected) {
    return selected.size() < search.limit() ? std::nullopt : std::optional(selected.back().score);
  };
  if (!keeps_candidates(search)) return get_bound(hits);
  std::vector<Image> selected = hits;
  select_hits(search, search.limit(), selected);
  return get_bound(selected);
}

bool needs_deeper_search(const pb::SearchOperation& search, const std::vector<Image>& hits) {
  if (!keeps_candidates(search) || is_deepened(search)) return false;
  absl::flat_hash_map<ProductId, MerchantId> merchant_ids;
  return std::ranges::any_of(hits, [&](const Image& hit) {
    return merchant_ids.try_emplace(hit.product_id, hit.merchant_id).first->second !=
           hit.merchant_id;
  });
}

// A selected hit displaces at most two rows of any valid selection: that of its product and one of
// its merchant. So the answer is full above the last of any 2 * limit - 1 valid hits. It needs no
// row that follows `limit` products of the same merchant.
void deepen_search(pb::SearchOperation& search) {
  search.set_candidates_per_merchant(search.limit());
  search.set_limit(2 * search.limit() - 1);
}

}  // namespace kestrel::query
