#include "tools/admin/certificates.h"

#include "cluster/config/access_policy.h"
#include "cluster/config/provisioning.h"
#include "cluster/log_client/log_client.h"

namespace kestrel::admin {
namespace {

// Copies the certificate at `path` into `directory`, and returns all certificates there.
Result<std::vector<rpc::Principal>> keep_certificate(const Path& path, const Path& directory) {
  ASSIGN_OR_RETURN(const std::string pem, read_file(path));
  ASSIGN_OR_RETURN(const rpc::Principal current, rpc::parse_principal(pem));
  RETURN_IF_ERROR(create_directories_durably(directory));
  RETURN_IF_ERROR(write_file_atomically(directory / fmt::format("{}.crt", current.serial), pem));
  std::vector<rpc::Principal> principals;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() != ".crt") continue;
    ASSIGN_OR_RETURN(const std::string kept_pem, read_file(entry.path()));
    ASSIGN_OR_RETURN(principals.emplace_back(), rpc::parse_principal(kept_pem));
  }
  return principals;
}

}  // namespace

bool is_revoked(const pb::Manifest& manifest, std::uint64_t serial) {
  return std::ranges::count(manifest.revoked_certificates(), serial,
                            &pb::RevokedCertificate::serial) > 0;
}

Status revoke_certificate(pb::Manifest& manifest, const std::string& name, std::uint64_t serial) {
  if (manifest.version() == 0) {
    return absl::FailedPreconditionError("no controller has started the cluster yet");
  }
  if (is_revoked(manifest, serial)) return {};
  pb::RevokedCertificate& certificate = *manifest.add_revoked_certificates();
  certificate.set_node_name(name);
  certificate.set_serial(serial);
  return {};
}

Status rotate_operator_certificate(const Path& config_path) {
  constexpr auto kLogTimeout = std::chrono::seconds(30);
  ASSIGN_OR_RETURN(const config::ClusterConfig cluster, config::load_cluster_config(config_path));
  const Path path = cluster.get_certificate_path(std::string(config::kOperatorName));
  // The copies outlive an interrupted call, whose successor would otherwise not know the serials.
  const Path previous_directory = Path(path) += ".previous";
  ASSIGN_OR_RETURN(const std::vector<rpc::Principal> previous,
                   keep_certificate(path, previous_directory));
  RETURN_IF_ERROR(config::issue_operator_certificate(cluster));

  ASSIGN_OR_RETURN(const auto context, config::open_cluster_context(config_path));
  const auto revoke = [&](pb::ManifestUpdate& update) {
    for (const rpc::Principal& each : previous)
      RETURN_IF_ERROR(revoke_certificate(*update.mutable_manifest(), each.name, each.serial));
    return Status();
  };
  const Status status =
      log_client::LogClient(context).update_manifest(revoke, make_deadline(kLogTimeout)).status();
  if (!status.ok()) {
    return make_error(status.code(),
                      "the previous certificate is still valid, so run the command again: {}",
                      get_message(status));
  }
  std::filesystem::remove_all(previous_directory);
  return {};
}

}  // namespace kestrel::admin
