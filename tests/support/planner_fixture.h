// A test fixture with a planner, a log that only holds the manifest, and nodes that only count
// rows.
#pragma once

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/bytes.h"
#include "base/vector.h"
#include "base/version.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/requests.h"
#include "cluster/manifest/reservation.h"
#include "cluster/manifest/tasks.h"
#include "cluster/manifest/update.h"
#include "roles/controller/planner/planner.h"

namespace kestrel::planner {

class PlannerFixture : public testing::Test {
 protected:
  static constexpr TimeMs kStepMs = 500;

  struct FakeNode {
    pb::NodeStatus status;
    bool is_silent = false;
    bool is_stalled = false;  // Sends heartbeats, but finishes no load or task.
  };

  PlannerFixture() {
    settings.partition_max_rows = 100'000;
    for (const char* role : {"hot", "cold", "builder", "controller"}) add_nodes(role, 2);
  }

  void add_nodes(const std::string& role, int node_count) {
    for (int index = 0; node_count > 0; ++index) {
      const auto [node, is_new] = nodes.try_emplace(fmt::format("{}-{}", role, index));
      if (!is_new) continue;
      --node_count;
      pb::NodeStatus& status = node->second.status;
      status.set_name(node->first);
      status.set_role(role);
      status.set_feature_level(kFeatureLevel);
      status.set_machine(node->first);
      status.set_incarnation(nodes.size());
      status.set_memory_capacity_bytes(32ULL << 30);
      status.set_disk_free_bytes(1ULL << 40);
    }
  }

  void commit_manifest(pb::Manifest next) {
    if (log.position == 0) next.set_feature_level(kPreviousFeatureLevel);
    if (log.position == 0 && reserves_positions) manifest::reserve_import_positions(next);
    const pb::ManifestUpdate update = manifest::make_update(current, std::move(next));
    auto result = manifest::apply_update(current, update, ++log.position);
    log.position += update.reserved_position_count();
    KESTREL_CHECK(result.ok(), "{}", result.status().ToString());
    current = *std::move(result);
  }

  template <typename Edit>
  void edit_manifest(const Edit& edit) {
    pb::Manifest next = current;
    edit(next);
    commit_manifest(next);
  }

  void upload_rows(std::uint64_t row_count) {
    for (const auto& partition : current.hot().partitions()) {
      appended_rows[partition.segments(0).id()] += row_count / current.hot().partitions_size();
    }
    log.position += row_count;
    log.uploaded_image_count += row_count;
  }

  void request_handoff(LogPosition position) {
    edit_manifest([&](pb::Manifest& next) {
      ASSERT_TRUE(manifest::request_handoff_to_position(next, position, log.position).ok());
    });
  }

  void run_for_seconds(double seconds) {
    for (const TimeMs end_ms = now_ms + seconds * 1000; now_ms < end_ms; now_ms += kStepMs) {
      log.time_ms += kStepMs;
      std::vector<pb::NodeStatus> statuses;
      for (auto& [name, node] : nodes) {
        node.status.set_age_ms(node.is_silent ? node.status.age_ms() + kStepMs : 0);
        if (!node.is_silent && !node.is_stalled) run_node(node.status);
        statuses.push_back(node.status);
      }
      finish_step();
      for (const auto& [name, node] : nodes) {
        if (node.status.role() != "controller" || node.is_silent) continue;
        Planner& planner =
            planners.try_emplace(name, PlannerOptions{name, "hash", settings, hot_node_names})
                .first->second;
        const auto next = planner.plan_next_manifest(current, log, statuses, now_ms);
        if (next && !(loses_cancellations && !planner.list_blocked_jobs().empty()))
          commit_manifest(*next);
      }
    }
  }

  // Starts the cluster and lets `row_count` uploads split the hot tier.
  void start_with_rows(std::uint64_t row_count) {
    run_for_seconds(1);
    upload_rows(row_count);
    run_for_seconds(20);
  }

  pb::TierLayout make_layout(std::uint64_t partition_count, pb::Manifest& next) {
    pb::TierLayout layout;
    layout.mutable_routing()->set_root_id(manifest::allocate_ids(next));
    if (partition_count == 1) {
      layout.add_partitions()->set_id(next.last_id());
      return layout;
    }
    pb::RoutingNode& root = *layout.mutable_routing()->add_nodes();
    root.set_id(next.last_id());
    std::vector<std::int16_t> components(partition_count * kDimension);
    for (std::int16_t& component : components) component = random_() % 1000;
    root.set_centroids(std::string(view_array_bytes(components)));
    for (; partition_count > 0; --partition_count) {
      root.add_child_ids(manifest::allocate_ids(next));
      layout.add_partitions()->set_id(next.last_id());
    }
    return layout;
  }

  std::uint64_t count_output_rows(const pb::Task& task) const {
    std::uint64_t row_count = task.estimated_row_count();
    if (const auto* partition =
            manifest::find_by_id(current.hot().partitions(), task.build().partition_id())) {
      row_count = row_count * count_positions(task.after_position(), log.position) /
                  count_positions(partition->segments(0).after_position(), log.position);
    }
    return row_count;
  }

  std::uint64_t count_split_children(const pb::Task& task) const {
    return count_output_rows(task) / current.partition_max_rows() + 2;
  }

  // For fixtures that model sizes and transfers.
  virtual void complete_built_segment(Tier /*tier*/, pb::Segment& /*segment*/) const {}
  virtual void complete_status(pb::NodeStatus& /*status*/) {}
  virtual void finish_step() {}

  config::Settings settings;
  std::vector<std::string> hot_node_names;
  bool loses_cancellations = false;  // No update commits while its planner reports a blocked job.
  std::map<std::string, FakeNode> nodes;
  std::map<std::string, Planner> planners;
  pb::Manifest current;
  LogProgress log{.time_ms = 1'800'000'000'000};
  TimeMs now_ms = 0;
  std::map<SegmentId, std::uint64_t> appended_rows;
  std::map<PartitionId, std::uint64_t> searches_per_second;
  std::set<SegmentId> corrupt_segment_ids;
  bool are_vectors_identical = false;
  bool reserves_positions = false;

 private:
  std::uint64_t count_positions(LogPosition after_position, LogPosition through_position) const {
    return manifest::count_used_positions(current, after_position, through_position);
  }

  void run_node(pb::NodeStatus& status) {
    if (status.role() == "builder") return run_tasks(status.name());
    std::vector<const pb::Partition*> partitions = manifest::list_partitions(current);
    for (const pb::Job& job : current.jobs()) {
      std::ranges::copy(manifest::list_staged_partitions(job), std::back_inserter(partitions));
    }
    status.clear_segments();
    for (const pb::Partition* partition : partitions) {
      if (!manifest::contains_name(partition->replicas(), status.name()) &&
          !manifest::contains_name(partition->pending_replicas(), status.name())) {
        continue;
      }
      for (const pb::Segment& segment : partition->segments()) {
        pb::SegmentStatus& loaded = *status.add_segments();
        loaded.set_segment_id(segment.id());
        loaded.set_partition_id(partition->id());
        loaded.set_is_object_corrupt(corrupt_segment_ids.contains(segment.id()));
        loaded.set_is_ready(!loaded.is_object_corrupt());
        loaded.set_row_count(segment.row_count() + appended_rows[segment.id()]);
        loaded.set_search_count(searches_per_second[partition->id()] * now_ms / 1000);
        if (status.role() == "hot") evict_rows(segment, loaded);
        loaded.set_disk_bytes(segment.index_file().size_bytes());
      }
    }
    complete_status(status);
  }

  void run_tasks(const std::string& builder_name) {
    const auto jobs = current.jobs();
    for (const pb::Job& job : jobs) {
      for (const pb::Task& task : job.tasks()) {
        if (task.attempt_id() == 0 || task.builder() != builder_name) continue;
        const pb::TaskResult result = task.has_build() ? run_build(task) : run_shuffle(task);
        edit_manifest([&](pb::Manifest& next) {
          ASSERT_TRUE(manifest::complete_attempt(next, task.attempt_id(), result).ok());
        });
      }
    }
  }

  // The snapshot's rows are spread evenly over its positions.
  void evict_rows(const pb::Segment& segment, pb::SegmentStatus& status) const {
    const LogPosition position = std::min(current.watermark(), segment.through_position());
    status.set_evicted_position(current.watermark());
    if (position <= manifest::skip_unused_positions(current, segment.after_position())) return;
    status.set_evicted_row_count(
        segment.row_count() * count_positions(segment.after_position(), position) /
        count_positions(segment.after_position(), segment.through_position()));
    status.set_row_count(status.row_count() - status.evicted_row_count());
    status.set_reusable_memory_bytes(128 * status.evicted_row_count());
  }

  pb::TaskResult run_shuffle(const pb::Task& task) const {
    pb::TaskResult result;
    result.set_watermark(task.shuffle().request().max_position());
    result.set_watermark_time_ms(task.shuffle().request().before_time_ms());
    for (const auto& partition : current.cold().partitions()) {
      pb::Partition& output = *result.add_partitions();
      output.set_id(partition.id());
      pb::Segment& segment = *output.add_segments();
      segment.set_through_position(result.watermark());
      segment.set_row_count(task.estimated_row_count() / current.cold().partitions_size());
    }
    return result;
  }

  pb::TaskResult run_build(const pb::Task& task) const {
    const pb::BuildSpec& spec = task.build();
    const std::uint64_t row_count = count_output_rows(task);
    const bool is_split = spec.max_child_count() > 0 && !are_vectors_identical;
    const std::uint64_t output_count = is_split ? count_split_children(task) : 1;
    pb::TaskResult result;
    for (std::uint64_t index = 0; index < output_count; ++index) {
      pb::Partition& output = *result.add_partitions();
      output.set_id(is_split ? spec.first_child_id() + index : spec.partition_id());
      output.set_unsplittable_row_count(are_vectors_identical ? row_count : 0);
      pb::Segment& segment = *output.add_segments();
      segment.set_id(spec.first_segment_id() + index);
      segment.set_after_position(task.after_position());
      segment.set_through_position(spec.is_hot() ? log.position : spec.through_position());
      segment.set_reflected_position(log.position);
      segment.set_uploaded_image_count(log.uploaded_image_count);
      segment.set_row_count(row_count / output_count);
      segment.add_row_sets()->set_key_prefix(std::to_string(segment.id()));
      segment.mutable_row_sets(0)->set_reflected_position(log.position);
      complete_built_segment(manifest::get_tier(spec), segment);
      if (!is_split) continue;
      result.mutable_routing_node()->set_id(spec.partition_id());
      result.mutable_routing_node()->add_child_ids(output.id());
    }
    return result;
  }

  std::minstd_rand random_{1};
};

}  // namespace kestrel::planner
