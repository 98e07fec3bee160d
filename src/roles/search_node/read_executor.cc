#include "roles/search_node/read_executor.h"

#include <absl/container/inlined_vector.h>

#include <cstring>

#include "base/bytes.h"
#include "cluster/proto/packed_hit.h"
#include "cluster/proto/search_methods.h"
#include "cluster/record/attribute_words.h"
#include "index/cold/search/segment_search.h"
#include "index/common/capped_search.h"
#include "index/hot/hot_index.h"
#include "roles/search_node/attribute_filter.h"
#include "roles/search_node/id_lister.h"
#include "roles/search_node/image_sampler.h"

namespace kestrel::search_node {
namespace {

constexpr std::uint32_t kMaxLimit = 100'000;
constexpr std::size_t kInlineTargetCount = 16;

// How reads differ between the tiers.
struct TierTraits {
  index::SearchFunction search_indexes;
  decltype(&list_hot_ids) list_ids;
  DrawFunction draw_image_id;
  bool starts_at_watermark;  // The tier answers only for later positions.
};
constexpr PerTier<TierTraits> kTierTraits = {
    TierTraits{hot::search_indexes, list_hot_ids, draw_hot_image_id, true},
    TierTraits{cold::search_segments, list_cold_ids, draw_cold_image_id, false}};
constexpr std::uint32_t kIdRowsPerPage = 65'536;

// A target whose index can be read at the request's position.
struct ReadableTarget {
  ServedSegment* segment;
  int target_index;
};

template <typename Row>
pb::Image& add_image(const Row& row, pb::ReadResponse& response) {
  pb::Image& image = *response.add_images();
  image.set_image_id(row.image_id);
  image.set_product_id(row.product_id);
  image.set_merchant_id(row.merchant_id);
  image.set_category_id(row.category_id);
  image.set_position(row.position);
  image.set_uploaded_at_ms(row.uploaded_at_ms);
  return image;
}

void set_attributes(AttributeSpan values, pb::Image& image) {
  if (!values.empty())
    record::unpack_attributes(values, *image.mutable_attributes()->mutable_values());
}

index::SearchGoal convert_goal(pb::SearchGoal goal) {
  switch (goal) {
    case pb::SEARCH_GOAL_HITS:
      return index::SearchGoal::kHits;
    case pb::SEARCH_GOAL_BEST_MATCH:
      return index::SearchGoal::kBestMatch;
    case pb::SEARCH_GOAL_EXACT_FIRST_HIT:
      return index::SearchGoal::kExactFirstHit;
    case pb::SEARCH_GOAL_EXACT_HITS:
      return index::SearchGoal::kExactHits;
    default:
      return index::SearchGoal::kHitsAndBestMatch;
  }
}

index::SearchQuery make_query(const pb::SearchOperation& search) {
  index::SearchQuery query;
  std::memcpy(query.vector.data(), search.vector().data(), sizeof(query.vector));
  query.limit = search.limit();
  query.group_by_product = search.group_by_product();
  query.merchant_ids = std::span(search.merchant_ids().data(), search.merchant_ids_size());
  query.excluded_product_ids =
      std::span(search.excluded_product_ids().data(), search.excluded_product_ids_size());
  if (search.has_min_uploaded_at_ms()) query.min_uploaded_at_ms = search.min_uploaded_at_ms();
  if (search.has_max_uploaded_at_ms()) query.max_uploaded_at_ms = search.max_uploaded_at_ms();
  if (search.has_min_score()) query.min_score = search.min_score();
  if (search.effort() > 0) query.effort = search.effort();
  query.is_exhaustive = search.is_exhaustive() && search.goal() != pb::SEARCH_GOAL_EXACT_HITS;
  query.goal = convert_goal(search.goal());
  if (std::cmp_equal(search.max_base_distances_size(), query.max_base_distances.size()))
    std::ranges::copy(search.max_base_distances(), query.max_base_distances.begin());
  return query;
}

class ReadExecution {
 public:
  ReadExecution(Tier tier, const ServingState& state, const pb::ReadRequest& request)
      : traits_(kTierTraits[tier]),
        view_{.after_position = traits_.starts_at_watermark ? request.watermark() : 0,
              .read_position = request.read_position()},
        response_(reject_read(state, request, pb::TARGET_OUTCOME_NOT_HELD)) {
    for (int index = 0; index < request.targets_size(); ++index) {
      const auto entry = state.segments->find(request.targets(index).segment_id());
      if (entry == state.segments->end()) continue;
      response_.set_outcomes(index, admit_target({entry->second.get(), index}));
    }
  }

  void search_targets(const pb::ReadRequest& request, const SegmentTable& table,
                      index::WorkBudget& budget) {
    // A segment without an index has no rows.
    response_.mutable_proved_flags()->Resize(request.targets_size(), true);
    for (const ReadableTarget& target : targets_)
      response_.set_proved_flags(target.target_index, false);
    if (targets_.empty()) return;
    const pb::SearchOperation& search = request.search();
    index::SearchQuery query = make_query(search);
    MerchantFilter visibility = table.resolve_filter(view_.read_position, search);
    const std::vector<CategoryId> category_ids(search.category_ids().begin(),
                                               search.category_ids().end());
    query.category_ids = category_ids;
    const std::vector<columns::Condition> conditions =
        convert_product_filter(search.product_filter());
    query.conditions = conditions;
    query.view = view_;
    query.visibility = &visibility;
    query.budget = &budget;

    index::HitCollector hits(query.limit, query.group_by_product, search.max_per_merchant(),
                             search.candidates_per_merchant());
    for (int index = 0; index < search.seed_keys_size(); ++index)
      hits.add_seed(search.seed_keys(index), search.seed_scores(index));
    for (int index = 0; index < search.full_merchant_ids_size(); ++index)
      hits.add_merchant_bound(search.full_merchant_ids(index), search.full_merchant_scores(index));
    if (search.has_hidden_neighbors()) hits.assume_hidden_neighbors();
    if (search.has_best_score()) hits.raise_best_score(search.best_score());
    if (query.goal == index::SearchGoal::kHits)
      response_.mutable_sufficient_best_scores()->Resize(request.targets_size(), -INFINITY);
    const auto get_max_score = [&](const ReadableTarget& target) {
      const pb::SegmentTarget& requested = request.targets(target.target_index);
      return requested.has_max_score() ? requested.max_score() : INFINITY;
    };
    for (std::span remaining(targets_.data(), targets_.size()); !remaining.empty();) {
      const float max_score = get_max_score(remaining.front());
      const pb::SegmentTarget& next = request.targets(remaining.front().target_index);
      if (std::max(hits.get_score_bound(), query.min_score) > max_score &&
          (!next.has_max_match_score() ||
           std::max(hits.get_best_score(), query.min_score) > next.max_match_score())) {
        response_.set_pruned_target_count(request.targets_size() - remaining.front().target_index);
        break;
      }
      const auto end = std::ranges::find_if(
          remaining, [&](const auto& target) { return get_max_score(target) < max_score; });
      search_together(request, query, {remaining.begin(), end}, hits);
      // Other nodes get these from the gateway.
      if (std::cmp_equal(response_.base_distances_size(), query.max_base_distances.size()) &&
          search.max_base_distances().empty()) {
        std::ranges::copy(response_.base_distances(), query.max_base_distances.begin());
      }
      remaining = {end, remaining.end()};
    }

    add_hits(hits.list_candidates(), /*is_packed=*/!search.is_exhaustive());
    if (const auto score = hits.get_hidden_score()) response_.set_hidden_score(*score);
    response_.set_spent_work(budget.get_spent_work());
  }

  void count_images(index::WorkBudget& budget) {
    for (const ReadableTarget& target : targets_) {
      const std::uint64_t image_count = target.segment->get_index()->count_images(view_, &budget);
      record_status(target, budget.get_status());
      if (budget.get_status().ok()) response_.set_image_counts(target.target_index, image_count);
    }
  }

  void find_image(const pb::LookupOperation& lookup) {
    for (const ReadableTarget& target : targets_) {
      add_found_image(target, target.segment->get_index()->find_image(lookup.image_id(), view_));
    }
  }

  void sample_images(const pb::SampleOperation& sample) {
    for (const ReadableTarget& target : targets_) {
      add_found_image(target, sample_image(traits_.draw_image_id, *target.segment->get_index(),
                                           view_, sample.seed()));
    }
  }

  void list_target_ids(const pb::ListIdsOperation& operation) {
    for (const ReadableTarget& target : targets_) {
      Result<pb::IdPage> page =
          traits_.list_ids(*target.segment->get_index(), view_, operation, kIdRowsPerPage);
      record_status(target, page.status());
      if (page.ok()) *response_.mutable_id_page() = *std::move(page);
    }
  }

  void list_images(const pb::ListOperation& list, index::WorkBudget& budget) {
    std::vector<ImageRow> rows;
    const auto keep_lowest_rows = [&] {
      std::ranges::sort(rows, {}, &ImageRow::image_id);
      rows.resize(std::min<std::size_t>(rows.size(), list.limit()));
    };
    for (const ReadableTarget& target : targets_) {
      if (!budget.charge_work(index::WorkBudget::kCheckpointInterval)) {
        record_status(target, budget.get_status());
        continue;
      }
      const index::SegmentIndex& index = *target.segment->get_index();
      const auto page = list.has_product_id()
                            ? index.list_product_images(list.product_id(), list.min_image_id(),
                                                        list.limit(), view_, &budget)
                            : index.list_merchant_images(list.merchant_id(), list.min_image_id(),
                                                         list.limit(), view_, &budget);
      record_status(target, page.ok() ? budget.get_status() : page.status());
      if (page.ok() && budget.get_status().ok())
        rows.insert(rows.end(), page->begin(), page->end());
      if (rows.size() / 2 >= list.limit()) keep_lowest_rows();
    }
    keep_lowest_rows();
    for (const ImageRow& row : rows)
      add_image(row, response_).set_is_delisted(row.is_delisted != 0);
  }

  // True if an eviction may have removed rows of the view while they were read.
  bool has_lost_rows() const {
    return std::ranges::any_of(targets_,
                               [&](const auto& target) { return lacks_rows(*target.segment); });
  }

  pb::ReadResponse take_response() { return std::move(response_); }

 private:
  bool lacks_rows(const ServedSegment& segment) const {
    return traits_.starts_at_watermark && view_.after_position < segment.get_after_position();
  }

  void search_together(const pb::ReadRequest& request, const index::SearchQuery& query,
                       std::span<const ReadableTarget> targets, index::HitCollector& hits) {
    absl::InlinedVector<index::SearchTarget, kInlineTargetCount> search_targets;
    for (const ReadableTarget& target : targets) {
      const pb::SegmentTarget& requested = request.targets(target.target_index);
      search_targets.push_back({.index = target.segment->get_index(),
                                .routing_gap = requested.routing_gap(),
                                .max_score = requested.has_max_score() ? requested.max_score() : 1,
                                .attributes = target.segment->get_attributes()});
      if (request.client_id() != kRecallClientId) target.segment->count_search();
    }
    const index::SearchStatistics statistics = index::search_under_cap(
        traits_.search_indexes, query, {search_targets.data(), search_targets.size()}, hits);
    const bool requires_proof = query.goal == index::SearchGoal::kExactFirstHit ||
                                query.goal == index::SearchGoal::kExactHits;
    for (std::size_t index = 0; index < targets.size(); ++index) {
      record_status(targets[index], search_targets[index].status);
      response_.set_proved_flags(targets[index].target_index, search_targets[index].is_proved);
      if (requires_proof && search_targets[index].status.ok() && !search_targets[index].is_proved)
        response_.set_outcomes(targets[index].target_index, pb::TARGET_OUTCOME_WORK_LIMIT);
      if (const index::BaseDistances& distances = search_targets[index].base_distances;
          targets[index].target_index == 0 && distances != index::kNoBaseDistances) {
        response_.mutable_base_distances()->Assign(distances.begin(), distances.end());
      }
      if (query.goal != index::SearchGoal::kHits) continue;
      response_.set_sufficient_best_scores(targets[index].target_index,
                                           search_targets[index].sufficient_best_score);
    }
    response_.set_page_read_count(response_.page_read_count() + statistics.page_read_count);
    response_.set_distance_count(response_.distance_count() + statistics.distance_count);
  }

  void add_hits(std::span<const index::Hit> hits, bool is_packed) {
    if (!is_packed) {
      for (const index::Hit& hit : hits) {
        pb::Image& image = add_image(hit, response_);
        image.set_score(hit.score);
        set_attributes(get_attributes(hit), image);
      }
      return;
    }
    std::string& bytes = *response_.mutable_packed_hits();
    bytes.reserve(hits.size() * sizeof(PackedHit));
    for (const index::Hit& hit : hits) {
      const PackedHit packed{hit.image_id,       hit.product_id, hit.merchant_id, hit.position,
                             hit.uploaded_at_ms, hit.score,      hit.category_id};
      bytes += view_array_bytes(std::span(&packed, 1));
    }
    const auto may_have_values = [](const index::Hit& hit) {
      return hit.attributes != nullptr && hit.row_index < hit.attributes->get_row_count();
    };
    if (std::ranges::none_of(hits, may_have_values)) return;
    for (const index::Hit& hit : hits)
      record::unpack_attributes(get_attributes(hit),
                                *response_.add_hit_attributes()->mutable_values());
  }

  AttributeValues get_attributes(const index::Hit& hit) const {
    if (hit.attributes == nullptr) return {};
    return hit.attributes->get_values(hit.row_index, view_.read_position);
  }

  // Returns the outcome that `target` has if reading its index succeeds.
  pb::TargetOutcome admit_target(const ReadableTarget& target) {
    const ServedSegment& segment = *target.segment;
    if (segment.is_corrupt()) return pb::TARGET_OUTCOME_CORRUPT;
    if (lacks_rows(segment)) return pb::TARGET_OUTCOME_NOT_HELD;
    if (view_.read_position < segment.get_initial_position()) {
      return pb::TARGET_OUTCOME_POSITION_EXPIRED;
    }
    if (segment.get_index() != nullptr) targets_.push_back(target);
    return view_.read_position <= segment.get_index_limit() ? pb::TARGET_OUTCOME_COMPLETE
                                                            : pb::TARGET_OUTCOME_LAGGING;
  }

  void add_found_image(const ReadableTarget& target,
                       const Result<std::optional<ImageRow>>& result) {
    record_status(target, result.status());
    const std::optional<ImageRow> row = result.value_or(std::nullopt);
    if (!row) return;
    const Result<AttributeValues> values =
        target.segment->find_attributes(*row, view_.read_position);
    if (!values.ok()) return record_status(target, values.status());
    pb::Image& image = add_image(*row, response_);
    set_attributes(*values, image);
    image.set_is_delisted(row->is_delisted != 0);
    image.set_vector(std::string(view_array_bytes(row->vector)));
  }

  void record_status(const ReadableTarget& target, const Status& status) {
    if (status.ok()) return;
    pb::TargetOutcome outcome = pb::TARGET_OUTCOME_CORRUPT;
    if (absl::IsDeadlineExceeded(status) || absl::IsCancelled(status)) {
      outcome = pb::TARGET_OUTCOME_TIMEOUT;
    } else if (absl::IsResourceExhausted(status)) {
      outcome = pb::TARGET_OUTCOME_OVERLOADED;
    } else {
      target.segment->mark_corrupt(status);
    }
    response_.set_outcomes(target.target_index, outcome);
  }

  const TierTraits& traits_;
  const index::ReadView view_;
  pb::ReadResponse response_;
  absl::InlinedVector<ReadableTarget, kInlineTargetCount> targets_;
};

}  // namespace

Status validate_read(const pb::ReadRequest& request) {
  if (request.operation_case() == pb::ReadRequest::OPERATION_NOT_SET) {
    return absl::InvalidArgumentError("the read has no known operation");
  }
  if (request.has_list_ids() && request.targets_size() != 1) {
    return make_error(StatusCode::kInvalidArgument, "list_ids has {} targets, expected 1",
                      request.targets_size());
  }
  if (!request.has_search()) return {};
  const pb::SearchOperation& search = request.search();
  if (search.vector().size() != sizeof(Vector)) {
    return make_error(StatusCode::kInvalidArgument, "search.vector has {} bytes, expected {}",
                      search.vector().size(), sizeof(Vector));
  }
  if (search.limit() == 0 || search.limit() > kMaxLimit) {
    return make_error(StatusCode::kInvalidArgument, "search.limit={} is outside [1, {}]",
                      search.limit(), kMaxLimit);
  }
  if (search.seed_keys_size() != search.seed_scores_size()) {
    return make_error(StatusCode::kInvalidArgument, "search has {} seed_keys but {} seed_scores",
                      search.seed_keys_size(), search.seed_scores_size());
  }
  if (search.full_merchant_ids_size() != search.full_merchant_scores_size()) {
    return make_error(StatusCode::kInvalidArgument,
                      "search has {} full_merchant_ids but {} full_merchant_scores",
                      search.full_merchant_ids_size(), search.full_merchant_scores_size());
  }
  return validate_product_filter(search.product_filter());
}

pb::ReadResponse reject_read(const ServingState& state, const pb::ReadRequest& request,
                             pb::TargetOutcome outcome) {
  pb::ReadResponse response;
  response.mutable_outcomes()->Resize(request.targets_size(), outcome);
  if (request.has_count()) response.mutable_image_counts()->Resize(request.targets_size(), 0);
  response.set_applied_position(state.applied_position);
  response.set_applied_time_ms(state.applied_time_ms);
  return response;
}

pb::ReadResponse execute_read(Tier tier, const SegmentTable& table, const pb::ReadRequest& request,
                              index::WorkBudget& budget) {
  const ServingState state = table.get_state();
  if (request.read_position() > state.applied_position) {
    return reject_read(state, request, pb::TARGET_OUTCOME_LAGGING);
  }
  const auto is_expired = [&] {
    return request.read_position() < table.get_oldest_readable_position();
  };
  if (!is_expired()) {
    ReadExecution execution(tier, state, request);
    if (request.has_search()) execution.search_targets(request, table, budget);
    if (request.has_count()) execution.count_images(budget);
    if (request.has_lookup()) execution.find_image(request.lookup());
    if (request.has_list()) execution.list_images(request.list(), budget);
    if (request.has_list_ids()) execution.list_target_ids(request.list_ids());
    if (request.has_sample()) execution.sample_images(request.sample());
    if (execution.has_lost_rows()) return reject_read(state, request, pb::TARGET_OUTCOME_NOT_HELD);
    // History that expired during the read may have exposed later changes to it.
    if (!is_expired()) return execution.take_response();
  }
  return reject_read(state, request, pb::TARGET_OUTCOME_POSITION_EXPIRED);
}

}  // namespace kestrel::search_node
