// A planner fixture whose machines each run a hot and a cold node, with real sizes and download
// times. Every step checks that no machine exceeds its memory or its disk.
#pragma once

#include "base/bytes.h"
#include "index/common/format_version.h"
#include "index/common/row_costs.h"
#include "roles/controller/planner/import_admission.h"
#include "support/planner_fixture.h"

namespace kestrel::planner {

struct MachineShape {
  int core_count = 0;
  double memory_gib = 0;  // As the kernel reports it.
  double disk_gb = 0;     // Free before the first download.
  bool has_gateway = false;
};

class SizedClusterFixture : public PlannerFixture {
 protected:
  static constexpr double kDownloadBytesPerSecond = 200e6;

  struct Machine {
    MachineShape shape;
    PerTier<double> memory_bytes = {};
    double disk_bytes = 0;
    double download_credit_bytes = 0;
    double downloaded_bytes = 0;
  };

  SizedClusterFixture() {
    settings = {};
    std::erase_if(nodes, [](const auto& node) { return node.second.status.role() != "builder"; });
    add_nodes("builder", 8);
    add_nodes("controller", 1);
  }

  void add_machines(int machine_count, const MachineShape& shape) {
    for (; machine_count > 0; --machine_count) {
      const std::string suffix = fmt::format("-{}", machines.size());
      machines["machine" + suffix].shape = shape;
      for (const std::string role : {"hot", "cold", "gateway"}) {
        if (role == "gateway" && !shape.has_gateway) continue;
        add_nodes(role, 1);
        pb::NodeStatus& status = nodes.at(role + suffix).status;
        status.set_machine("machine" + suffix);
        status.set_address(status.machine() + ":" + role);
        status.set_thread_count(shape.core_count);
        status.set_memory_capacity_bytes(shape.memory_gib * (1 << 30) /
                                         (role == "gateway" ? 4 : 1));
        status.set_shares_memory(true);
        status.set_disk_id(1);
        status.set_disk_size_bytes(shape.disk_gb * 1e9);
      }
    }
  }

  // Adds a node of a role other than hot and cold to a machine, with the default memory.
  void add_role(const std::string& role, int machine_index) {
    const std::string machine = fmt::format("machine-{}", machine_index);
    pb::NodeStatus& status = nodes[role + "-on-" + machine].status;
    status = nodes.at(fmt::format("hot-{}", machine_index)).status;
    status.set_name(role + "-on-" + machine);
    status.set_role(role);
    status.set_address(machine + ":" + role);
    status.set_incarnation(nodes.size());
    status.set_disk_size_bytes(machines.at(machine).shape.disk_gb * 1e9);
    if (role == "gateway" || role == "builder")
      status.set_memory_capacity_bytes(status.memory_capacity_bytes() / 4);
  }

  void set_machine_silent(const std::string& machine, bool is_silent) {
    for (auto& [name, node] : nodes) {
      if (node.status.machine() == machine) node.is_silent = is_silent;
    }
  }

  // Imports as `kestrel import` does, if it measures `sampled_bytes_per_row`, and waits for that.
  void import_rows(std::uint64_t row_count, std::uint64_t recent_row_count,
                   double sampled_bytes_per_row) {
    run_for_seconds(5);
    const ImportLimits limits =
        compute_import_limits(current, row_count, recent_row_count, sampled_bytes_per_row);
    const std::uint64_t hot_row_count = std::min(recent_row_count, limits.max_hot_row_count);
    ASSERT_TRUE(check_cold_capacity(current, row_count - hot_row_count).ok());
    pb::Manifest next = current;
    pb::Job& job = *next.add_jobs();
    job.set_id(manifest::allocate_ids(next));
    job.set_kind(pb::JOB_KIND_IMPORT);
    pb::ImportPlan& plan = *job.mutable_import_plan();
    plan.set_row_count(row_count);
    plan.set_cold_row_count(row_count - hot_row_count);
    plan.set_hot_bytes_per_row(sampled_bytes_per_row);
    plan.set_watermark_time_ms(log.time_ms);
    plan.set_are_files_written(true);
    *job.mutable_staged_hot() = make_layout(limits.count_partitions(kHot, hot_row_count), next);
    *job.mutable_staged_cold() =
        make_layout(limits.count_partitions(kCold, plan.cold_row_count()), next);
    pb::ManifestUpdate update;
    update.set_expected_version(current.version());
    *update.mutable_manifest() = next;
    update.set_reserved_position_count(row_count);
    current = manifest::apply_update(current, update, log.position + 1).value();
    log.position += row_count + 1;
    ASSERT_TRUE(run_until([&] { return !current.has_pending_import(); }, 3600));
  }

  template <typename Condition>
  bool run_until(const Condition& condition, double timeout_s) {
    for (const TimeMs end_ms = now_ms + timeout_s * 1000; !condition(); run_for_seconds(0.5)) {
      if (now_ms >= end_ms || HasFailure()) return false;
    }
    return true;
  }

  // The fewest machines that serve any partition.
  std::size_t count_min_replicas() {
    std::size_t min_count = SIZE_MAX;
    for (const pb::Partition* partition : manifest::list_partitions(current)) {
      std::set<std::string> serving_machines;
      for (const std::string& name : partition->replicas()) {
        if (!nodes.at(name).is_silent) serving_machines.insert(nodes.at(name).status.machine());
      }
      min_count = std::min(min_count, serving_machines.size());
    }
    return min_count;
  }

  bool is_settled() {
    return current.jobs().empty() && count_min_replicas() >= 2 &&
           std::ranges::all_of(manifest::list_partitions(current), [](const auto* partition) {
             return partition->pending_replicas().empty();
           });
  }

  std::uint64_t count_rows(Tier tier) const {
    std::uint64_t row_count = 0;
    for (const auto& partition : manifest::get_layout(current, tier).partitions()) {
      row_count += manifest::count_built_rows(partition);
    }
    return row_count;
  }

  double sum_downloaded_bytes() const {
    double byte_count = 0;
    for (const auto& [name, machine] : machines) byte_count += machine.downloaded_bytes;
    return byte_count;
  }

  std::map<std::string, Machine> machines;
  PerTier<double> memory_bytes_per_row = {150, 33};
  double cold_disk_bytes_per_row = 171;
  bool checks_disk_space = false;  // A cold node then refuses a file that does not fit.
  double search_cpu_seconds = 0;   // Of one search of a partition, besides cpu_share.
  double cpu_share = 0;            // Of its machine, for each node.

 private:
  void complete_built_segment(Tier tier, pb::Segment& segment) const override {
    // Training leaves the partitions of an import this uneven.
    if (current.has_pending_import() &&
        manifest::get_staged_layout(*manifest::find_job(current, pb::JOB_KIND_IMPORT), tier)
                .partitions_size() > 1) {
      segment.set_row_count(segment.row_count() * (0.93 + mix_bits(segment.id()) % 141 / 1000.0));
    }
    segment.set_format_version(index::kFormatVersion[tier]);
    segment.mutable_index_file()->set_size_bytes(
        segment.row_count() *
        (tier == kHot ? memory_bytes_per_row[kHot] : cold_disk_bytes_per_row));
  }

  void complete_status(pb::NodeStatus& status) override {
    const auto found = machines.find(status.machine());
    if (found == machines.end()) return;
    status.set_cpu_seconds(
        status.cpu_seconds() + cpu_share * status.thread_count() * kStepMs / 1000 +
        search_cpu_seconds * std::exchange(new_search_counts_[status.name()], 0));
    if (status.role() != "hot" && status.role() != "cold") return;
    Machine& machine = found->second;
    const Tier tier = status.role() == "hot" ? kHot : kCold;
    const auto previous = std::exchange(downloads_[status.name()], {});
    double cached_bytes = 0;
    machine.memory_bytes[tier] = 0;
    status.set_applied_position(log.position);
    status.set_is_out_of_memory(false);
    double admitted_bytes = 0;
    for (const auto& [segment_id, byte_count] : previous) {
      const auto segment =
          std::ranges::find(status.segments(), segment_id, &pb::SegmentStatus::segment_id);
      if (segment != status.segments().end()) admitted_bytes += segment->disk_bytes();
    }
    for (pb::SegmentStatus& segment : *status.mutable_segments()) {
      const auto [download, is_new] = downloads_[status.name()].try_emplace(segment.segment_id());
      if (!is_new) continue;
      if (tier == kHot && !may_load_hot_segment(machine, status, segment)) continue;
      if (tier == kCold && checks_disk_space && !previous.contains(segment.segment_id())) {
        if (admitted_bytes + segment.disk_bytes() > machine.shape.disk_gb * 1e9) {
          downloads_[status.name()].erase(download);
          segment.set_is_ready(false);
          segment.set_is_out_of_disk(true);
          continue;
        }
        admitted_bytes += segment.disk_bytes();
      }
      double& byte_count = download->second;
      if (previous.contains(segment.segment_id())) byte_count = previous.at(segment.segment_id());
      const double added_bytes =
          std::min(segment.disk_bytes() - byte_count, machine.download_credit_bytes);
      byte_count += added_bytes;
      machine.download_credit_bytes -= added_bytes;
      machine.downloaded_bytes += added_bytes;
      segment.set_is_ready(byte_count + 1 > segment.disk_bytes());
      if (segment.is_ready())
        segment.set_memory_bytes(segment.row_count() * memory_bytes_per_row[tier]);
      if (segment.is_ready()) count_searches(status.name(), tier, segment);
      machine.memory_bytes[tier] += segment.memory_bytes();
      // A hot node stores its snapshots only while the disk has room to spare.
      if (tier == kCold) cached_bytes += byte_count;
    }
    machine.disk_bytes += cached_bytes - status.cached_bytes();
    status.set_cached_bytes(cached_bytes);
    status.set_disk_free_bytes(std::max(machine.shape.disk_gb * 1e9 - machine.disk_bytes, 0.0));
  }

  // A hot node refuses a rewrite that does not fit, and unloads the original if it is told to.
  bool may_load_hot_segment(const Machine& machine, pb::NodeStatus& status,
                            pb::SegmentStatus& segment) const {
    const auto* committed =
        manifest::find_by_id(current.hot().partitions(), segment.partition_id());
    if (committed != nullptr && committed->segments(0).id() == segment.segment_id()) {
      if (!manifest::contains_name(committed->unloaded_replicas(), status.name())) return true;
    } else if (current.has_pending_import() ||
               machine.memory_bytes[kHot] + machine.memory_bytes[kCold] + segment.disk_bytes() <=
                   machine.shape.memory_gib * (1 << 30) * index::kIndexMemoryShare) {
      return true;
    } else {
      segment.set_is_out_of_memory(true);
      status.set_is_out_of_memory(true);
    }
    segment.set_is_ready(false);
    return false;
  }

  // The replicas of a partition share its searches equally.
  void count_searches(const std::string& node_name, Tier tier, pb::SegmentStatus& segment) {
    if (searches_per_second[segment.partition_id()] == 0) return;
    const auto& partition = *manifest::find_by_id(manifest::get_layout(current, tier).partitions(),
                                                  segment.partition_id());
    double& search_count = search_counts_[{node_name, segment.segment_id()}];
    const double new_count =
        searches_per_second[partition.id()] * kStepMs / 1000.0 / partition.replicas_size();
    search_count += new_count;
    new_search_counts_[node_name] += new_count;
    segment.set_search_count(search_count);
  }

  void finish_step() override {
    for (auto& [name, machine] : machines) {
      machine.download_credit_bytes = kDownloadBytesPerSecond * kStepMs / 1000;
      EXPECT_LE(machine.memory_bytes[kHot] + machine.memory_bytes[kCold],
                machine.shape.memory_gib * (1 << 30) * index::kIndexMemoryShare)
          << name;
      EXPECT_LE(machine.disk_bytes, machine.shape.disk_gb * 1e9) << name;
    }
  }

  std::map<std::pair<std::string, SegmentId>, double> search_counts_;
  std::map<std::string, double> new_search_counts_;               // Since the node's last status.
  std::map<std::string, std::map<SegmentId, double>> downloads_;  // Bytes so far, by node.
};

}  // namespace kestrel::planner
