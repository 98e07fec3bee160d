#pragma once

#include <optional>
#include <string_view>

namespace kestrel::import_file {

inline constexpr std::string_view kGzipMagic = "\x1F\x8B";
inline constexpr std::string_view kNpyMagic = "\x93NUMPY";

// Names the binary format that starts with `prefix`, as in "a Parquet file", for an error message.
std::optional<std::string_view> find_binary_format(std::string_view prefix);

}  // namespace kestrel::import_file
