#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace kestrel::visibility {

// A region's name as integers that sort like it, so that long lists copy and compare quickly.
class Region {
 public:
  static constexpr std::size_t kMaxLength = 32;

  Region() = default;
  // `name` has at most kMaxLength printable characters.
  explicit Region(std::string_view name) {
    name.copy(reinterpret_cast<char*>(words_.data()), kMaxLength);
    for (std::uint64_t& word : words_) word = __builtin_bswap64(word);
  }

  std::string get_name() const {
    Words words = words_;
    for (std::uint64_t& word : words) word = __builtin_bswap64(word);
    const auto* characters = reinterpret_cast<const char*>(words.data());
    return {characters, ::strnlen(characters, kMaxLength)};
  }

  bool operator==(const Region&) const = default;
  bool operator<(const Region& other) const {
    return std::lexicographical_compare(words_.begin(), words_.end(), other.words_.begin(),
                                        other.words_.end());
  }

 private:
  using Words = std::array<std::uint64_t, kMaxLength / 8>;

  Words words_{};
};

}  // namespace kestrel::visibility
