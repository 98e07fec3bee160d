#include "search_cost/query_classes.h"

#include <cmath>
#include <ctime>
#include <random>

#include "index/common/search_goal.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::search_cost {
namespace {

using index::SearchGoal;

constexpr float kRecallTolerance = 1e-5F;
constexpr float kBestMatchTolerance = 1e-4F;
constexpr float kPlantedDistanceShare = 0.95F;
constexpr double kPlantedOffsetStep = 0.01;
constexpr std::size_t kMaxNamedMerchantCount = 20;

double get_thread_cpu_us() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return 1e6 * time.tv_sec + 1e-3 * time.tv_nsec;
}

float convert_to_distance(float score) { return std::sqrt(std::max(2 - 2 * score, 0.0F)); }

class QueryGenerator {
 public:
  QueryGenerator(std::uint64_t seed, const dataset::DensePartition& partition,
                 std::uint64_t corpus_row_count)
      : generator_(seed), partition_(partition), corpus_row_count_(corpus_row_count) {}

  // Returns an image of a unique design in the partition, and a photo of it there.
  std::pair<ImageId, Vector> draw_photo(bool is_stored) {
    while (true) {
      const ImageId id = generator_() % corpus_row_count_ + (is_stored ? 0 : corpus_row_count_);
      if (!synthetic::has_unique_design(id) ||
          !partition_.contains_vector(synthetic::embed_image(id, partition_.get_corpus()))) {
        continue;
      }
      const Vector photo = synthetic::embed_query(id, generator_(), partition_.get_corpus());
      if (partition_.contains_vector(photo)) return {id, photo};
    }
  }

  Vector draw_random_vector() {
    std::array<double, kDimension> components{};
    for (double& component : components) component = std::normal_distribution()(generator_);
    return normalize_vector(components).value();
  }

  // A merchant is drawn in proportion to its images.
  std::vector<MerchantId> draw_merchants() {
    std::vector<MerchantId> ids(1 + generator_() % kMaxNamedMerchantCount);
    for (MerchantId& id : ids) id = synthetic::get_merchant_id(generator_() % corpus_row_count_);
    std::ranges::sort(ids);
    ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
    return ids;
  }

  Result<Vector> draw_planted_photo(MeasuredIndex measured) {
    const auto [image_id, photo] = draw_photo(/*is_stored=*/true);
    const Query others{.vector = photo,
                       .excluded_product_ids = {synthetic::get_product_id(image_id)}};
    ASSIGN_OR_RETURN(const Answer answer, search_index(measured, others, Method::kHits));
    const float max_distance = kPlantedDistanceShare * convert_to_distance(answer.hits.at(0).score);
    const auto centroids = partition_.get_centroids();
    const std::size_t first = generator_() % centroids.size();
    const std::size_t second =
        (first + 1 + generator_() % (centroids.size() - 1)) % centroids.size();
    std::array<double, kDimension> components{};
    std::ranges::transform(centroids[first], centroids[second], components.begin(), std::minus());
    const Vector direction = normalize_vector(components).value();
    const Vector row = synthetic::embed_image(image_id, partition_.get_corpus());
    Vector query = photo;
    for (int step = 1; step * kPlantedOffsetStep < 1; ++step) {
      for (std::size_t axis = 0; axis < kDimension; ++axis)
        components[axis] = photo[axis] + step * kPlantedOffsetStep * direction[axis];
      const Vector moved = normalize_vector(components).value();
      if (convert_to_distance(compute_dot_product(moved, row)) > max_distance) break;
      query = moved;
    }
    return query;
  }

 private:
  std::mt19937_64 generator_;
  const dataset::DensePartition& partition_;
  const std::uint64_t corpus_row_count_;
};

}  // namespace

double Answer::compute_recall(std::span<const index::Hit> expected_hits) const {
  if (expected_hits.empty()) return 1;
  const double found_count = std::ranges::count_if(hits, [&](const index::Hit& hit) {
    return hit.score >= expected_hits.back().score - kRecallTolerance;
  });
  return found_count / expected_hits.size();
}

bool Answer::lacks_best_match(std::span<const index::Hit> expected_hits) const {
  return !expected_hits.empty() && hits.at(0).score < expected_hits[0].score - kBestMatchTolerance;
}

Result<Answer> search_index(MeasuredIndex measured, const Query& query, Method method) {
  MerchantFilter visibility = dataset::SampledMerchantFilter(query.visible_share);
  if (!query.merchant_ids.empty()) visibility.restrict_to(query.merchant_ids);
  index::WorkBudget budget;
  index::HitCollector hits(query.limit, /*group_by_product=*/true);
  index::SearchTarget target{.index = measured.index};
  if (measured.attributes != nullptr) target.attributes = measured.attributes->store.get();
  Answer answer;
  const auto run_search = [&](SearchGoal goal) {
    const index::SearchStatistics statistics =
        measured.search_indexes({.vector = query.vector,
                                 .goal = goal,
                                 .limit = query.limit,
                                 .visibility = &visibility,
                                 .merchant_ids = query.merchant_ids,
                                 .excluded_product_ids = query.excluded_product_ids,
                                 .conditions = query.conditions,
                                 .is_exhaustive = method == Method::kExhaustive,
                                 .budget = &budget},
                                {&target, 1}, hits);
    answer.statistics.distance_count += statistics.distance_count;
    answer.statistics.page_read_count += statistics.page_read_count;
    return target.status;
  };
  const double start_us = get_thread_cpu_us();
  const bool seeks_only_hits = method == Method::kHits || method == Method::kTwoSteps;
  RETURN_IF_ERROR(run_search(seeks_only_hits ? SearchGoal::kHits : SearchGoal::kHitsAndBestMatch));
  answer.has_second_step = method == Method::kTwoSteps && index::needs_best_match(target, hits);
  if (answer.has_second_step) RETURN_IF_ERROR(run_search(SearchGoal::kBestMatch));
  answer.cpu_us = get_thread_cpu_us() - start_us;
  answer.work = budget.get_spent_work();
  answer.hits = hits.get_hits();
  return answer;
}

Result<Query> make_query(std::string_view class_name, std::uint64_t seed,
                         const dataset::DensePartition& partition, std::uint64_t corpus_row_count,
                         MeasuredIndex measured) {
  QueryGenerator generator(seed, partition, corpus_row_count);
  Query query{.vector = generator.draw_photo(/*is_stored=*/class_name != "no-match").second};
  if (measured.attributes != nullptr)
    query.conditions = measured.attributes->make_conditions(class_name, query.vector);
  if (class_name == "planted") {
    ASSIGN_OR_RETURN(query.vector, generator.draw_planted_photo(measured));
  } else if (class_name == "tenth-visible") {
    query.visible_share = 0.1;
  } else if (class_name == "merchants") {
    query.merchant_ids = generator.draw_merchants();
  } else if (class_name == "limit-100") {
    query.limit = 100;
  } else if (class_name == "random") {
    query.vector = generator.draw_random_vector();
  } else if (class_name != "match" && class_name != "no-match" && query.conditions.empty()) {
    return make_error(StatusCode::kInvalidArgument, "unknown class_name='{}'", class_name);
  }
  return query;
}

}  // namespace kestrel::search_cost
