#include "tools/import/file/export_descriptor.h"

#include <map>

#include "cluster/config/embedding_model.h"
#include "io/http/json_reader.h"
#include "io/http/json_writer.h"
#include "roles/gateway/attribute_json.h"
#include "tools/import/file/file_source.h"
#include "tools/import/file/vector_file.h"
#include "tools/import/schema_import.h"

namespace kestrel::import_file {
namespace {

using http::JsonValue;
using http::kRequired;

constexpr std::uint64_t kFormatVersion = 1;

void read_descriptor(const JsonValue& body, ExportDescriptor& descriptor) {
  const auto read_into = [](std::uint64_t& number) {
    return [&](const JsonValue& value) { number = value.read_id(); };
  };
  const auto check_version = [](const JsonValue& value) {
    if (const std::uint64_t version = value.read_id(); version != kFormatVersion)
      value.report_error(fmt::format("is {}, expected {}", version, kFormatVersion));
  };
  const auto read_part = [&](const JsonValue& item) {
    ExportPart& part = descriptor.parts.emplace_back();
    item.read_object({
        {"name", kRequired, [&](auto& value) { part.name = value.read_string(); }},
        {"image_count", kRequired, read_into(part.image_count)},
    });
  };
  const auto read_attribute = [&](const JsonValue& item) {
    gateway::read_declaration(item, *descriptor.schema.add_attributes(), /*may_have_tags=*/true);
  };
  body.read_object({
      {"format_version", kRequired, check_version},
      {"cluster_id", kRequired, [&](auto& value) { descriptor.cluster_id = value.read_string(); }},
      {"log_position", kRequired, read_into(descriptor.log_position)},
      {"time", kRequired,
       [&](auto& value) { descriptor.time_ms = absl::ToUnixMillis(value.read_time()); }},
      {"shard_index", kRequired, read_into(descriptor.shard_index)},
      {"shard_count", kRequired, read_into(descriptor.shard_count)},
      {"visibility_bytes", kRequired, read_into(descriptor.rules_bytes)},
      {"delisted_bytes", kRequired, read_into(descriptor.delisted_bytes)},
      {"versions_bytes", http::kOptional, read_into(descriptor.versions_bytes)},
      {"merchant_attributes_bytes", http::kOptional,
       read_into(descriptor.merchant_attributes_bytes)},
      {"attributes", http::kOptional,
       [&](auto& value) { value.read_array(0, SIZE_MAX, read_attribute); }},
      {"embedding_model", http::kOptional,
       [&](auto& value) { descriptor.embedding_model = value.read_string(); }},
      {"parts", kRequired, [&](auto& value) { value.read_array(0, SIZE_MAX, read_part); }},
  });
}

Status add_state_file(const Path& path, std::uint64_t expected_bytes,
                      std::vector<std::string>& paths) {
  ASSIGN_OR_RETURN(const File file, File::open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const std::uint64_t size, file.get_size());
  if (size > 0) paths.push_back(path);
  if (size == expected_bytes) return {};
  return make_error(StatusCode::kInvalidArgument, "{} has {} bytes, but the export wrote {}",
                    path.string(), size, expected_bytes);
}

Status add_shard_files(const Path& directory, const ExportDescriptor& shard,
                       FileSourceOptions& options) {
  // The log's clock stays ahead after a forward step of the machines' clocks.
  options.parsing.max_time_ms = std::max(options.parsing.max_time_ms, shard.time_ms);
  if (shard.shard_index == 0) {
    RETURN_IF_ERROR(
        add_state_file(directory / kRulesFileName, shard.rules_bytes, options.rules_paths));
    RETURN_IF_ERROR(add_state_file(directory / kDelistedFileName, shard.delisted_bytes,
                                   options.delisted_paths));
    // Release 0.2.0 did not write this file.
    if (shard.versions_bytes > 0) {
      RETURN_IF_ERROR(add_state_file(directory / kVersionsFileName, shard.versions_bytes,
                                     options.version_paths));
    }
    if (shard.merchant_attributes_bytes > 0) {
      RETURN_IF_ERROR(add_state_file(directory / kMerchantAttributesFileName,
                                     shard.merchant_attributes_bytes,
                                     options.merchant_attribute_paths));
    }
    ASSIGN_OR_RETURN(options.schema, bulk_import::merge_schema(options.schema, shard.schema));
  }
  for (const ExportPart& part : shard.parts) {
    options.csv_paths.push_back(directory / (part.name + ".csv"));
    options.vector_paths.push_back(directory / (part.name + ".npy"));
    ASSIGN_OR_RETURN(const VectorFile vectors, VectorFile::open(options.vector_paths.back()));
    if (vectors.get_row_count() == part.image_count) continue;
    return make_error(StatusCode::kInvalidArgument, "{} has {} rows, but the export wrote {}",
                      options.vector_paths.back(), vectors.get_row_count(), part.image_count);
  }
  return {};
}

std::string describe_shard(const Path& directory, const ExportDescriptor& shard) {
  return fmt::format("shard {}/{} of cluster {} at log position {} in {}", shard.shard_index,
                     shard.shard_count, shard.cluster_id, shard.log_position, directory.string());
}

}  // namespace

Status write_export_descriptor(const Path& directory, const ExportDescriptor& descriptor) {
  http::JsonWriter writer;
  writer.begin_object().add_key("format_version").add_number(kFormatVersion);
  writer.add_key("cluster_id").add_string(descriptor.cluster_id);
  writer.add_key("log_position").add_id(descriptor.log_position);
  writer.add_key("time").add_time(descriptor.time_ms);
  writer.add_key("shard_index").add_number(descriptor.shard_index);
  writer.add_key("shard_count").add_number(descriptor.shard_count);
  writer.add_key("visibility_bytes").add_number(descriptor.rules_bytes);
  writer.add_key("delisted_bytes").add_number(descriptor.delisted_bytes);
  writer.add_key("versions_bytes").add_number(descriptor.versions_bytes);
  // Release 0.4.0 refuses these fields, so an export omits the unused ones.
  if (!descriptor.embedding_model.empty())
    writer.add_key("embedding_model").add_string(descriptor.embedding_model);
  if (!descriptor.schema.attributes().empty()) {
    writer.add_key("merchant_attributes_bytes").add_number(descriptor.merchant_attributes_bytes);
    writer.add_key("attributes").begin_array();
    for (const pb::Attribute& attribute : descriptor.schema.attributes()) {
      gateway::write_declaration_fields(attribute, writer.begin_object());
      writer.add_key("tags").begin_array();
      for (const std::string& tag : attribute.tags()) writer.add_string(tag);
      writer.end_array().end_object();
    }
    writer.end_array();
  }
  writer.add_key("parts").begin_array();
  for (const ExportPart& part : descriptor.parts) {
    writer.begin_object().add_key("name").add_string(part.name);
    writer.add_key("image_count").add_number(part.image_count).end_object();
  }
  return write_file_atomically(
      directory /
          fmt::format("export-{}-of-{}.json", descriptor.shard_index, descriptor.shard_count),
      writer.end_array().end_object().take_text() + '\n');
}

Result<std::vector<ExportDescriptor>> read_export_descriptors(const Path& directory) {
  std::vector<ExportDescriptor> descriptors;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with("export-") || !name.ends_with(".json")) continue;
    ASSIGN_OR_RETURN(const std::string text, read_file(entry));
    const Status status = http::JsonReader().read_document(
        text, [&](const JsonValue& body) { read_descriptor(body, descriptors.emplace_back()); });
    if (!status.ok())
      return make_error(status.code(), "{}: {}", entry.path().string(), get_message(status));
  }
  if (error) return make_file_error(error.value(), "list", directory);
  return descriptors;
}

Status add_export_files(const std::vector<std::string>& directories, FileSourceOptions& options,
                        std::string_view embedding_model) {
  std::multimap<std::uint64_t, std::pair<Path, ExportDescriptor>> shards;
  for (const std::string& directory : directories) {
    ASSIGN_OR_RETURN(const auto descriptors, read_export_descriptors(directory));
    if (descriptors.empty()) {
      return make_error(StatusCode::kInvalidArgument,
                        "{} holds no finished export: it has no export-I-of-N.json", directory);
    }
    for (const auto& shard : descriptors) shards.insert({shard.shard_index, {directory, shard}});
  }
  const auto& [first_directory, first] = shards.begin()->second;
  for (const auto& [shard_index, located] : shards) {
    const auto& [directory, shard] = located;
    if (shard.cluster_id != first.cluster_id || shard.log_position != first.log_position ||
        shard.shard_count != first.shard_count) {
      return make_error(StatusCode::kInvalidArgument, "{} and {} belong to different exports",
                        describe_shard(first_directory, first), describe_shard(directory, shard));
    }
    RETURN_IF_ERROR(
        config::check_embedding_model("export", shard.embedding_model, embedding_model));
    RETURN_IF_ERROR(add_shard_files(directory, shard, options));
  }
  for (std::uint64_t index = 0; index < first.shard_count; ++index) {
    if (shards.count(index) == 1) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "the directories hold {} finished copies of shard {}/{}, expected 1",
                      shards.count(index), index, first.shard_count);
  }
  return {};
}

}  // namespace kestrel::import_file
