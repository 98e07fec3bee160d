#include "io/http/json_writer.h"

#include <absl/time/time.h>
#include <gtest/gtest.h>

namespace kestrel::http {
namespace {

TEST(JsonWriterTest, SeparatesNestedValues) {
  JsonWriter writer(1);
  writer.begin_object()
      .add_key("a")
      .begin_array()
      .add_id(UINT64_MAX)
      .add_number(0.1F)
      .add_number(NAN);
  writer.begin_object().end_object().end_array().add_escaped_key("\"").add_bool(true).end_object();
  EXPECT_EQ(writer.take_text(), R"({"a":["18446744073709551615",0.1,null,{}],"\"":true})");
}

TEST(JsonWriterTest, EscapesTextAndReplacesInvalidUtf8) {
  EXPECT_EQ(JsonWriter().add_string("é\\\n").take_text(), R"("é\\\u000a")");
  EXPECT_EQ(JsonWriter().add_string("a\xFF").take_text(), R"("a\ufffd")");
}

TEST(JsonWriterTest, TimesMatchAbseil) {
  for (TimeMs time_ms = -3'000'000'000'000; time_ms < 9'000'000'000'000; time_ms += 987'654'321) {
    const std::string expected = absl::FormatTime(
        "\"%Y-%m-%dT%H:%M:%E3SZ\"", absl::FromUnixMillis(time_ms), absl::UTCTimeZone());
    ASSERT_EQ(JsonWriter().add_time(time_ms).take_text(), expected);
  }
}

}  // namespace
}  // namespace kestrel::http
