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

TEST(JsonReaderTest, TimeHasTheFieldsOfRfc3339) {
  const auto is_valid = [](const std::string& text) {
    return JsonReader().read_document(text, [](const JsonValue& value) { value.read_time(); }).ok();
  };
  EXPECT_TRUE(is_valid(R"("2027-01-01t00:00:00.5+01:00")"));
  EXPECT_FALSE(is_valid(R"("2027-1-1T0:0:0Z")"));
  EXPECT_FALSE(is_valid(R"("2027-01-01T00:00:00Z\u0000x")"));
}

}  // namespace
}  // namespace kestrel::http
