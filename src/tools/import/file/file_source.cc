#include "tools/import/file/file_source.h"

#include "base/bytes.h"
#include "tools/import/file/csv_file.h"
#include "tools/import/file/input_path.h"
#include "tools/import/file/json_lines_file.h"
#include "tools/import/file/path_fields.h"
#include "tools/import/file/state_files.h"

namespace kestrel::import_file {
namespace {

using bulk_import::BlockReader;
using bulk_import::RowBlock;

constexpr std::uint64_t kSignatureBytes = 4096;

Status add_file_context(const Status& status, const std::string& name) {
  return status.ok() ? status : make_error(status.code(), "{}: {}", name, get_message(status));
}

Result<std::vector<InputPath>> open_input_paths(const std::vector<std::string>& names) {
  std::vector<InputPath> inputs;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(inputs.emplace_back(), open_input_path(name));
  }
  return inputs;
}

// Prefixes errors with the file's name.
class NamedReader final : public BlockReader {
 public:
  NamedReader(std::unique_ptr<BlockReader> reader, std::string name)
      : reader_(std::move(reader)), name_(std::move(name)) {}

  Result<RowBlock> read_block(std::size_t max_row_count) override {
    Result<RowBlock> block = reader_->read_block(max_row_count);
    RETURN_IF_ERROR(add_file_context(block.status(), name_));
    block->parse_rows = [this, parse = std::move(block->parse_rows)](std::span<ImageRow> rows,
                                                                     AttributeTable& attributes) {
      return add_file_context(parse(rows, attributes), name_);
    };
    return block;
  }

 private:
  const std::unique_ptr<BlockReader> reader_;
  const std::string name_;
};

class FileSource final : public bulk_import::RowSource {
 public:
  explicit FileSource(FileSourceOptions options) : options_(std::move(options)) {}

  Status add_files() {
    const ParseOptions& parsing = options_.parsing;
    signature_ =
        compute_checksum(fmt::format("{} {}", parsing.time_zone ? parsing.time_zone->name() : "",
                                     parsing.allows_ambiguous_times));
    for (const Field field : {kImageId, kProductId, kMerchantId}) {
      if (!parsing.has_name(kFieldNames[field])) continue;
      return make_error(StatusCode::kInvalidArgument, "--ignore-field: every row needs its {}",
                        kFieldNames[field]);
    }
    for (const Field field : {kUploadedAt, kCategoryId}) {
      ignored_fields_[field] = parsing.has_name(kFieldNames[field]);
      if (ignored_fields_[field]) signature_ = compute_checksum(kFieldNames[field], signature_);
    }
    for (const Field field : schema_.get_fields())
      ignored_fields_[field] = parsing.has_name(schema_.get_field_name(field));
    ASSIGN_OR_RETURN(state_files_.delistings, open_input_paths(options_.delisted_paths));
    ASSIGN_OR_RETURN(state_files_.rules, open_input_paths(options_.rules_paths));
    ASSIGN_OR_RETURN(state_files_.versions, open_input_paths(options_.version_paths));
    ASSIGN_OR_RETURN(state_files_.merchant_attributes,
                     open_input_paths(options_.merchant_attribute_paths));
    ASSIGN_OR_RETURN(state_, read_catalog_state(state_files_, options_, unknown_fields_));
    signature_ = compute_checksum(state_.fingerprint, signature_);
    for (std::size_t index = 0; index < options_.csv_paths.size(); ++index) {
      sizes_.push_back(0);
      ASSIGN_OR_RETURN(text_files_.emplace_back(), add_file(options_.csv_paths[index]));
      ASSIGN_OR_RETURN(vector_files_.emplace_back(), add_file(options_.vector_paths[index]));
    }
    for (const std::string& name : options_.json_lines_paths) {
      sizes_.push_back(0);
      ASSIGN_OR_RETURN(text_files_.emplace_back(), add_file(name));
    }
    return read_paths();
  }

  std::vector<std::uint64_t> get_file_sizes() const override { return sizes_; }
  std::uint64_t get_signature() const override { return signature_; }

  Result<std::unique_ptr<BlockReader>> open_file(std::size_t file_index,
                                                 TimeMs /*start_time_ms*/) const override {
    const InputPath& text = text_files_[file_index];
    const FileContext context{text.name,        path_values_[file_index],
                              options_.parsing, unknown_fields_,
                              schema_,          ignored_fields_};
    Result<std::unique_ptr<BlockReader>> reader;
    if (file_index < vector_files_.size()) {
      ASSIGN_OR_RETURN(VectorFile vectors, VectorFile::open(vector_files_[file_index].path));
      reader = open_csv_file(text.path, std::move(vectors), context);
    } else {
      reader = open_json_lines_file(text.path, context);
    }
    RETURN_IF_ERROR(add_file_context(reader.status(), text.name));
    return std::make_unique<NamedReader>(*std::move(reader), text.name);
  }

  std::string describe_row(bulk_import::RowLocation location) const override {
    const std::size_t file_index = location / bulk_import::kMaxRowsPerFile;
    const auto line_number = find_line_number(file_index, location % bulk_import::kMaxRowsPerFile);
    return line_number.ok() ? fmt::format("{}: row {}", text_files_[file_index].name, *line_number)
                            : get_message(line_number.status());
  }

  const bulk_import::CatalogState& get_catalog_state() const override { return state_; }
  bool allows_missing_times() const override { return options_.parsing.allows_missing_times; }
  std::vector<std::string> list_ignored_fields() const override {
    return unknown_fields_.list_ignored_names();
  }
  Status check_unknown_fields() const override { return unknown_fields_.check_all_ignored(); }
  pb::AttributeSchema list_new_tags() const override { return schema_.list_new_tags(); }
  Status set_final_schema(const attributes::SharedSchema& schema) const override {
    schema_.set_final_schema(schema);
    return {};
  }
  std::uint64_t get_metadata_checksum() const override { return metadata_checksum_; }

  Status check_files_unmodified() const override {
    for (const auto* files :
         {&text_files_, &vector_files_, &state_files_.delistings, &state_files_.rules,
          &state_files_.versions, &state_files_.merchant_attributes}) {
      for (const InputPath& input : *files) RETURN_IF_ERROR(check_file_unmodified(input));
    }
    return {};
  }

 private:
  Status read_paths() {
    const auto read_path = [&](const InputPath& input, PathValues& values) {
      return read_path_fields(input.name, options_.parsing, schema_, values, unknown_fields_);
    };
    for (std::size_t index = 0; index < text_files_.size(); ++index) {
      PathValues& values = path_values_.emplace_back();
      RETURN_IF_ERROR(read_path(text_files_[index], values));
      if (index < vector_files_.size()) RETURN_IF_ERROR(read_path(vector_files_[index], values));
      for (std::size_t field = 0; field < values.size(); ++field) {
        if (!values[field]) continue;
        signature_ =
            compute_checksum(fmt::format("{} {} {}", index, field, *values[field]), signature_);
      }
    }
    // Otherwise one error lists them together with the fields of the rows.
    return text_files_.empty() ? check_unknown_fields() : Status();
  }

  // Adds the file to the signature and to the last size.
  Result<InputPath> add_file(const std::string& name) {
    ASSIGN_OR_RETURN(InputPath input, open_input_path(name));
    metadata_checksum_ =
        compute_checksum(view_object_bytes(input.metadata_checksum), metadata_checksum_);
    ASSIGN_OR_RETURN(const File file, File::open(input.path, O_RDONLY));
    ASSIGN_OR_RETURN(const std::uint64_t size, file.get_size());
    sizes_.back() += size;
    std::string bytes(std::min(size, kSignatureBytes), '\0');
    for (const std::uint64_t offset : {std::uint64_t{0}, size - bytes.size()}) {
      RETURN_IF_ERROR(file.read_at(offset, bytes.data(), bytes.size()));
      signature_ = compute_checksum(bytes, signature_ + size);
    }
    return input;
  }

  Result<std::uint64_t> find_line_number(std::size_t file_index, std::uint64_t row_index) const {
    constexpr std::uint64_t kRowsPerBlock = 4096;
    ASSIGN_OR_RETURN(const auto reader, open_file(file_index, 0));
    for (std::uint64_t remaining_count = row_index + 1;;) {
      ASSIGN_OR_RETURN(const RowBlock block,
                       reader->read_block(std::min(remaining_count, kRowsPerBlock)));
      remaining_count -= block.row_count;
      if (remaining_count == 0 || block.row_count == 0) return block.last_line_number;
    }
  }

  const FileSourceOptions options_;
  std::vector<InputPath> text_files_;  // The CSV files come first.
  std::vector<InputPath> vector_files_;
  std::vector<PathValues> path_values_;  // By text file.
  std::bitset<kMaxFieldCount> ignored_fields_;
  StateFiles state_files_;
  std::vector<std::uint64_t> sizes_;
  bulk_import::CatalogState state_;
  std::uint64_t signature_ = 0;
  std::uint64_t metadata_checksum_ = 0;
  mutable UnknownFields unknown_fields_{options_.parsing};
  mutable ImportSchema schema_{options_.schema};
};

}  // namespace

Result<std::unique_ptr<bulk_import::RowSource>> open_file_source(FileSourceOptions options) {
  if (options.csv_paths.size() != options.vector_paths.size()) {
    return make_error(StatusCode::kInvalidArgument,
                      "each --vectors file needs one --csv file, got {} and {}",
                      options.vector_paths.size(), options.csv_paths.size());
  }
  auto source = std::make_unique<FileSource>(std::move(options));
  RETURN_IF_ERROR(source->add_files());
  return source;
}

}  // namespace kestrel::import_file
