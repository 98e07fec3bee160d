// Where an S3 store is, and how a client authenticates it and itself.
#pragma once

#include "io/store/object_store.h"

namespace kestrel::store {

struct S3Location {
  std::string bucket_url;  // Without a trailing '/'.
  std::string key_prefix;  // Empty, or ends with '/'.
};

Result<S3Location> parse_s3_location(const StoreOptions& options);

struct S3Credentials {
  std::string access_key;
  std::string secret_key;
  std::string session_token;
};

// Reads `path`, or AWS's environment variables if `path` is empty.
Result<S3Credentials> read_s3_credentials(const Path& path);

// Returns the PEM file of trusted authorities: `ca_file`, AWS_CA_BUNDLE or the system's.
Result<Path> find_ca_bundle(const Path& ca_file);

}  // namespace kestrel::store
