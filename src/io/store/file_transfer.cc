#include "io/store/file_transfer.h"

#include <xxhash.h>

#include "base/parallel.h"

namespace kestrel::store {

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

Result<std::string> read_file_range(const File& file, std::uint64_t offset, std::uint64_t size) {
  std::string bytes(size, '\0');
  RETURN_IF_ERROR(file.read_at(offset, bytes.data(), size));
  return bytes;
}

Result<ObjectDigest> compute_file_digest(const File& file) {
  ASSIGN_OR_RETURN(const std::uint64_t size_bytes, file.get_size());
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  XXH3_64bits_reset(state.get());
  std::string buffer(256 << 10, '\0');
  for (std::uint64_t offset = 0; offset < size_bytes; offset += buffer.size()) {
    const std::size_t size = std::min(buffer.size(), size_bytes - offset);
    RETURN_IF_ERROR(file.read_at(offset, buffer.data(), size));
    XXH3_64bits_update(state.get(), buffer.data(), size);
  }
  return ObjectDigest{size_bytes, XXH3_64bits_digest(state.get())};
}

}  // namespace kestrel::store
