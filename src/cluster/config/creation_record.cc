#include "cluster/config/creation_record.h"

#include <unistd.h>

#include "base/secrets.h"

namespace kestrel::config {
namespace {

// Earlier releases reject an unknown key in the configuration file, but accept any ID.
constexpr char kClusterIdPrefix[] = "v2_";

Status check_access(const Path& path, int mode) {
  return ::access(path.c_str(), mode) == 0 ? Status() : make_file_error(errno, "access", path);
}

}  // namespace

std::string generate_cluster_id() { return kClusterIdPrefix + generate_random_token(16); }

Path get_creation_record_path(const ClusterConfig& cluster) {
  return cluster.directory / "state" / ("log-created-" + cluster.cluster_id);
}

Status write_creation_record(const ClusterConfig& cluster) {
  const Path path = get_creation_record_path(cluster);
  if (check_access(path, F_OK).ok()) return {};
  RETURN_IF_ERROR(create_directories_durably(path.parent_path()));
  ASSIGN_OR_RETURN(const File file, File::open(path, O_WRONLY | O_CREAT));
  RETURN_IF_ERROR(file.sync());
  return sync_directory(path.parent_path());
}

Status check_first_start(const ClusterConfig& cluster, const std::string& store_url) {
  const Path path = get_creation_record_path(cluster);
  Status status = check_access(path, F_OK);
  if (status.ok()) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "this cluster has had a log: mount data_dir and the object store at url={}, "
        "or run `kestrel restore`; to start without its data, delete path={} on every "
        "log machine",
        store_url, path.string());
  }
  // A bucket that is unavailable does not look empty.
  if (store::is_s3_url(store_url)) return {};
  if (!cluster.cluster_id.starts_with(kClusterIdPrefix)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "cluster_id={} is from a release before 0.4.0, and may have had a log: mount "
                      "data_dir and the object store at url={}, or run `kestrel restore`; for an "
                      "empty cluster, run `kestrel init` of this release",
                      cluster.cluster_id, store_url);
  }
  if (absl::IsNotFound(status)) status = create_directories_durably(path.parent_path());
  if (status.ok()) status = check_access(path.parent_path(), W_OK);
  if (status.ok()) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "the first start with a directory store must be able to write path={}: {}",
                    path.string(), get_message(status));
}

}  // namespace kestrel::config
