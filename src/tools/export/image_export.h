// Writes the undeleted images at one log position, from the segments' row files and the log.
#pragma once

#include "cluster/proto/export.pb.h"
#include "tools/import/file/export_descriptor.h"
#include "tools/import/uploaded_rows.h"

namespace kestrel::catalog_export {

struct ExportOptions {
  Path output_directory;
  std::uint64_t shard_index = 0;
  std::uint64_t shard_count = 1;
  std::size_t thread_count = 1;
  // Bounds memory at about 1.7 GB. If the row files lag the log by more positions, the export makes
  // several passes over them, each for a share of the IDs.
  std::uint64_t max_masks_per_pass = 56'000'000;
  // Names the export that a shard joins or starts. Empty: the order of the shards decides.
  std::string export_name;
  // Without a name, joins the export in progress even if the shard has started in another
  // directory.
  bool should_resume = false;
};

// The start of the name of each of the shard's pairs of files.
std::string make_part_prefix(std::uint64_t shard_index);

// Writes the shard's files under their temporary names, and returns them. Every shard must have the
// same plan.
Result<std::vector<import_file::ExportPart>> export_images(
    const pb::ExportPlan& plan, store::ObjectStore& store,
    const bulk_import::RecordReader& read_records, const ExportOptions& options);

}  // namespace kestrel::catalog_export
