// AWS Signature Version 4. libcurl's own signs with the local clock, which may be wrong.
#pragma once

#include <map>

#include "io/store/s3_endpoint.h"

namespace kestrel::store {

using S3Headers = std::map<std::string, std::string>;  // Names are lowercase.

// Adds the headers that authenticate a request. `url` must be percent-encoded, with a path and
// sorted parameters, and `headers` must have x-amz-content-sha256.
void sign_s3_request(std::string_view method, std::string_view url,
                     const S3Credentials& credentials, std::string_view region, TimeMs time_ms,
                     S3Headers& headers);

}  // namespace kestrel::store
