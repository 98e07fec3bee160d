#include "cluster/log_client/revocations.h"

#include <spdlog/spdlog.h>

namespace kestrel::log_client {

void apply_revocations(const pb::Manifest& manifest, const rpc::Credentials& credentials) {
  std::vector<std::uint64_t> serials;
  for (const pb::RevokedCertificate& certificate : manifest.revoked_certificates()) {
    serials.push_back(certificate.serial());
  }
  if (const Status status = credentials->revocations.add_serials(serials); !status.ok()) {
    spdlog::warn("cannot store the revoked certificates: {}", get_message(status));
  }
}

}  // namespace kestrel::log_client
