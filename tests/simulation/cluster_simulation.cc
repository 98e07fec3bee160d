#include "simulation/cluster_simulation.h"

#include "cluster/manifest/expiry.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/requests.h"
#include "cluster/manifest/reservation.h"
#include "cluster/manifest/retention.h"
#include "roles/controller/planner/expiry_policy.h"
#include "roles/controller/planner/planner.h"
#include "simulation/log_faults.h"
#include "simulation/simulated_builder.h"
#include "simulation/simulated_gateway.h"
#include "simulation/simulated_importer.h"
#include "simulation/site_checker.h"

namespace kestrel::simulation {
namespace {

constexpr TimeMs kFaultDurationMs = 40'000;
constexpr TimeMs kRecoveryTimeoutMs = 300'000;
constexpr TimeMs kRetryIntervalMs = 700;
constexpr MerchantId kMerchantId = 1;

class SimulatedController final : public SimulatedNode {
 public:
  SimulatedController(SimulatedCluster& cluster, int ordinal, const config::Settings& settings)
      : SimulatedNode(cluster, "controller", ordinal),
        options_{get_name(), std::string(32, 'k'), settings},
        planner_(options_) {}

 private:
  void reset_state() override { planner_ = planner::Planner(options_); }

  // A disconnected controller still sends updates, which it plans from a stale manifest.
  void handle_tick() override {
    std::vector<pb::NodeStatus> statuses;
    for (const auto& [name, heartbeat] : cluster_.heartbeats) {
      statuses.emplace_back(heartbeat.first).set_age_ms(get_time_ms() - heartbeat.second);
    }
    const log_client::LogState& state = get_state();
    const int leader = cluster_.log.find_leader();
    const TimeMs log_time_ms =
        leader < 0 ? state.time_ms : cluster_.log.get_consensus(leader).get_entry_time_ms();
    auto next = planner_.plan_next_manifest(
        *state.manifest, {state.position, state.uploaded_image_count, log_time_ms}, statuses,
        get_time_ms());
    if (!next) return;
    next->set_feature_level(manifest::kFeatureLevel);
    if (state.position == 0 && cluster_.reserves_positions)
      manifest::reserve_import_positions(*next);
    cluster_.update_manifest(*state.manifest, *next);
  }

  planner::PlannerOptions options_;
  planner::Planner planner_;
};

class ClusterSimulation {
 public:
  ClusterSimulation(std::uint64_t seed, bool checks_site)
      : cluster_(seed, checks_site), scheduler_(cluster_.scheduler) {
    if (checks_site) site_checker_.emplace(cluster_);
    config::Settings settings;
    settings.partition_max_rows = scheduler_.draw_option({25, 60, 1000});
    settings.hot_capacity_rows = scheduler_.draw_option({0, 0, 200});
    settings.hot_max_replay_rows = scheduler_.draw_option({20, 1000});
    settings.handoff_age_days = scheduler_.draw_percent(25) ? 10.0 / 86'400 : 150;
    settings.controller_node_timeout_s = scheduler_.draw_option({3, 90});
    settings.controller_join_delay_s = seed % 3 == 0 ? 600 : 0.5;
    cluster_.reserves_positions = seed % 4 != 0;
    is_handoff_continuous_ = settings.handoff_age_days < 1;
    has_versioned_writes_ = has_versioned_writes(seed);
    has_zones_ = seed % 5 == 4;
    has_appends_ = cluster_.reserves_positions && seed % 7 == 3;
    if (checks_site && seed % 3 == 1 && cluster_.log.get_options().settings.log_trim)
      settings.log_retention_days = scheduler_.draw_option({500, 2000, 6000}) / 86.4e6;
    has_retention_ = settings.log_retention_days > 0;
    if (has_retention_) scheduler_.repeat_task(300, [=, this] { expire_records(settings); });
    add_nodes(settings);
  }

  Counters run_simulation() {
    LogFaultInjector log_faults(scheduler_, cluster_.log, scheduler_.draw_option({1000, 5000}));
    pb::Write write;
    pb::VisibilityChange& change = *write.mutable_change_visibility()->add_changes();
    change.set_merchant_id(kMerchantId);
    change.set_mode(pb::MERCHANT_MODE_PUBLIC);
    append_until_decided(write, ++write_count_);
    repeat_until_healed(200, &ClusterSimulation::append_random_write);
    if (has_versioned_writes_) repeat_until_healed(300, &ClusterSimulation::append_versioned_write);
    repeat_until_healed(3000, &ClusterSimulation::send_operator_request);
    repeat_until_healed(scheduler_.draw_option({400, 1500}), &ClusterSimulation::inject_node_fault);
    if (has_zones_) repeat_until_healed(4000, &ClusterSimulation::inject_zone_fault);
    if (has_appends_)
      scheduler_.repeat_task(300, [this] { advance_append(cluster_, !is_healed_); });
    scheduler_.repeat_task(1000, [this] { collect_garbage(); });
    scheduler_.run_for(site_checker_ ? kFaultDurationMs / 2 : kFaultDurationMs);

    is_healed_ = true;
    log_faults.stop_faults();
    for (TimeMs elapsed_ms = 0; !has_recovered(); elapsed_ms += 100) {
      if (elapsed_ms > kRecoveryTimeoutMs) {
        throw Violation("the cluster did not recover: " + get_manifest().ShortDebugString() +
                        cluster_.log.describe_replicas());
      }
      scheduler_.run_for(100);
    }
    if (site_checker_) check_healthy_site();
    if (has_retention_) check_expiry();
    count_transitions();
    return scheduler_.counters;
  }

 private:
  const pb::Manifest& get_manifest() const { return *cluster_.history.get_latest_state().manifest; }

  template <typename Node, typename... Arguments>
  Node* add_node(const Arguments&... arguments) {
    return static_cast<Node*>(
        nodes_.emplace_back(std::make_unique<Node>(cluster_, arguments...)).get());
  }

  void add_nodes(const config::Settings& settings) {
    SearchNodes search_nodes;
    for (const char* role : {"hot", "cold"}) {
      for (int ordinal = scheduler_.draw_between(2, 4); ordinal > 0; --ordinal) {
        auto* node = add_node<SimulatedSearchNode>(role, ordinal);
        search_nodes[node->get_name()] = node;
      }
    }
    for (const int ordinal : {1, 2}) {
      add_node<SimulatedController>(ordinal, settings);
      add_node<SimulatedBuilder>("builder", ordinal);
      gateways_.push_back(add_node<SimulatedGateway>(ordinal, search_nodes));
    }
  }

  void repeat_until_healed(TimeMs mean_interval_ms, void (ClusterSimulation::*action)()) {
    scheduler_.repeat_task(mean_interval_ms, [this, action] {
      if (!is_healed_) (this->*action)();
    });
  }

  // A retry has the same key and a new request ID, as when a client tries another gateway.
  void append_until_decided(const pb::Write& write, std::uint64_t key) {
    if (decided_keys_.contains(key)) return;
    scheduler_.schedule_task(kRetryIntervalMs, [=, this] { append_until_decided(write, key); });
    // Gateways accept no write before the first manifest.
    if (cluster_.reserves_positions && get_manifest().version() == 0) return;
    cluster_.append_write(write, key, [this, key](const pb::AppendResponse& response) {
      if (response.outcome() == pb::APPEND_OUTCOME_EXPIRED) return;
      decided_keys_.insert(key);
      const bool is_accepted = response.outcome() == pb::APPEND_OUTCOME_ACCEPTED;
      ++scheduler_.counters[is_accepted ? "accepted_writes" : "rejected_writes"];
      if (!is_accepted) return;
      cluster_.history.add_acknowledgement(response.last_position(), scheduler_.get_time_ms());
    });
  }

  // Few image IDs make replacements and deletes of cold rows common.
  void append_random_write() {
    pb::Write write;
    const bool is_delete = scheduler_.draw_percent(25);
    ++write_count_;
    for (int count = scheduler_.draw_between(1, 5); count > 0; --count) {
      const ImageId image_id = scheduler_.draw_between(1, 300);
      if (is_delete) {
        write.mutable_delete_images()->add_ids(image_id);
        continue;
      }
      add_random_image(scheduler_, image_id, write_count_, kMerchantId,
                       *write.mutable_upload_images());
    }
    append_until_decided(write, write_count_);
  }

  void append_versioned_write() {
    append_until_decided(draw_versioned_write(scheduler_), ++write_count_);
  }

  void send_operator_request() {
    const log_client::LogState& state = cluster_.history.get_latest_state();
    pb::Manifest next = get_manifest();
    if (next.version() == 0) return;
    Status status;
    if (const std::int64_t choice = scheduler_.draw_between(0, 9); choice < 5) {
      const LogPosition position = scheduler_.draw_between(
          manifest::skip_unused_positions(next, next.watermark()), state.position);
      status = manifest::request_handoff_to_position(next, position, state.position);
    } else if (choice < 7) {
      const TimeMs time_ms = state.time_ms - scheduler_.draw_between(-1000, 10'000);
      status = manifest::request_handoff_before_time(next, time_ms, state.position);
    } else if (choice < 8) {
      manifest::request_rebuild(next);
    } else {
      const auto* name =
          scheduler_.draw_element(std::array{"hot-1", "cold-1", "builder-1", "controller-1"});
      manifest::set_node_draining(next, name,
                                  !manifest::contains_name(next.draining_nodes(), name));
    }
    if (status.ok()) cluster_.update_manifest(get_manifest(), next);
  }

  void inject_node_fault() {
    ++scheduler_.counters["node_faults"];
    SimulatedNode& node = *nodes_[scheduler_.draw_between(0, nodes_.size() - 1)];
    const TimeMs duration_ms =
        scheduler_.draw_between(1, scheduler_.draw_option({500, 5000, 15'000}));
    switch (scheduler_.draw_between(0, 3)) {
      case 0:
        return node.restart_node(duration_ms);
      case 1:
        return node.pause_node(duration_ms);
      case 2:
        return node.disconnect_from_log(duration_ms);
      default:
        return node.set_wall_clock_error(scheduler_.draw_option({-3'600'000, 0, 3'600'000}));
    }
  }

  // Declares or changes the zones of some nodes, or restarts all nodes of a zone.
  void inject_zone_fault() {
    const std::array<std::string, 3> zones = {"a", "b", "c"};
    const std::string zone = scheduler_.draw_element(zones);
    const bool is_outage = scheduler_.draw_percent(50);
    const TimeMs duration_ms = scheduler_.draw_between(1, 15'000);
    ++scheduler_.counters[is_outage ? "zone_outages" : "zone_changes"];
    for (const auto& node : nodes_) {
      if (is_outage) {
        if (node->get_status().zone() == zone) node->restart_node(duration_ms);
      } else if (scheduler_.draw_percent(50)) {
        node->set_zone(scheduler_.draw_element(zones));
      }
    }
  }

  // True if every partition is in two zones, or in all that its tier has.
  bool are_zones_spanned() const {
    for (const Tier tier : kTiers) {
      std::map<std::string, std::string> node_zones;
      std::set<std::string> tier_zones;
      for (const auto& node : nodes_) {
        const pb::NodeStatus& status = node->get_status();
        if (status.role() != get_tier_name(tier)) continue;
        node_zones[status.name()] = status.zone().empty() ? status.name() : status.zone();
        if (!manifest::contains_name(get_manifest().draining_nodes(), status.name()))
          tier_zones.insert(node_zones[status.name()]);
      }
      for (const auto& partition : manifest::get_layout(get_manifest(), tier).partitions()) {
        std::set<std::string> zones;
        for (const std::string& name : partition.replicas()) zones.insert(node_zones.at(name));
        if (zones.size() < std::min<std::size_t>(tier_zones.size(), 2)) return false;
      }
    }
    return true;
  }

  // Deletes at once what the controller would delete after a delay.
  void collect_garbage() {
    const std::optional<pb::Manifest> basis =
        site_checker_ ? site_checker_->get_collection_manifest() : get_manifest();
    if (!basis) return;
    const std::set<std::uint64_t> needed_ids = manifest::list_needed_build_ids(*basis);
    scheduler_.counters["deleted_objects"] +=
        std::erase_if(cluster_.objects, [&](const auto& object) {
          const std::uint64_t build_id = manifest::parse_build_id(object.first).value_or(0);
          return build_id <= basis->last_id() && !needed_ids.contains(build_id);
        });
    if (site_checker_) site_checker_->check_store();
  }

  // Does what controller::LogExpirer does. The update may arrive late.
  void expire_records(const config::Settings& settings) {
    const pb::Manifest& current = get_manifest();
    const int leader = cluster_.log.find_leader();
    if (leader < 0) return;
    const TimeMs min_time_ms = cluster_.log.get_consensus(leader).get_entry_time_ms() -
                               convert_days_to_ms(settings.log_retention_days);
    planner::ExpiryInput input;
    const LogPosition replay_position = manifest::find_replay_position(current);
    for (const pb::Record* record : cluster_.history.list_records(
             {cluster_.history.get_latest_state().position, current.expired_position()})) {
      if (record->time_ms() >= min_time_ms) break;
      input.aged_position = record->last_position();
      input.has_aged_write |=
          input.aged_position > replay_position && !record->write().has_update_manifest();
    }
    if (const auto needs = site_checker_->get_checkpoint_needs())
      input.checkpoint_replay_position = needs->replay_position();
    pb::Manifest next = current;
    planner::plan_expiry(settings, input, next);
    if (next.expired_position() != current.expired_position() ||
        next.refresh_position() != current.refresh_position()) {
      cluster_.update_manifest(current, next);
    }
  }

  // Every write expires and is deleted, and the cluster then starts no further rebuilds.
  void check_expiry() {
    LogPosition position = 0;
    const auto has_expired = [&] {
      for (const pb::Record* record : cluster_.history.list_records(
               {cluster_.history.get_latest_state().position, position})) {
        if (!record->write().has_update_manifest()) position = record->last_position();
      }
      return get_manifest().expired_position() >= position &&
             site_checker_->find_kept_records(position).empty();
    };
    for (TimeMs elapsed_ms = 0; !has_expired(); elapsed_ms += 500) {
      check_property(elapsed_ms < kRecoveryTimeoutMs,
                     "records stay: position={} object={} manifest={}", position,
                     site_checker_->find_kept_records(position), get_manifest().ShortDebugString());
      scheduler_.run_for(500);
    }
    const LogPosition refresh_position = get_manifest().refresh_position();
    scheduler_.run_for(8000);
    check_property(get_manifest().refresh_position() == refresh_position,
                   "an idle cluster rebuilds for expiry: refresh_position={}", refresh_position);
    site_checker_->check_healthy_store();
  }

  // Writes for longer than the promised loss, so that the store must follow.
  void check_healthy_site() {
    const pb::Manifest earlier = get_manifest();
    const std::set<std::uint64_t> needed_ids = manifest::list_needed_build_ids(earlier);
    std::vector<std::string> garbage_keys;
    for (const auto& [key, sections] : cluster_.objects) {
      if (!needed_ids.contains(manifest::parse_build_id(key).value_or(0)))
        garbage_keys.push_back(key);
    }
    for (int count = 0; count < 12; ++count) {
      append_random_write();
      scheduler_.run_for(1000);
    }
    site_checker_->check_healthy_store();
    for (const std::string& key : garbage_keys)
      check_property(!cluster_.objects.contains(key), "garbage stays: key={}", key);
  }

  bool has_recovered() const {
    const pb::Manifest& manifest = get_manifest();
    const bool are_builds_done =
        is_handoff_continuous_
            ? manifest.watermark_time_ms() >=
                  scheduler_.get_true_wall_time_ms() - scheduler_.get_time_ms() + kFaultDurationMs
            : manifest::count_pending_builds(manifest) == 0;
    return are_builds_done && !manifest.has_import_preparation() &&
           decided_keys_.size() == write_count_ && (!has_zones_ || are_zones_spanned()) &&
           std::ranges::all_of(gateways_, [this](const SimulatedGateway* gateway) {
             return gateway->get_last_full_read_time_ms() > scheduler_.get_time_ms() - 300;
           });
  }

  void count_transitions() {
    const RecordHistory& history = cluster_.history;
    for (std::size_t count = 0; &history.get_state(count) != &history.get_latest_state(); ++count) {
      const pb::Manifest& before = *history.get_state(count).manifest;
      const pb::Manifest& after = *history.get_state(count + 1).manifest;
      if (after.appended_imports_size() > before.appended_imports_size()) {
        ++scheduler_.counters["appends"];
        continue;
      }
      if (after.expired_position() > before.expired_position()) ++scheduler_.counters["expiries"];
      scheduler_.counters["handoffs"] += after.watermark() > before.watermark();
      for (const Tier tier : kTiers) {
        const int split_count = manifest::get_layout(after, tier).routing().nodes_size() -
                                manifest::get_layout(before, tier).routing().nodes_size();
        scheduler_.counters["joins"] += split_count < 0;
        if (split_count < 0) continue;
        scheduler_.counters["splits"] += split_count;
        if (before.handoff_requests().empty()) continue;
        scheduler_.counters["splits_during_handoffs"] += split_count;
      }
    }
  }

  SimulatedCluster cluster_;
  Scheduler& scheduler_;
  std::optional<SiteChecker> site_checker_;
  std::vector<std::unique_ptr<SimulatedNode>> nodes_;
  std::vector<SimulatedGateway*> gateways_;
  std::uint64_t write_count_ = 0;
  std::set<std::uint64_t> decided_keys_;
  bool is_handoff_continuous_ = false;
  bool has_versioned_writes_ = false;
  bool has_zones_ = false;
  bool has_appends_ = false;
  bool has_retention_ = false;
  bool is_healed_ = false;
};

}  // namespace

Counters simulate_cluster(std::uint64_t seed) {
  return ClusterSimulation(seed, /*checks_site=*/false).run_simulation();
}

Counters simulate_site(std::uint64_t seed) {
  return ClusterSimulation(seed, /*checks_site=*/true).run_simulation();
}

}  // namespace kestrel::simulation
