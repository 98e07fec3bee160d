#include "roles/search_node/segment_cache.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <bit>
#include <regex>
#include <set>

#include "roles/search_node/disk_space.h"
#include "roles/search_node/optional_object.h"

namespace kestrel::search_node {
namespace {

constexpr char kCorruptObjectPayload[] = "kestrel/corrupt_object";
constexpr char kUnknownVersionPayload[] = "kestrel/unknown_version";
// A store that has recovered since its last error answers within this time.
constexpr auto kFailingStoreTimeout = std::chrono::seconds(1);

Status attribute_to_object(Status status) {
  if (absl::IsNotFound(status) || absl::IsDataLoss(status)) {
    status.SetPayload(kCorruptObjectPayload, {});
  }
  return status;
}

// Tells a version field that the local disk has damaged from that of a later release.
Status verify_file(const Path& path, const pb::ObjectReference& object) {
  ASSIGN_OR_RETURN(const File file, File::open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const store::ObjectDigest digest, store::compute_file_digest(file));
  if (digest.checksum == object.checksum()) return {};
  return make_error(StatusCode::kDataLoss, "path={} has checksum={:#x}, expected {:#x}",
                    path.string(), digest.checksum, object.checksum());
}

// An operator may keep other files in the directory. See SegmentCache::get_path.
bool is_cache_entry(const Path& path) {
  static const auto* const kPattern =
      new std::regex(R"(\d+-[0-9a-f]{16}\.(index|attributes|masks|deltas)(\.[0-9a-f]{16}\.tmp)?)");
  return std::regex_match(path.filename().string(), *kPattern);
}

void remove_path(const Path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (error) spdlog::warn("{}", get_message(make_file_error(error.value(), "remove", path)));
}

}  // namespace

bool is_object_corrupt(const Status& error) {
  return error.GetPayload(kCorruptObjectPayload).has_value();
}

bool has_unknown_version(const Status& error) {
  return error.GetPayload(kUnknownVersionPayload).has_value();
}

Status SegmentCache::open_file(const SegmentAssignment& assignment,
                               const std::function<Status(const Path&)>& open) {
  const Path path = get_path(assignment.segment);
  const bool is_downloaded = needs_download(assignment.segment);
  if (is_downloaded) RETURN_IF_ERROR(attribute_to_object(download_file(assignment)));
  Status status = open(path);
  if (!absl::IsUnimplemented(status)) return is_downloaded ? attribute_to_object(status) : status;
  RETURN_IF_ERROR(verify_file(path, assignment.segment.index_file()));
  status.SetPayload(kUnknownVersionPayload, {});
  return status;
}

Status SegmentCache::stream_file(const SegmentAssignment& assignment,
                                 const std::function<Status(const ByteSource&)>& read) {
  const pb::ObjectReference& object = assignment.segment.index_file();
  Status status = fetch_index_file(assignment.segment, [&](const store::RangeReader& read_range) {
    return store::stream_parts(object.key(), {object.size_bytes(), object.checksum()}, read,
                               read_range, get_part_bytes());
  });
  if (absl::IsUnimplemented(status)) status.SetPayload(kUnknownVersionPayload, {});
  return attribute_to_object(status);
}

Status SegmentCache::read_attribute_file(const SegmentAssignment& assignment,
                                         const std::function<Status(std::string_view)>& load) {
  const pb::Segment& segment = assignment.segment;
  if (!segment.has_attribute_file()) return {};
  const Path path = get_attribute_path(segment);
  if (const Result<std::string> cached = read_file(path); cached.ok() && load(*cached).ok())
    return {};
  Status status = fetch_small_file(
      segment, path, [&] { return options_.store->get_object(segment.attribute_file().key()); },
      [&](std::string_view bytes) -> Status {
        RETURN_IF_ERROR(load(bytes));
        // Without the copy, as on a full disk, the next start downloads the file again.
        write_file_atomically(path, bytes).IgnoreError();
        return {};
      });
  if (absl::IsUnimplemented(status)) status.SetPayload(kUnknownVersionPayload, {});
  return attribute_to_object(status);
}

Status SegmentCache::fetch_small_file(const pb::Segment& segment, const Path& path,
                                      const std::function<Result<std::string>()>& read_object,
                                      const std::function<Status(std::string_view)>& load) const {
  const auto load_bytes = [&](const Result<std::string>& bytes) {
    return bytes.ok() ? load(*bytes) : bytes.status();
  };
  return fetch_file(
      segment, path, [&] { return load_bytes(read_object()); },
      [&](const store::RangeReader& read_range, std::uint64_t size_bytes) {
        // Even an unknown version may be damage on the peer's disk.
        const Status status = load_bytes(read_range(0, size_bytes));
        return status.ok() ? status : absl::AbortedError(status.message());
      });
}

Status SegmentCache::fetch_optional_file(
    const pb::Segment& segment, const Path& path, const std::string& key,
    const std::function<Status(std::string_view)>& load) const {
  const auto read_object = [&] {
    return options_.has_store_error()
               ? read_optional_object(options_.store, key, kFailingStoreTimeout)
               : read_optional_object(options_.store, key);
  };
  return fetch_small_file(segment, path, read_object, load);
}

bool SegmentCache::lacks_space_for(const pb::Segment& segment, std::uint64_t reserve_bytes) const {
  return needs_download(segment) && (!create_directories_durably(options_.cache_directory).ok() ||
                                     measure_free_bytes(options_.cache_directory) <
                                         segment.index_file().size_bytes() + reserve_bytes);
}

bool SegmentCache::needs_download(const pb::Segment& segment) const {
  std::error_code error;
  return segment.has_index_file() &&
         std::filesystem::file_size(get_path(segment), error) != segment.index_file().size_bytes();
}

Path SegmentCache::get_checkpoint_path(const pb::Segment& segment) const {
  return get_path(segment).replace_extension(".masks");
}

void SegmentCache::remove_checkpoint(const pb::Segment& segment) const {
  remove_path(get_checkpoint_path(segment));
}

Path SegmentCache::get_delta_directory(const pb::Segment& segment) const {
  return get_path(segment).replace_extension(".deltas");
}

Path SegmentCache::get_delta_path(const pb::Segment& segment, LogPosition after_position) const {
  return get_delta_directory(segment) / fmt::format("{}.delta", after_position);
}

Path SegmentCache::find_delta_path(const pb::Segment& segment, LogPosition position) const {
  std::optional<LogPosition> last_position;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(get_delta_directory(segment), error), end;
       !error && entry != end; entry.increment(error)) {
    LogPosition after_position = 0;
    if (absl::SimpleAtoi(entry->path().stem().native(), &after_position) &&
        after_position < position)
      last_position = std::max(last_position.value_or(0), after_position);
  }
  return last_position ? get_delta_path(segment, *last_position) : Path();
}

void SegmentCache::remove_index_file(const pb::Segment& segment) const {
  remove_path(get_path(segment));
}

void SegmentCache::remove_file(const pb::Segment& segment) const {
  remove_index_file(segment);
  remove_path(get_attribute_path(segment));
  remove_checkpoint(segment);
  remove_path(get_delta_directory(segment));
}

void SegmentCache::remove_unassigned_files(std::span<const SegmentAssignment> assignments) const {
  std::set<Path> assigned_paths;
  for (const SegmentAssignment& assignment : assignments) {
    assigned_paths.insert({get_path(assignment.segment), get_checkpoint_path(assignment.segment),
                           get_attribute_path(assignment.segment),
                           get_delta_directory(assignment.segment)});
  }
  // After a failed listing, the next call removes the files.
  for (const Path& path : list_directory(options_.cache_directory).value_or(std::vector<Path>())) {
    if (!assigned_paths.contains(path) && is_cache_entry(path)) remove_path(path);
  }
}

Status SegmentCache::remove_other_segments(const std::set<SegmentId>& segment_ids) const {
  const Result<std::vector<Path>> paths = list_directory(options_.cache_directory);
  if (absl::IsNotFound(paths.status())) return {};
  RETURN_IF_ERROR(paths.status());
  for (const Path& path : *paths) {
    if (!is_cache_entry(path) ||
        segment_ids.contains(std::strtoull(path.filename().c_str(), nullptr, 10))) {
      continue;
    }
    std::error_code error;
    std::filesystem::remove_all(path, error);
    if (error) return make_file_error(error.value(), "remove", path);
  }
  return sync_directory(options_.cache_directory);
}

Path SegmentCache::get_path(const pb::Segment& segment) const {
  // The checksum keeps a disk from another cluster, which reuses segment IDs, from matching.
  return options_.cache_directory /
         fmt::format("{}-{:016x}.index", segment.id(), segment.index_file().checksum());
}

Path SegmentCache::get_attribute_path(const pb::Segment& segment) const {
  return get_path(segment).replace_extension(".attributes");
}

Status SegmentCache::download_file(const SegmentAssignment& assignment) {
  const pb::Segment& segment = assignment.segment;
  const pb::ObjectReference& object = segment.index_file();
  const Path path = get_path(segment);
  remove_path(path);
  RETURN_IF_ERROR(create_directories_durably(options_.cache_directory));
  const std::uint64_t free_bytes = measure_free_bytes(options_.cache_directory);
  if (free_bytes < object.size_bytes()) {
    return make_error(StatusCode::kResourceExhausted,
                      "disk is full: directory={} free_bytes={} required_bytes={}",
                      options_.cache_directory.string(), free_bytes, object.size_bytes());
  }
  return fetch_index_file(segment, [&](const store::RangeReader& read_range) {
    return store::download_parts(object.key(), {object.size_bytes(), object.checksum()}, path,
                                 read_range, get_part_bytes());
  });
}

Status SegmentCache::fetch_index_file(
    const pb::Segment& segment, const std::function<Status(const store::RangeReader&)>& transfer) {
  const std::string& key = segment.index_file().key();
  const auto transfer_paced = [&](const store::RangeReader& source) {
    return transfer(std::bind_front(&DownloadPacer::read_range, &pacer_, source, key));
  };
  return fetch_file(
      segment, get_path(segment),
      [&] {
        return transfer_paced(
            std::bind_front(&store::ObjectStore::get_object_range, options_.store, key));
      },
      [&](const store::RangeReader& source, std::uint64_t) { return transfer_paced(source); });
}

// The store comes first while it works: a peer may be the last replica, with twice its usual load,
// and only a read from the store finds a damaged object. A store that fails may block for minutes.
Status SegmentCache::fetch_file(const pb::Segment& segment, const Path& path,
                                const std::function<Status()>& read_from_store,
                                const PeerFileClient::Consumer& read_from_peer) const {
  if (!options_.peers) return read_from_store();
  const auto read_from_peers = [&] {
    return options_.peers->read_file(
        segment.id(), path.lexically_relative(options_.cache_directory), read_from_peer);
  };
  if (options_.has_store_error()) {
    const std::optional<Status> status = read_from_peers();
    return status ? *status : read_from_store();
  }
  const Status status = read_from_store();
  return absl::IsUnavailable(status) ? read_from_peers().value_or(status) : status;
}

// Eight loads with four streams each then buffer at most 1/32 of the node's memory.
std::uint64_t SegmentCache::get_part_bytes() const {
  return std::clamp<std::uint64_t>(std::bit_floor(options_.memory_limit_bytes / 1024), 64 << 10,
                                   store::kPartBytes);
}

}  // namespace kestrel::search_node
