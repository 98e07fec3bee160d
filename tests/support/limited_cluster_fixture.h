// A planner fixture whose search nodes refuse, withdraw and unload segments as real ones do.
#pragma once

#include "index/common/format_version.h"
#include "index/common/row_costs.h"
#include "roles/controller/planner/import_admission.h"
#include "support/planner_fixture.h"

namespace kestrel::planner {

class LimitedClusterFixture : public PlannerFixture {
 protected:
  static constexpr PerTier<double> kMemoryBytesPerRow = {150, 30};
  static constexpr double kDiskBytesPerRow = 212;

  LimitedClusterFixture() {
    settings = {};
    settings.controller_join_delay_s = 1e9;
    reserves_positions = true;
    nodes.erase("controller-1");
  }

  // Replaces the search nodes with a hot and a cold node on each machine.
  void create_machines(int machine_count, PerTier<double> memory_bytes, double disk_bytes,
                       bool shares_memory = false) {
    slots_.clear();
    disk_bytes_ = disk_bytes;
    for (const Tier tier : kTiers) {
      const std::string role = get_tier_name(tier);
      std::erase_if(nodes, [&](const auto& node) { return node.second.status.role() == role; });
      add_nodes(role, machine_count);
      for (int index = 0; index < machine_count; ++index) {
        pb::NodeStatus& status = get_node(tier, index).status;
        status.set_machine(fmt::format("machine-{}", index));
        status.set_address(status.machine() + ":" + role);
        status.set_thread_count(8);
        status.set_shares_memory(shares_memory);
        status.set_memory_capacity_bytes(memory_bytes[tier]);
        status.set_disk_size_bytes(disk_bytes);
      }
    }
  }

  FakeNode& get_node(Tier tier, int index) {
    return nodes.at(fmt::format("{}-{}", get_tier_name(tier), index));
  }

  // Starts a bulk import of `row_count` cold rows, which replaces every partition.
  void start_import(std::uint64_t row_count) {
    const LogPosition last_position = current.reserved_position_count();
    const PerTier<double> upload_counts = {count_live_rows(current.watermark(), log.position),
                                           count_live_rows(0, current.watermark())};
    uploads_.push_back({last_position - row_count, last_position, static_cast<double>(row_count)});
    edit_manifest([&](pb::Manifest& next) {
      manifest::erase_matching(*next.mutable_jobs(), [](const pb::Job& job) {
        return job.kind() == pb::JOB_KIND_HANDOFF;
      });
      pb::Job& job = manifest::add_job(next, pb::JOB_KIND_IMPORT, log.time_ms);
      pb::ImportPlan& plan = *job.mutable_import_plan();
      plan.set_row_count(row_count);
      plan.set_cold_row_count(row_count);
      plan.set_hot_upload_count(upload_counts[kHot]);
      plan.set_cold_upload_count(upload_counts[kCold]);
      plan.set_watermark_time_ms(next.watermark_time_ms());
      plan.set_are_files_written(true);
      next.mutable_pending_import()->set_id(job.id());
      next.mutable_pending_import()->set_first_position(last_position - row_count + 1);
      next.mutable_pending_import()->set_last_position(last_position);
      const ImportLimits limits{0, {next.partition_max_rows(), next.cold_partition_max_rows()}};
      for (const Tier tier : kTiers) {
        const std::uint64_t partition_count =
            limits.count_partitions(tier, upload_counts[tier] + (tier == kCold ? row_count : 1));
        pb::TierLayout& layout = manifest::get_mutable_staged_layout(job, tier);
        layout = make_layout(partition_count, next);
        for (const auto& partition : layout.partitions()) {
          shares_[partition.id()] = 1.0 / partition_count;
        }
      }
    });
  }

  // Like the log, refuses uploads beyond upload_limit.
  void upload_allowed_rows(std::uint64_t row_count) {
    row_count = std::min(row_count, std::max(current.upload_limit(), log.uploaded_image_count) -
                                        log.uploaded_image_count);
    if (row_count == 0) return;
    uploads_.push_back({log.position, log.position + row_count, static_cast<double>(row_count)});
    log.position += row_count;
    log.uploaded_image_count += row_count;
  }

  double count_live_rows(LogPosition after_position, LogPosition through_position) const {
    double row_count = 0;
    for (const Upload& upload : uploads_) {
      const LogPosition begin = std::max(after_position, upload.after_position);
      const LogPosition end = std::min(through_position, upload.through_position);
      if (begin >= end) continue;
      row_count +=
          upload.live_row_count * (end - begin) / (upload.through_position - upload.after_position);
    }
    return row_count;
  }

  void delete_cold_rows(double kept_share) {
    for (Upload& upload : uploads_) {
      if (upload.through_position <= current.watermark()) upload.live_row_count *= kept_share;
    }
  }

  bool has_ready_replica(const pb::Partition& partition) const {
    return std::ranges::any_of(partition.replicas(), [&](const std::string& name) {
      const FakeNode& node = nodes.at(name);
      return !node.is_silent && std::ranges::all_of(partition.segments(), [&](const auto& segment) {
        return std::ranges::any_of(node.status.segments(), [&](const pb::SegmentStatus& status) {
          return status.segment_id() == segment.id() && status.is_ready();
        });
      });
    });
  }

  int count_unavailable_partitions() const {
    return std::ranges::count_if(manifest::list_partitions(current), [&](const auto* partition) {
      return !has_ready_replica(*partition);
    });
  }

  bool has_recovered() const {
    return manifest::count_pending_builds(current) == 0 && count_unavailable_partitions() == 0 &&
           current.upload_limit() >= log.uploaded_image_count + 1000 && list_blocked_jobs().empty();
  }

  testing::AssertionResult wait_for_recovery(double timeout_s) {
    for (const TimeMs end_ms = now_ms + timeout_s * 1000; now_ms < end_ms;) {
      run_for_seconds(5);
      if (has_recovered()) return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << fmt::format(
               "job_count={} request_count={} unavailable_count={} blocked_jobs={}",
               current.jobs_size(), current.handoff_requests_size(), count_unavailable_partitions(),
               testing::PrintToString(list_blocked_jobs()));
  }

  std::vector<std::string> list_blocked_jobs() const {
    return planners.at("controller-0").list_blocked_jobs();
  }

  TimeMs builder_resume_time_ms = 0;  // Builders finish no task before it.

 private:
  struct Upload {
    LogPosition after_position, through_position;
    double live_row_count;
  };
  struct Slot {
    bool is_loaded = false, has_stopped_indexing = false;
    TimeMs ready_time_ms = 0;
    double memory_bytes = 0, disk_bytes = 0, row_count = 0;
    double expected_memory_bytes = 0;  // Set by a withdrawal.
  };
  struct Assignment {
    const pb::Partition* partition;
    const pb::Segment* segment;
    bool is_live, is_unloaded;
  };

  double get_share(PartitionId id) const { return shares_.contains(id) ? shares_.at(id) : 1; }

  double get_limit_bytes(const pb::NodeStatus& status) const {
    const double limit_bytes = status.memory_capacity_bytes() * index::kIndexMemoryShare;
    const auto node = std::ranges::find(current.nodes(), status.name(), &pb::SearchNode::name);
    return node != current.nodes().end() && node->memory_limit_bytes() > 0
               ? std::min<double>(limit_bytes, node->memory_limit_bytes())
               : limit_bytes;
  }

  void complete_built_segment(Tier tier, pb::Segment& segment) const override {
    for (const pb::Job& job : current.jobs()) {
      for (const pb::Task& task : job.tasks()) {
        const pb::BuildSpec& spec = task.build();
        const std::uint64_t index = segment.id() - spec.first_segment_id();
        if (!task.has_build() || task.attempt_id() == 0 ||
            index >= manifest::get_max_segment_count(spec)) {
          continue;
        }
        double share = get_share(spec.partition_id());
        if (spec.max_child_count() > 0) {
          share = shares_[spec.first_child_id() + index] = share / count_split_children(task);
        }
        segment.set_row_count(
            share * count_live_rows(segment.after_position(), segment.through_position()));
      }
    }
    segment.set_format_version(index::kFormatVersion[tier]);
    segment.mutable_index_file()->set_size_bytes(
        segment.row_count() * (tier == kHot ? kMemoryBytesPerRow[kHot] : kDiskBytesPerRow));
  }

  // Live segments come first, as in SegmentLoader::start_loads.
  std::vector<Assignment> list_assignments(Tier tier, const std::string& name) const {
    std::vector<Assignment> assignments;
    std::set<SegmentId> segment_ids;
    const auto add_layout = [&](const pb::TierLayout& layout, bool is_committed) {
      for (const pb::Partition& partition : layout.partitions()) {
        const bool is_replica = manifest::contains_name(partition.replicas(), name);
        if (!is_replica && !manifest::contains_name(partition.pending_replicas(), name)) continue;
        for (const pb::Segment& segment : partition.segments()) {
          if (!segment_ids.insert(segment.id()).second) continue;
          assignments.push_back(
              {&partition, &segment, is_committed && is_replica,
               is_committed && manifest::contains_name(partition.unloaded_replicas(), name)});
        }
      }
    };
    add_layout(manifest::get_layout(current, tier), true);
    for (const pb::Job& job : current.jobs())
      add_layout(manifest::get_staged_layout(job, tier), false);
    std::ranges::stable_sort(assignments, std::greater(), &Assignment::is_live);
    return assignments;
  }

 protected:
  void complete_status(pb::NodeStatus& status) override {
    if (status.role() != "hot" && status.role() != "cold") return;
    const Tier tier = status.role() == "hot" ? kHot : kCold;
    const auto assignments = list_assignments(tier, status.name());
    auto previous = std::exchange(slots_[status.name()], {});
    auto& slots = slots_[status.name()];
    const double limit_bytes = get_limit_bytes(status);
    const double margin_bytes = limit_bytes / 256 + std::min<double>(limit_bytes / 32, 8 << 20);
    double used_bytes = 0, used_disk_bytes = 0;
    for (const Assignment& assignment : assignments) {
      Slot& slot = slots[assignment.segment->id()];
      if (!assignment.is_unloaded) slot = previous[assignment.segment->id()];
      used_bytes += slot.memory_bytes;
      used_disk_bytes += slot.disk_bytes;
    }
    // The rules of enforce_memory_limit.
    const bool must_withdraw = tier == kHot && used_bytes > limit_bytes + margin_bytes;
    const bool has_free_memory = used_bytes < 0.95 * limit_bytes;
    for (const Assignment& assignment : assignments) {
      Slot& slot = slots[assignment.segment->id()];
      if ((must_withdraw && !assignment.is_live) ||
          (has_free_memory && slot.has_stopped_indexing)) {
        used_bytes -= slot.memory_bytes;
        slot = {.expected_memory_bytes = assignment.is_live ? 0 : slot.memory_bytes};
      }
    }
    status.clear_segments();
    status.set_is_out_of_memory(false);
    status.set_applied_position(log.position);
    for (const auto& [partition, segment, is_live, is_unloaded] : assignments) {
      Slot& slot = slots[segment->id()];
      pb::SegmentStatus& report = *status.add_segments();
      report.set_segment_id(segment->id());
      report.set_partition_id(partition->id());
      if (!slot.is_loaded && !is_unloaded) {
        const double file_bytes = segment->index_file().size_bytes();
        const double max_bytes = !is_live       ? limit_bytes
                                 : tier == kHot ? limit_bytes + 2 * margin_bytes
                                                : HUGE_VAL;
        const double expected_bytes = tier == kHot
                                          ? std::max(file_bytes, slot.expected_memory_bytes)
                                          : segment->row_count() * 33.0;
        if (used_bytes + expected_bytes > max_bytes) {
          report.set_is_out_of_memory(true);
        } else if (tier == kCold && used_disk_bytes + file_bytes > disk_bytes_) {
          report.set_is_out_of_disk(true);
        } else if (corrupt_segment_ids.contains(segment->id())) {
          report.set_is_object_corrupt(true);
        } else {
          slot = {.is_loaded = true,
                  .ready_time_ms = now_ms + 500 + static_cast<TimeMs>(file_bytes / 2e6),
                  .memory_bytes = segment->row_count() * kMemoryBytesPerRow[tier],
                  .disk_bytes = tier == kCold ? file_bytes : 0,
                  .row_count = static_cast<double>(segment->row_count())};
          used_bytes += slot.memory_bytes;
          used_disk_bytes += slot.disk_bytes;
        }
      }
      if (slot.is_loaded) {
        const double share = get_share(partition->id());
        if (tier == kCold) {
          const double live_count =
              share * count_live_rows(segment->after_position(), segment->through_position());
          report.set_masked_row_count(std::max(slot.row_count - live_count, 0.0));
        } else if (!slot.has_stopped_indexing) {
          const double row_count = share * count_live_rows(current.watermark(), log.position);
          const double required_bytes =
              std::max(row_count * kMemoryBytesPerRow[kHot] - slot.memory_bytes, 0.0);
          const double added_bytes =
              std::clamp(limit_bytes + 3 * margin_bytes - used_bytes, 0.0, required_bytes);
          slot.has_stopped_indexing = added_bytes < required_bytes;
          slot.memory_bytes += added_bytes;
          used_bytes += added_bytes;
          slot.row_count = std::min(row_count, slot.memory_bytes / kMemoryBytesPerRow[kHot]);
        }
        report.set_is_ready(now_ms >= slot.ready_time_ms && !slot.has_stopped_indexing);
        report.set_is_out_of_memory(slot.has_stopped_indexing);
        report.set_row_count(slot.row_count);
        report.set_memory_bytes(slot.row_count * kMemoryBytesPerRow[tier]);
        report.set_reusable_memory_bytes(
            std::max(slot.memory_bytes - slot.row_count * kMemoryBytesPerRow[tier], 0.0));
        if (tier == kHot && report.is_ready()) {
          report.set_evicted_position(current.watermark());
          report.set_evicted_row_count(
              share * count_live_rows(segment->after_position(), current.watermark()));
        }
      }
      if (report.is_out_of_memory()) status.set_is_out_of_memory(true);
    }
    status.set_cached_bytes(used_disk_bytes);
    status.set_disk_free_bytes(disk_bytes_ - used_disk_bytes);
  }

 private:
  // Builders finish their tasks every two seconds.
  void finish_step() override {
    nodes["builder-0"].is_stalled = nodes["builder-1"].is_stalled =
        now_ms < builder_resume_time_ms || now_ms % 2000 != 0;
  }

  double disk_bytes_ = 0;
  std::vector<Upload> uploads_;
  mutable std::map<PartitionId, double> shares_;  // Of all rows of the tier.
  std::map<std::string, std::map<SegmentId, Slot>> slots_;
};

}  // namespace kestrel::planner
