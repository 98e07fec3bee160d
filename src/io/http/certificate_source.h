// Internal to the HTTP library.
#pragma once

#include <boost/asio/ssl/context.hpp>

#include <mutex>
#include <optional>

#include "base/file.h"
#include "io/rpc/stream.h"

namespace kestrel::http {

// The server's certificate, which follows its PEM files.
class CertificateSource {
 public:
  CertificateSource(Path chain_path, Path private_key_path)
      : chain_path_(std::move(chain_path)), private_key_path_(std::move(private_key_path)) {}

  // Returns true if the files have changed and are now in use. After an error, such as a key that
  // does not match yet, the previous certificate stays in use. Call it from one thread at a time.
  Result<bool> load_files();
  // Requires a successful load_files(). Thread-safe.
  rpc::TlsSession create_session();

 private:
  const Path chain_path_;
  const Path private_key_path_;
  std::string loaded_text_;
  std::mutex mutex_;  // Guards context_.
  std::optional<boost::asio::ssl::context> context_;
};

}  // namespace kestrel::http
