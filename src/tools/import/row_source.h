// The input of an import: files whose rows may be in any order and may repeat an image ID.
#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/row_batch.h"
#include "base/status.h"
#include "cluster/attributes/schema.h"
#include "cluster/proto/record.pb.h"

namespace kestrel::bulk_import {

// The upload time of a row that has none. It sorts last and becomes the time of the import.
inline constexpr TimeMs kMissingTime = std::numeric_limits<TimeMs>::max();

// A row's file index times kMaxRowsPerFile, plus its index in that file.
using RowLocation = std::uint64_t;
inline constexpr std::uint64_t kMaxRowsPerFile = std::uint64_t{1} << 40;

// Consecutive rows that have been read but not parsed.
struct RowBlock {
  std::size_t row_count = 0;
  // Fills row_count valid rows, and adds their values to the table. A row's is_delisted is 0. Its
  // position is 0 without values, and otherwise a checksum of them that does not depend on how
  // attributes and tags are numbered. May run on any thread while the reader exists. The error for
  // an invalid row is kInvalidArgument.
  std::function<Status(std::span<ImageRow>, AttributeTable&)> parse_rows;
  // Of the last row, from 1, in a text file.
  std::uint64_t last_line_number = 0;
};

// The rules, delistings and versions that are imported with the rows.
struct CatalogState {
  // Each passes record::is_valid_imported_write. Whatever hides items precedes what shows them.
  std::vector<pb::Write> writes;
  // For the rows' merchants that get no other mode.
  pb::MerchantMode default_mode = pb::MERCHANT_MODE_UNSPECIFIED;
  // Omits the rules of the merchants that already have a mode in the cluster.
  bool keeps_existing_rules = false;
  // Identifies the contents, unless the rows' fingerprint does. Empty without any.
  std::string fingerprint = {};
  // The values of the writes and rows are encoded with it. See schema_import.h.
  attributes::SharedSchema schema = std::make_shared<attributes::Schema>();
  std::optional<std::uint64_t> snapshot_version = std::nullopt;  // Of an exported cluster.
};

// Reads one file from its start. Not thread-safe.
class BlockReader {
 public:
  virtual ~BlockReader() = default;
  // Returns no rows only at the end of the file.
  virtual Result<RowBlock> read_block(std::size_t max_row_count) = 0;
};

// Thread-safe.
class RowSource {
 public:
  virtual ~RowSource() = default;

  // The approximate bytes of each file, by which shards divide the files.
  virtual std::vector<std::uint64_t> get_file_sizes() const = 0;
  // Matches the shards and resumed runs of one import without reading the whole input.
  virtual std::uint64_t get_signature() const = 0;
  // `start_time_ms` is the log time at which the import began, which is the same in every shard.
  virtual Result<std::unique_ptr<BlockReader>> open_file(std::size_t file_index,
                                                         TimeMs start_time_ms) const = 0;
  // Names a row in an error message.
  virtual std::string describe_row(RowLocation location) const = 0;
  virtual const CatalogState& get_catalog_state() const = 0;

  // Set if the rows can be identified without reading them.
  virtual std::optional<std::string> get_fingerprint() const { return std::nullopt; }
  // Whether rows with and without an upload time may be mixed.
  virtual bool allows_missing_times() const { return false; }
  // The fields that the rows parsed so far had, and that the user lets the import ignore.
  virtual std::vector<std::string> list_ignored_fields() const { return {}; }
  // Returns kInvalidArgument if those rows had any other field that the import does not store.
  virtual Status check_unknown_fields() const { return {}; }
  // The tags that the rows parsed so far had, and that CatalogState::schema lacks.
  virtual pb::AttributeSchema list_new_tags() const { return {}; }
  // Encodes later rows with `schema`, which has CatalogState::schema and the tags of all rows.
  // Until then, the indexes of attributes and tags are valid only in this process.
  virtual Status set_final_schema(const attributes::SharedSchema& /*schema*/) const { return {}; }
  // Changes when a file is modified, but also differs between copies of the same files.
  virtual std::uint64_t get_metadata_checksum() const { return 0; }
  // Returns kInvalidArgument if a file was modified after the source was opened.
  virtual Status check_files_unmodified() const { return {}; }
};

}  // namespace kestrel::bulk_import
