#include "io/store/file_transfer.h"

#include <xxhash.h>

#include <atomic>
#include <deque>
#include <future>

#include "base/parallel.h"
#include "io/store/retry.h"

namespace kestrel::store {
namespace {

// Under throttling, a download that began again after each failed part might never finish.
constexpr std::chrono::minutes kResumeTimeout{1};

class StreamingChecksum {
 public:
  StreamingChecksum() { XXH3_64bits_reset(state_.get()); }
  void add_bytes(std::string_view bytes) {
    XXH3_64bits_update(state_.get(), bytes.data(), bytes.size());
  }
  std::uint64_t get_checksum() const { return XXH3_64bits_digest(state_.get()); }

 private:
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_{XXH3_createState(),
                                                                        XXH3_freeState};
};

// Outlasts an outage that begins after the first part. Thread-safe.
class PartReader {
 public:
  explicit PartReader(const RangeReader& read_range) : read_range_(read_range) {}

  Result<std::string> read_part(std::uint64_t offset, std::uint64_t size) {
    Result<std::string> bytes = read_range_(offset, size);
    if (absl::IsUnavailable(bytes.status()) && has_progress_) {
      RETURN_IF_ERROR(retry_request(kResumeTimeout, [&] {
        bytes = read_range_(offset, size);
        return AttemptResult{bytes.status()};
      }));
    }
    if (bytes.ok()) has_progress_ = true;
    return bytes;
  }

 private:
  const RangeReader& read_range_;
  std::atomic<bool> has_progress_ = false;
};

Status verify_digest(const std::string& key, const ObjectDigest& expected,
                     const ObjectDigest& actual) {
  if (actual == expected) return {};
  return make_error(StatusCode::kDataLoss, "checksum mismatch: key={} expected={:#x} actual={:#x}",
                    key, expected.checksum, actual.checksum);
}

}  // namespace

Status transfer_parts(std::size_t thread_count, std::uint64_t size_bytes,
                      const std::function<Status(std::uint64_t, std::uint64_t)>& transfer_part,
                      std::uint64_t part_bytes) {
  std::atomic<bool> has_failed = false;
  Status first_error;
  run_in_parallel(thread_count, size_bytes, part_bytes, [&](auto begin, auto end, auto) {
    if (has_failed) return;
    const Status status = transfer_part(begin, end - begin);
    if (!status.ok() && !has_failed.exchange(true)) first_error = status;
  });
  return first_error;
}

Status download_parts(const std::string& key, const ObjectDigest& expected, const Path& target,
                      const RangeReader& read_range, std::uint64_t part_bytes) {
  return create_file_atomically(target, [&](const File& file) {
    return download_into_file(key, expected, file, read_range, part_bytes);
  });
}

Status download_into_file(const std::string& key, const ObjectDigest& expected, const File& file,
                          const RangeReader& read_range, std::uint64_t part_bytes) {
  PartReader reader(read_range);
  const auto download_part = [&](std::uint64_t offset, std::uint64_t size) -> Status {
    ASSIGN_OR_RETURN(const std::string bytes, reader.read_part(offset, size));
    return file.write_back_at(offset, bytes);
  };
  RETURN_IF_ERROR(
      transfer_parts(kDownloadThreadCount, expected.size_bytes, download_part, part_bytes));
  ASSIGN_OR_RETURN(const ObjectDigest actual, compute_file_digest(file));
  return verify_digest(key, expected, actual);
}

Status stream_parts(const std::string& key, const ObjectDigest& expected,
                    const std::function<Status(const ByteSource&)>& consume,
                    const RangeReader& read_range, std::uint64_t part_bytes) {
  PartReader reader(read_range);
  std::deque<std::future<Result<std::string>>> requests;
  std::uint64_t requested_bytes = 0;
  std::uint64_t received_bytes = 0;
  StreamingChecksum checksum;
  std::string part;
  std::string_view unread;
  const auto receive_part = [&]() -> Status {
    while (requests.size() < kDownloadThreadCount && requested_bytes < expected.size_bytes) {
      const std::uint64_t size = std::min(part_bytes, expected.size_bytes - requested_bytes);
      requests.push_back(
          std::async(std::launch::async, &PartReader::read_part, &reader, requested_bytes, size));
      requested_bytes += size;
    }
    if (requests.empty()) {
      return make_error(StatusCode::kDataLoss, "key={} ends at size_bytes={}", key, received_bytes);
    }
    Result<std::string> bytes = requests.front().get();
    requests.pop_front();
    ASSIGN_OR_RETURN(part, std::move(bytes));
    checksum.add_bytes(unread = part);
    received_bytes += part.size();
    return {};
  };
  const auto read_next = [&](void* buffer, std::size_t size) -> Status {
    for (std::size_t offset = 0; offset < size;) {
      if (unread.empty()) RETURN_IF_ERROR(receive_part());
      const std::size_t count = unread.copy(static_cast<char*>(buffer) + offset, size - offset);
      unread.remove_prefix(count);
      offset += count;
    }
    return {};
  };
  Status status = consume({key, expected.size_bytes, read_next});
  if (!status.ok() && !absl::IsUnimplemented(status)) return status;
  while (received_bytes < expected.size_bytes) RETURN_IF_ERROR(receive_part());
  RETURN_IF_ERROR(verify_digest(key, expected, {received_bytes, checksum.get_checksum()}));
  return status;
}

Result<std::string> read_file_range(const File& file, std::uint64_t offset, std::uint64_t size) {
  std::string bytes(size, '\0');
  RETURN_IF_ERROR(file.read_at(offset, bytes.data(), size));
  return bytes;
}

Result<ObjectDigest> compute_file_digest(const File& file) {
  ASSIGN_OR_RETURN(const std::uint64_t size_bytes, file.get_size());
  StreamingChecksum checksum;
  std::string buffer(256 << 10, '\0');
  for (std::uint64_t offset = 0; offset < size_bytes; offset += buffer.size()) {
    const std::size_t size = std::min(buffer.size(), size_bytes - offset);
    RETURN_IF_ERROR(file.read_at(offset, buffer.data(), size));
    checksum.add_bytes({buffer.data(), size});
  }
  return ObjectDigest{size_bytes, checksum.get_checksum()};
}

}  // namespace kestrel::store
