// TLS identities. Every connection between nodes is mutual TLS 1.3, and a peer is trusted if and
// only if the cluster's certificate authority signed its certificate.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/status.h"

namespace boost::asio::ssl {
class context;
}

namespace kestrel::rpc {

struct Identity {
  std::string certificate_pem;
  std::string private_key_pem;
};

Result<Identity> create_certificate_authority(const std::string& name);
// `hosts` are the DNS names and IP addresses that HTTPS clients may verify.
Result<Identity> issue_certificate(const Identity& authority, const std::string& name,
                                   const std::vector<std::string>& hosts);

// Thread-safe and cheap to copy.
using Credentials = std::shared_ptr<boost::asio::ssl::context>;

Result<Credentials> make_credentials(const std::string& authority_certificate_pem,
                                     const Identity& identity);

}  // namespace kestrel::rpc
