#include "cells/benchmark/query_classes.h"

#include "base/parallel.h"
#include "cells/benchmark/array_cache.h"
#include "dataset/ground_truth.h"
#include "index/cells/query_moves.h"
#include "index/cells/vector_math.h"

namespace kestrel::cells {
namespace {

constexpr std::uint64_t kFirstSeedKey = UINT64_MAX - index::kCalibratedLimit;
constexpr std::string_view kAttributePrefix = "attribute-";

void set_filter(const NodeSet& set, QueryClass& result) {
  constexpr std::size_t kNamedCount = 20;
  TagFilter& filter = result.attribute_filter;
  if (result.name.starts_with(kAttributePrefix)) {
    const double percentage = std::stod(result.name.substr(kAttributePrefix.size()));
    filter.max_attribute = percentage / 100 * kRegionAttribute;
  } else if (result.name == "one-region") {
    filter.min_attribute = kRegionAttribute;
  } else if (result.name == "tenth-visible") {
    for (const MerchantId id : set.merchant_ids)
      result.visible_owners.push_back(mix_bits(id) % 10 == 0);
  } else if (result.name.ends_with("-merchants")) {
    result.names_merchants = true;
    result.visible_owners.resize(set.merchant_ids.size());
    for (std::size_t rank = 0; rank < kNamedCount; ++rank) {
      // Large merchants are drawn in proportion to their size.
      const std::size_t owner = result.name == "large-merchants"
                                    ? set.tags[mix_bits(rank) % set.size()].owner
                                    : mix_bits(rank) % set.merchant_ids.size();
      result.visible_owners[owner] = 1;
    }
  }
  if (!result.visible_owners.empty()) result.visible_owners.resize(kOwnerCount);
  const TagFilter combined = result.get_filter();
  const auto count =
      std::ranges::count_if(set.tags, [&](NodeTags tags) { return combined.accepts_tags(tags); });
  filter.selectivity = static_cast<double>(count) / set.size();
}

std::vector<Vector> draw_rows(std::span<const ImageRow> rows) {
  std::mt19937_64 generator(0);
  std::vector<Vector> sample(2048);
  std::ranges::generate(
      sample, [&] { return dataset::decode_unit_vector(rows[generator() % rows.size()].vector); });
  return sample;
}

class CaseFactory {
 public:
  CaseFactory(const Corpus& corpus, const Design& index, const QueryClass& query_class)
      : corpus_(corpus),
        index_(index),
        class_(query_class),
        directions_(draw_rows(corpus.data.rows)) {}

  std::size_t get_trial_count() const {
    const std::string& name = class_.name;
    if (name.starts_with("neighbor"))
      return std::min<std::size_t>(400, corpus_.neighbor_queries.size());
    if (name == "planted" || name == "shifted") return 2000;
    return name == "random" ? 200 : name.ends_with("match") ? 1000 : 400;
  }

  std::optional<QueryCase> make_case(std::size_t trial) const {
    // The calibration's seeds are small numbers.
    std::mt19937_64 generator(~trial);
    const std::string& name = class_.name;
    QueryCase result{.vector = get_query(trial, !name.ends_with("no-match"))};
    result.seed_scores.fill(-1);
    if (name == "random") result.vector = draw_unit_vector(generator);
    if (name.starts_with("neighbor")) {
      result.own_vector = result.vector;
      result.seed_scores = compute_scores(corpus_.data, result.vector, search_exactly(result));
      result.vector = corpus_.neighbor_queries[trial % get_trial_count() *
                                               corpus_.neighbor_queries.size() / get_trial_count()];
    }
    std::optional<ProductId> match_id;
    if (name == "planted" || name == "shifted") {
      if (name == "shifted") result.vector = get_row(generator() % corpus_.data.rows.size());
      const auto hits = search_exactly(result, 2).get_hits();
      const float min_score = get_leading_score(hits.at(1).score);
      if (hits[0].score <= min_score) return std::nullopt;
      match_id = hits[0].product_id;
      result.vector = move_query(result.vector, directions_.draw_direction(generator),
                                 get_row(hits[0].position - 1), min_score);
    }
    const index::HitCollector hits = search_exactly(result);
    if (match_id && hits.get_hits()[0].product_id != match_id) return std::nullopt;
    result.expected_scores = compute_scores(corpus_.data, result.vector, hits);
    return result;
  }

 private:
  Vector get_row(std::size_t index) const {
    return dataset::decode_unit_vector(corpus_.data.rows[index].vector);
  }

  // See dataset::has_match.
  const Vector& get_query(std::size_t rank, bool has_match) const {
    const std::size_t index = has_match ? rank / 9 * 10 + rank % 9 : 10 * rank + 9;
    return corpus_.data.queries[index % corpus_.data.queries.size()];
  }

  index::HitCollector search_exactly(const QueryCase& query,
                                     std::uint32_t limit = index::kCalibratedLimit) const {
    index::HitCollector hits = limit == index::kCalibratedLimit ? QueryClass::make_collector(query)
                                                                : index::HitCollector(limit, true);
    index_.search_nodes({query.vector, {.last_hit = kExactRule}, class_.get_filter()}, hits);
    return hits;
  }

  const Corpus& corpus_;
  const Design& index_;
  const QueryClass& class_;
  RegionDirections directions_;
};

void verify_cases(std::span<const QueryCase> cases, const NodeSet& set, const TagFilter& filter,
                  std::size_t thread_count) {
  std::vector<simd::Int16Query> queries;
  for (const QueryCase& query : cases) queries.push_back(simd::quantize_query(query.vector));
  std::vector<index::HitCollector> collectors;
  std::ranges::transform(cases, std::back_inserter(collectors), QueryClass::make_collector);
  // A code's cosine is off by at most the distance between the code and its photo.
  run_in_parallel(thread_count, cases.size(), 1, [&](auto rank, auto, auto) {
    std::vector<float> cosines(set.photos.size());
    simd::compute_cosines(queries[rank], set.photo_codes.data(), kDimension, cosines.size(),
                          cosines.data());
    for (std::uint32_t node = 0; node < set.size(); ++node) {
      if (!filter.accepts_tags(set.tags[node])) continue;
      for (const Photo& photo : set.get_photos(node)) {
        const float max_error = std::sqrt(std::max(0.0F, 2 - 2 * photo.cosine)) + 1e-3F;
        if (cosines[&photo - set.photos.data()] + max_error < collectors[rank].get_score_bound())
          continue;
        const ImageRow& row = set.rows[photo.row_index];
        collectors[rank].add_hit(
            {.product_id = row.product_id,
             .score =
                 compute_dot_product(cases[rank].vector, dataset::decode_unit_vector(row.vector))});
      }
    }
    for (std::size_t hit = 0; hit < collectors[rank].get_hits().size(); ++hit) {
      const float score = collectors[rank].get_hits()[hit].score;
      KESTREL_CHECK(
          std::abs(score - cases[rank].expected_scores[hit]) < 1e-5F,
          "the exact search differs from brute force: query={} hit={} actual={} expected={}", rank,
          hit, cases[rank].expected_scores[hit], score);
    }
  });
}

}  // namespace

TagFilter QueryClass::get_filter() const {
  TagFilter filter = attribute_filter;
  filter.visible_owners = visible_owners;
  return filter;
}

index::HitCollector QueryClass::make_collector(const QueryCase& query) {
  index::HitCollector hits(index::kCalibratedLimit, true);
  for (std::size_t rank = 0; rank < index::kCalibratedLimit; ++rank) {
    if (query.seed_scores[rank] > -1) hits.add_seed(kFirstSeedKey + rank, query.seed_scores[rank]);
  }
  return hits;
}

std::vector<std::string> list_class_names() {
  return {"match",           "no-match",       "planted",           "shifted",
          "random",          "neighbor-match", "neighbor-no-match", "tenth-visible",
          "large-merchants", "any-merchants",  "attribute-50",      "attribute-5",
          "attribute-1",     "attribute-0.1",  "attribute-0.01",    "one-region"};
}

Scores compute_scores(const dataset::Dataset& data, const Vector& query,
                      const index::HitCollector& hits) {
  Scores scores;
  scores.fill(-1);
  std::ranges::transform(hits.get_hits(), scores.begin(), [&](const index::Hit& hit) {
    if (hit.position >= kFirstSeedKey) return hit.score;
    return compute_dot_product(query,
                               dataset::decode_unit_vector(data.rows[hit.position - 1].vector));
  });
  std::ranges::sort(scores, std::greater());
  return scores;
}

QueryClass make_query_class(const std::string& name, const Corpus& corpus, const Design& index,
                            const Path& directory, std::size_t first_trial,
                            std::size_t thread_count) {
  constexpr std::size_t kVerifiedCount = 16;
  QueryClass result{name};
  set_filter(index.get_set(), result);
  result.cases = load_cached_array(directory / fmt::format("class-{}-{}", name, first_trial), [&] {
    const CaseFactory factory(corpus, index, result);
    std::vector<std::optional<QueryCase>> trials(factory.get_trial_count());
    run_in_parallel(thread_count, trials.size(), 1, [&](auto trial, auto, auto) {
      trials[trial] = factory.make_case(first_trial + trial);
    });
    std::vector<QueryCase> cases;
    for (const auto& trial : trials) {
      if (trial) cases.push_back(*trial);
    }
    verify_cases(std::span(cases).first(std::min(kVerifiedCount, cases.size())), index.get_set(),
                 result.get_filter(), thread_count);
    return cases;
  });
  return result;
}

}  // namespace kestrel::cells
