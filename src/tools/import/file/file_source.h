// Users' files as the source of an import. docs/import-files.md describes the formats.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>

#include "tools/import/file/row_parser.h"
#include "tools/import/file/row_spool.h"
#include "tools/import/row_source.h"

namespace kestrel::import_file {

struct FileSourceOptions {
  std::vector<std::string> json_lines_paths;
  // csv_paths[i] describes the rows of vector_paths[i].
  std::vector<std::string> csv_paths;
  std::vector<std::string> vector_paths;
  ParseOptions parsing;
  // The mode for the files' merchants that have none. Unspecified leaves them invisible.
  pb::MerchantMode merchant_mode = pb::MERCHANT_MODE_UNSPECIFIED;
};

// Uses 24 bytes of memory and 176 bytes of temporary disk space per row.
class FileSource final : public bulk_import::RowSource {
 public:
  // Reads and validates every row of every file, so an error precedes any change to the cluster.
  // The error names the file, the row and the field. Of rows with one image ID, the newest is kept.
  static Result<std::unique_ptr<FileSource>> open(FileSourceOptions options);

  std::uint64_t get_row_count() const override { return keys_.size(); }
  std::string get_fingerprint() const override;
  Status read_rows(std::uint64_t first_index, std::span<ImageRow> rows) const override;
  void set_start_time(TimeMs time_ms) override { start_time_ms_ = time_ms; }
  std::vector<pb::Write> get_merchant_rules() const override;

  // One line for the user.
  std::string describe_rows() const;

 private:
  struct RowKey {
    TimeMs time_ms;
    ImageId image_id;
    std::uint64_t spool_index;

    // NOLINTNEXTLINE(modernize-use-nullptr): reports the 0 in the generated comparison.
    auto operator<=>(const RowKey&) const = default;
  };

  Status read_input_file(std::size_t file_index);
  Status add_row(const RawRow& raw, std::uint64_t location);
  Status remove_replaced_rows();
  const std::string& get_path(std::size_t file_index) const;
  std::string describe_location(std::uint64_t location) const;

  FileSourceOptions options_;
  // A spooled row's `position` holds its location: the file index and the row number.
  RowSpool spool_;
  std::deque<RowKey> keys_;
  absl::flat_hash_set<MerchantId> merchant_ids_;
  // Independent of the order of the rows and the files.
  std::uint64_t row_hash_sum_ = 0;
  std::uint64_t replaced_row_count_ = 0;
  TimeMs start_time_ms_ = get_wall_time_ms();
};

}  // namespace kestrel::import_file
