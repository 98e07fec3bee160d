#include "roles/gateway/query/id_directory.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <mutex>
#include <optional>

namespace kestrel::query {
namespace {

// A hot filter is replaced after this many uploads, and a fifth of its rows.
constexpr std::int64_t kMinSpareRowCount = 1024;
constexpr std::int64_t kRowsPerSpareRow = 5;

std::uint64_t get_entry_id(const IdDirectory::Source& source) {
  return source.tier == kHot ? source.partition_id : source.segment_id;
}

std::vector<IdDirectory::Source> list_sources(const Topology& topology) {
  std::vector<IdDirectory::Source> sources;
  for (const PartitionId id : topology.layouts[kHot].router->get_partition_ids())
    sources.push_back({kHot, id});
  for (const auto& [partition_id, partition] : topology.layouts[kCold].partitions) {
    for (const SegmentId id : partition.segment_ids) sources.push_back({kCold, partition_id, id});
  }
  return sources;
}

// Whether the hot partitions that both have gained no rows but uploads. An import adds rows without
// the log, and any change of the tree other than a split may reassign rows.
bool keeps_hot_rows(const Topology& previous, const Topology& next) {
  if (previous.manifest.imported_through_position() != next.manifest.imported_through_position())
    return false;
  if (previous.layouts[kHot].router == next.layouts[kHot].router) return true;
  const pb::RoutingTree& previous_tree = previous.get_manifest_layout(kHot).routing();
  const pb::RoutingTree& next_tree = next.get_manifest_layout(kHot).routing();
  absl::flat_hash_set<std::string> next_nodes;
  for (const pb::RoutingNode& node : next_tree.nodes()) next_nodes.insert(node.SerializeAsString());
  return previous_tree.root_id() == next_tree.root_id() &&
         std::ranges::all_of(previous_tree.nodes(), [&](const pb::RoutingNode& node) {
           return next_nodes.contains(node.SerializeAsString());
         });
}

}  // namespace

void IdDirectory::apply_record(const Version& version, std::span<const ImageRow> rows) {
  std::vector<PartitionId> partition_ids;
  for (const ImageRow& row : version.topology ? rows : std::span<const ImageRow>())
    partition_ids.push_back(version.topology->layouts[kHot].router->assign_partition(row.vector));

  const std::lock_guard lock(mutex_);
  if (version_.topology && version_.topology != version.topology)
    drop_obsolete_entries(*version.topology);
  version_ = version;
  for (std::size_t index = 0; index < partition_ids.size(); ++index) {
    const std::array keys = {make_image_key(rows[index].image_id),
                             make_product_key(rows[index].product_id)};
    if (const auto fetch = fetches_.find({kHot, partition_ids[index]}); fetch != fetches_.end())
      fetch->second.insert(fetch->second.end(), keys.begin(), keys.end());
    const auto entry = entries_[kHot].find(partition_ids[index]);
    if (entry == entries_[kHot].end()) continue;
    for (const std::uint64_t key : keys) entry->second.filter.add_key(key);
    --entry->second.spare_row_count;
  }
}

void IdDirectory::drop_obsolete_entries(const Topology& next) {
  PerTier<absl::flat_hash_set<std::uint64_t>> valid_ids;
  for (const Source& source : list_sources(next))
    valid_ids[source.tier].insert(get_entry_id(source));
  if (!keeps_hot_rows(*version_.topology, next)) valid_ids[kHot].clear();
  for (const Tier tier : kTiers) {
    absl::erase_if(entries_[tier],
                   [&](const auto& entry) { return !valid_ids[tier].contains(entry.first); });
  }
  std::erase_if(fetches_, [&](const auto& fetch) {
    return !valid_ids[fetch.first.tier].contains(get_entry_id(fetch.first));
  });
}

IdDirectory::Version IdDirectory::get_version() const {
  const std::shared_lock lock(mutex_);
  return version_;
}

std::vector<PartitionId> IdDirectory::list_candidates(const Topology& topology, Tier tier,
                                                      std::uint64_t key,
                                                      LogPosition min_position) const {
  std::vector<PartitionId> candidate_ids;
  const std::shared_lock lock(mutex_);
  const auto may_contain = [&](std::uint64_t entry_id) {
    const auto entry = entries_[tier].find(entry_id);
    return entry == entries_[tier].end() || entry->second.position > min_position ||
           entry->second.filter.may_contain(key);
  };
  const Topology::Layout& layout = topology.layouts[tier];
  for (const PartitionId id : layout.router->get_partition_ids()) {
    if (tier == kHot ? may_contain(id)
                     : std::ranges::any_of(layout.partitions.at(id).segment_ids, may_contain)) {
      candidate_ids.push_back(id);
    }
  }
  return candidate_ids;
}

std::vector<IdDirectory::Source> IdDirectory::list_stale_sources() const {
  const std::shared_lock lock(mutex_);
  if (!version_.topology) return {};
  std::vector<Source> sources = list_sources(*version_.topology);
  std::erase_if(sources, [&](const Source& source) {
    const auto entry = entries_[source.tier].find(get_entry_id(source));
    return entry != entries_[source.tier].end() && entry->second.spare_row_count >= 0;
  });
  return sources;
}

void IdDirectory::start_fetch(const Source& source) {
  const std::lock_guard lock(mutex_);
  if (version_.topology && std::ranges::count(list_sources(*version_.topology), source) > 0)
    fetches_[source].clear();
}

void IdDirectory::finish_fetch(const Source& source, IdFilter filter, std::uint64_t row_count,
                               LogPosition position) {
  const std::lock_guard lock(mutex_);
  const auto fetch = fetches_.extract(source);
  if (fetch.empty()) return;
  for (const std::uint64_t key : fetch.mapped()) filter.add_key(key);
  const std::int64_t spare_row_count =
      kMinSpareRowCount + row_count / kRowsPerSpareRow - fetch.mapped().size() / 2;
  // A cold segment's file holds the same IDs at every position.
  entries_[source.tier].insert_or_assign(
      get_entry_id(source),
      Entry{std::move(filter), source.tier == kHot ? position : 0, row_count, spare_row_count});
}

void IdDirectory::abandon_fetch(const Source& source) {
  const std::lock_guard lock(mutex_);
  fetches_.erase(source);
}

bool IdDirectory::drop_oversized_filter(
    const std::function<double(std::uint64_t)>& get_expected_bytes) {
  const std::lock_guard lock(mutex_);
  double max_excess_bytes = 0;
  std::optional<std::pair<Tier, std::uint64_t>> largest;
  for (const Tier tier : kTiers) {
    for (const auto& [id, entry] : entries_[tier]) {
      const double excess_bytes =
          entry.filter.get_memory_bytes() - get_expected_bytes(entry.row_count);
      if (excess_bytes <= max_excess_bytes) continue;
      max_excess_bytes = excess_bytes;
      largest = {tier, id};
    }
  }
  if (largest) entries_[largest->first].erase(largest->second);
  return largest.has_value();
}

IdDirectory::Usage IdDirectory::get_usage() const {
  const std::shared_lock lock(mutex_);
  Usage usage{.missing_filter_count =
                  version_.topology ? list_sources(*version_.topology).size() : 0};
  for (const EntryMap& entries : entries_) {
    usage.missing_filter_count -= entries.size();
    for (const auto& [id, entry] : entries) usage.memory_bytes += entry.filter.get_memory_bytes();
  }
  return usage;
}

}  // namespace kestrel::query
