#pragma once

#include <string>
#include <string_view>

#include "base/file.h"

namespace kestrel {

// Returns the 32-byte digest.
std::string compute_sha256(std::string_view bytes);

// Returns `byte_count` cryptographically random bytes in hexadecimal.
std::string generate_random_token(std::size_t byte_count);

// Returns the file's text without a byte order mark or surrounding whitespace.
Result<std::string> read_secret_file(const Path& path);

}  // namespace kestrel
