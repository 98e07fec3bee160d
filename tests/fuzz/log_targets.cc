// The log's files, commands and manifests. Targets add valid checksums to reach the parsers.
#include <absl/strings/str_split.h>

#include "base/bytes.h"
#include "cluster/archive/archive.h"
#include "cluster/manifest/layout.h"
#include "fuzz/targets.h"
#include "roles/gateway/query/topology.h"
#include "roles/log/replica/segment_store.h"
#include "roles/log/replica/snapshot_store.h"
#include "roles/log/state/log_state_machine.h"
#include "support/temporary_directory.h"

namespace kestrel::fuzz {
namespace {

// Separates the commands or the snapshot blocks of one input.
constexpr const char* kSeparator = "|next|";

std::vector<std::string> split_input(std::string_view input) {
  return absl::StrSplit(std::string(input), kSeparator);
}

std::string make_entry_command(raft::Index index) {
  return fmt::format("{:0{}}", index, index * 37);
}

bool decode_log_segment(std::string_view script) {
  constexpr raft::Index kEntryCount = 30;
  std::string bytes;
  for (raft::Index index = 1; index <= kEntryCount; ++index) {
    raft::wire::Entry entry;
    entry.set_index(index);
    entry.set_term(1 + index / 10);
    if (index % 10 == 0) entry.set_previous_term(entry.term() - 1);
    entry.set_command(make_entry_command(index));
    replica::append_frame({"KLOG"}, {index, entry.SerializeAsString()}, bytes);
  }
  const TemporaryDirectory directory;
  write_input_file(replica::IndexedFiles{directory.get_path(), ".log"}.get_path(1),
                   damage_bytes(bytes, script));
  replica::SegmentStore store({directory.get_path(), ".log"}, 0, 1 << 20);
  raft::wire::LogSummary summary;
  KESTREL_CHECK(store.scan_entries(summary).ok(), "damage must be a gap or a torn tail");
  for (raft::Index index = 1; index <= kEntryCount; ++index) {
    const Result<raft::Entries> entries = store.read_entries(index, index, 0);
    KESTREL_CHECK(entries.ok() ? entries->front()->command() == make_entry_command(index)
                               : index > summary.last_index(),
                  "wrong entry: index={}", index);
  }
  return summary.last_index() == kEntryCount;
}

std::string serialize_state(log::LogStateMachine& state_machine) {
  std::string bytes;
  const Status status = state_machine.capture_snapshot()([&](std::string_view block) {
    bytes.append(bytes.empty() ? "" : kSeparator).append(block);
    return Status();
  });
  KESTREL_CHECK(status.ok(), "{}", status.ToString());
  return bytes;
}

void apply_commands(std::string_view input, log::LogStateMachine& state_machine) {
  replica::EntryIndex index = 0;
  for (std::string& bytes : split_input(input)) {
    // A restore that contradicts itself aborts on purpose, and only an operator can start one.
    pb::LogCommand command;
    if (command.ParseFromString(bytes) && command.has_restored_records()) continue;
    ++index;
    state_machine.apply_entry({index, static_cast<TimeMs>(index), std::move(bytes)});
  }
}

// Every replica applies a committed command again at each start, so none may crash it, and every
// follower must accept the resulting records.
bool decode_log_commands(std::string_view input) {
  log::LogState follower;
  log::LogStateMachine state_machine([&](std::span<pb::Record> records, LogPosition) {
    for (const pb::Record& record : records) {
      KESTREL_CHECK(follower.apply_record(record).ok(), "position={}", record.first_position());
    }
  });
  apply_commands(input, state_machine);
  return query::Topology::create(follower.manifest).ok() && follower.uploaded_image_count > 0;
}

bool decode_log_snapshot(std::string_view input) {
  const TemporaryDirectory directory;
  const replica::SnapshotStore store(directory.get_path(), 0);
  write_input_file(store.get_download_path(), input);
  store.verify_file(store.get_download_path()).IgnoreError();

  std::string bytes;
  std::uint64_t sequence = 0;
  replica::append_frame({"KSNP"}, {sequence, ""}, bytes);
  for (const auto& block : split_input(input)) {
    replica::append_frame({"KSNP"}, {++sequence, block}, bytes);
  }
  replica::append_frame({"KSNP"}, {UINT64_MAX, ""}, bytes);
  write_input_file(replica::IndexedFiles{directory.get_path(), ".snapshot"}.get_path(1), bytes);
  return log::LogStateMachine().restore_snapshot(1, store.open_snapshot(1).value()).ok();
}

// The input is a chunk of positions (0, 2] without its final checksum.
bool decode_archive_chunk(std::string_view input) {
  const TemporaryDirectory directory;
  const archive::ChunkRange range{.last_position = 2};
  const Path path = directory.get_path() / range.get_key();
  std::filesystem::create_directories(path.parent_path());
  write_input_file(path, std::string(input).append(view_object_bytes(compute_checksum(input))));
  archive::Archive archive(store::open_object_store({.url = directory.get_path()}).value());
  return archive.read_chunk(range).ok();
}

std::string make_chunk_seed() {
  pb::RecordList chunk;
  for (const LogPosition position : {1, 2}) {
    pb::Record& record = *chunk.add_records();
    record.set_first_position(position);
    record.set_last_position(position);
    record.mutable_write()->mutable_delete_images()->add_ids(7);
  }
  const TemporaryDirectory directory;
  archive::Archive archive(store::open_object_store({.url = directory.get_path()}).value());
  const std::string bytes =
      read_file(directory.get_path() / archive.write_chunk(chunk)->key()).value();
  return bytes.substr(0, bytes.size() - sizeof(std::uint64_t));
}

std::string make_commands_seed() {
  std::vector<pb::Write> writes(4);
  pb::Manifest& manifest = *writes[0].mutable_update_manifest()->mutable_manifest();
  manifest = manifest::make_initial_manifest();
  manifest.set_upload_limit(100);
  pb::VisibilityChange& change = *writes[1].mutable_change_visibility()->add_changes();
  change.set_merchant_id(3);
  change.set_mode(pb::MERCHANT_MODE_APPROVED_ONLY);
  change.add_approve_buyers(4);
  change.add_exclude_regions("DE");
  writes[2].mutable_delist_products()->add_ids(2);
  pb::ImageUpload& upload = *writes[3].mutable_upload_images();
  upload.add_image_ids(1);
  upload.add_product_ids(2);
  upload.add_merchant_ids(3);
  upload.set_vectors(std::string(sizeof(HalfVector), '0'));

  std::string seed;
  for (const pb::Write& write : writes) {
    pb::LogCommand command;
    *command.mutable_write() = write;
    pb::AppendIdentity& identity = *command.mutable_identity();
    identity.set_request_id(fmt::format("{:016}", seed.size()));
    identity.set_key_hash(identity.request_id());
    identity.set_deadline_ms(100);
    identity.set_deadline_entry_index(100);
    seed += command.SerializeAsString() + kSeparator;
  }
  return seed;
}

}  // namespace

void add_log_targets(Targets& targets) {
  log::LogStateMachine state_machine;
  apply_commands(make_commands_seed(), state_machine);
  targets["log_segment"] = {decode_log_segment, {"no edit"}};
  targets["log_commands"] = {decode_log_commands, {make_commands_seed()}};
  targets["log_snapshot"] = {decode_log_snapshot, {serialize_state(state_machine)}};
  targets["archive_chunk"] = {decode_archive_chunk, {make_chunk_seed()}};
}

}  // namespace kestrel::fuzz
