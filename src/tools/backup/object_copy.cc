#include "tools/backup/object_copy.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <mutex>

#include "base/bytes.h"
#include "base/parallel.h"
#include "base/secrets.h"
#include "io/store/file_transfer.h"

namespace kestrel::backup {
namespace {

constexpr std::size_t kThreadCount = 4;
constexpr std::chrono::seconds kProgressInterval{10};

// Row files are small enough for memory.
Status copy_row_file(store::ObjectStore& source, store::ObjectStore& target,
                     pb::ObjectReference& object, const CopyChecks& checks) {
  ASSIGN_OR_RETURN(const std::string bytes, source.get_object(object.key()));
  object.set_size_bytes(bytes.size());
  object.set_checksum(compute_checksum(bytes));
  RETURN_IF_ERROR(checks.verify_row_file(object.key(), bytes));
  RETURN_IF_ERROR(checks.check_target());
  return target.put_object(object.key(), bytes);
}

Status copy_verified_object(store::ObjectStore& source, store::ObjectStore& target,
                            const pb::ObjectReference& object, const CopyChecks& checks) {
  const Path path =
      std::filesystem::temp_directory_path() / ("kestrel-" + generate_random_token(8));
  ASSIGN_OR_RETURN(const File file, File::open(path, O_RDWR | O_CREAT | O_EXCL));
  // The kernel then frees the file, also if the process is killed.
  if (::unlink(path.c_str()) != 0) return make_file_error(errno, "unlink", path);
  const store::ObjectDigest expected{object.size_bytes(), object.checksum()};
  RETURN_IF_ERROR(store::download_into_file(
      object.key(), expected, file,
      std::bind_front(&store::ObjectStore::get_object_range, &source, object.key())));
  RETURN_IF_ERROR(checks.check_target());
  ASSIGN_OR_RETURN(const store::ObjectDigest uploaded,
                   target.upload_file(checks.format_target_key(object.key()),
                                      fmt::format("/proc/self/fd/{}", file.get_descriptor())));
  if (uploaded == expected) return {};
  return make_error(StatusCode::kDataLoss, "temporary file changed: path={}", path.string());
}

}  // namespace

Status copy_objects(store::ObjectStore& source, store::ObjectStore& target,
                    std::span<pb::ObjectReference> objects, const CopyChecks& checks) {
  std::mutex mutex;
  Status first_error;
  Deadline next_progress_at = make_deadline(kProgressInterval);
  run_in_parallel(kThreadCount, objects.size(), 1, [&](std::size_t index, auto, auto) {
    std::unique_lock lock(mutex);
    if (!first_error.ok()) return;
    if (Clock::now() >= next_progress_at) {
      spdlog::info("copying object {} of {}", index + 1, objects.size());
      next_progress_at = make_deadline(kProgressInterval);
    }
    lock.unlock();
    pb::ObjectReference& object = objects[index];
    const Status status = object.size_bytes() == 0 && checks.verify_row_file
                              ? copy_row_file(source, target, object, checks)
                              : copy_verified_object(source, target, object, checks);
    lock.lock();
    first_error.Update(
        make_error(status.code(), "cannot copy key={}: {}", object.key(), get_message(status)));
  });
  return first_error;
}

}  // namespace kestrel::backup
