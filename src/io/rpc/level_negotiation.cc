#include "io/rpc/level_negotiation.h"

#include <array>

#include "base/status.h"
#include "base/version.h"

namespace kestrel::rpc {
namespace {

static_assert(kFeatureLevel < 10, "a protocol name has one digit");

constexpr unsigned char kNameLength = sizeof("kestrel/0") - 1;

// Each name follows its length. The first is preferred. The last lets a peer that is too old
// complete its handshake, so that its refusal can name it.
constexpr auto kProtocols = std::to_array<unsigned char>(
    {kNameLength, 'k', 'e', 's', 't', 'r', 'e', 'l', '/', '0' + kFeatureLevel,          //
     kNameLength, 'k', 'e', 's', 't', 'r', 'e', 'l', '/', '0' + kPreviousFeatureLevel,  //
     kNameLength, 'k', 'e', 's', 't', 'r', 'e', 'l', '/', '0' + kPreviousFeatureLevel - 1});

int select_protocol(SSL* /*session*/, const unsigned char** name, unsigned char* name_length,
                    const unsigned char* offer, unsigned int offer_length, void* /*argument*/) {
  unsigned char* selected = nullptr;
  const int outcome = SSL_select_next_proto(&selected, name_length, kProtocols.data(),
                                            kProtocols.size(), offer, offer_length);
  *name = selected;
  return outcome == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

}  // namespace

void offer_feature_levels(SSL_CTX& context) {
  KESTREL_CHECK(SSL_CTX_set_alpn_protos(&context, kProtocols.data(), kProtocols.size()) == 0,
                "no memory for the ALPN protocols");
  SSL_CTX_set_alpn_select_cb(&context, select_protocol, nullptr);
}

std::uint32_t get_agreed_feature_level(const SSL& session) {
  const unsigned char* name = nullptr;
  unsigned int name_length = 0;
  SSL_get0_alpn_selected(&session, &name, &name_length);
  return name_length == kNameLength ? name[kNameLength - 1] - '0' : 0;
}

}  // namespace kestrel::rpc
