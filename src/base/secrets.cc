#include "base/secrets.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

namespace kestrel {

std::string compute_sha256(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

std::string generate_random_token(std::size_t byte_count) {
  std::string bytes(byte_count, '\0');
  KESTREL_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), byte_count) == 1,
                "byte_count={}", byte_count);
  return absl::BytesToHexString(bytes);
}

Result<std::string> read_secret_file(const Path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_file(path));
  return std::string(absl::StripAsciiWhitespace(absl::StripPrefix(text, "\xEF\xBB\xBF")));
}

}  // namespace kestrel
