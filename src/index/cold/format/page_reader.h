// Batched, verified reads of a segment's pages.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/file.h"
#include "index/cold/format/segment_format.h"
#include "index/simd/huge_array.h"

struct io_uring;
struct io_uring_sqe;

namespace kestrel::cold {

struct PageFile {
  // Drops the cached pages and selects O_DIRECT, unless the file system refuses it.
  void bypass_page_cache() const;

  File file;
  std::uint64_t salt = 0;
};

struct PageRead {
  const PageFile* source;
  std::uint32_t page_index;
  // Output: kDataLoss for a device error, a short read or a checksum mismatch. Any other failure
  // says nothing about the file, and is kUnavailable.
  Status status;
};

// Returns a ring for the calling thread, or null if the kernel refuses.
std::unique_ptr<io_uring> create_ring(unsigned entry_count);
bool is_io_uring_available();
// Requires a free entry in `ring`, and returns it. Its completion carries `tag`.
io_uring_sqe* queue_page_read(io_uring& ring, const PageRead& read, char* page, std::uint64_t tag);

// Owns an io_uring and its buffers. Only the thread that constructed it may use it.
class PageReader {
 public:
  static constexpr std::size_t kMaxBatchSize = 64;

  // Reads into consecutive pages, and returns a bit mask of the reads that filled theirs.
  using BatchReader = std::function<std::uint64_t(std::span<const PageRead>, char* pages)>;

  // Returns the reader of the running fiber, if any, and otherwise that of the thread.
  static PageReader& get_thread_instance();
  // For FiberRunner.
  static void set_fiber_instance(PageReader* reader);

  // Uses pread if `use_io_uring` is false or the kernel refuses to create a ring.
  explicit PageReader(bool use_io_uring);
  // Uses `read_batch` instead of a ring of its own.
  explicit PageReader(BatchReader read_batch);
  ~PageReader();
  PageReader(const PageReader&) = delete;
  PageReader& operator=(const PageReader&) = delete;

  // Blocks until all of at most kMaxBatchSize reads have finished.
  void read_pages(std::span<PageRead> reads);

  // Returns the page of a successful reads[read_index]. Valid until the next read_pages.
  template <typename Page>
  const Page& get_page(std::size_t read_index) const {
    return *reinterpret_cast<const Page*>(&pages_[read_index * kPageBytes]);
  }

 private:
  // Returns a bit mask of the reads that filled their buffer.
  std::uint64_t read_through_ring(std::span<const PageRead> reads);
  // Submits the queued reads and collects completions, until none is pending or the ring fails.
  // Returns a bit mask of the reads that filled their buffer.
  std::uint64_t wait_for_ring();

  // The ring reads into the first half. While a failure has left reads pending there, pread uses
  // the second half.
  simd::HugeArray<char> buffers_{2 * kMaxBatchSize * kPageBytes};
  char* pages_ = buffers_.data();
  BatchReader read_batch_;
  std::unique_ptr<io_uring> ring_;
  std::size_t pending_count_ = 0;
};

// Reads `page_indexes` in batches on the thread's PageReader, and calls visit(index, page) for
// each in order. `visit` must not read pages. Stops at the first error.
template <typename Page, typename Visitor>
Status visit_pages(const PageFile& source, std::span<const std::uint32_t> page_indexes,
                   const Visitor& visit) {
  PageReader& reader = PageReader::get_thread_instance();
  std::vector<PageRead> reads;
  for (std::size_t begin = 0; begin < page_indexes.size(); begin += reads.size()) {
    reads.resize(std::min(PageReader::kMaxBatchSize, page_indexes.size() - begin));
    for (std::size_t index = 0; index < reads.size(); ++index) {
      reads[index] = {&source, page_indexes[begin + index]};
    }
    reader.read_pages(reads);
    for (std::size_t index = 0; index < reads.size(); ++index) {
      RETURN_IF_ERROR(reads[index].status);
      visit(begin + index, reader.get_page<Page>(index));
    }
  }
  return {};
}

}  // namespace kestrel::cold
