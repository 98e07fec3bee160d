// TLS identities. Every connection between nodes is mutual TLS 1.3. A peer needs a certificate of
// the cluster's authority that is not revoked, and may call or serve only its role's methods.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"
#include "base/version.h"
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
  // Of a peer: the highest level that both ends offered in the handshake. 0 if it offered none,
  // like releases before 0.3.0.
  std::uint32_t feature_level = 0;
};

struct AccessPolicy {
  using Predicate = std::function<bool(std::string_view role, std::string_view method_name)>;

  // Roles by name, for certificates that state no role.
  std::map<std::string, std::string> default_roles = {};
  Predicate may_call = [](std::string_view, std::string_view) { return true; };
  Predicate may_serve = [](std::string_view, std::string_view) { return true; };
  // Decides on each call from or to a peer whose feature_level is below `min_level`. `method_name`
  // is empty if the peer is the server.
  std::function<Status(const Principal& peer, std::string_view method_name,
                       std::uint32_t min_level)>
      check_older_peer = [](const Principal&, std::string_view, std::uint32_t) { return Status(); };
  // Whether a client refuses a server with another name than its Channel expects.
  bool checks_server_name = false;
};

Result<Identity> create_certificate_authority(const std::string& name);
// `hosts` are the DNS names and IP addresses that HTTPS clients may verify.
Result<Identity> issue_certificate(const Identity& authority, const std::string& name,
                                   const std::vector<std::string>& hosts,
                                   std::string_view role = "");

// Neither verifies the certificate.
Principal read_principal(const x509_st& certificate);
Result<Principal> parse_principal(const std::string& certificate_pem);

// Makes `context` present `identity`. Fails for an encrypted key, and never asks for a passphrase.
Status set_identity(const Identity& identity, boost::asio::ssl::context& context);

// A process's own identity, and whom it trusts. Thread-safe.
struct SecurityContext {
  std::shared_ptr<boost::asio::ssl::context> tls_context;
  AccessPolicy policy;
  RevocationList revocations;
  std::atomic<std::uint32_t> min_peer_level = kPreviousFeatureLevel;

  // Never lowers it. Open connections check it on their next call.
  void raise_min_peer_level(std::uint32_t level);

  void record_handshake(const Principal& peer);
  // True if the last handshake with the peer `name` agreed on a level below min_peer_level.
  bool is_peer_outdated(const std::string& name) const;

 private:
  mutable Mutex mutex_;
  std::map<std::string, std::uint32_t> levels_by_name_ ABSL_GUARDED_BY(mutex_);
};
using Credentials = std::shared_ptr<SecurityContext>;

Result<Credentials> make_credentials(const std::string& authority_certificate_pem,
                                     const Identity& identity, AccessPolicy policy = {});

}  // namespace kestrel::rpc
