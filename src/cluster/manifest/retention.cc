#include "cluster/manifest/retention.h"

#include <fmt/core.h>

#include <charconv>
#include <cstring>

#include "cluster/manifest/layout.h"

namespace kestrel::manifest {
namespace {

struct References {
  std::vector<const pb::Segment*> segments;
  std::vector<pb::RowSet> row_sets;

  void add_partition(const pb::Partition& partition) {
    for (const auto& segment : partition.segments()) {
      segments.push_back(&segment);
      row_sets.insert(row_sets.end(), segment.row_sets().begin(), segment.row_sets().end());
    }
  }

  void add_import_files(const pb::ImportPlan& plan) {
    for (const Tier tier : kTiers) {
      pb::RowSet& files = row_sets.emplace_back(get_import_files(plan, tier));
      if (!plan.are_files_written()) files.clear_file_count();
    }
  }

  std::set<std::string> list_keys(std::string_view prefix = "") const {
    std::set<std::string> keys;
    for (const pb::Segment* segment : segments) {
      for (const pb::ObjectReference* file : list_served_files(*segment)) {
        if (file->key().starts_with(prefix)) keys.insert(file->key());
      }
    }
    for (const pb::RowSet& row_set : row_sets) {
      if (!row_set.key_prefix().starts_with(prefix)) continue;
      for (std::uint64_t index = 0; index < row_set.file_count(); ++index) {
        keys.insert(make_row_file_key(row_set.key_prefix(), index));
      }
    }
    return keys;
  }
};

// Every staged segment is also a committed segment or a task result.
References collect_references(const pb::Manifest& manifest) {
  References references;
  for (const auto* partition : list_partitions(manifest)) references.add_partition(*partition);
  for (const auto& job : manifest.jobs()) {
    for (const auto& task : job.tasks()) {
      for (const auto& row_set : task.row_sets()) references.row_sets.push_back(row_set);
      for (const auto& partition : task.result().partitions()) references.add_partition(partition);
    }
    if (job.has_import_plan()) references.add_import_files(job.import_plan());
  }
  return references;
}

}  // namespace

std::string make_build_prefix(std::uint64_t build_id) {
  return fmt::format("{}{}-", kBuildKeyPrefix, build_id);
}

std::optional<std::uint64_t> parse_build_id(const std::string& key) {
  if (!key.starts_with(kBuildKeyPrefix)) return std::nullopt;
  std::uint64_t build_id = 0;
  const auto [end, error] =
      std::from_chars(key.data() + std::strlen(kBuildKeyPrefix), key.data() + key.size(), build_id);
  if (error != std::errc() || *end != '-') return std::nullopt;
  return build_id;
}

std::vector<const pb::ObjectReference*> list_served_files(const pb::Segment& segment) {
  std::vector<const pb::ObjectReference*> files;
  if (segment.has_index_file()) files.push_back(&segment.index_file());
  if (segment.has_attribute_file()) files.push_back(&segment.attribute_file());
  return files;
}

std::string make_row_file_key(const std::string& key_prefix, std::uint64_t file_index) {
  return fmt::format("{}-{:06}.rows", key_prefix, file_index);
}

std::set<std::string> list_referenced_keys(const pb::Manifest& manifest) {
  return collect_references(manifest).list_keys();
}

std::set<std::string> list_written_keys(const pb::Manifest& current, const pb::Manifest& next) {
  std::set<std::string> keys;
  for (const pb::Job& job : next.jobs()) {
    const pb::Job* previous = find_by_id(current.jobs(), job.id());
    if (previous == nullptr) continue;
    if (job.import_plan().are_files_written() && !previous->import_plan().are_files_written()) {
      References files;
      files.add_import_files(job.import_plan());
      keys.merge(files.list_keys());
    }
    for (int index = 0; index < std::min(job.tasks_size(), previous->tasks_size()); ++index) {
      const std::uint64_t attempt_id = previous->tasks(index).attempt_id();
      if (attempt_id == 0 || !job.tasks(index).has_result()) continue;
      References output;
      for (const auto& partition : job.tasks(index).result().partitions()) {
        output.add_partition(partition);
      }
      keys.merge(output.list_keys(make_build_prefix(attempt_id)));
    }
  }
  return keys;
}

std::set<std::uint64_t> list_needed_build_ids(const pb::Manifest& manifest) {
  std::set<std::uint64_t> build_ids;
  const auto add_key = [&](const std::string& key) {
    if (const auto build_id = parse_build_id(key)) build_ids.insert(*build_id);
  };
  const References references = collect_references(manifest);
  for (const pb::Segment* segment : references.segments) add_key(segment->index_file().key());
  for (const pb::RowSet& row_set : references.row_sets) add_key(row_set.key_prefix());
  for (const auto& job : manifest.jobs()) {
    for (const auto& task : job.tasks()) build_ids.insert(task.attempt_id());
  }
  const pb::Job* import_job = find_job(manifest, pb::JOB_KIND_IMPORT);
  if (import_job == nullptr || !import_job->import_plan().are_files_written()) {
    build_ids.insert(manifest.import_preparation().id());
  }
  for (const auto& pin : manifest.pins()) {
    build_ids.insert(pin.build_ids().begin(), pin.build_ids().end());
  }
  return build_ids;
}

void add_pin(pb::Manifest& manifest, const std::string& name, TimeMs expires_at_ms) {
  for (auto& pin : *manifest.mutable_pins()) {
    if (pin.name() == name) return pin.set_expires_at_ms(expires_at_ms);
  }
  pb::Pin pin;
  pin.set_name(name);
  pin.set_expires_at_ms(expires_at_ms);
  for (const std::uint64_t build_id : list_needed_build_ids(manifest)) pin.add_build_ids(build_id);
  *manifest.add_pins() = std::move(pin);
}

void remove_pin(pb::Manifest& manifest, const std::string& name) {
  erase_matching(*manifest.mutable_pins(), [&](const pb::Pin& pin) { return pin.name() == name; });
}

}  // namespace kestrel::manifest
