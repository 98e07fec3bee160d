// Accessors for the tiers, partitions and jobs of a manifest. Returned pointers borrow from the
// argument.
#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "base/tier.h"
#include "base/types.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {

inline const pb::TierLayout& get_layout(const pb::Manifest& manifest, Tier tier) {
  return tier == Tier::kHot ? manifest.hot() : manifest.cold();
}
inline pb::TierLayout& get_mutable_layout(pb::Manifest& manifest, Tier tier) {
  return tier == Tier::kHot ? *manifest.mutable_hot() : *manifest.mutable_cold();
}
inline const pb::TierLayout& get_staged_layout(const pb::Job& job, Tier tier) {
  return tier == Tier::kHot ? job.staged_hot() : job.staged_cold();
}
inline pb::TierLayout& get_mutable_staged_layout(pb::Job& job, Tier tier) {
  return tier == Tier::kHot ? *job.mutable_staged_hot() : *job.mutable_staged_cold();
}

inline pb::RowSet& get_mutable_import_files(pb::ImportPlan& plan, Tier tier) {
  return tier == Tier::kHot ? *plan.mutable_hot_files() : *plan.mutable_cold_files();
}
// The files that hold an import's rows of `tier`, without a section or positions.
pb::RowSet get_import_files(const pb::ImportPlan& plan, Tier tier);

inline Tier get_tier(const pb::BuildSpec& spec) { return spec.is_hot() ? Tier::kHot : Tier::kCold; }

inline std::uint64_t get_partition_max_rows(const pb::Manifest& manifest, Tier tier) {
  return tier == Tier::kCold && manifest.cold_partition_max_rows() > 0
             ? manifest.cold_partition_max_rows()
             : manifest.partition_max_rows();
}

// Returns the element of a repeated field that has this ID, or nullptr.
template <typename Messages>
auto* find_by_id(Messages& messages, std::uint64_t id) {
  const auto found = std::find_if(messages.begin(), messages.end(),
                                  [id](const auto& message) { return message.id() == id; });
  return found == messages.end() ? nullptr : &*found;
}

// std::erase_if for a repeated field.
template <typename Element, typename Predicate>
void erase_matching(google::protobuf::RepeatedPtrField<Element>& field, Predicate predicate) {
  field.erase(std::remove_if(field.begin(), field.end(), predicate), field.end());
}

template <typename Names>
bool contains_name(const Names& names, const std::string& name) {
  return std::find(names.begin(), names.end(), name) != names.end();
}

// Returns a manifest with one empty partition per tier and no replicas.
pb::Manifest make_initial_manifest();

// Returns the first of `id_count` consecutive unused IDs.
std::uint64_t allocate_ids(pb::Manifest& manifest, std::uint64_t id_count = 1);
// Leaves a random range of IDs unused. A history that a restore or a forced recovery discarded may
// have allocated the next IDs, and its processes may still write objects under them.
void skip_ids(pb::Manifest& manifest, std::uint32_t random_value);

// The committed and the staged trees of both tiers, also the empty ones.
std::vector<const pb::RoutingTree*> list_routing_trees(const pb::Manifest& manifest);
// The committed partitions of both tiers.
std::vector<const pb::Partition*> list_partitions(const pb::Manifest& manifest);
std::vector<const pb::Partition*> list_staged_partitions(const pb::Job& job);
// The rows of the partition's segments when they were built.
std::uint64_t count_built_rows(const pb::Partition& partition);

// The committed and staged partitions that the node serves or loads.
std::size_t count_assigned_partitions(const pb::Manifest& manifest, const std::string& node_name);
// The mean row count of the partitions that an import job stages in `tier`.
std::uint64_t estimate_imported_partition_rows(const pb::Job& job, Tier tier);

pb::Job& add_job(pb::Manifest& manifest, pb::JobKind kind, TimeMs start_time_ms);
// The committed partition whose nodes load the result of a rewrite or a join.
PartitionId get_source_partition_id(const pb::Job& job);

// Each returns nullptr if there is no such job.
const pb::Job* find_job(const pb::Manifest& manifest, pb::JobKind kind);
const pb::Job* find_partition_job(const pb::Manifest& manifest, PartitionId partition_id);
// The job that has staged segments to replace the committed partition. An import counts only for
// the hot ones.
const pb::Job* find_superseding_job(const pb::Manifest& manifest, PartitionId partition_id);

// The layout that the import stages, if `spec` builds one of its partitions. Otherwise nullptr.
const pb::TierLayout* find_imported_layout(const pb::Manifest& manifest, const pb::BuildSpec& spec);
// A tree of which the partition that `spec` builds is a leaf.
const pb::RoutingTree& get_build_routing(const pb::Manifest& manifest, const pb::BuildSpec& spec);

// "import", "handoff", "snapshot", "merge", "rebuild", "split" or "join".
std::string get_job_kind_name(pb::JobKind kind);
std::size_t count_completed_tasks(const pb::Job& job);

}  // namespace kestrel::manifest
