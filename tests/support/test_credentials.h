#pragma once

#include "io/rpc/credentials.h"

namespace kestrel {

// Returns credentials under a new certificate authority, which permit every call.
inline rpc::Credentials make_test_credentials() {
  const rpc::Identity authority = rpc::create_certificate_authority("test-ca").value();
  const rpc::Identity identity =
      rpc::issue_certificate(authority, "test", {"127.0.0.1"}, "admin").value();
  return rpc::make_credentials(authority.certificate_pem, identity).value();
}

}  // namespace kestrel
