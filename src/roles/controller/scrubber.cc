#include "roles/controller/scrubber.h"

#include <xxhash.h>

#include "cluster/manifest/layout.h"
#include "cluster/manifest/retention.h"
#include "cluster/row_file/row_set.h"

namespace kestrel::controller {
namespace {

constexpr std::uint64_t kReadBytes = 8 << 20;

Status scrub_object(store::ObjectStore& store, const pb::ObjectReference& object,
                    const std::function<void(std::uint64_t)>& throttle) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  XXH3_64bits_reset(state.get());
  for (std::uint64_t offset = 0; offset < object.size_bytes(); offset += kReadBytes) {
    const std::uint64_t size = std::min(kReadBytes, object.size_bytes() - offset);
    const Result<std::string> bytes = store.get_object_range(object.key(), offset, size);
    if (absl::IsNotFound(bytes.status())) return absl::DataLossError(bytes.status().message());
    RETURN_IF_ERROR(bytes.status());
    XXH3_64bits_update(state.get(), bytes->data(), bytes->size());
    throttle(size);
  }
  const std::uint64_t checksum = XXH3_64bits_digest(state.get());
  if (checksum == object.checksum()) return {};
  return make_error(StatusCode::kDataLoss, "checksum mismatch: key={} expected={:#x} actual={:#x}",
                    object.key(), object.checksum(), checksum);
}

}  // namespace

Status scrub_segment(store::ObjectStore& store, const pb::Segment& segment,
                     const std::function<void(std::uint64_t)>& throttle) {
  for (const pb::ObjectReference* file : manifest::list_served_files(segment))
    RETURN_IF_ERROR(scrub_object(store, *file, throttle));
  std::uint64_t row_count = 0;
  RETURN_IF_ERROR(row_file::read_row_sets(
      store, segment.row_sets(), [&](std::span<const ImageRow> rows, const AttributeTable&) {
        row_count += rows.size();
        throttle(rows.size_bytes());
        return Status();
      }));
  // The only check against the manifest for row sets without file_checksums.
  if (row_count >= segment.row_count()) return {};
  return make_error(StatusCode::kDataLoss, "the row files have row_count={}, expected at least {}",
                    row_count, segment.row_count());
}

Result<std::set<SegmentId>> IncompleteSegmentFinder::list_incomplete_segments(
    const pb::Manifest& manifest) {
  ASSIGN_OR_RETURN(const auto objects, store_.list_objects(manifest::kBuildKeyPrefix));
  const auto find_object = [&](const std::string& key) -> const store::ObjectInfo* {
    const auto object = std::ranges::lower_bound(objects, key, {}, &store::ObjectInfo::key);
    return object != objects.end() && object->key == key ? &*object : nullptr;
  };
  std::erase_if(verified_sizes_, [&](const auto& entry) {
    const store::ObjectInfo* object = find_object(entry.first);
    return object == nullptr || object->size_bytes != entry.second;
  });
  std::set<SegmentId> segment_ids;
  for (const pb::Partition* partition : manifest::list_partitions(manifest)) {
    for (const pb::Segment& segment : partition->segments()) {
      for (const pb::ObjectReference* file : manifest::list_served_files(segment)) {
        const store::ObjectInfo* object = find_object(file->key());
        if (object == nullptr || object->size_bytes < file->size_bytes())
          segment_ids.insert(segment.id());
      }
      for (const pb::RowSet& row_set : segment.row_sets()) {
        for (std::uint64_t index = 0; index < row_set.file_count(); ++index) {
          const store::ObjectInfo* object =
              find_object(manifest::make_row_file_key(row_set.key_prefix(), index));
          if (object == nullptr || is_truncated(*object, row_set)) segment_ids.insert(segment.id());
        }
      }
    }
  }
  return segment_ids;
}

bool IncompleteSegmentFinder::is_truncated(const store::ObjectInfo& object,
                                           const pb::RowSet& row_set) {
  if (verified_sizes_.contains(object.key)) return false;
  bool is_directory_truncated = false;
  const auto read_range = [&](std::uint64_t offset, std::uint64_t size) -> Result<std::string> {
    is_directory_truncated = offset + size > object.size_bytes;
    if (is_directory_truncated) return absl::DataLossError("the directory is truncated");
    return store_.get_object_range(object.key, offset, size);
  };
  const auto sections = row_file::read_directory(read_range, object.key);
  // Other errors are left to scrub_segment, and the next pass reads the directory again.
  if (!sections.ok()) return is_directory_truncated;
  const auto is_incomplete = [&](const row_file::Section& section) {
    return section.offset + section.row_count * sizeof(ImageRow) > object.size_bytes;
  };
  if (std::ranges::none_of(*sections, is_incomplete))
    verified_sizes_[object.key] = object.size_bytes;
  const auto section = std::ranges::find(*sections, row_set.section_id(), &row_file::Section::id);
  return section != sections->end() && is_incomplete(*section);
}

}  // namespace kestrel::controller
