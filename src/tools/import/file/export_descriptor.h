// The file that completes one shard of an export. See docs/formats/export.md.
#pragma once

#include <vector>

#include "base/file.h"
#include "base/types.h"
#include "cluster/proto/attributes.pb.h"

namespace kestrel::import_file {

struct FileSourceOptions;

inline constexpr const char* kRulesFileName = "visibility.jsonl";
inline constexpr const char* kDelistedFileName = "delisted.jsonl";
inline constexpr const char* kVersionsFileName = "versions.jsonl";
inline constexpr const char* kMerchantAttributesFileName = "merchant_attributes.jsonl";

// The files NAME.npy and NAME.csv.
struct ExportPart {
  std::string name;
  std::uint64_t image_count = 0;
};

struct ExportDescriptor {
  std::string cluster_id;
  LogPosition log_position = 0;
  TimeMs time_ms = 0;
  std::uint64_t shard_index = 0;
  std::uint64_t shard_count = 1;
  // Only shard 0 has these four files, and the last only if it is not empty.
  std::uint64_t rules_bytes = 0;
  std::uint64_t delisted_bytes = 0;
  std::uint64_t versions_bytes = 0;
  std::uint64_t merchant_attributes_bytes = 0;
  pb::AttributeSchema schema = {};
  std::string embedding_model = {};
  std::vector<ExportPart> parts = {};
};

Status write_export_descriptor(const Path& directory, const ExportDescriptor& descriptor);
Result<std::vector<ExportDescriptor>> read_export_descriptors(const Path& directory);

// Adds the export's files and schema to `options`. Returns an error unless the directories together
// hold every shard of one export, with each file at its full size, and it passes
// config::check_embedding_model.
Status add_export_files(const std::vector<std::string>& directories, FileSourceOptions& options,
                        std::string_view embedding_model = {});

}  // namespace kestrel::import_file
