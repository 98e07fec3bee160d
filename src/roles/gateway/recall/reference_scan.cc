#include "roles/gateway/recall/reference_scan.h"

#include <algorithm>
#include <cstring>
#include <random>

namespace kestrel::recall {
namespace {

// Both exceed the rounding errors, of a reported score and of a fixed-point boundary distance.
constexpr float kScoreSlack = 2e-3F;
constexpr float kDistanceSlack = 5e-3F;
// Hits beyond the limit reveal an answered product that ties with the last through another photo.
constexpr std::uint32_t kLimitFactor = 4;

float compute_max_score(const routing::RankedPartition& partition) {
  const float distance = std::max(partition.boundary_distance - kDistanceSlack, 0.0F);
  return 1 - distance * distance / 2 + kScoreSlack;
}

}  // namespace

Status check_outcomes(const Result<pb::ReadResponse>& response, std::size_t target_count) {
  RETURN_IF_ERROR(response.status());
  if (std::cmp_not_equal(response->outcomes_size(), target_count)) {
    return make_error(StatusCode::kInternal, "the response has {} outcomes, expected {}",
                      response->outcomes_size(), target_count);
  }
  for (const int outcome : response->outcomes()) {
    if (outcome != pb::TARGET_OUTCOME_COMPLETE)
      return absl::UnavailableError(pb::TargetOutcome_Name(outcome));
  }
  return {};
}

ReferenceScan::ReferenceScan(const query::Topology& topology, const query::ReadSpec& spec,
                             const query::ReadResult& result, NodeNames& failed_nodes,
                             std::uint64_t seed)
    : topology_(topology),
      tier_(spec.measured_tier.value()),
      limit_(spec.request.search().limit()),
      failed_nodes_(failed_nodes),
      request_(spec.request) {
  request_.set_watermark(result.coverage.watermark);
  request_.set_read_position(result.coverage.read_position);
  request_.set_work_allowance(0);
  pb::SearchOperation& search = *request_.mutable_search();
  search.set_goal(pb::SEARCH_GOAL_EXACT_HITS);
  // This lowers the priority, and makes a node of release 0.4.0, which has no goals, scan every
  // row.
  search.set_is_exhaustive(true);
  search.set_limit(kLimitFactor * limit_);
  search.set_min_score(spec.min_score.value_or(-1));
  for (const query::Image& hit : result.images) add_hit(hit.product_id, hit.position, hit.score);
  for (const auto& [key, score] : best_scores_) answered_keys_.push_back(key);

  Vector vector;
  std::memcpy(vector.data(), search.vector().data(), sizeof(vector));
  const query::Topology::Layout& layout = topology.layouts[tier_];
  std::mt19937_64 random(seed);
  const routing::Route route = layout.router->route_query(encode_half_vector(vector));
  for (const routing::RankedPartition& ranked : route.partitions) {
    const query::Topology::Partition& partition = layout.partitions.at(ranked.partition_id);
    if (partition.segment_ids.empty()) continue;
    targets_.push_back({ranked.partition_id, compute_max_score(ranked), partition.node_indexes});
    std::ranges::shuffle(targets_.back().untried_nodes, random);
  }
}

std::optional<ReferenceScan::Attempt> ReferenceScan::take_attempt() {
  if (!error_.ok()) return std::nullopt;
  pb::SearchOperation& search = *request_.mutable_search();
  if (const std::vector<float> scores = list_top_scores(); scores.size() == limit_) {
    search.set_min_score(std::max(search.min_score(), scores.back() - kTieTolerance));
  }
  for (Target& target : targets_) {
    if (!target.is_open || target.max_score < search.min_score()) continue;
    if (target.untried_nodes.empty()) {
      error_ = make_error(StatusCode::kUnavailable, "partition_id={} was not scanned: {}",
                          target.partition_id, get_message(target.error));
      break;
    }
    const std::optional<std::size_t> node_index = take_replica(target);
    if (!node_index) continue;
    target.is_open = false;
    pending_targets_[*node_index] = &target;
    return make_attempt(*node_index, target);
  }
  return std::nullopt;
}

ReferenceScan::Attempt ReferenceScan::make_attempt(std::size_t node_index,
                                                   const Target& target) const {
  Attempt attempt{node_index, request_};
  for (const SegmentId id : topology_.layouts[tier_].partitions.at(target.partition_id).segment_ids)
    attempt.request.add_targets()->set_segment_id(id);
  return attempt;
}

std::optional<std::size_t> ReferenceScan::take_replica(Target& target) {
  const auto has_failed = [this](std::size_t node_index) {
    return failed_nodes_.contains(topology_.nodes[node_index].name);
  };
  const bool have_all_failed = std::ranges::all_of(target.untried_nodes, has_failed);
  const auto replica = std::ranges::find_if(target.untried_nodes, [&](std::size_t node_index) {
    return !pending_targets_.contains(node_index) && (have_all_failed || !has_failed(node_index));
  });
  if (replica == target.untried_nodes.end()) return std::nullopt;
  const std::size_t node_index = *replica;
  target.untried_nodes.erase(replica);
  return node_index;
}

void ReferenceScan::handle_response(std::size_t node_index,
                                    const Result<pb::ReadResponse>& response) {
  Target& target = *pending_targets_.extract(node_index).mapped();
  const std::string& node_name = topology_.nodes[node_index].name;
  Status status = check_outcomes(
      response, topology_.layouts[tier_].partitions.at(target.partition_id).segment_ids.size());
  if (status.ok() && !response->has_exhaustive_cpu_ns()) {
    status = absl::UnimplementedError("its release has no exhaustive search");
  }
  if (!status.ok()) {
    failed_nodes_.insert(node_name);
    target.is_open = true;
    target.error = make_error(status.code(), "node={}: {}", node_name, get_message(status));
    return;
  }
  for (const pb::Image& hit : response->images()) {
    add_hit(hit.product_id(), hit.position(), hit.score());
    if (hit.score() <= best_match_score_) continue;
    best_match_score_ = hit.score();
    best_match_lookup_ = make_attempt(node_index, target);
    best_match_lookup_->request.mutable_lookup()->set_image_id(hit.image_id());
  }
}

Measurement ReferenceScan::compute_recall() const {
  RETURN_IF_ERROR(error_);
  const std::vector<float> scores = list_top_scores();
  if (scores.empty()) return std::optional<AnswerQuality>();
  const auto count_hits = [&](float min_score) {
    return std::ranges::count_if(answered_keys_, [&](std::uint64_t key) {
      return best_scores_.at(key) >= min_score - kTieTolerance;
    });
  };
  return std::optional(AnswerQuality{.recall = 1.0 * count_hits(scores.back()) / scores.size(),
                                     .is_best_match_missing = count_hits(scores.front()) == 0});
}

void ReferenceScan::add_hit(ProductId product_id, LogPosition position, float score) {
  const std::uint64_t key = request_.search().group_by_product() ? product_id : position;
  float& best_score = best_scores_.try_emplace(key, score).first->second;
  best_score = std::max(best_score, score);
}

std::vector<float> ReferenceScan::list_top_scores() const {
  std::vector<float> scores;
  scores.reserve(best_scores_.size());
  for (const auto& [key, score] : best_scores_) scores.push_back(score);
  const std::size_t count = std::min(limit_, scores.size());
  std::ranges::partial_sort(scores, scores.begin() + count, std::greater());
  scores.resize(count);
  return scores;
}

}  // namespace kestrel::recall
