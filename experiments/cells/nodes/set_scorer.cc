#include "cells/nodes/set_scorer.h"

#include <cmath>

#include "index/cells/prefetch.h"
#include "index/hot/group_store.h"
#include "index/simd/residual_codes.h"

namespace kestrel::cells {

SetScorer::SetScorer(const NodeSet& set, const SetQuery& query, index::HitCollector& hits)
    : NodeScorer(query.rule),
      set_(set),
      query_(query),
      hits_(hits),
      quantized_query_(simd::quantize_query(query.vector)) {
  update_balls();
}

void SetScorer::update_balls() { set_scores(hits_.get_best_score(), hits_.get_score_bound()); }

bool SetScorer::may_reach_any_ball(const Candidate& candidate, Stage stage) const {
  bool may_reach = false;
  for (const Ball& ball : balls_)
    may_reach |= may_reach_ball(candidate.cosine, candidate.min_cosine, ball, stage);
  return may_reach;
}

std::vector<SetScorer::Candidate>& SetScorer::select_list(const Candidate& candidate,
                                                          std::vector<Candidate>& urgent,
                                                          std::vector<Candidate>& deferred) const {
  return candidate.cosine > balls_.elements[balls_.count - 1].score ? urgent : deferred;
}

void SetScorer::score_list(std::span<const std::uint32_t> nodes) {
  constexpr std::size_t kChunkSize = 16;
  constexpr std::size_t kPrefetchDistance = 64;
  counts_.node_count += nodes.size();
  counts_.byte_count += nodes.size() * (sizeof(simd::Int8Vector) + sizeof(Node));
  std::size_t prefetched_count = 0;
  for (std::size_t begin = 0; begin < nodes.size(); begin += kChunkSize) {
    const std::span chunk = nodes.subspan(begin, std::min(kChunkSize, nodes.size() - begin));
    const std::size_t prefetch_end = std::min(nodes.size(), begin + kPrefetchDistance);
    for (; prefetched_count < prefetch_end; ++prefetched_count) {
      prefetch_line(&set_.vectors[nodes[prefetched_count]]);
      prefetch_line(&set_.nodes[nodes[prefetched_count]]);
    }
    std::array<float, kChunkSize> cosines;
    simd::gather_cosines(quantized_query_, set_.vectors.data(), chunk, cosines.data());
    for (std::size_t rank = 0; rank < chunk.size(); ++rank) {
      const Candidate node{cosines[rank], set_.nodes[chunk[rank]].min_cosine, chunk[rank]};
      if (may_reach_any_ball(node, kNodeStage))
        select_list(node, urgent_nodes_, deferred_nodes_).push_back(node);
    }
  }
  std::ranges::sort(urgent_nodes_, std::greater(), &Candidate::cosine);
  open_nodes(urgent_nodes_);
}

void SetScorer::open_nodes(std::vector<Candidate>& nodes) {
  constexpr std::size_t kPrefetchDistance = 8;
  std::size_t prefetched_count = 0;
  for (std::size_t rank = 0; rank < nodes.size(); ++rank) {
    const std::size_t prefetch_end = std::min(nodes.size(), rank + kPrefetchDistance);
    for (; prefetched_count < prefetch_end; ++prefetched_count) {
      if (!may_reach_any_ball(nodes[prefetched_count], kNodeStage)) continue;
      const std::uint32_t node = nodes[prefetched_count].index;
      const std::span<const Photo> photos = set_.get_photos(node);
      prefetch_elements(photos.data(), photos.size());
      prefetch_elements(&set_.photo_codes[set_.nodes[node].first_photo], photos.size());
    }
    if (!may_reach_any_ball(nodes[rank], kNodeStage)) continue;
    const std::span<const Photo> photos = set_.get_photos(nodes[rank].index);
    const std::uint32_t first_photo = set_.nodes[nodes[rank].index].first_photo;
    std::array<float, hot::kMaxMemberCount> cosines;
    simd::compute_cosines(quantized_query_, &set_.photo_codes[first_photo],
                          sizeof(simd::Int8Vector), photos.size(), cosines.data());
    counts_.photo_count += photos.size();
    counts_.byte_count += photos.size() * (sizeof(simd::Int8Vector) + sizeof(Photo));
    for (std::uint32_t member = 0; member < photos.size(); ++member) {
      const Candidate photo{cosines[member], photos[member].cosine, first_photo + member};
      if (may_reach_any_ball(photo, kPhotoStage))
        select_list(photo, urgent_photos_, deferred_photos_).push_back(photo);
    }
    if (urgent_photos_.size() >= kPrefetchDistance) score_photos(urgent_photos_);
  }
  nodes.clear();
  score_photos(urgent_photos_);
}

void SetScorer::score_photos(std::vector<Candidate>& photos) {
  std::ranges::sort(photos, std::greater(), &Candidate::cosine);
  for (const Candidate& photo : photos) {
    if (may_reach_any_ball(photo, kPhotoStage))
      prefetch_elements(&set_.rows[set_.photos[photo.index].row_index]);
  }
  for (const Candidate& candidate : photos) {
    if (!may_reach_any_ball(candidate, kPhotoStage)) continue;
    const Photo& photo = set_.photos[candidate.index];
    const ImageRow& row = set_.rows[photo.row_index];
    read_pages_.insert(candidate.index / kPhotosPerPage);
    counts_.byte_count += sizeof(row);
    if (row.product_id == query_.excluded_product_id) continue;
    float product = 0;
    simd::multiply_half_vectors(query_.vector, reinterpret_cast<const std::uint8_t*>(&row.vector),
                                1, &product);
    hits_.add_hit({row.image_id, row.product_id, row.merchant_id, row.position, row.uploaded_at_ms,
                   product * photo.inverse_norm, row.category_id});
    update_balls();
  }
  photos.clear();
}

void SetScorer::finish_search() {
  std::erase_if(deferred_nodes_,
                [&](const Candidate& node) { return !may_reach_any_ball(node, kNodeStage); });
  open_nodes(deferred_nodes_);
  score_photos(deferred_photos_);
  counts_.page_count = read_pages_.size();
}

}  // namespace kestrel::cells
