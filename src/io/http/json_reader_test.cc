#include "io/http/json_reader.h"

#include <gmock/gmock.h>

#include <set>

#include "base/thread_cpu_time.h"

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

TEST(JsonReaderTest, TimeForLongNumbersDoesNotGrowWithTheirExponent) {
  const auto measure_parse = [](const std::string& exponent) {
    std::string text = "[";
    for (int index = 0; index < 20'000; ++index)
      text += "7.47032822920623272088284e" + exponent + ",";
    const auto start_time = read_thread_cpu_time();
    EXPECT_EQ(get_parse_error(text + "0]"), "");
    return read_thread_cpu_time() - start_time;
  };
  EXPECT_LT(measure_parse("-320"), 5 * measure_parse("-001"));
}

TEST(JsonReaderTest, TimeForLongNumbersWithoutAnExponentDoesNotGrowWithTheirMagnitude) {
  const auto measure_parse = [](const std::string& number) {
    std::string text = "[";
    while (text.size() < (2 << 20)) text += number + ",";
    const auto start_time = read_thread_cpu_time();
    EXPECT_EQ(get_parse_error(text + "0]"), "");
    return read_thread_cpu_time() - start_time;
  };
  EXPECT_LT(measure_parse(std::string(300, '7') + ".0"),
            3 * measure_parse("0." + std::string(300, '7')));
}

TEST(JsonReaderTest, LongNumbersKeepTheirValuesAndErrors) {
  const std::string digits = "2.4703282292062327208828439643412";
  for (const std::string& number : {digits + "e-324", "-" + digits + "E+300", digits + "e-999",
                                    digits + "e0", digits + std::string(40, '1')}) {
    const auto visit = [&](const JsonValue& value) {
      value.read_object(
          {{"a", kRequired, [&](auto& text) { EXPECT_EQ(text.read_string(), "\" " + number); }},
           {"b", kRequired, [&](auto& item) {
              EXPECT_EQ(item.read_number(-1e308, 1e308), std::strtod(number.c_str(), nullptr));
            }}});
    };
    const std::string text = fmt::format(R"({{"a": "\" {0}", "b": {0}}})", number);
    EXPECT_TRUE(JsonReader().read_document(text, visit).ok()) << number;
  }
  for (const std::string& number :
       {"0" + digits + "e1", "+" + digits + "e1", digits + "e", digits + "e1.5", digits + "e999",
        std::string(60, '1'), std::string(60, '1') + ".", std::string(400, '1') + ".0"}) {
    EXPECT_THAT(get_parse_error("[" + number + "]"), testing::HasSubstr("invalid JSON")) << number;
  }
}

TEST(JsonReaderTest, TimeHasTheFieldsOfRfc3339) {
  const auto is_valid = [](const std::string& text) {
    return JsonReader().read_document(text, [](const JsonValue& value) { value.read_time(); }).ok();
  };
  EXPECT_TRUE(is_valid(R"("2027-01-01t00:00:00.5+01:00")"));
  EXPECT_FALSE(is_valid(R"("2027-1-1T0:0:0Z")"));
  EXPECT_FALSE(is_valid(R"("2027-01-01T00:00:00Z\u0000x")"));
}

std::uint64_t compute_fingerprint(const std::string& text) {
  std::uint64_t fingerprint = 0;
  const auto visit = [&](const JsonValue& value) { fingerprint = value.compute_fingerprint(); };
  EXPECT_TRUE(JsonReader().read_document(text, visit).ok()) << text;
  return fingerprint;
}

TEST(JsonReaderTest, FingerprintIsStableAndIgnoresTheSerialization) {
  for (const char* text :
       {R"({"a":[1,-2,0.5],"b":{"c":"x","d":18446744073709551615}})",
        R"({"b": {"d": "18446744073709551615", "c": "\u0078"}, "a": [1.0, -2.0, 5e-1]})"}) {
    EXPECT_EQ(compute_fingerprint(text), 244341957879216637ULL);
  }
}

TEST(JsonReaderTest, OtherValuesHaveOtherFingerprints) {
  std::set<std::uint64_t> fingerprints;
  for (const char* text :
       {"[]", "{}", "[0]", "[0,0]", "[1,2]", "[2,1]", "[[1],2]", "[[1,2]]", "[1.0000001,2]",
        R"(["1"])", R"(["01"])", "[true]", "[false]", "[9007199254740992]", "[9007199254740993]",
        R"({"a":1,"b":2})", R"({"a":2,"b":1})", R"([{"a":1},{"a":2}])", R"([{"a":2},{"a":1}])"}) {
    EXPECT_TRUE(fingerprints.insert(compute_fingerprint(text)).second) << text;
  }
}

}  // namespace
}  // namespace kestrel::http
