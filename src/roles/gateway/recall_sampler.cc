#include "roles/gateway/recall_sampler.h"

#include <cstring>

#include "cluster/proto/search_methods.h"
#include "cluster/summary/cluster_summary.h"

namespace kestrel::gateway {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kLimit = 10;
// Nodes keep a read position for 10 s, which leaves time to ask a second replica.
constexpr auto kReadTimeout = 3s;
constexpr auto kResponseDelay = 200ms;
constexpr auto kFailureLifetime = 30s;
// What a node spends on a request outside the search: TLS, thread switches and cache misses.
constexpr auto kRequestCpuTime = 400us;
// A work unit is a nanosecond only with warm caches.
constexpr auto kCpuTimePerWorkUnit = 2ns;
// Of the distance from a stored image to its tenth nearest product.
constexpr float kDisplacementShare = 0.5F;

void set_vector(const Vector& vector, pb::SearchOperation& search) {
  const Vector unit =
      normalize_vector(std::vector<double>(vector.begin(), vector.end())).value_or(vector);
  search.set_vector(unit.data(), sizeof(unit));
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
    sample.recall = image.status();
  } else if (const std::optional<pb::Image>& found = *image) {
    sample.id = found->image_id();
    sample.recall = measure_stored_image(*found);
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
    const auto response = rpc::wait_for_result<pb::ReadResponse>(
        [&](auto done) { send_read(*node, request, std::move(done)); });
    const Status outcome = recall::check_outcomes(response, 1);
    if (outcome.ok())
      return response->images().empty() ? std::nullopt : std::optional(response->images(0));
    error =
        make_error(outcome.code(), "node={} drew no image: {}", node->name, get_message(outcome));
  }
  return error;
}

// A stored image finds its own product trivially, and the edges of its graph node lead straight to
// its neighbors. So the query excludes that product, and moves in a random direction by a share of
// the distance to those neighbors. See journal/recall-monitor.md.
Result<std::optional<double>> RecallSampler::measure_stored_image(const pb::Image& image) {
  HalfVector stored{};
  std::memcpy(stored.data(), image.vector().data(),
              std::min(image.vector().size(), sizeof(stored)));
  Vector vector = decode_half_vector(stored);
  pb::SearchOperation search;
  set_vector(vector, search);
  search.set_group_by_product(true);
  search.set_ignores_visibility(true);
  search.add_excluded_product_ids(image.product_id());
  ASSIGN_OR_RETURN(const query::ReadResult neighbors, run_search(make_spec(search)));
  if (!neighbors.images.empty()) {
    const float distance = routing::convert_to_distance(neighbors.images.back().score);
    const float deviation = kDisplacementShare * distance / std::sqrt(float{kDimension});
    std::normal_distribution<float> noise;
    for (float& component : vector) component += deviation * noise(random_);
    set_vector(vector, search);
  }
  return measure_search(make_spec(search));
}

Result<std::optional<double>> RecallSampler::measure_search(const query::ReadSpec& spec) {
  const auto topology = cluster_.get_topology();
  ASSIGN_OR_RETURN(const query::ReadResult result, run_search(spec));
  if (topology != cluster_.get_topology())
    return absl::AbortedError("the manifest changed during the search");
  if (Clock::now() >= failures_expire_at_) {
    failed_nodes_.clear();
    failures_expire_at_ = make_deadline(kFailureLifetime);
  }
  recall::ReferenceScan scan(*topology, spec, result, failed_nodes_, random_());
  run_scan(*topology, scan);
  return scan.compute_recall();
}

query::ReadSpec RecallSampler::make_spec(const pb::SearchOperation& search) const {
  query::ReadSpec spec{
      .tiers = tier_ == kHot ? query::TierSelection::kHotOnly : query::TierSelection::kAll,
      .timeout = kReadTimeout,
      .has_parallel_partitions = context_.node.settings.search_parallel_partitions,
      .measured_tier = tier_};
  spec.request.set_client_id(kRecallClientId);
  pb::SearchOperation& operation = *spec.request.mutable_search() = search;
  operation.set_limit(kLimit);
  operation.clear_max_per_merchant();
  operation.set_effort(context_.node.settings.search_effort);
  return spec;
}

Result<query::ReadResult> RecallSampler::run_search(query::ReadSpec spec) {
  spec.received_at = Clock::now();
  ASSIGN_OR_RETURN(query::ReadResult result,
                   rpc::wait_for_result<query::ReadResult>([&](auto done) {
                     loop_.post([this, spec, done] { reads_.start_read(spec, done); });
                   }));
  cpu_time_ += result.statistics.attempt_count * kRequestCpuTime +
               result.statistics.spent_work * kCpuTimePerWorkUnit;
  if (const query::CoverageRange* range = result.coverage.find_incomplete_range()) {
    return make_error(StatusCode::kUnavailable, "the search was incomplete: {}",
                      get_failure_name(range->outcome.failure));
  }
  return result;
}

// Runs on the loop while this thread waits.
void RecallSampler::run_scan(const query::Topology& topology, recall::ReferenceScan& scan) {
  std::promise<void> finished;
  std::function<void()> send_attempts = [&] {
    while (std::optional<recall::ReferenceScan::Attempt> attempt = scan.take_attempt()) {
      send_read(topology.nodes[attempt->node_index], std::move(attempt->request),
                [&, node_index = attempt->node_index](const Result<pb::ReadResponse>& response) {
                  if (response.ok()) cpu_time_ += response->exhaustive_cpu_ns() * 1ns;
                  scan.handle_response(node_index, response);
                  send_attempts();
                });
    }
    if (!scan.has_pending_attempt()) finished.set_value();
  };
  loop_.post([&] { send_attempts(); });
  finished.get_future().wait();
  // The last callback must return before its captures go out of scope.
  loop_.run_and_wait([] {});
}

void RecallSampler::send_read(const query::Topology::Node& node, pb::ReadRequest request,
                              rpc::Callback<pb::ReadResponse> done) {
  cpu_time_ += kRequestCpuTime;
  request.set_client_id(kRecallClientId);
  request.set_timeout_us(kReadTimeout / 1us);
  rpc::Channel& channel =
      channels_.try_emplace(node.address, loop_, context_.credentials, node.address).first->second;
  channel.call(kReadMethod, request, make_deadline(kReadTimeout + kResponseDelay), std::move(done));
}

}  // namespace kestrel::gateway
