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
  if (segment.has_index_file())
    RETURN_IF_ERROR(scrub_object(store, segment.index_file(), throttle));
  std::uint64_t row_count = 0;
  RETURN_IF_ERROR(
      row_file::read_row_sets(store, segment.row_sets(), [&](std::span<const ImageRow> rows) {
        row_count += rows.size();
        throttle(rows.size_bytes());
        return Status();
      }));
  // The only check against the manifest for row sets without file_checksums.
  if (row_count >= segment.row_count()) return {};
  return make_error(StatusCode::kDataLoss, "the row files have row_count={}, expected at least {}",
                    row_count, segment.row_count());
}

Result<std::set<SegmentId>> list_incomplete_segments(store::ObjectStore& store,
                                                     const pb::Manifest& manifest) {
  ASSIGN_OR_RETURN(const auto objects, store.list_objects(manifest::kBuildKeyPrefix));
  std::set<SegmentId> segment_ids;
  for (const pb::Partition* partition : manifest::list_partitions(manifest)) {
    for (const pb::Segment& segment : partition->segments()) {
      const auto check_key = [&](const std::string& key) {
        if (!std::ranges::binary_search(objects, key, {}, &store::ObjectInfo::key)) {
          segment_ids.insert(segment.id());
        }
      };
      if (segment.has_index_file()) check_key(segment.index_file().key());
      for (const pb::RowSet& row_set : segment.row_sets()) {
        for (std::uint64_t index = 0; index < row_set.file_count(); ++index) {
          check_key(manifest::make_row_file_key(row_set.key_prefix(), index));
        }
      }
    }
  }
  return segment_ids;
}

}  // namespace kestrel::controller
