// Tells which partitions can hold an image or a product, so that a lookup asks only those. It keeps
// one filter for each cold segment, which never changes, and one for each hot partition, which it
// extends from the log. A segment or partition without a filter can hold any ID, so the directory
// is only a cache. Free of I/O, and thread-safe. See journal/id-directory.md.
#pragma once

#include <functional>
#include <map>
#include <shared_mutex>

#include "base/image_row.h"
#include "roles/gateway/query/id_filter.h"
#include "roles/gateway/query/topology.h"

namespace kestrel::query {

class IdDirectory {
 public:
  // What a filter describes: a hot partition or a cold segment.
  struct Source {
    Tier tier;
    PartitionId partition_id;
    SegmentId segment_id = 0;  // Cold only.

    // NOLINTNEXTLINE(modernize-use-nullptr): reports the 0 in the generated comparison.
    auto operator<=>(const Source&) const = default;
  };
  // A manifest and the position of a record at which it is current.
  struct Version {
    std::shared_ptr<const Topology> topology;
    LogPosition position = 0;
  };
  struct Usage {
    std::size_t memory_bytes = 0;
    std::size_t missing_filter_count = 0;
  };

  // Call it for the initial state and for every record, before any read can use `version.position`.
  // `rows` are the record's uploads. The topology is null before the first manifest.
  void apply_record(const Version& version, std::span<const ImageRow> rows);
  Version get_version() const;

  // Returns a superset of the partitions of `topology` that hold `key` at any position from
  // `min_position` up to the last applied record, in the order of Router::get_partition_ids().
  std::vector<PartitionId> list_candidates(const Topology& topology, Tier tier, std::uint64_t key,
                                           LogPosition min_position) const;

  // Returns the sources without a filter, or with one that uploads have filled up. Hot ones first.
  std::vector<Source> list_stale_sources() const;
  // Abandons any earlier fetch of `source`. The caller then lists the source's IDs at later
  // versions.
  void start_fetch(const Source& source);
  // `filter` was sized for `row_count` rows, and its last page was read at `position`. Has no
  // effect if the source has ceased to exist since start_fetch().
  void finish_fetch(const Source& source, IdFilter filter, std::uint64_t row_count,
                    LogPosition position);
  void abandon_fetch(const Source& source);
  // Drops the filter whose memory most exceeds get_expected_bytes(row_count). False if none does.
  bool drop_oversized_filter(const std::function<double(std::uint64_t)>& get_expected_bytes);
  Usage get_usage() const;

 private:
  struct Entry {
    IdFilter filter;
    LogPosition position;  // Rows that were removed before it may be missing.
    std::uint64_t row_count;
    std::int64_t spare_row_count;
  };
  using EntryMap = absl::flat_hash_map<std::uint64_t, Entry>;

  void drop_obsolete_entries(const Topology& next);

  mutable std::shared_mutex mutex_;  // Guards every field.
  Version version_;
  PerTier<EntryMap> entries_;  // By partition ID in the hot tier, and by segment ID in the cold.
  // The keys that were uploaded to each source since its start_fetch().
  std::map<Source, std::vector<std::uint64_t>> fetches_;
};

}  // namespace kestrel::query
