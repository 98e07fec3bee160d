// A ReadCoordinator with simulated search nodes, log and clocks.
#pragma once

#include <map>
#include <random>

#include "base/bytes.h"
#include "roles/gateway/query/read_coordinator.h"

namespace kestrel::query {

inline constexpr int kFakePartitionCount = 16;

// Nodes answer searches with this limit just before their timeout.
inline constexpr std::uint32_t kSlowLimit = 9;

inline SegmentId get_fake_segment_id(Tier tier, int partition_index) {
  return 100 * (tier + 1) + partition_index;
}

// Partition i of each tier has its centroid on axis i and replicas on node i and the next ones,
// modulo `node_count`. Nodes are named hot-N and cold-N. `partition_count` is at most kDimension.
inline pb::Manifest make_fake_manifest(int node_count = 2, int replica_count = 2,
                                       int partition_count = kFakePartitionCount) {
  pb::Manifest manifest;
  manifest.set_version(1);
  manifest.set_watermark(900);
  manifest.set_first_time_ms(1000);
  manifest.set_watermark_time_ms(2000);
  for (const Tier tier : kTiers) {
    const auto get_name = [&](int index) {
      return fmt::format("{}-{}", get_tier_name(tier), index % node_count);
    };
    for (int index = 0; index < node_count; ++index)
      manifest.add_nodes()->set_name(get_name(index));
    pb::TierLayout& layout = tier == kHot ? *manifest.mutable_hot() : *manifest.mutable_cold();
    pb::RoutingNode& root = *layout.mutable_routing()->add_nodes();
    root.set_id(tier + 1);
    layout.mutable_routing()->set_root_id(root.id());
    for (int index = 0; index < partition_count; ++index) {
      pb::Partition& partition = *layout.add_partitions();
      partition.set_id(get_fake_segment_id(tier, index));
      partition.add_segments()->set_id(partition.id());
      for (int offset = 0; offset < replica_count; ++offset)
        partition.add_replicas(get_name(index + offset));
      root.add_child_ids(partition.id());
      std::array<std::int16_t, kDimension> centroid = {};
      centroid[index] = 8192;
      *root.mutable_centroids() += view_array_bytes(centroid);
    }
  }
  return manifest;
}

struct FakeNode {
  Clock::duration latency = std::chrono::milliseconds(1);
  Clock::duration mean_extra_latency = {};  // Exponentially distributed.
  // The node serves reads one at a time, and each takes this long.
  Clock::duration service_time = {};
  Clock::time_point busy_until;
  // If set, it replaces `latency` and `mean_extra_latency` for reads.
  std::function<Clock::duration(const pb::ReadRequest&)> draw_read_latency;
  std::uint64_t spent_work = 0;
  float cpu_share = 0;
  Clock::time_point paused_until;
  bool is_down = false;
  std::optional<LogPosition> stalled_position;  // Otherwise it applies records at once.
  std::map<SegmentId, pb::TargetOutcome> failures;
  int hits_per_segment = 10;
  int images_per_product = 1;  // Each has its own merchant.
  float best_score = 0.99F;
  std::optional<float> match_score;  // Replaces the score of only the first hit.
  std::optional<float> hidden_score;
  std::vector<pb::ReadRequest> requests;
};

class FakeSearchCluster : private Transport {
 public:
  explicit FakeSearchCluster(const pb::Manifest& manifest = make_fake_manifest(),
                             std::vector<std::string> local_names = {})
      : coordinator(*this, 1, std::move(local_names)) {
    set_manifest(manifest);
    append_record(1000);
    confirm_periodically();
    advance_time(std::chrono::milliseconds(50));
  }

  void set_manifest(const pb::Manifest& manifest) {
    coordinator.set_topology(Topology::create(std::make_shared<pb::Manifest>(manifest)).value());
  }

  void append_record(LogPosition item_count = 1) {
    position += item_count;
    coordinator.get_history().add_record({position, now.wall_ms, now.steady});
  }

  // A search for axis 0.
  static ReadSpec make_search(TierSelection tiers = TierSelection::kAll) {
    ReadSpec spec{.tiers = tiers};
    const Vector vector = {1};
    spec.request.mutable_search()->set_vector(vector.data(), sizeof(vector));
    spec.request.mutable_search()->set_limit(10);
    return spec;
  }

  std::optional<ReadId> start_read(ReadSpec spec, ReadCallback callback) {
    spec.received_at = now.steady;
    return coordinator.start_read(std::move(spec), std::move(callback), now);
  }

  // Sets last_latency.
  Result<ReadResult> run_read(ReadSpec spec = make_search()) {
    const Clock::time_point start = now.steady;
    Result<ReadResult> result;
    bool is_finished = false;
    start_read(std::move(spec), [&](Result<ReadResult> value) {
      result = std::move(value);
      is_finished = true;
    });
    while (!is_finished) run_next_event(Deadline::max());
    last_latency = now.steady - start;
    return result;
  }

  void schedule_event(Clock::duration delay, std::function<void()> event) {
    events_.emplace(now.steady + delay, std::move(event));
  }

  void advance_time(Clock::duration duration) {
    for (const Deadline end = now.steady + duration; now.steady < end;) run_next_event(end);
  }

  Instant now = {Clock::time_point(std::chrono::seconds(10)), 10'000, 10'000};
  ReadCoordinator coordinator;
  std::map<std::string, FakeNode> nodes;
  std::vector<std::uint64_t> cancelled_ids;
  // If set, it adds the images of a response, and may prune.
  std::function<void(const pb::ReadRequest&, pb::ReadResponse&)> add_images;
  LogPosition position = 0;
  bool is_log_reachable = true;
  TimeMs node_time_ms = 0;
  Clock::duration last_latency = {};

 protected:
  static std::size_t count_hits_above(float score, const pb::ReadRequest& request,
                                      const pb::ReadResponse& response) {
    const auto is_above = [&](float other) { return other > score; };
    return std::ranges::count_if(request.search().seed_scores(), is_above) +
           std::ranges::count_if(response.images(), is_above, &pb::Image::score);
  }

  Result<pb::ReadResponse> execute_read(const FakeNode& node, const pb::ReadRequest& request) {
    if (node.is_down) return absl::UnavailableError("connection refused");
    pb::ReadResponse response;
    response.set_applied_position(node.stalled_position.value_or(position));
    response.set_applied_time_ms(node_time_ms);
    response.set_spent_work(node.spent_work);
    response.set_cpu_share(node.cpu_share);
    if (node.hidden_score) response.set_hidden_score(*node.hidden_score);
    for (const pb::SegmentTarget& target : request.targets()) {
      const auto failure = node.failures.find(target.segment_id());
      auto outcome = failure == node.failures.end() ? pb::TARGET_OUTCOME_COMPLETE : failure->second;
      if (response.applied_position() < request.read_position())
        outcome = pb::TARGET_OUTCOME_LAGGING;
      response.add_outcomes(outcome);
      if (add_images) continue;
      if (target.has_max_score() &&
          count_hits_above(target.max_score(), request, response) >= request.search().limit()) {
        response.set_pruned_target_count(response.pruned_target_count() + 1);
        continue;
      }
      if (request.has_count()) response.add_image_counts(node.hits_per_segment);
      for (int index = 0; index < node.hits_per_segment && !request.has_count(); ++index) {
        pb::Image& image = *response.add_images();
        image.set_image_id(target.segment_id() * 100 + index);
        image.set_product_id(image.image_id() / node.images_per_product);
        image.set_merchant_id(image.image_id());
        image.set_position(image.image_id());
        image.set_score(node.best_score - 0.001F * index);
        if (index == 0 && node.match_score) image.set_score(*node.match_score);
      }
    }
    if (add_images) add_images(request, response);
    return response;
  }

 private:
  void run_next_event(Deadline end) {
    const Deadline time = std::min({end, coordinator.get_next_wakeup(), events_.begin()->first});
    now.steady = std::max(now.steady, time);
    const auto boot_ms = now.steady.time_since_epoch() / std::chrono::milliseconds(1);
    now.wall_ms += boot_ms - std::exchange(now.boot_ms, boot_ms);
    if (events_.begin()->first <= now.steady) return events_.extract(events_.begin()).mapped()();
    if (coordinator.get_next_wakeup() <= now.steady) coordinator.advance_clock(now);
  }

  void confirm_periodically() {
    if (is_log_reachable)
      coordinator.get_freshness().add_confirmation({position, now.boot_ms, now});
    schedule_event(std::chrono::milliseconds(100), [this] { confirm_periodically(); });
  }

  Clock::duration draw_delay(const FakeNode& node) {
    const auto extra = node.mean_extra_latency * std::exponential_distribution()(random_);
    return std::max(node.paused_until - now.steady, {}) + node.latency +
           std::chrono::duration_cast<Clock::duration>(extra);
  }

  void send_read(const NodeEndpoint& endpoint, AttemptId attempt_id,
                 const pb::ReadRequest& request) override {
    FakeNode& node = nodes[endpoint.name];
    node.requests.push_back(request);
    const Clock::duration queue_delay = std::max(node.busy_until - now.steady, {});
    node.busy_until = now.steady + queue_delay + node.service_time;
    const Clock::duration delay = request.search().limit() == kSlowLimit
                                      ? std::chrono::microseconds(request.timeout_us())
                                  : node.draw_read_latency ? node.draw_read_latency(request)
                                                           : draw_delay(node);
    schedule_event(queue_delay + node.service_time + delay, [=, this, &node] {
      Result<pb::ReadResponse> response = execute_read(node, request);
      if (response.ok()) response->set_queue_delay_us(queue_delay / std::chrono::microseconds(1));
      coordinator.handle_read_response(attempt_id, response, now);
    });
  }

  void send_cancel(const NodeEndpoint&, const pb::CancelReadRequest& request) override {
    cancelled_ids.push_back(request.read_id());
  }

  void send_probe(const NodeEndpoint& endpoint) override {
    const FakeNode& node = nodes[endpoint.name];
    schedule_event(draw_delay(node), [this, &node, node_id = endpoint.id] {
      Result<pb::ProbeResponse> response = pb::ProbeResponse();
      response->set_applied_position(node.stalled_position.value_or(position));
      for (const SegmentId segment_id : coordinator.get_topology()->nodes[node_id].segment_ids) {
        if (!node.failures.contains(segment_id)) response->add_ready_segment_ids(segment_id);
      }
      if (node.is_down) response = absl::UnavailableError("connection refused");
      coordinator.handle_probe_response(node_id, response, now);
    });
  }

  std::multimap<Clock::time_point, std::function<void()>> events_;
  std::mt19937 random_{1};
};

}  // namespace kestrel::query
