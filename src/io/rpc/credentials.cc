#include "io/rpc/credentials.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <boost/asio/ip/address.hpp>
#include <boost/asio/ssl/context.hpp>

#include "io/rpc/level_negotiation.h"

namespace kestrel::rpc {
namespace {

namespace asio = boost::asio;

template <auto kFree>
struct Deleter {
  template <typename T>
  void operator()(T* pointer) const {
    kFree(pointer);
  }
};
using Bio = std::unique_ptr<BIO, Deleter<BIO_free>>;
using Certificate = std::unique_ptr<X509, Deleter<X509_free>>;
using Extension = std::unique_ptr<X509_EXTENSION, Deleter<X509_EXTENSION_free>>;
using Key = std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>>;
using ExtensionValues = std::vector<std::pair<int, std::string>>;

constexpr long kSecondsPerDay = 86'400;
constexpr long kValiditySeconds = 3650 * kSecondsPerDay;

Status make_openssl_error(std::string_view operation) {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  return make_error(StatusCode::kInvalidArgument, "cannot {}: {}", operation,
                    reason != nullptr ? reason : "unknown OpenSSL error");
}

Bio open_text(const std::string& text) { return Bio(BIO_new_mem_buf(text.data(), text.size())); }

std::string get_text(const Bio& bio) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(bio.get(), &data);
  return {data, static_cast<std::size_t>(size)};
}

Certificate parse_certificate(const std::string& pem) {
  return Certificate(PEM_read_bio_X509(open_text(pem).get(), nullptr, nullptr, nullptr));
}

// Without a callback, OpenSSL would block to read a passphrase from the terminal or standard input.
Result<Key> parse_private_key(const std::string& pem) {
  bool is_encrypted = false;
  const auto refuse_passphrase = [](char* /*buffer*/, int /*size*/, int /*is_write*/, void* flag) {
    *static_cast<bool*>(flag) = true;
    return -1;
  };
  Key key(PEM_read_bio_PrivateKey(open_text(pem).get(), nullptr, refuse_passphrase, &is_encrypted));
  if (key) return key;
  ERR_clear_error();
  return absl::InvalidArgumentError(
      is_encrypted ? "the private key is encrypted: remove its passphrase with `openssl pkey`"
                   : "the private key is not in PEM format");
}

bool add_subject_field(X509* certificate, int field_id, const std::string& value) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field_id, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1,
                                    0) == 1;
}

// Returns an empty string if the field is absent.
std::string get_subject_field(const X509& certificate, int field_id) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field_id, -1);
  if (index < 0) return "";
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<std::size_t>(ASN1_STRING_length(value))};
}

// Creates a key and its certificate, which is self-signed if `issuer` is null.
Result<Identity> create_identity(const std::string& name, const std::string& role,
                                 ExtensionValues extensions, X509* issuer, EVP_PKEY* issuer_key) {
  const Key key(EVP_EC_gen("P-256"));
  const Certificate owner(X509_new());
  X509* certificate = owner.get();
  if (issuer == nullptr) {
    issuer = certificate;
    issuer_key = key.get();
  }
  std::uint64_t serial = 0;
  bool is_ok = key && RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof(serial)) == 1 &&
               X509_set_version(certificate, X509_VERSION_3) &&
               ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) &&
               X509_gmtime_adj(X509_getm_notBefore(certificate), -kSecondsPerDay) &&
               X509_gmtime_adj(X509_getm_notAfter(certificate), kValiditySeconds) &&
               (role.empty() || add_subject_field(certificate, NID_organizationalUnitName, role)) &&
               add_subject_field(certificate, NID_commonName, name) &&
               X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) &&
               X509_set_pubkey(certificate, key.get());

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid:always");
  for (const auto& [id, value] : extensions) {
    const Extension extension(X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
    is_ok = is_ok && extension && X509_add_ext(certificate, extension.get(), -1);
  }

  const Bio certificate_pem(BIO_new(BIO_s_mem()));
  const Bio key_pem(BIO_new(BIO_s_mem()));
  is_ok = is_ok && X509_sign(certificate, issuer_key, EVP_sha256()) > 0 &&
          PEM_write_bio_X509(certificate_pem.get(), certificate) &&
          PEM_write_bio_PrivateKey(key_pem.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  if (!is_ok) return make_openssl_error(fmt::format("create the certificate of name={}", name));
  return Identity{get_text(certificate_pem), get_text(key_pem)};
}

}  // namespace

Result<Identity> create_certificate_authority(const std::string& name) {
  return create_identity(
      name, "",
      {{NID_basic_constraints, "critical,CA:TRUE"}, {NID_key_usage, "critical,keyCertSign"}},
      nullptr, nullptr);
}

Result<Identity> issue_certificate(const Identity& authority, const std::string& name,
                                   const std::vector<std::string>& hosts, std::string_view role) {
  const Certificate issuer = parse_certificate(authority.certificate_pem);
  if (!issuer) return make_openssl_error("parse the certificate authority");
  ASSIGN_OR_RETURN(const Key issuer_key, parse_private_key(authority.private_key_pem));

  ExtensionValues extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                                {NID_key_usage, "critical,digitalSignature"},
                                {NID_ext_key_usage, "serverAuth,clientAuth"}};
  std::string alternative_names;
  for (const std::string& host : hosts) {
    boost::system::error_code parse_error;
    asio::ip::make_address(host, parse_error);
    alternative_names += fmt::format(",{}:{}", parse_error ? "DNS" : "IP", host);
  }
  if (!hosts.empty()) extensions.emplace_back(NID_subject_alt_name, alternative_names.substr(1));
  return create_identity(name, std::string(role), extensions, issuer.get(), issuer_key.get());
}

Principal read_principal(const X509& certificate) {
  Principal principal{get_subject_field(certificate, NID_commonName),
                      get_subject_field(certificate, NID_organizationalUnitName)};
  ASN1_INTEGER_get_uint64(&principal.serial, X509_get0_serialNumber(&certificate));
  return principal;
}

Result<Principal> parse_principal(const std::string& certificate_pem) {
  const Certificate certificate = parse_certificate(certificate_pem);
  if (!certificate) return make_openssl_error("parse the certificate");
  return read_principal(*certificate);
}

void SecurityContext::raise_min_peer_level(std::uint32_t level) {
  std::uint32_t current = min_peer_level;
  while (current < level && !min_peer_level.compare_exchange_weak(current, level)) {
  }
}

void SecurityContext::record_handshake(const Principal& peer) {
  const MutexLock lock(mutex_);
  levels_by_name_[peer.name] = peer.feature_level;
}

bool SecurityContext::is_peer_outdated(const std::string& name) const {
  const MutexLock lock(mutex_);
  const auto entry = levels_by_name_.find(name);
  return entry != levels_by_name_.end() && entry->second < min_peer_level;
}

Status set_identity(const Identity& identity, asio::ssl::context& context) {
  ASSIGN_OR_RETURN(const Key key, parse_private_key(identity.private_key_pem));
  boost::system::error_code error;
  context.use_certificate_chain(asio::buffer(identity.certificate_pem), error);
  if (error) {
    return make_error(StatusCode::kInvalidArgument, "invalid certificate: {}", error.message());
  }
  if (SSL_CTX_use_PrivateKey(context.native_handle(), key.get()) == 1 &&
      SSL_CTX_check_private_key(context.native_handle()) == 1) {
    return {};
  }
  ERR_clear_error();
  return absl::InvalidArgumentError("the private key does not match the certificate");
}

Result<Credentials> make_credentials(const std::string& authority_certificate_pem,
                                     const Identity& identity, AccessPolicy policy) {
  try {
    auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tlsv13);
    context->add_certificate_authority(asio::buffer(authority_certificate_pem));
    RETURN_IF_ERROR(set_identity(identity, *context));
    context->set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
    SSL_CTX_set_num_tickets(context->native_handle(), 0);
    SSL_CTX_set_ciphersuites(context->native_handle(), "TLS_AES_128_GCM_SHA256");
    offer_feature_levels(*context->native_handle());
    // A wrong wall clock must not disconnect a node, so peers ignore validity periods.
    X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context->native_handle()),
                                X509_V_FLAG_NO_CHECK_TIME);
    auto credentials = std::make_shared<SecurityContext>();
    credentials->tls_context = std::move(context);
    credentials->policy = std::move(policy);
    return credentials;
  } catch (const boost::system::system_error& error) {
    return make_error(StatusCode::kInvalidArgument, "invalid TLS identity: {}", error.what());
  }
}

}  // namespace kestrel::rpc
