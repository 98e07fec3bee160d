// Agrees on a feature level in the TLS handshake, as the ALPN protocol "kestrel/LEVEL".
#pragma once

#include <openssl/ssl.h>

#include <cstdint>

namespace kestrel::rpc {

// Offers the levels from kPreviousFeatureLevel - 1 to kFeatureLevel. The handshake fails if the
// peer offers only other levels, and succeeds if it offers none.
void offer_feature_levels(SSL_CTX& context);

// Returns 0 if the peer offered no level.
std::uint32_t get_agreed_feature_level(const SSL& session);

}  // namespace kestrel::rpc
