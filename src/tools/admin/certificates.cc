#include "tools/admin/certificates.h"

#include "cluster/config/access_policy.h"
#include "cluster/config/provisioning.h"
#include "cluster/log_client/log_client.h"

namespace kestrel::admin {
namespace {

// Stores the certificate `pem` in `directory`, and returns all certificates there.
Result<std::vector<rpc::Principal>> keep_certificate(const std::string& pem,
                                                     const Path& directory) {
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

Result<std::uint64_t> read_certificate_serial(const config::ClusterConfig& cluster,
                                              const std::string& name) {
  ASSIGN_OR_RETURN(const std::string pem, read_file(cluster.get_certificate_path(name)));
  ASSIGN_OR_RETURN(const rpc::Principal principal, rpc::parse_principal(pem));
  if (principal.name == name) return principal.serial;
  return make_error(StatusCode::kInvalidArgument, "{} is the certificate of {}",
                    cluster.get_certificate_path(name).string(), principal.name);
}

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
  ASSIGN_OR_RETURN(const File lock, config::lock_config(config_path));
  // The copies outlive an interrupted call, whose successor would otherwise not know the serials.
  const Path previous_directory = Path(path) += ".previous";
  ASSIGN_OR_RETURN(const rpc::Identity identity, cluster.read_identity(config::kOperatorName));
  ASSIGN_OR_RETURN(const std::vector<rpc::Principal> previous,
                   keep_certificate(identity.certificate_pem, previous_directory));
  RETURN_IF_ERROR(config::issue_operator_certificate(cluster));

  ASSIGN_OR_RETURN(const auto context, config::open_cluster_context(config_path));
  const std::string name(config::kOperatorName);
  ASSIGN_OR_RETURN(const std::uint64_t serial, read_certificate_serial(cluster, name));
  bool has_unknown_certificate = false;
  const auto revoke = [&](pb::ManifestUpdate& update) {
    pb::Manifest& manifest = *update.mutable_manifest();
    // Another operator may have rotated the certificate in another copy of the directory.
    const std::uint64_t recorded_serial = manifest.operator_certificate_serial();
    if (recorded_serial == 0) {
      has_unknown_certificate = std::ranges::any_of(
          previous, [&](const rpc::Principal& each) { return is_revoked(manifest, each.serial); });
    } else if (recorded_serial != serial) {
      RETURN_IF_ERROR(revoke_certificate(manifest, name, recorded_serial));
    }
    for (const rpc::Principal& each : previous)
      RETURN_IF_ERROR(revoke_certificate(manifest, each.name, each.serial));
    manifest.set_operator_certificate_serial(serial);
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
  if (!has_unknown_certificate) return {};
  return make_error(
      StatusCode::kFailedPrecondition,
      "{} is replaced, but was revoked before, and the certificate of that rotation "
      "is still valid; copy its admin.crt into the directory {} and run the command again",
      path.string(), previous_directory.string());
}

}  // namespace kestrel::admin
