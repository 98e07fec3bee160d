// Compares and prints the names and values in users' files.
#pragma once

#include <string>
#include <string_view>

namespace kestrel::import_file {

// Removes leading and trailing spaces and tabs.
std::string_view trim_whitespace(std::string_view text);

// Removes whitespace, hyphens and underscores, and converts to lower case.
std::string normalize_name(std::string_view name);

// Returns valid UTF-8, with C escapes for quotes, control characters and invalid bytes.
std::string escape_text(std::string_view text);

// Shortens, escapes and quotes `text` for a message.
std::string quote_text(std::string_view text);

}  // namespace kestrel::import_file
