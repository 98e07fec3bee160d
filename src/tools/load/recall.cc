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

constexpr std::size_t kProductsPerBlock = 256;
constexpr float kNoScore = -2;
// Exceeds the difference that the order of summation makes to a score.
constexpr float kRoundingMargin = 1e-5;

constexpr float kTieTolerance = 1e-5;

// The highest product scores of one sample, in descending order, up to its limit.
using BestScores = std::vector<float>;

void add_score(const AnsweredSearch& sample, float score, BestScores& scores) {
  scores.insert(std::ranges::upper_bound(scores, score, std::greater()), score);
  if (scores.size() > sample.search.get_limit()) scores.pop_back();
}

// Returns the score of the product's best image that the sample's search should consider.
float score_product(const CatalogModel& model, const AnsweredSearch& sample, ProductId product_id) {
  float score = kNoScore;
  for (std::size_t index = 0; index < kImagesPerProduct; ++index) {
    const ImageId image_id = product_id * kImagesPerProduct + index;
    const ImageState state =
        model.get_image_state(image_id, sample.search.buyer_id, sample.answer.as_of_position);
    if (state.visibility == Visibility::kVisible && state.position > sample.get_after_position()) {
      score = std::max(score,
                       compute_dot_product(sample.search.vector, synthetic::embed_image(image_id)));
    }
  }
  return score;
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
        best_scores_(samples.size()) {
    std::ranges::fill(panels_.back().min_scores, -kNoScore);
    for (std::size_t index = 0; index < samples.size(); ++index) {
      QueryPanel& panel = panels_[index / kPanelWidth];
      for (std::size_t axis = 0; axis < kDimension; ++axis) {
        panel.components[axis][index % kPanelWidth] = samples[index].search.vector[axis];
      }
      panel.min_scores[index % kPanelWidth] = kNoScore;
      raise_min_score(index, returned_scores[index]);
    }
  }

  void scan_products(ProductId begin, ProductId end) {
    images_.clear();
    for (ImageId id = begin * kImagesPerProduct; id < end * kImagesPerProduct; ++id) {
      images_.push_back(synthetic::embed_image(id));
    }
    std::vector<std::uint64_t> query_masks(end - begin);
    for (std::size_t panel_index = 0; panel_index < panels_.size(); ++panel_index) {
      filter_products(panels_[panel_index], images_.data(), query_masks);
      for (ProductId product_id = begin; product_id < end; ++product_id) {
        for (auto mask = query_masks[product_id - begin]; mask != 0; mask &= mask - 1) {
          add_candidate(panel_index * kPanelWidth + std::countr_zero(mask), product_id);
        }
      }
    }
  }

  const BestScores& get_best_scores(std::size_t sample_index) const {
    return best_scores_[sample_index];
  }

 private:
  void add_candidate(std::size_t sample_index, ProductId product_id) {
    const AnsweredSearch& sample = samples_[sample_index];
    const MerchantId merchant_id = synthetic::get_merchant_id(product_id * kImagesPerProduct);
    if (!sample.search.includes_merchant(merchant_id) ||
        is_restricted(sample.search.buyer_id, merchant_id)) {
      return;
    }
    const std::array<std::uint64_t, 4> view = {product_id, sample.search.buyer_id,
                                               sample.get_after_position(),
                                               sample.answer.as_of_position};
    if (view == last_invisible_view_) return;
    const float score = score_product(model_, sample, product_id);
    if (score == kNoScore) {
      last_invisible_view_ = view;
      return;
    }
    add_score(sample, score, best_scores_[sample_index]);
    raise_min_score(sample_index, best_scores_[sample_index]);
  }

  void raise_min_score(std::size_t sample_index, const BestScores& scores) {
    if (scores.size() < samples_[sample_index].search.get_limit()) return;
    float& min_score = panels_[sample_index / kPanelWidth].min_scores[sample_index % kPanelWidth];
    min_score = std::max(min_score, scores.back() - kRoundingMargin);
  }

  const CatalogModel& model_;
  std::span<const AnsweredSearch> samples_;
  std::vector<QueryPanel> panels_;
  std::vector<BestScores> best_scores_;
  std::vector<Vector> images_;
  // Saves most model lookups when all samples come from one buyer who sees few products.
  std::array<std::uint64_t, 4> last_invisible_view_{};
};

double compute_recall(const BestScores& returned_scores, const BestScores& exact_scores) {
  if (exact_scores.empty()) return 1;
  const double match_count = std::ranges::count_if(
      returned_scores, [&](float score) { return score >= exact_scores.back() - kTieTolerance; });
  return match_count / exact_scores.size();
}

}  // namespace

RecallEstimate measure_recall(const CatalogModel& model, std::span<const AnsweredSearch> samples,
                              std::size_t thread_count) {
  std::vector<BestScores> returned_scores(samples.size());
  LogPosition after_position = kLatestPosition;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    after_position = std::min(after_position, samples[index].get_after_position());
    for (const AnswerHit& hit : samples[index].answer.hits) {
      add_score(samples[index], score_product(model, samples[index], hit.product_id),
                returned_scores[index]);
    }
  }

  const ProductId first_product_id =
      synthetic::get_product_id(model.get_corpus().find_first_image_after(after_position));
  const ProductId end_product_id = synthetic::get_product_id(model.get_image_id_limit()) + 1;
  std::vector scanners(thread_count, CorpusScanner(model, samples, returned_scores));
  run_in_parallel(thread_count, end_product_id - first_product_id, kProductsPerBlock,
                  [&](std::size_t begin, std::size_t end, std::size_t thread_index) {
                    scanners[thread_index].scan_products(first_product_id + begin,
                                                         first_product_id + end);
                  });

  double recall_sum = 0;
  double squared_recall_sum = 0;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    BestScores exact_scores;
    for (const CorpusScanner& scanner : scanners) {
      for (const float score : scanner.get_best_scores(index))
        add_score(samples[index], score, exact_scores);
    }
    const double recall = compute_recall(returned_scores[index], exact_scores);
    recall_sum += recall;
    squared_recall_sum += recall * recall;
  }
  const double mean = recall_sum / samples.size();
  const double variance = std::max(0.0, squared_recall_sum / samples.size() - mean * mean);
  return {mean, std::sqrt(variance / samples.size())};
}

}  // namespace kestrel::load
