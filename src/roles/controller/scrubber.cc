#include "roles/controller/scrubber.h"

#include <xxhash.h>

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

}  // namespace kestrel::controller
