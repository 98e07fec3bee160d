#include "io/http/certificate_source.h"

#include "io/rpc/credentials.h"

namespace kestrel::http {

namespace ssl = boost::asio::ssl;

Result<bool> CertificateSource::load_files() {
  const auto make_load_error = [&](std::string_view cause) {
    return make_error(StatusCode::kInvalidArgument,
                      "cannot load certificate={} with private_key={}: {}", chain_path_.string(),
                      private_key_path_.string(), cause);
  };
  const Result<std::string> chain = read_file(chain_path_);
  if (!chain.ok()) return make_load_error(get_message(chain.status()));
  const Result<std::string> key = read_file(private_key_path_);
  if (!key.ok()) return make_load_error(get_message(key.status()));
  if (context_ && *chain + *key == loaded_text_) return false;

  ssl::context context(ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  const Status status = rpc::set_identity({*chain, *key}, context);
  if (!status.ok()) return make_load_error(get_message(status));
  loaded_text_ = *chain + *key;
  const std::lock_guard lock(mutex_);
  context_ = std::move(context);
  return true;
}

// A session holds a reference to its context, so open connections survive a reload.
rpc::TlsSession CertificateSource::create_session() {
  const std::lock_guard lock(mutex_);
  return rpc::create_tls_session(context_.value().native_handle());
}

}  // namespace kestrel::http
