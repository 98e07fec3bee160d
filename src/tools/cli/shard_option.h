// The option --shard I/N of the commands that several processes can share.
#pragma once

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/status.h"

namespace kestrel::cli {

inline constexpr const char* kShardDescription = "I/N: run as process I of N, counting from 0";

inline Status parse_shard(const std::string& text, std::uint64_t& index, std::uint64_t& count) {
  const std::vector<std::string> fields = absl::StrSplit(text, '/');
  if (fields.size() == 2 && absl::SimpleAtoi(fields[0], &index) &&
      absl::SimpleAtoi(fields[1], &count) && index < count) {
    return {};
  }
  return make_error(StatusCode::kInvalidArgument, "--shard '{}' is not I/N with 0 <= I < N", text);
}

}  // namespace kestrel::cli
