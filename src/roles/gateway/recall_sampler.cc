#include "roles/gateway/recall_sampler.h"

#include <cstring>

#include "cluster/proto/search_methods.h"
#include "cluster/summary/cluster_summary.h"

namespace kestrel::gateway {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kLimit = 10;
// Nodes keep a read position for 10 s, which leaves time to ask a second replica.
constexpr auto kSampleReadTimeout = 3s;
constexpr auto kSampleResponseDelay = 200ms;
constexpr auto kSampleFailureLifetime = 30s;
// What a node spends on a request outside the search: TLS, thread switches and cache misses.
constexpr auto kRequestCpuTime = 400us;
// A work unit is a nanosecond only with warm caches.
constexpr auto kCpuTimePerWorkUnit = 2ns;
// Both are shares of the distance from a stored image to its tenth nearest product.
constexpr float kDisplacementShare = 0.5F;
constexpr float kNewPhotoNoiseShare = 0.25F;

// A search of all merchants, at about `noise_norm` from the image in a random direction.
pb::SearchOperation make_search_near(const pb::Image& image, float noise_norm,
                                     std::mt19937_64& random) {
  HalfVector stored{};
  std::memcpy(stored.data(), image.vector().data(),
              std::min(image.vector().size(), sizeof(stored)));
  const Vector vector = decode_half_vector(stored);
  std::vector<double> components(vector.begin(), vector.end());
  std::normal_distribution<double> noise;
  for (double& component : components)
    component += noise_norm / std::sqrt(kDimension) * noise(random);
  const Vector unit = normalize_vector(components).value_or(vector);
  pb::SearchOperation search;
  search.set_vector(unit.data(), sizeof(unit));
  search.set_group_by_product(true);
  search.set_ignores_visibility(true);
  return search;
}

}  // namespace

RecallSampler::RecallSampler(Tier tier, const config::NodeContext& context,
                             const ClusterState& cluster, rpc::EventLoop& loop, ReadDriver& reads)
    : tier_(tier), context_(context), cluster_(cluster), loop_(loop), reads_(reads) {}

recall::Sample RecallSampler::sample_query(const recall::RecentQuery& query) {
  query::ReadSpec spec = make_spec(query.search);
  spec.min_score = query.min_score;
  return {recall::SampleSource::kQuery, query.id, measure_search(spec)};
}

recall::Sample RecallSampler::sample_stored_image(const pb::ClusterStatus& status) {
  recall::Sample sample{recall::SampleSource::kStoredImage};
  const Result<std::optional<pb::Image>> image = draw_image(status);
  if (!image.ok()) {
    sample.quality = image.status();
  } else if (const std::optional<pb::Image>& found = *image) {
    sample.id = found->image_id();
    sample.quality = measure_stored_image(*found);
  }
  return sample;
}

// Draws a segment in proportion to its rows, and asks its ready replicas until one answers.
Result<std::optional<pb::Image>> RecallSampler::draw_image(const pb::ClusterStatus& status) {
  const auto topology = cluster_.get_topology();
  absl::flat_hash_map<SegmentId, std::vector<const query::Topology::Node*>> replicas;
  absl::flat_hash_map<SegmentId, std::uint64_t> row_counts;
  for (const pb::NodeStatus& node : status.nodes()) {
    const auto known =
        std::ranges::find(topology->nodes, node.name(), &query::Topology::Node::name);
    if (known == topology->nodes.end() || summary::is_node_silent(node)) continue;
    for (const pb::SegmentStatus& segment : node.segments()) {
      if (!segment.is_ready()) continue;
      replicas[segment.segment_id()].push_back(&*known);
      row_counts[segment.segment_id()] = segment.row_count();
    }
  }
  std::vector<SegmentId> segment_ids;
  std::vector<double> weights;
  for (const auto& [partition_id, partition] : topology->layouts[tier_].partitions) {
    for (const SegmentId segment_id : partition.segment_ids) {
      if (!replicas.contains(segment_id))
        return make_error(StatusCode::kUnavailable, "segment_id={} has no ready replica",
                          segment_id);
      segment_ids.push_back(segment_id);
      // A heartbeat may predate a segment's first rows.
      weights.push_back(row_counts[segment_id] + 1);
    }
  }
  if (segment_ids.empty()) return std::optional<pb::Image>();
  const SegmentId segment_id =
      segment_ids[std::discrete_distribution<std::size_t>(weights.begin(), weights.end())(random_)];
  std::ranges::shuffle(replicas[segment_id], random_);

  pb::ReadRequest request;
  request.add_targets()->set_segment_id(segment_id);
  request.set_watermark(topology->manifest.watermark());
  request.set_read_position(cluster_.get_applied_position());
  request.mutable_sample()->set_seed(random_());
  Status error;
  for (const query::Topology::Node* node : replicas[segment_id]) {
    const Result<pb::ReadResponse> response = run_read(*node, request);
    if (response.ok())
      return response->images().empty() ? std::nullopt : std::optional(response->images(0));
    error = make_error(response.status().code(), "node={} drew no image: {}", node->name,
                       get_message(response.status()));
  }
  return error;
}

// A stored image finds its own product trivially, and the edges of its graph node lead straight to
// its neighbors. So the query excludes that product, and moves in a random direction by a share of
// the distance to those neighbors.
//
// Its best match is mostly an unrelated product, whose loss would mean little. But for a repost it
// is the original photo, so a second query, a new photo of that best match, reaches each original
// in proportion to its copies. See journal/recall-monitor.md.
recall::Measurement RecallSampler::measure_stored_image(const pb::Image& image) {
  const auto search_other_products = [&](float noise_norm) {
    pb::SearchOperation search = make_search_near(image, noise_norm, random_);
    search.add_excluded_product_ids(image.product_id());
    return run_search(make_spec(search));
  };
  ASSIGN_OR_RETURN(const Answer neighbors, search_other_products(0));
  const float distance = neighbors.result.images.empty()
                             ? 0
                             : routing::convert_to_distance(neighbors.result.images.back().score);
  ASSIGN_OR_RETURN(const Answer answer, search_other_products(kDisplacementShare * distance));
  const recall::ReferenceScan scan = run_scan(answer);
  ASSIGN_OR_RETURN(std::optional<recall::AnswerQuality> quality, scan.compute_recall());
  const auto& lookup = scan.get_best_match_lookup();
  if (!quality || !lookup) return quality;
  ASSIGN_OR_RETURN(const pb::ReadResponse response,
                   run_read(answer.topology->nodes[lookup->node_index], lookup->request));
  if (response.images().empty())
    return absl::InternalError("a lookup did not find a scanned image");
  ASSIGN_OR_RETURN(quality->is_best_match_missing,
                   is_new_photo_missed(response.images(0), kNewPhotoNoiseShare * distance));
  return quality;
}

// Only an answer without the image's product needs a scan: copies may tie with it, or it may have
// been removed meanwhile.
Result<bool> RecallSampler::is_new_photo_missed(const pb::Image& image, float noise_norm) {
  ASSIGN_OR_RETURN(const Answer answer,
                   run_search(make_spec(make_search_near(image, noise_norm, random_))));
  if (std::ranges::count(answer.result.images, image.product_id(), &query::Image::product_id) > 0) {
    return false;
  }
  ASSIGN_OR_RETURN(const auto quality, run_scan(answer).compute_recall());
  return quality && quality->is_best_match_missing;
}

recall::Measurement RecallSampler::measure_search(const query::ReadSpec& spec) {
  ASSIGN_OR_RETURN(const Answer answer, run_search(spec));
  return run_scan(answer).compute_recall();
}

query::ReadSpec RecallSampler::make_spec(const pb::SearchOperation& search) const {
  query::ReadSpec spec{
      .tiers = tier_ == kHot ? query::TierSelection::kHotOnly : query::TierSelection::kAll,
      .timeout = kSampleReadTimeout,
      .has_parallel_partitions = context_.node.settings.search_parallel_partitions,
      .measured_tier = tier_};
  spec.request.set_client_id(kRecallClientId);
  pb::SearchOperation& operation = *spec.request.mutable_search() = search;
  operation.set_limit(kLimit);
  operation.clear_max_per_merchant();
  operation.set_effort(context_.node.settings.search_effort);
  return spec;
}

Result<RecallSampler::Answer> RecallSampler::run_search(query::ReadSpec spec) {
  const auto topology = cluster_.get_topology();
  spec.received_at = Clock::now();
  ASSIGN_OR_RETURN(query::ReadResult result,
                   rpc::wait_for_result<query::ReadResult>([&](auto done) {
                     loop_.post_task([this, spec, done] { reads_.start_read(spec, done); });
                   }));
  cpu_time_ += result.statistics.attempt_count * kRequestCpuTime +
               result.statistics.spent_work * kCpuTimePerWorkUnit;
  if (const query::CoverageRange* range = result.coverage.find_incomplete_range()) {
    return make_error(StatusCode::kUnavailable, "the search was incomplete: {}",
                      get_failure_name(range->outcome.failure));
  }
  if (topology != cluster_.get_topology())
    return absl::AbortedError("the manifest changed during the search");
  return Answer{topology, std::move(spec), std::move(result)};
}

// Runs on the loop while this thread waits.
recall::ReferenceScan RecallSampler::run_scan(const Answer& answer) {
  if (Clock::now() >= failures_expire_at_) {
    failed_nodes_.clear();
    failures_expire_at_ = make_deadline(kSampleFailureLifetime);
  }
  recall::ReferenceScan scan(*answer.topology, answer.spec, answer.result, failed_nodes_,
                             random_());
  std::promise<void> finished;
  std::function<void()> send_attempts = [&] {
    while (std::optional<recall::ReferenceScan::Attempt> attempt = scan.take_attempt()) {
      send_read(answer.topology->nodes[attempt->node_index], std::move(attempt->request),
                [&, node_index = attempt->node_index](const Result<pb::ReadResponse>& response) {
                  if (response.ok()) cpu_time_ += response->exhaustive_cpu_ns() * 1ns;
                  scan.handle_response(node_index, response);
                  send_attempts();
                });
    }
    if (!scan.has_pending_attempt()) finished.set_value();
  };
  loop_.post_task([&] { send_attempts(); });
  finished.get_future().wait();
  // The last callback must return before its captures go out of scope.
  loop_.run_and_wait([] {});
  return scan;
}

// Returns an error unless every target is complete.
Result<pb::ReadResponse> RecallSampler::run_read(const query::Topology::Node& node,
                                                 const pb::ReadRequest& request) {
  Result<pb::ReadResponse> response = rpc::wait_for_result<pb::ReadResponse>(
      [&](auto done) { send_read(node, request, std::move(done)); });
  RETURN_IF_ERROR(recall::check_outcomes(response, request.targets_size()));
  return response;
}

void RecallSampler::send_read(const query::Topology::Node& node, pb::ReadRequest request,
                              rpc::Callback<pb::ReadResponse> done) {
  cpu_time_ += kRequestCpuTime;
  request.set_client_id(kRecallClientId);
  request.set_timeout_us(kSampleReadTimeout / 1us);
  rpc::Channel& channel = channels_
                              .try_emplace({node.name, node.address}, loop_, context_.credentials,
                                           node.address, node.name)
                              .first->second;
  channel.call(kReadMethod, request, make_deadline(kSampleReadTimeout + kSampleResponseDelay),
               std::move(done));
}

}  // namespace kestrel::gateway
