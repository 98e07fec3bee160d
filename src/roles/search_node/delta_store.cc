#include "roles/search_node/delta_store.h"

#include <spdlog/spdlog.h>

namespace kestrel::search_node {
namespace {

// A dropped delta ends its chain, so that its readers replay the log from there.
constexpr std::size_t kQueueLimit = 1024;
constexpr std::size_t kMaxPendingUploadCount = 16'384;

Result<delta::HotDelta> decode_bytes(const Result<std::string>& bytes) {
  RETURN_IF_ERROR(bytes.status());
  return delta::decode_delta(*bytes);
}

}  // namespace

DeltaStore::DeltaStore(const NodeOptions& options, const SegmentCache& cache,
                       const SegmentTable& table)
    : options_(options),
      cache_(cache),
      table_(table),
      upload_pool_("delta-upload", 1, kMaxPendingUploadCount),
      save_pool_("delta-save", 1, kQueueLimit) {}

Status DeltaStore::restore_deltas(HotSegment& segment, const std::stop_token& stop_token) {
  const pb::Segment snapshot = segment.get_descriptor();
  if (!snapshot.has_index_file()) return {};
  delta::RecordEnd end{.position = snapshot.through_position()};
  const delta::ChainSource source{
      .read_delta = std::bind_front(&DeltaStore::read_delta, this, snapshot),
      .read_records = options_.read_records,
      .max_position = table_.get_state().applied_position};
  const Status status = delta::read_chain(snapshot, source, [&](const delta::HotDelta& delta) {
    if (stop_token.stop_requested()) return absl::CancelledError("the load was cancelled");
    // The replay of the log then stops indexing and reports it.
    if (table_.is_memory_full()) return absl::OutOfRangeError("node.memory_mb is reached");
    end = delta.through;
    return segment.restore_delta(delta);
  });
  if (!absl::IsOutOfRange(status)) RETURN_IF_ERROR(status);
  if (end.position > snapshot.through_position())
    spdlog::info("restored deltas: segment_id={} position={}", snapshot.id(), end.position);
  const auto submit_delta = [this, snapshot](delta::HotDelta delta) {
    save_pool_.try_submit([this, snapshot, delta = std::move(delta)] {
      const Status result = save_delta(snapshot, delta);
      if (result.ok()) return;
      spdlog::warn("cannot save a delta: segment_id={}: {}", snapshot.id(), get_message(result));
    });
  };
  segment.set_recorder(std::make_unique<DeltaRecorder>(snapshot.index_file().checksum(), end,
                                                       options_.delta_interval, submit_delta));
  return {};
}

void DeltaStore::remove_deltas(const pb::Segment& snapshot) {
  save_pool_.try_submit([directory = cache_.get_delta_directory(snapshot)] {
    std::error_code error;  // The next start removes what remains.
    std::filesystem::remove_all(directory, error);
  });
}

Result<delta::HotDelta> DeltaStore::read_delta(const pb::Segment& snapshot,
                                               LogPosition after_position) const {
  const Path path = cache_.get_delta_path(snapshot, after_position);
  if (Result<delta::HotDelta> delta = decode_bytes(read_file(path)); delta.ok()) return delta;
  // The store is not asked for a delta that cannot exist, so its outage does not delay a restart.
  if (table_.get_state().applied_position - after_position <= options_.delta_interval) {
    return absl::NotFoundError("the log is short");
  }
  Result<delta::HotDelta> delta;
  RETURN_IF_ERROR(cache_.fetch_optional_file(
      snapshot, path, delta::make_delta_key(snapshot, after_position), [&](std::string_view bytes) {
        delta = delta::decode_delta(bytes);
        if (delta.ok()) write_file(path, bytes).IgnoreError();
        return delta.status();
      }));
  return delta;
}

Status DeltaStore::write_file(const Path& path, std::string_view bytes) const {
  RETURN_IF_ERROR(create_directories_durably(path.parent_path()));
  return write_file_atomically(path, bytes);
}

Status DeltaStore::save_delta(const pb::Segment& snapshot, const delta::HotDelta& delta) {
  const std::string bytes = delta::encode_delta(delta);
  const Upload upload{cache_.get_delta_path(snapshot, delta.after.position),
                      delta::make_delta_key(snapshot, delta.after.position)};
  if (Status status = write_file(upload.path, bytes); !status.ok()) {
    // A full disk must not end the chain.
    options_.store->put_object(upload.key, bytes).IgnoreError();
    return status;
  }
  upload_pool_.try_submit([this, upload] {
    const Status status = upload_files(upload);
    if (!status.ok()) spdlog::warn("cannot upload a delta: {}", get_message(status));
  });
  return {};
}

Status DeltaStore::upload_files(Upload newest) {
  if (pending_uploads_.size() < kMaxPendingUploadCount)
    pending_uploads_.push_back(std::move(newest));
  for (; !pending_uploads_.empty(); pending_uploads_.pop_front()) {
    const Result<std::string> bytes = read_file(pending_uploads_.front().path);
    if (!bytes.ok()) continue;  // The segment was released.
    RETURN_IF_ERROR(options_.store->put_object(pending_uploads_.front().key, *bytes));
  }
  return {};
}

}  // namespace kestrel::search_node
