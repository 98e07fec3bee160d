#include "tools/export/exporter.h"

#include "tools/export/part_writer.h"
#include "tools/export/shard_lock.h"
#include "tools/export/shared_export.h"
#include "tools/export/state_export.h"

namespace kestrel::catalog_export {
namespace {

using import_file::ExportDescriptor;

// Accepts only the other shards of the same export. `position` is absent until it is chosen.
Status check_finished_shards(const ExportOptions& options, std::optional<LogPosition> position) {
  ASSIGN_OR_RETURN(const auto finished,
                   import_file::read_export_descriptors(options.output_directory));
  for (const ExportDescriptor& other : finished) {
    if (other.shard_count == options.shard_count && other.shard_index != options.shard_index &&
        other.log_position == position.value_or(other.log_position)) {
      continue;
    }
    return make_error(
        StatusCode::kAlreadyExists,
        "{} already holds shard {}/{} of an export at log position {}; use a new directory",
        options.output_directory.string(), other.shard_index, other.shard_count,
        other.log_position);
  }
  return {};
}

Status publish_files(const Path& directory, std::span<const Path> state_paths,
                     ExportDescriptor& descriptor) {
  if (descriptor.shard_index == 0) {
    descriptor.rules_bytes = std::filesystem::file_size(state_paths[0]);
    descriptor.delisted_bytes = std::filesystem::file_size(state_paths[1]);
    descriptor.versions_bytes = std::filesystem::file_size(state_paths[2]);
    descriptor.merchant_attributes_bytes = std::filesystem::file_size(state_paths[3]);
    if (descriptor.merchant_attributes_bytes == 0) {
      std::filesystem::remove(state_paths[3]);
    } else {
      std::filesystem::rename(state_paths[3], directory / import_file::kMerchantAttributesFileName);
    }
    std::filesystem::rename(state_paths[0], directory / import_file::kRulesFileName);
    std::filesystem::rename(state_paths[1], directory / import_file::kDelistedFileName);
    std::filesystem::rename(state_paths[2], directory / import_file::kVersionsFileName);
  }
  // An import of *.npy with *.csv rejects a subset, because that lacks .csv files.
  for (const char* extension : {".npy", ".csv"}) {
    for (const import_file::ExportPart& part : descriptor.parts) {
      const Path path = directory / (part.name + extension);
      std::filesystem::rename(make_temporary_path(path), path);
    }
    RETURN_IF_ERROR(sync_directory(directory));
  }
  return {};
}

Result<ExportDescriptor> export_shard(const config::ClusterContext& cluster,
                                      const ExportOptions& options, log_client::LogClient& client,
                                      SharedExport& shared, ShardLock& lock) {
  const Path& directory = options.output_directory;
  const auto make_state_path = [&](const char* name) {
    return make_temporary_path(directory / (make_part_prefix(options.shard_index) + name));
  };
  const std::array state_paths = {make_state_path(import_file::kRulesFileName),
                                  make_state_path(import_file::kDelistedFileName),
                                  make_state_path(import_file::kVersionsFileName),
                                  make_state_path(import_file::kMerchantAttributesFileName)};
  const auto create_plan = [&](backup::ManifestPin& pin) {
    return export_state(client, pin,
                        {state_paths[0], state_paths[1], state_paths[2], state_paths[3]});
  };
  ASSIGN_OR_RETURN(const pb::ExportPlan plan, shared.open_plan(create_plan, state_paths));
  if (options.shard_index > 0) RETURN_IF_ERROR(lock.remove_unfinished_files());
  RETURN_IF_ERROR(check_finished_shards(options, plan.position()));

  // The log reads trimmed records from the store, and returns none during an outage.
  const auto read_records = [&](log_client::RecordRange range, const auto& visit) {
    range.idle_timeout = store::kLongRetryTimeout;
    return client.read_records(range, visit);
  };
  ExportDescriptor descriptor{.cluster_id = cluster.cluster.cluster_id,
                              .log_position = plan.position(),
                              .time_ms = plan.time_ms(),
                              .shard_index = options.shard_index,
                              .shard_count = options.shard_count,
                              .schema = plan.schema(),
                              .embedding_model = cluster.cluster.settings.embedding_model};
  ASSIGN_OR_RETURN(descriptor.parts, export_images(plan, *cluster.store, read_records, options));
  RETURN_IF_ERROR(shared.check_current());
  RETURN_IF_ERROR(backup::check_records_not_redacted(client, plan.position()));
  RETURN_IF_ERROR(check_finished_shards(options, plan.position()));
  RETURN_IF_ERROR(lock.begin_publishing());
  RETURN_IF_ERROR(publish_files(directory, state_paths, descriptor));
  RETURN_IF_ERROR(lock.check_held());
  RETURN_IF_ERROR(import_file::write_export_descriptor(directory, descriptor));
  return descriptor;
}

}  // namespace

Result<ExportDescriptor> export_catalog(const config::ClusterContext& cluster,
                                        const ExportOptions& options) {
  RETURN_IF_ERROR(create_directories_durably(options.output_directory));
  ASSIGN_OR_RETURN(ShardLock lock,
                   ShardLock::acquire(options.output_directory, options.shard_index));
  Status status = check_finished_shards(options, std::nullopt);
  if (status.ok()) status = lock.remove_unfinished_files();
  if (!status.ok()) {
    lock.release_lock().IgnoreError();
    return status;
  }
  log_client::LogClient client(cluster);
  SharedExport shared(client, *cluster.store, options, lock.get_output_id());
  Result<ExportDescriptor> descriptor = export_shard(cluster, options, client, shared, lock);
  if (!descriptor.ok()) {
    shared.fail_shard(descriptor.status()).IgnoreError();
    return descriptor;
  }
  RETURN_IF_ERROR(lock.release_lock());
  RETURN_IF_ERROR(shared.finish_shard());
  return descriptor;
}

}  // namespace kestrel::catalog_export
