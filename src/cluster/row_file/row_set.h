// Reads and writes sequences of row files, with several transfers in flight.
#pragma once

#include <deque>
#include <functional>
#include <future>

#include "cluster/proto/manifest.pb.h"
#include "cluster/row_file/row_file.h"

namespace kestrel::row_file {

using RowSets = google::protobuf::RepeatedPtrField<pb::RowSet>;

enum class SectionChoice {
  kRead,
  kSkip,
  kSkipRest,  // Also skips the later files, if the row set is sorted.
};

// Runs concurrently on several threads.
using SectionFilter = std::function<SectionChoice(const Section&)>;
using RowVisitor = std::function<Status(std::span<const ImageRow>, const AttributeTable&)>;

// Returns the row set's section of one file, or no rows if it has none. A missing file, or another
// one than the row set describes, is kDataLoss. Without `select_section`, every section is read.
Result<RowBatch> read_file_rows(store::ObjectStore& store, const pb::RowSet& row_set,
                                std::uint64_t file_index, const SectionFilter& select_section = {});

// Returns the directory entry of that section, or kNotFound if the file has none.
Result<Section> find_section(store::ObjectStore& store, const pb::RowSet& row_set,
                             std::uint64_t file_index);
// Reads one row of a result of find_section. No checksum covers a single row, so the caller must
// verify it.
Result<ImageRow> read_unverified_row(store::ObjectStore& store, const pb::RowSet& row_set,
                                     std::uint64_t file_index, const Section& section,
                                     std::uint64_t row_index);

// Applies the checks of read_file_rows to a file's contents.
Status verify_file_rows(std::string_view bytes, const pb::RowSet& row_set,
                        std::uint64_t file_index);

// Passes read_file_rows of each file to `visit`, in order, on the calling thread.
Status read_row_sets(store::ObjectStore& store, const RowSets& row_sets, const RowVisitor& visit,
                     const SectionFilter& select_section = {});

// Runs each upload on its own thread. Not thread-safe. Destruction waits for them.
class UploadQueue {
 public:
  template <typename Upload>
  void start_upload(Upload upload) {
    uploads_.push_back(std::async(std::launch::async, std::move(upload)));
  }
  // Returns the first error of the uploads that it waits for.
  Status wait_for_uploads(std::size_t max_running_count);

 private:
  std::deque<std::future<Status>> uploads_;
};

// Not thread-safe. `store` must outlive the writer. Destruction waits for running uploads.
class RowSetWriter {
 public:
  RowSetWriter(store::ObjectStore& store, const std::string& key_prefix, std::size_t rows_per_file)
      : store_(store), rows_per_file_(rows_per_file) {
    row_set_.set_key_prefix(key_prefix);
  }

  // `attributes` replaces row.attribute_id.
  Status add_row(const ImageRow& row, std::uint64_t section_id, AttributeSpan attributes = {});
  // Makes every added row durable. The result has only key_prefix, file_count and file_checksums.
  Result<pb::RowSet> finish_files();

 private:
  void start_upload();

  store::ObjectStore& store_;
  const std::size_t rows_per_file_;
  std::vector<ImageRow> rows_;
  AttributeTable attributes_;
  std::vector<std::uint64_t> section_ids_;
  pb::RowSet row_set_;
  UploadQueue uploads_;
};

}  // namespace kestrel::row_file
