#include "tools/admin/certificates.h"

#include "cluster/config/access_policy.h"
#include "cluster/config/provisioning.h"
#include "cluster/log_client/log_client.h"

namespace kestrel::admin {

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
  // The copy outlives an interrupted call, whose successor would otherwise not know the serial.
  const Path previous_path = Path(path) += ".previous";
  ASSIGN_OR_RETURN(const std::string pem,
                   read_file(std::filesystem::exists(previous_path) ? previous_path : path));
  ASSIGN_OR_RETURN(const rpc::Principal previous, rpc::parse_principal(pem));
  RETURN_IF_ERROR(write_file_atomically(previous_path, pem));
  RETURN_IF_ERROR(config::issue_operator_certificate(cluster));

  ASSIGN_OR_RETURN(const auto context, config::open_cluster_context(config_path));
  const auto revoke = [&](pb::ManifestUpdate& update) {
    return revoke_certificate(*update.mutable_manifest(), previous.name, previous.serial);
  };
  const Status status =
      log_client::LogClient(context).update_manifest(revoke, make_deadline(kLogTimeout)).status();
  if (!status.ok()) {
    return make_error(status.code(),
                      "the previous certificate is still valid, so run the command again: {}",
                      get_message(status));
  }
  std::filesystem::remove(previous_path);
  return {};
}

}  // namespace kestrel::admin
