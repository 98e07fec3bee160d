// Writes the row files of an import job. File i holds a fixed range of source rows, so any process
// can write it, and writing it again is harmless.
#pragma once

#include "io/store/object_store.h"
#include "tools/import/row_source.h"

namespace kestrel::bulk_import {

// Returns the indexes of the files that are not in the store.
Result<std::vector<std::uint64_t>> list_missing_files(store::ObjectStore& store,
                                                      const pb::ImportPlan& plan);

// Assigns rows to the job's staged partitions on `thread_count` threads while uploading finished
// files. Row 0 of `source` gets `first_position`.
Status write_import_files(store::ObjectStore& store, const RowSource& source, const pb::Job& job,
                          LogPosition first_position, std::span<const std::uint64_t> file_indexes,
                          std::size_t thread_count);

}  // namespace kestrel::bulk_import
