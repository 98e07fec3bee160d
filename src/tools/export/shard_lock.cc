#include "tools/export/shard_lock.h"

#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <regex>

#include "base/secrets.h"
#include "tools/export/image_export.h"

namespace kestrel::catalog_export {
namespace {

// The lock file holds the output ID, followed by '1' while the shard publishes and otherwise '0'.
constexpr std::size_t kOutputIdLength = 16;
constexpr std::string_view kPartPattern = R"(\d{5,}\.(npy|csv))";
constexpr std::string_view kStatePattern =
    R"((visibility|delisted|versions|merchant_attributes)\.jsonl)";

Status remove_files(const std::vector<Path>& paths) {
  for (const Path& path : paths) {
    if (::unlink(path.c_str()) != 0) return make_file_error(errno, "unlink", path);
  }
  return {};
}

}  // namespace

Result<ShardLock> ShardLock::acquire(const Path& directory, std::uint64_t shard_index) {
  const Path path =
      directory / fmt::format("{}lock{}", make_part_prefix(shard_index), kTemporaryFileSuffix);
  ShardLock lock;
  lock.shard_index_ = shard_index;
  ASSIGN_OR_RETURN(lock.file_, File::open(path, O_RDWR | O_CREAT));
  if (::flock(lock.file_.get_descriptor(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_file_error(errno, "flock", path);
    return make_error(
        StatusCode::kFailedPrecondition,
        "another export is writing shard {} to {}; end that process, or use a new directory",
        shard_index, directory.string());
  }
  RETURN_IF_ERROR(lock.check_held());
  ASSIGN_OR_RETURN(const std::uint64_t size_bytes, lock.file_.get_size());
  std::string state(kOutputIdLength + 1, '\0');
  if (size_bytes == 0) {
    lock.output_id_ = generate_random_token(kOutputIdLength / 2);
    RETURN_IF_ERROR(lock.write_state(/*is_publishing=*/false));
  } else {
    RETURN_IF_ERROR(lock.file_.read_at(0, state.data(), state.size()));
    lock.output_id_ = state.substr(0, kOutputIdLength);
    lock.is_publishing_ = state.back() == '1';
  }
  return lock;
}

Status ShardLock::check_held() const {
  const Path& path = file_.get_path();
  struct stat locked {};
  struct stat named {};
  if (::fstat(file_.get_descriptor(), &locked) != 0 ||
      (::stat(path.c_str(), &named) != 0 && errno != ENOENT)) {
    return make_file_error(errno, "stat", path);
  }
  if (named.st_ino == locked.st_ino && named.st_dev == locked.st_dev) return {};
  return make_error(StatusCode::kAborted, "{} was deleted during the export", path.string());
}

Status ShardLock::remove_unfinished_files() {
  RETURN_IF_ERROR(check_held());
  if (is_publishing_) {
    ASSIGN_OR_RETURN(const auto published_paths, list_final_files());
    RETURN_IF_ERROR(remove_files(published_paths));
    RETURN_IF_ERROR(write_state(/*is_publishing=*/false));
  }
  RETURN_IF_ERROR(check_final_names_unused());
  ASSIGN_OR_RETURN(
      const auto paths,
      list_files(fmt::format(R"(([0-9a-f]{{16}}\.)?{}({}|{})\.tmp(\.[0-9a-f]{{16}}\.tmp)?)",
                             make_part_prefix(shard_index_), kPartPattern, kStatePattern)));
  return remove_files(paths);
}

Status ShardLock::begin_publishing() {
  RETURN_IF_ERROR(check_held());
  RETURN_IF_ERROR(check_final_names_unused());
  return write_state(/*is_publishing=*/true);
}

Status ShardLock::release_lock() {
  RETURN_IF_ERROR(check_held());
  return remove_files({file_.get_path()});
}

Result<std::vector<Path>> ShardLock::list_files(const std::string& name_pattern) const {
  const std::regex pattern(name_pattern);
  ASSIGN_OR_RETURN(std::vector<Path> paths, list_directory(file_.get_path().parent_path()));
  std::erase_if(paths, [&](const Path& path) {
    return !std::regex_match(path.filename().string(), pattern);
  });
  return paths;
}

Result<std::vector<Path>> ShardLock::list_final_files() const {
  return list_files(fmt::format("{}{}|{}", make_part_prefix(shard_index_), kPartPattern,
                                shard_index_ == 0 ? kStatePattern : ""));
}

Status ShardLock::check_final_names_unused() const {
  ASSIGN_OR_RETURN(const auto paths, list_final_files());
  if (paths.empty()) return {};
  return make_error(StatusCode::kAlreadyExists, "the export would replace {}; use a new directory",
                    paths[0].string());
}

Status ShardLock::write_state(bool is_publishing) {
  is_publishing_ = is_publishing;
  RETURN_IF_ERROR(sync_directory(file_.get_path().parent_path()));
  RETURN_IF_ERROR(file_.write_at(0, output_id_ + (is_publishing ? '1' : '0')));
  return file_.sync();
}

}  // namespace kestrel::catalog_export
