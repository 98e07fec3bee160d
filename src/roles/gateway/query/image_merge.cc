#include "roles/gateway/query/image_merge.h"

#include <algorithm>
#include <tuple>

namespace kestrel::query {
namespace {

bool is_same_row(const Image& left, const Image& right) {
  return left.position == right.position && left.tier == right.tier;
}

void merge_hits(const pb::SearchOperation& search, std::vector<Image>& hits) {
  std::ranges::sort(hits, [](const Image& left, const Image& right) {
    return std::tie(left.score, left.uploaded_at_ms, left.position) >
           std::tie(right.score, right.uploaded_at_ms, right.position);
  });
  auto kept_end = hits.begin();
  for (const Image& hit : hits) {
    if (kept_end - hits.begin() == search.limit()) break;
    const bool is_duplicate = std::any_of(hits.begin(), kept_end, [&](const Image& kept) {
      return search.group_by_product() ? kept.product_id == hit.product_id : is_same_row(kept, hit);
    });
    if (!is_duplicate) *kept_end++ = hit;
  }
  hits.erase(kept_end, hits.end());
}

}  // namespace

void merge_images(const pb::ReadRequest& request, std::vector<Image>& images) {
  if (request.has_search()) return merge_hits(request.search(), images);
  std::ranges::sort(images, {}, &Image::image_id);
  images.erase(std::unique(images.begin(), images.end(), is_same_row), images.end());
  if (request.has_list() && images.size() > request.list().limit()) {
    images.resize(request.list().limit());
  }
}

}  // namespace kestrel::query
