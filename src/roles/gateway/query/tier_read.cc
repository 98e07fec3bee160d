#include "roles/gateway/query/tier_read.h"

#include <algorithm>

#include "cluster/manifest/time_bounds.h"
#include "index/common/hit_collector.h"
#include "roles/gateway/query/id_directory.h"
#include "roles/gateway/query/image_merge.h"
#include "roles/gateway/query/read_messages.h"

namespace kestrel::query {
namespace {

// A wider search takes about as long as a read of every partition.
constexpr std::size_t kMaxRoutedPartitionCount = 32;

// A request also names the node's optional partitions among this many nearest ones.
constexpr std::size_t kMaxOptionalRank = 32;

constexpr Clock::duration kMinReplyTime = std::chrono::milliseconds(2);

void move_images(MergedHits& source, MergedHits& destination) {
  std::ranges::copy(std::exchange(source.images, {}), std::back_inserter(destination.images));
}

}  // namespace

TierRead::TierRead(Tier tier, const ReadSpec& spec, const Topology& topology,
                   std::span<NodeHealth* const> nodes, TierPolicy& policy, MergedHits& hits,
                   LogPosition min_position, Deadline cutoff)
    : tier_(tier),
      spec_(spec),
      topology_(topology),
      policy_(policy),
      hits_(hits),
      cutoff_(cutoff),
      hedge_delay_(&policy.broadcast_delay),
      attempts_(spec, nodes, policy, coverage_, cutoff) {
  if (!can_match()) return;
  if (spec.request.has_search()) {
    route_ = route_search(topology.layouts[tier], spec.request.search(), spec.accuracy);
    hedge_delay_ = &policy.routed_delay;
  } else {
    list_partitions(min_position);
  }
  probable_count_ = route_.initial_count;
  add_targets(probable_count_);
}

void TierRead::list_partitions(LogPosition min_position) {
  const std::vector<PartitionId>& all_ids = topology_.layouts[tier_].router->get_partition_ids();
  const std::optional<std::uint64_t> key = find_id_key(spec_.request);
  const std::vector<PartitionId> candidate_ids =
      key && spec_.id_directory != nullptr
          ? spec_.id_directory->list_candidates(topology_, tier_, *key, min_position)
          : all_ids;
  route_.partitions.reserve(all_ids.size());
  for (const PartitionId id : candidate_ids) route_.partitions.push_back({id, 0});
  route_.initial_count = candidate_ids.size();
  // Candidates are in the order of all_ids.
  auto candidate = candidate_ids.begin();
  for (const PartitionId id : all_ids) {
    if (candidate != candidate_ids.end() && *candidate == id) {
      ++candidate;
    } else {
      route_.partitions.push_back({id, 0});
    }
  }
}

void TierRead::start_read(Clock::time_point now) {
  if (route_.partitions.empty()) return;
  if (!spec_.request.has_search()) return start_round(probable_count_, 0, now);
  const FirstRound round = plan_first_round(route_, spec_.min_score, spec_.has_parallel_partitions);
  probable_count_ = round.probable_count;
  start_round(round.needed_count, round.possible_count, now);
  // No replica of the query's own partition accepts a request.
  if (!coverage_.has_open_target()) continue_hit_rounds(now);
}

bool TierRead::can_match() const {
  if (spec_.matches_nothing || spec_.measured_tier.value_or(tier_) != tier_) return false;
  if (topology_.manifest.watermark() == 0) return tier_ == kHot;
  const pb::SearchOperation& search = spec_.request.search();
  const TimeMs boundary_ms = tier_ == kHot ? manifest::get_min_hot_time_ms(topology_.manifest)
                                           : manifest::get_max_cold_time_ms(topology_.manifest);
  return tier_ == kHot
             ? !search.has_max_uploaded_at_ms() || search.max_uploaded_at_ms() >= boundary_ms
             : !search.has_min_uploaded_at_ms() || search.min_uploaded_at_ms() <= boundary_ms;
}

std::optional<float> TierRead::find_bound() const {
  return std::max(find_score_bound(spec_.request.search(), hits_.images), spec_.min_score);
}

void TierRead::add_targets(std::size_t count) {
  while (coverage_.targets.size() < count) add_target(coverage_.targets.size());
}

Target& TierRead::add_target(std::uint32_t route_index) {
  const PartitionId partition_id = route_.partitions[route_index].partition_id;
  return coverage_.targets.emplace_back(
      Target{&topology_.layouts[tier_].partitions.at(partition_id), route_index});
}

void TierRead::start_round(std::size_t needed_count, std::size_t optional_end,
                           Clock::time_point now) {
  const std::size_t end = std::max(needed_count, std::min(optional_end, kMaxOptionalRank));
  add_targets(end);
  absl::InlinedVector<float, kMaxOptionalRank> optional_needs;
  for (std::size_t index = needed_count; index < end; ++index)
    optional_needs.push_back(estimate_need(route_, index));
  // Hedges and retries of the first round remain possible during a fallback.
  if (!attempts_.get_fallback_index()) {
    ++round_count_;
    seeds_ = hits_.images;
  }
  const std::uint64_t allowance = work_allowance_ - std::min(work_allowance_, spent_work_);
  attempts_.start_round(std::exchange(coverage_.needed_end, needed_count), optional_needs,
                        allowance, *hedge_delay_, now);
}

std::size_t TierRead::take_attempt(pb::ReadRequest& request, Clock::time_point now) {
  const std::size_t attempt_index = attempts_.take_attempt(now);
  const Attempt& attempt = attempts_.get_attempt(attempt_index);
  const Clock::duration remaining = std::max(cutoff_ - now, Clock::duration::zero());
  if (attempt_index == 0 && round_count_ == 1 && request.has_search())
    first_round_deadline_ = now + remaining / 2;
  write_targets(attempt, request);
  // The node stops earlier, so that its completed targets and its reasons arrive by the cutoff.
  const Clock::duration margin = std::max(remaining / 20, std::min(remaining / 4, kMinReplyTime));
  request.set_timeout_us(std::chrono::ceil<std::chrono::microseconds>(remaining - margin).count());
  if (request.has_search()) {
    request.set_work_allowance(attempt.work_allowance);
    request.set_partition_count(route_.partitions.size());
    request.mutable_search()->set_has_hidden_neighbors(has_hidden_neighbors_);
    auto& base_distances = *request.mutable_search()->mutable_max_base_distances();
    base_distances.Clear();
    if (round_count_ > 1 || match_best_score_)
      base_distances.Add(base_distances_.begin(), base_distances_.end());
    write_goal(*request.mutable_search());
  }
  return attempt_index;
}

void TierRead::write_goal(pb::SearchOperation& search) const {
  if (!match_best_score_) {
    search.set_goal(pb::SEARCH_GOAL_HITS);
    search.clear_best_score();
    // A node finds its best rows more reliably without min_score, so the first round omits it.
    return write_seeds(seeds_, round_count_ > 1 ? spec_.min_score : std::nullopt, search);
  }
  // A newer row with the best hit's score precedes it, so the round seeks equal scores too.
  const float score = std::nextafter(*match_best_score_, -HUGE_VALF);
  if (spec_.accuracy == Accuracy::kExact) {
    search.set_goal(pb::SEARCH_GOAL_EXACT_HITS);
    search.clear_best_score();
    return write_seeds(hits_.images, std::max(score, spec_.min_score.value_or(-HUGE_VALF)), search);
  }
  search.set_best_score(score);
  if (spec_.accuracy == Accuracy::kExactFirstHit) {
    search.set_goal(pb::SEARCH_GOAL_EXACT_FIRST_HIT);
    return write_seeds({}, spec_.min_score, search);
  }
  // Under a merchant cap the later hits are the best rows of other merchants, and the limit may be
  // below index::kCalibratedLimit. So the round also keeps every such hit that it passes.
  if (search.max_per_merchant() > 0) {
    search.set_goal(pb::SEARCH_GOAL_HITS_AND_BEST_MATCH);
    return write_seeds(hits_.images, spec_.min_score, search);
  }
  search.set_goal(pb::SEARCH_GOAL_BEST_MATCH);
  write_seeds({}, spec_.min_score, search);
}

// A hot node searches one partition after another. A cold node reads fewer pages if it searches the
// probable ones together.
void TierRead::write_targets(const Attempt& attempt, pb::ReadRequest& request) const {
  const std::size_t unpruned_count = !request.has_search() || match_best_score_
                                         ? coverage_.targets.size()
                                     : tier_ == kCold ? probable_count_
                                                      : 0;
  request.clear_targets();
  for (const std::uint32_t index : attempt.target_indexes) {
    const routing::RankedPartition& ranked =
        route_.partitions[coverage_.targets[index].route_index];
    for (const SegmentId segment_id : coverage_.targets[index].partition->segment_ids) {
      pb::SegmentTarget& target = *request.add_targets();
      target.set_segment_id(segment_id);
      // Only a search of a query's own partition always finds a row with the query's vector.
      target.set_routing_gap(ranked.boundary_distance > routing::kMaxDistanceError ? ranked.gap
                                                                                   : 0);
      if (index < unpruned_count || ranked.min_hit_distance == 0) continue;
      target.set_max_score(routing::convert_to_score(ranked.min_hit_distance));
    }
  }
}

void TierRead::handle_response(std::size_t attempt_index, const pb::ReadResponse* response,
                               Clock::time_point now) {
  const Attempt& attempt = attempts_.get_attempt(attempt_index);
  if (!is_reading() || attempt.target_indexes[0] < coverage_.needed_begin) return;
  if (response != nullptr) {
    spent_work_ += response->spent_work();
    page_read_count_ += response->page_read_count();
    distance_count_ += response->distance_count();
    if (attempt.target_indexes[0] == 0 && response->has_hidden_score())
      hidden_distance_ = routing::convert_to_distance(response->hidden_score());
    if (attempt.target_indexes[0] == 0 && !coverage_.targets[0].is_complete)
      base_distances_.assign(response->base_distances().begin(), response->base_distances().end());
  }
  MergedHits& hits = match_best_score_ ? match_hits_ : attempt.is_fallback ? fallback_hits_ : hits_;
  if (coverage_.accept_response(attempt.target_indexes, *attempt.node, spec_.request.has_count(),
                                attempt.is_fallback, response) &&
      append_images(tier_, *response, hits)) {
    merge_images(spec_.request, hits.images);
  }
  attempts_.finish_attempt(attempt_index, now);
  if (spec_.request.has_search() && !match_best_score_) continue_hit_rounds(now);
}

void TierRead::merge_deferred_hits() {
  if (get_outcome().status != RangeStatus::kCovered) move_images(fallback_hits_, match_hits_);
  if (match_hits_.images.empty()) return;
  move_images(match_hits_, hits_);
  merge_images(spec_.request, hits_.images);
}

void TierRead::widen_route(std::optional<float> bound) {
  if (!hidden_distance_) return;
  route_.widen_for_hidden_rows(*hidden_distance_);
  has_hidden_neighbors_ = *hidden_distance_ < routing::convert_to_distance(bound.value_or(-1));
  hidden_distance_.reset();
  const std::size_t count = route_.get_widened_count(bound.value_or(-1));
  for (std::size_t index = 0; index < std::min(count, coverage_.targets.size()); ++index) {
    Target& target = coverage_.targets[index];
    if (!target.is_pruned) continue;
    target = {.partition = target.partition,
              .route_index = target.route_index,
              .pending_count = target.pending_count};
    coverage_.needed_end = std::min(coverage_.needed_end, index);
  }
}

void TierRead::continue_hit_rounds(Clock::time_point now) {
  const std::optional<std::size_t> fallback_index = attempts_.get_fallback_index();
  const std::span<const Target> needed =
      coverage_.get_needed_targets().first(fallback_index.value_or(coverage_.needed_end));
  if (!std::ranges::all_of(needed, &Target::is_complete)) {
    if (round_count_ > 1 || fallback_index ||
        (coverage_.has_open_target() && now < first_round_deadline_))
      return;
    // The answer will probably be partial. The probable partitions still give it good hits.
    first_round_deadline_ = Deadline::max();
    if (probable_count_ > needed.size() && std::ranges::none_of(needed, &Target::is_truncated)) {
      if (coverage_.has_open_target()) attempts_.set_fallback_index(needed.size());
      start_round(probable_count_, 0, now);
    }
    return;
  }
  // After a fallback, the search continues as if the first round had been on time.
  attempts_.set_fallback_index(std::nullopt);
  coverage_.needed_end = needed.size();
  first_round_deadline_ = Deadline::max();
  const std::optional<float> bound = find_bound();
  widen_route(bound);
  const std::size_t count = count_hit_partitions(route_, bound);
  if (count <= coverage_.needed_end) return;
  if (count > kMaxRoutedPartitionCount || !bound) hedge_delay_ = &policy_.broadcast_delay;
  probable_count_ = count;
  start_round(count, 0, now);
  // No response follows if the first round has searched these partitions as optional ones.
  if (!coverage_.has_open_target()) continue_hit_rounds(now);
}

void TierRead::finish_hit_rounds(Clock::time_point now) {
  using State = HitRoundsResult::State;
  const bool is_covered = get_outcome().status == RangeStatus::kCovered;
  hit_rounds_.state = is_covered ? State::kCovered : State::kIncomplete;
  hit_rounds_.is_truncated = get_outcome().failure == Failure::kWorkLimit;
  first_round_deadline_ = Deadline::max();
  if (!spec_.request.has_search()) return;
  hit_rounds_.best_score = find_score_to_beat();
  sufficient_scores_ = collect_sufficient_scores();
  hit_rounds_.needs_match_round = !select_match_targets(hit_rounds_.best_score).empty();
  match_wait_deadline_ = now + (cutoff_ - now) / 2;
}

SufficientScores TierRead::collect_sufficient_scores() const {
  SufficientScores scores;
  const pb::SearchOperation& search = spec_.request.search();
  const bool is_calibrated = spec_.accuracy == Accuracy::kCalibrated;
  // Under a merchant cap, a clear first hit says nothing of the other merchants' best matches.
  if (is_calibrated && search.max_per_merchant() == 0 && !coverage_.targets.empty()) {
    scores.unsearched =
        find_clear_match_score(topology_.layouts[tier_], coverage_.targets[0].sufficient_best_score,
                               find_score_bound(search, hits_.images));
  }
  for (const Target& target : coverage_.targets) {
    float score = scores.unsearched;
    if (is_calibrated && target.is_complete && !target.is_pruned)
      score = target.sufficient_best_score;
    if (target.is_proved && spec_.accuracy != Accuracy::kExact) score = -HUGE_VALF;
    scores.by_index.push_back(score);
  }
  return scores;
}

float TierRead::find_score_to_beat() const {
  if (hits_.images.empty()) return -HUGE_VALF;
  if (spec_.accuracy == Accuracy::kExactFirstHit) return hits_.images.front().score;
  if (spec_.accuracy == Accuracy::kCalibrated) {
    // See index::HitCollector::get_match_score.
    const auto hit = std::ranges::find_if(
        hits_.images, [](const Image& image) { return image.score < index::kMinCopyScore; });
    if (hit != hits_.images.end()) return hit->score;
  }
  // Under a merchant cap, the other tier's hits can displace the last of these.
  const pb::SearchOperation& search = spec_.request.search();
  if (spec_.accuracy == Accuracy::kExact && search.max_per_merchant() > 0) return -HUGE_VALF;
  return find_score_bound(search, hits_.images).value_or(-HUGE_VALF);
}

RouteIndexes TierRead::select_match_targets(float best_score) const {
  return select_match_partitions(
      route_, sufficient_scores_, best_score,
      spec_.accuracy == Accuracy::kExact ? find_bound() : spec_.min_score);
}

void TierRead::advance_match_round(const HitRoundsResult& other, Clock::time_point now) {
  const MatchStep step =
      plan_match_step(match_phase_, hit_rounds_, other, now >= match_wait_deadline_);
  match_phase_ = step.phase;
  if (step.best_score) {
    start_match_round(*step.best_score,
                      other.is_truncated ? 0 : kMatchAllowanceFactor * work_allowance_, now);
  }
  if (is_finished()) merge_deferred_hits();
}

void TierRead::start_match_round(float best_score, std::uint64_t allowance, Clock::time_point now) {
  match_best_score_ = best_score;
  move_images(match_hits_, fallback_hits_);
  attempts_.drop_unsent_attempts();
  coverage_.needed_begin = coverage_.targets.size();
  for (const std::uint32_t index : select_match_targets(best_score)) {
    const bool is_counted =
        index < sufficient_scores_.by_index.size() && coverage_.targets[index].is_counted;
    add_target(index).is_counted = is_counted;
  }
  coverage_.needed_end = coverage_.targets.size();
  attempts_.start_round(coverage_.needed_begin, {}, allowance, policy_.match_delay, now);
}

void TierRead::add_remaining_partitions(Clock::time_point now) {
  start_round(route_.partitions.size(), 0, now);
}

void TierRead::shed_read() {
  for (Target& target : coverage_.targets) target.failure = Failure::kOverloaded;
  is_closed_ = true;
  match_phase_ = MatchPhase::kFinal;
}

void TierRead::advance_clock(Clock::time_point now) {
  is_closed_ |= now >= cutoff_;
  if (is_reading() && now >= first_round_deadline_) continue_hit_rounds(now);
  if (is_reading()) return attempts_.plan_due_hedges(now);
  if (hit_rounds_.state == HitRoundsResult::State::kRunning) finish_hit_rounds(now);
}

Deadline TierRead::get_next_wakeup() const {
  if (!is_reading())
    return match_phase_ == MatchPhase::kWaiting ? match_wait_deadline_ : Deadline::max();
  return std::min({cutoff_, first_round_deadline_, attempts_.get_next_hedge_time()});
}

// The hits of a replaced match round are not in the answer, so its proofs do not count.
bool TierRead::is_best_score_proved(float best_score) const {
  if (!spec_.request.has_search() || get_outcome().status != RangeStatus::kCovered) return false;
  RouteIndexes proved_indexes;
  for (std::size_t index = 0; index < coverage_.targets.size(); ++index) {
    const Target& target = coverage_.targets[index];
    if (target.is_proved &&
        (index < sufficient_scores_.by_index.size() || coverage_.is_needed(index)))
      proved_indexes.push_back(target.route_index);
  }
  std::ranges::sort(proved_indexes);
  return is_bound_proved(route_, proved_indexes,
                         std::max(best_score, spec_.min_score.value_or(-1)));
}

void TierRead::add_to_result(ReadResult& result) const {
  result.image_counts[tier_] = coverage_.get_image_count();
  ReadStatistics& statistics = result.statistics;
  statistics.partition_count += coverage_.get_searched_count();
  statistics.page_read_count += page_read_count_;
  statistics.distance_count += distance_count_;
  statistics.spent_work += spent_work_;
  attempts_.add_statistics(statistics);
}

}  // namespace kestrel::query
