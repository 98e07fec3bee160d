#include "io/http/json_reader.h"

#include <gmock/gmock.h>

namespace kestrel::http {
namespace {

std::string get_parse_error(const std::string& text) {
  return get_message(JsonReader().read_document(text, [](const JsonValue&) {}));
}

TEST(JsonReaderTest, InvalidTokenIsLocated) {
  EXPECT_THAT(get_parse_error(R"({"a": [1, {"b": [2, NaN]}]})"),
              testing::StartsWith("a[1].b[1]: "));
}

TEST(JsonReaderTest, SearchForAnInvalidTokenIsBounded) {
  std::string text = R"({"a": [)";
  for (int index = 0; index < 200'000; ++index) text += "1,";
  EXPECT_THAT(get_parse_error(text + "NaN]}"), testing::StartsWith("body: invalid JSON"));
}

}  // namespace
}  // namespace kestrel::http
