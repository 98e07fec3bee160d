// TLS identities. Every connection between nodes is mutual TLS 1.3. A peer needs a certificate of
// the cluster's authority that is not revoked, and may call or serve only its role's methods.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "io/rpc/revocation_list.h"

struct x509_st;

namespace boost::asio::ssl {
class context;
}

namespace kestrel::rpc {

struct Identity {
  std::string certificate_pem;
  std::string private_key_pem;
};

// What a certificate states about its holder.
struct Principal {
  std::string name;
  std::string role;
  std::uint64_t serial = 0;
};

struct AccessPolicy {
  using Predicate = std::function<bool(std::string_view role, std::string_view method_name)>;

  // Roles by name, for certificates that state no role.
  std::map<std::string, std::string> default_roles = {};
  Predicate may_call = [](std::string_view, std::string_view) { return true; };
  Predicate may_serve = [](std::string_view, std::string_view) { return true; };
};

Result<Identity> create_certificate_authority(const std::string& name);
// `hosts` are the DNS names and IP addresses that HTTPS clients may verify.
Result<Identity> issue_certificate(const Identity& authority, const std::string& name,
                                   const std::vector<std::string>& hosts,
                                   std::string_view role = "");

// Neither verifies the certificate.
Principal read_principal(const x509_st& certificate);
Result<Principal> parse_principal(const std::string& certificate_pem);

// A process's own identity, and whom it trusts. Thread-safe.
struct SecurityContext {
  std::shared_ptr<boost::asio::ssl::context> tls_context;
  AccessPolicy policy;
  RevocationList revocations;
};
using Credentials = std::shared_ptr<SecurityContext>;

Result<Credentials> make_credentials(const std::string& authority_certificate_pem,
                                     const Identity& identity, AccessPolicy policy = {});

}  // namespace kestrel::rpc
