#pragma once

#include <functional>
#include <set>
#include <span>

#include "io/store/file_transfer.h"
#include "roles/search_node/download_pacer.h"
#include "roles/search_node/peer_file_client.h"
#include "roles/search_node/segment_assignment.h"

namespace kestrel::search_node {

// True if SegmentCache::open_file failed because the store's copy is missing, is corrupt,
// or cannot be opened, so that only a rebuild helps.
bool is_object_corrupt(const Status& error);
// True if open_file failed on an intact file whose format version this release cannot read.
bool has_unknown_version(const Status& error);

// The node's local copies of index files. They survive a restart, and can all be downloaded again:
// from the object store or, while that is unavailable, from another replica.
// Thread-safe, provided that concurrent calls name different segments.
class SegmentCache {
 public:
  // Borrows `options`.
  explicit SegmentCache(const NodeOptions& options) : options_(options) {}

  // Downloads the segment's index file, unless it is cached or there is none, and passes its path
  // to `open`, which returns kUnimplemented for an unknown format version. Blocks.
  Status open_file(const SegmentAssignment& assignment,
                   const std::function<Status(const Path&)>& open);
  // Like open_file, but reads the store's object without caching it.
  Status stream_file(const SegmentAssignment& assignment,
                     const std::function<Status(const ByteSource&)>& read);
  // Passes the contents of the segment's attribute file to `load`, unless it has none. Downloads it
  // unless `load` accepts the cached copy. Its errors are those of open_file.
  Status read_attribute_file(const SegmentAssignment& assignment,
                             const std::function<Status(std::string_view)>& load);
  // Passes the bytes of `read_object` to `load`, or else those of a peer's file at `path`, which is
  // in the cache directory. `load` must verify them, and may run again after it has failed.
  Status fetch_small_file(const pb::Segment& segment, const Path& path,
                          const std::function<Result<std::string>()>& read_object,
                          const std::function<Status(std::string_view)>& load) const;
  // The same for a delta or mask checkpoint under `key`, which the log can replace.
  Status fetch_optional_file(const pb::Segment& segment, const Path& path, const std::string& key,
                             const std::function<Status(std::string_view)>& load) const;
  // True if a download would leave less than `reserve_bytes` free.
  bool lacks_space_for(const pb::Segment& segment, std::uint64_t reserve_bytes) const;
  DownloadPacer& get_pacer() { return pacer_; }
  bool needs_download(const pb::Segment& segment) const;
  Path get_checkpoint_path(const pb::Segment& segment) const;
  void remove_checkpoint(const pb::Segment& segment) const;
  Path get_delta_directory(const pb::Segment& segment) const;
  Path get_delta_path(const pb::Segment& segment, LogPosition after_position) const;
  // Returns the last local delta that begins before `position`, or an empty path.
  Path find_delta_path(const pb::Segment& segment, LogPosition position) const;
  void remove_index_file(const pb::Segment& segment) const;
  // Also removes the segment's attribute file, mask checkpoint and deltas.
  void remove_file(const pb::Segment& segment) const;
  // Also removes incomplete downloads, so no download may be running.
  void remove_unassigned_files(std::span<const SegmentAssignment> assignments) const;
  // Removes the files of all other segments, of which no download may be running. Succeeds only if
  // the directory then has none.
  Status remove_other_segments(const std::set<SegmentId>& segment_ids) const;

 private:
  Path get_path(const pb::Segment& segment) const;
  Path get_attribute_path(const pb::Segment& segment) const;
  Status download_file(const SegmentAssignment& assignment);
  // Calls `transfer` with a paced reader of each source of the index file that is worth trying.
  Status fetch_index_file(const pb::Segment& segment,
                          const std::function<Status(const store::RangeReader&)>& transfer);
  Status fetch_file(const pb::Segment& segment, const Path& path,
                    const std::function<Status()>& read_from_store,
                    const PeerFileClient::Consumer& read_from_peer) const;
  std::uint64_t get_part_bytes() const;

  const NodeOptions& options_;
  DownloadPacer pacer_;
};

}  // namespace kestrel::search_node
