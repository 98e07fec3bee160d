#include "tools/load/recall.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/parallel.h"
#include "tools/load/score_filter.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::load {
namespace {

using synthetic::kImagesPerProduct;

constexpr std::size_t kProductsPerBlock = 16 * kProductsPerTile;
constexpr float kNoScore = -2;
// Exceeds the difference that the order of summation makes to a score.
constexpr float kRoundingMargin = 1e-5;

constexpr float kTieTolerance = 1e-5;
constexpr float kBestMatchTieTolerance = 1e-4;

// The highest product scores of one sample, in descending order, up to its limit.
using BestScores = std::vector<float>;
using ProductImages = std::array<Vector, kImagesPerProduct>;

void add_score(const AnsweredSearch& sample, float score, BestScores& scores) {
  scores.insert(std::ranges::upper_bound(scores, score, std::greater()), score);
  if (scores.size() > sample.search.get_limit()) scores.pop_back();
}

// Returns the score of the product's best image that the sample's search should consider.
float score_product(const CatalogModel& model, const AnsweredSearch& sample, ProductId product_id) {
  float score = kNoScore;
  if (sample.search.kind == SearchKind::kFiltered &&
      !sample.search.includes_price(model.get_price(product_id, sample.answer.as_of_position))) {
    return score;
  }
  for (std::size_t index = 0; index < kImagesPerProduct; ++index) {
    const ImageId image_id = product_id * kImagesPerProduct + index;
    const ImageState state =
        model.get_image_state(image_id, sample.search.buyer_id, sample.answer.as_of_position);
    if (state.visibility == Visibility::kVisible && state.position > sample.get_after_position()) {
      score = std::max(score, compute_dot_product(sample.search.vector,
                                                  model.get_corpus().embed_image(image_id)));
    }
  }
  return score;
}

// No earlier product is in the sample's tiers.
ProductId find_first_product(const CatalogModel& model, const AnsweredSearch& sample) {
  return synthetic::get_product_id(
      model.get_corpus().find_first_image_after(sample.get_after_position()));
}

// One thread's part of the exact search.
class CorpusScanner {
 public:
  // A sample's returned products bound its tenth-best score from below, which prunes the scan.
  CorpusScanner(const CatalogModel& model, std::span<const AnsweredSearch> samples,
                std::span<const BestScores> returned_scores)
      : model_(model),
        samples_(samples),
        panels_((samples.size() + kPanelWidth - 1) / kPanelWidth),
        first_product_ids_(samples.size()),
        min_scores_(samples.size(), kNoScore),
        best_scores_(samples.size()) {
    for (std::size_t index = 0; index < samples.size(); ++index) {
      QueryPanel& panel = panels_[index / kPanelWidth];
      for (std::size_t axis = 0; axis < kDimension; ++axis) {
        panel.components[axis][index % kPanelWidth] = samples[index].search.vector[axis];
      }
      first_product_ids_[index] = find_first_product(model, samples[index]);
      raise_min_score(index, returned_scores[index]);
    }
  }

  // Takes at most kProductsPerBlock products.
  void scan_products(ProductId begin, ProductId end) {
    for (std::size_t offset = 0; offset < end - begin; ++offset) {
      images_[offset] = synthetic::embed_product(begin + offset, model_.get_corpus().kind);
      balls_[offset] = compute_ball(images_[offset]);
    }
    std::array<std::uint64_t, kProductsPerBlock> query_masks;
    for (std::size_t panel_index = 0; panel_index < panels_.size(); ++panel_index) {
      const std::uint64_t active_mask = find_active_samples(panel_index, end);
      if (active_mask == 0) continue;
      filter_products(panels_[panel_index], balls_, query_masks.data());
      for (std::size_t offset = 0; offset < end - begin; ++offset) {
        for (auto mask = query_masks[offset] & active_mask; mask != 0; mask &= mask - 1) {
          add_candidate(panel_index * kPanelWidth + std::countr_zero(mask), begin + offset,
                        images_[offset]);
        }
      }
    }
  }

  const BestScores& get_best_scores(std::size_t sample_index) const {
    return best_scores_[sample_index];
  }

 private:
  // Returns a mask of the panel's samples whose tiers hold a product before `end`.
  std::uint64_t find_active_samples(std::size_t panel_index, ProductId end) const {
    const auto first_ids = std::span(first_product_ids_).subspan(panel_index * kPanelWidth);
    std::uint64_t mask = 0;
    for (std::size_t lane = 0; lane < std::min(kPanelWidth, first_ids.size()); ++lane)
      mask |= std::uint64_t{first_ids[lane] < end} << lane;
    return mask;
  }

  void add_candidate(std::size_t sample_index, ProductId product_id, const ProductImages& images) {
    const AnsweredSearch& sample = samples_[sample_index];
    const MerchantId merchant_id = synthetic::get_merchant_id(product_id * kImagesPerProduct);
    if (!sample.search.includes_merchant(merchant_id) ||
        is_restricted(sample.search.buyer_id, merchant_id)) {
      return;
    }
    if (std::ranges::none_of(images, [&](const Vector& image) {
          return compute_dot_product(sample.search.vector, image) > min_scores_[sample_index];
        })) {
      return;
    }
    const std::array<std::uint64_t, 4> view = {product_id, sample.search.buyer_id,
                                               sample.get_after_position(),
                                               sample.answer.as_of_position};
    if (view == last_invisible_view_) return;
    const float score = score_product(model_, sample, product_id);
    if (score == kNoScore) {
      if (sample.search.kind != SearchKind::kFiltered) last_invisible_view_ = view;
      return;
    }
    add_score(sample, score, best_scores_[sample_index]);
    raise_min_score(sample_index, best_scores_[sample_index]);
  }

  void raise_min_score(std::size_t sample_index, const BestScores& scores) {
    float& min_score = min_scores_[sample_index];
    if (scores.size() == samples_[sample_index].search.get_limit())
      min_score = std::max(min_score, scores.back() - kRoundingMargin);
    panels_[sample_index / kPanelWidth].max_distances[sample_index % kPanelWidth] =
        std::sqrt(2 - 2 * min_score);
  }

  const CatalogModel& model_;
  std::span<const AnsweredSearch> samples_;
  std::vector<QueryPanel> panels_;
  std::vector<ProductId> first_product_ids_;
  std::vector<float> min_scores_;
  std::vector<BestScores> best_scores_;
  std::array<ProductImages, kProductsPerBlock> images_{};
  std::array<ProductBall, kProductsPerBlock> balls_{};
  // Saves most model lookups when all samples come from one buyer who sees few products.
  std::array<std::uint64_t, 4> last_invisible_view_{};
};

SampleQuality compute_quality(const BestScores& returned_scores, const BestScores& exact_scores) {
  if (exact_scores.empty()) return {1, false};
  const double match_count = std::ranges::count_if(
      returned_scores, [&](float score) { return score >= exact_scores.back() - kTieTolerance; });
  return {match_count / exact_scores.size(),
          returned_scores.empty() || returned_scores[0] < exact_scores[0] - kBestMatchTieTolerance};
}

}  // namespace

std::vector<SampleQuality> measure_sample_qualities(const CatalogModel& model,
                                                    std::span<const AnsweredSearch> samples,
                                                    std::size_t thread_count) {
  std::vector<BestScores> returned_scores(samples.size());
  ProductId first_product_id = UINT64_MAX;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    first_product_id = std::min(first_product_id, find_first_product(model, samples[index]));
    for (const AnswerHit& hit : samples[index].answer.hits) {
      add_score(samples[index], score_product(model, samples[index], hit.product_id),
                returned_scores[index]);
    }
  }

  const ProductId end_product_id = synthetic::get_product_id(model.get_image_id_limit()) + 1;
  std::vector scanners(thread_count, CorpusScanner(model, samples, returned_scores));
  run_in_parallel(thread_count, end_product_id - first_product_id, kProductsPerBlock,
                  [&](std::size_t begin, std::size_t end, std::size_t thread_index) {
                    scanners[thread_index].scan_products(first_product_id + begin,
                                                         first_product_id + end);
                  });

  std::vector<SampleQuality> qualities;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    BestScores exact_scores;
    for (const CorpusScanner& scanner : scanners) {
      for (const float score : scanner.get_best_scores(index))
        add_score(samples[index], score, exact_scores);
    }
    qualities.push_back(compute_quality(returned_scores[index], exact_scores));
  }
  return qualities;
}

RecallEstimate summarize_qualities(std::span<const SampleQuality> qualities) {
  const double count = qualities.size();
  double sum = 0;
  double square_sum = 0;
  std::size_t missing_count = 0;
  for (const SampleQuality& quality : qualities) {
    sum += quality.recall;
    square_sum += quality.recall * quality.recall;
    missing_count += quality.is_best_match_missing ? 1 : 0;
  }
  const double mean = sum / count;
  return {mean, std::sqrt(std::max(0.0, square_sum / count - mean * mean) / count), missing_count};
}

}  // namespace kestrel::load
