// Reads and writes sequences of row files, with several transfers in flight.
#pragma once

#include <deque>
#include <functional>
#include <future>

#include "cluster/proto/manifest.pb.h"
#include "cluster/row_file/row_file.h"

namespace kestrel::row_file {

// Returns whether to read a section. Runs concurrently on several threads.
using SectionFilter = std::function<bool(const Section&)>;
using RowVisitor = std::function<Status(std::span<const ImageRow>)>;

// Returns one section of one file, or no rows if it has none. A missing file is kDataLoss.
Result<std::vector<ImageRow>> read_file_rows(store::ObjectStore& store, const std::string& key,
                                             std::uint64_t section_id,
                                             const SectionFilter& should_read);

// Passes the row set's section of each file to `visit`, in file order, on the calling thread.
// A missing file is kDataLoss.
Status read_row_set(store::ObjectStore& store, const pb::RowSet& row_set,
                    const SectionFilter& should_read, const RowVisitor& visit);

// Not thread-safe. `store` must outlive the writer. Destruction waits for running uploads.
class RowSetWriter {
 public:
  RowSetWriter(store::ObjectStore& store, std::string key_prefix, std::size_t rows_per_file)
      : store_(store), key_prefix_(std::move(key_prefix)), rows_per_file_(rows_per_file) {}

  Status add_row(const ImageRow& row, std::uint64_t section_id);
  // Makes every added row durable. The result has only key_prefix and file_count.
  Result<pb::RowSet> finish_files();

 private:
  void start_upload();
  Status wait_for_uploads(std::size_t max_running_count);

  store::ObjectStore& store_;
  const std::string key_prefix_;
  const std::size_t rows_per_file_;
  std::vector<ImageRow> rows_;
  std::vector<std::uint64_t> section_ids_;
  std::uint64_t file_count_ = 0;
  std::deque<std::future<Status>> uploads_;
};

}  // namespace kestrel::row_file
