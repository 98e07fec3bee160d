#include "io/http/long_numbers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

namespace kestrel::http {
namespace {

constexpr std::size_t kMinLongMantissaLength = 20;
// Longer than the shortest form of a double. Any run of twice this length has an aligned block.
constexpr std::size_t kBlockLength = 24;

bool is_mantissa_character(char character) {
  return absl::ascii_isdigit(character) || character == '.';
}

bool has_long_number(std::string_view text) {
  for (std::size_t begin = 0; begin + kBlockLength <= text.size(); begin += kBlockLength) {
    if (std::ranges::all_of(text.substr(begin, kBlockLength), is_mantissa_character)) return true;
  }
  for (const char letter : {'e', 'E'}) {
    for (std::size_t end = text.find(letter, kMinLongMantissaLength); end != std::string_view::npos;
         end = text.find(letter, end + kMinLongMantissaLength)) {
      if (std::ranges::all_of(text.substr(end - kMinLongMantissaLength, kMinLongMantissaLength),
                              is_mantissa_character)) {
        return true;
      }
    }
  }
  return false;
}

// The next two return whether they consumed anything.
bool consume_character(std::string_view& text, char character) {
  if (!text.starts_with(character)) return false;
  text.remove_prefix(1);
  return true;
}

bool consume_digits(std::string_view& text) {
  const auto count = std::ranges::find_if_not(text, absl::ascii_isdigit) - text.begin();
  text.remove_prefix(count);
  return count > 0;
}

// Consumes the longest prefix that starts a number, and returns whether it is a whole one with a
// fraction or an exponent.
bool consume_number(std::string_view& text) {
  consume_character(text, '-');
  if (!consume_character(text, '0') && !consume_digits(text)) return false;
  const bool has_fraction = consume_character(text, '.');
  if (has_fraction && !consume_digits(text)) return false;
  if (!consume_character(text, 'e') && !consume_character(text, 'E')) return has_fraction;
  if (!consume_character(text, '-')) consume_character(text, '+');
  return consume_digits(text);
}

// Returns the length of the string, the run of a number's characters, or the other character that
// starts `text`.
std::size_t get_token_length(std::string_view text) {
  if (text[0] == '"') {
    std::size_t index = 1;
    while (index < text.size() && text[index] != '"') index += text[index] == '\\' ? 2 : 1;
    return std::min(index + 1, text.size());
  }
  const auto end = std::ranges::find_if_not(text, [](char character) {
    return is_mantissa_character(character) || character == '-' || character == '+' ||
           character == 'e' || character == 'E';
  });
  return std::max<std::size_t>(end - text.begin(), 1);
}

void append_token(std::string_view token, std::string& output) {
  std::string_view rest = token;
  double value = 0;
  if (!has_long_number(token) || !consume_number(rest) || !rest.empty() ||
      !absl::SimpleAtod({token.data(), token.size()}, &value) || std::isinf(value)) {
    output += token;
    return;
  }
  std::array<char, 32> buffer;
  output.append(
      buffer.data(),
      std::to_chars(buffer.begin(), buffer.end(), value, std::chars_format::scientific).ptr);
}

}  // namespace

std::optional<std::string> shorten_long_numbers(std::string_view json) {
  if (!has_long_number(json)) return std::nullopt;
  std::string output;
  output.reserve(json.size());
  while (!json.empty()) {
    const std::size_t length = get_token_length(json);
    append_token(json.substr(0, length), output);
    json.remove_prefix(length);
  }
  return output;
}

}  // namespace kestrel::http
