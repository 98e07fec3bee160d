#include <gmock/gmock.h>

#include "base/bytes.h"
#include "roles/gateway/api_values.h"
#include "roles/gateway/search_json.h"
#include "roles/gateway/write_json.h"

namespace kestrel::gateway {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

std::string make_vector(const std::string& first_component, int dimension = kDimension) {
  std::string text = "[" + first_component;
  for (int axis = 1; axis < dimension; ++axis) text += ",0";
  return text + "]";
}

// Returns the error message, which is empty on success.
template <typename Output>
std::string parse_body(const std::string& text, void (*read)(const http::JsonValue&, Output&),
                       Output& output) {
  return get_message(
      http::JsonReader().read_document(text, [&](const auto& body) { read(body, output); }));
}

// The same without declared attributes.
template <typename Output>
std::string parse_body(const std::string& text,
                       void (*read)(const http::JsonValue&, AttributeReader&, Output&),
                       Output& output) {
  AttributeReader attributes;
  return get_message(http::JsonReader().read_document(
      text, [&](const auto& body) { read(body, attributes, output); }));
}

class SearchJsonTest : public testing::Test {
 protected:
  std::string parse_search(const std::string& text) {
    request = {};
    return parse_body(text, read_search_request, request);
  }
  std::string parse_fields(const std::string& fields) {
    return parse_search(R"({"image_id": 1, "buyer": {"id": "7", "region": "de"}, )" + fields + "}");
  }
  const pb::SearchOperation& get_search() const { return request.spec.request.search(); }

  SearchRequest request;
};

TEST_F(SearchJsonTest, RaisesASmallLimitUnlessACapCanKeepTheResultShort) {
  ASSERT_EQ(parse_fields(R"("limit": 3, "max_per_merchant": 3)"), "");
  EXPECT_EQ(get_search().limit(), 10);
  EXPECT_EQ(request.max_hit_count, 3);
  ASSERT_EQ(parse_fields(R"("limit": 3, "max_per_merchant": 1)"), "");
  EXPECT_EQ(get_search().limit(), 3);
}

TEST_F(SearchJsonTest, AppliesDefaultsAndIgnoresAByteOrderMark) {
  ASSERT_EQ(parse_search("\xEF\xBB\xBF"
                         R"({"image_id": 1, "buyer": {"id": 7, "region": "de"}})"),
            "");
  EXPECT_EQ(get_search().limit(), 10);
  EXPECT_EQ(get_search().buyer_region(), "DE");
  EXPECT_TRUE(get_search().group_by_product());
  EXPECT_EQ(request.spec.tiers, query::TierSelection::kAll);
  EXPECT_EQ(request.spec.timeout, std::chrono::milliseconds(400));
}

TEST_F(SearchJsonTest, KeepsAll64BitsOfIdsAndSortsThem) {
  ASSERT_EQ(parse_fields(R"("merchant_ids": [18446744073709551615, "9007199254740993", 5, "5"])"),
            "");
  EXPECT_THAT(get_search().merchant_ids(), ElementsAre(5, 9007199254740993, UINT64_MAX));
}

TEST_F(SearchJsonTest, EmptyMerchantListMatchesNothing) {
  ASSERT_EQ(parse_fields(R"("merchant_ids": [])"), "");
  EXPECT_TRUE(request.spec.matches_nothing);
}

TEST_F(SearchJsonTest, TimeBoundsAreExclusive) {
  ASSERT_EQ(parse_fields(R"("uploaded_after": "1970-01-01T01:00:01+01:00")"), "");
  EXPECT_EQ(get_search().min_uploaded_at_ms(), 1001);
  ASSERT_EQ(parse_fields(R"("uploaded_before": "1970-01-01T00:00:02Z")"), "");
  EXPECT_EQ(get_search().max_uploaded_at_ms(), 1999);
  ASSERT_EQ(parse_fields(R"("uploaded_before": "1970-01-01T00:00:02.0001Z")"), "");
  EXPECT_EQ(get_search().max_uploaded_at_ms(), 2000);
}

TEST_F(SearchJsonTest, ErrorsNameTheField) {
  const std::pair<const char*, const char*> cases[] = {
      {R"("merchant_ids": null)", "merchant_ids: must not be null"},
      {R"("merchant_id": [1])", "merchant_id: unknown field"},
      {R"("image_id": 2)", "image_id: duplicate field"},
      {R"("merchant_ids": [1, -1])", "merchant_ids[1]: expected an unsigned"},
      {R"("merchant_ids": [1.0])", "merchant_ids[0]: expected an unsigned"},
      {R"("merchant_ids": [" 1"])", "merchant_ids[0]: expected an unsigned"},
      {R"("merchant_ids": ["18446744073709551616"])", "merchant_ids[0]: expected an unsigned"},
      {R"("merchant_ids": [18446744073709551616])", "merchant_ids[0]: invalid JSON"},
      {R"("merchant_ids": [[[[[[[1]]]]]]])", "merchant_ids[0]: expected an unsigned"},
      {R"("merchant_ids": [[[[[[[[1]]]]]]]])", "body: JSON nesting exceeds 8"},
      {R"("limit": 101)", "limit: expected an integer from 1 to 100"},
      {R"("limit": true)", "limit: expected an integer"},
      {R"("tiers": "auto")", "body: tiers=auto requires match_score"},
      {R"("tiers": "cold")", R"(tiers: expected one of "hot", "all", "auto")"},
      {R"("uploaded_after": "infinite-past")", "uploaded_after: expected an RFC 3339 time"},
  };
  for (const auto& [fields, expected] : cases)
    EXPECT_THAT(parse_fields(fields), StartsWith(expected));
}

TEST_F(SearchJsonTest, NeedsABuyerAndExactlyOneQuery) {
  EXPECT_EQ(parse_search(R"({"image_id": 1, "buyer": {}})"), "buyer.id: required field is missing");
  EXPECT_THAT(parse_search(R"({"buyer": {"id": 1}})"), StartsWith("body: expected exactly one"));
  EXPECT_THAT(parse_fields("\"vector\": " + make_vector("1")),
              StartsWith("body: expected exactly one"));
}

TEST_F(SearchJsonTest, EveryTruncationIsRejected) {
  const std::string text = R"({"buyer": {"id": "7"}, "merchant_ids": [1, 2], "image_id": 1})";
  for (std::size_t size = 0; size < text.size(); ++size)
    EXPECT_NE(parse_search(text.substr(0, size)), "");
}

std::string parse_upload(const std::string& second_vector, pb::ImageUpload& upload) {
  const std::string ids = R"({"image_id": 1, "product_id": 2, "merchant_id": 3, "vector": )";
  return parse_body("{\"images\": [" + ids + make_vector("2") + "}, " + ids + second_vector + "}]}",
                    read_image_upload, upload);
}

TEST(WriteJsonTest, UploadNormalizesVectors) {
  pb::ImageUpload upload;
  ASSERT_EQ(parse_upload(make_vector("1e-30"), upload), "");
  const std::string expected(view_array_bytes(encode_half_vector({1})));
  EXPECT_EQ(upload.vectors(), expected + expected);
  EXPECT_THAT(upload.merchant_ids(), ElementsAre(3, 3));
}

TEST(WriteJsonTest, InvalidVectorNamesItsItem) {
  pb::ImageUpload upload;
  for (const char* component : {"0", "NaN", "Infinity", "-Infinity", "1e999", "null", "\"1\""}) {
    EXPECT_THAT(parse_upload(make_vector(component), upload), StartsWith("images[1].vector"))
        << component;
  }
  for (const int dimension : {63, 65}) {
    EXPECT_THAT(parse_upload(make_vector("1", dimension), upload),
                StartsWith("images[1].vector: expected 64"));
  }
}

TEST(WriteJsonTest, VersionsRequireChangesOfTheModeAlone) {
  const auto parse_second_change = [](const std::string& fields) {
    pb::Write write;
    return parse_body(R"({"changes": [{"merchant_id": 1, "mode": "suspended", "version": 5}, )"
                      R"({"merchant_id": 2, )" +
                          fields + "}]}",
                      read_visibility_changes, write);
  };
  EXPECT_EQ(parse_second_change(R"("mode": "public", "version": 6)"), "");
  EXPECT_EQ(parse_second_change(R"("mode": "public")"),
            "changes[1]: expected a version in every change, or in none");
  for (const char* fields :
       {R"("version": 6)", R"("mode": "public", "block_buyers": [1], "version": 6)"}) {
    EXPECT_THAT(parse_second_change(fields), StartsWith("changes[1]: version requires a mode"));
  }
}

TEST(WriteJsonTest, ContradictoryChangeIsRejected) {
  const auto parse_change = [](const std::string& fields) {
    pb::Write write;
    return parse_body(R"({"changes": [{"merchant_id": 1, )" + fields + "}]}",
                      read_visibility_changes, write);
  };
  EXPECT_EQ(parse_change(R"("approve_buyers": [1, 2], "revoke_buyers": ["2"])"),
            "changes[0]: approve_buyers and revoke_buyers both contain 2");
  EXPECT_EQ(parse_change(R"("exclude_regions": ["de"], "include_regions": ["De"])"),
            "changes[0]: exclude_regions and include_regions both contain DE");
  EXPECT_EQ(parse_change(R"("approve_buyers": [1], "block_buyers": [1])"), "");
}

TEST_F(SearchJsonTest, TimeoutIsFoundWithoutParsing) {
  EXPECT_EQ(scan_timeout(R"({"limit": 3, "timeout_ms" : 60000})"), std::chrono::minutes(1));
  EXPECT_EQ(scan_timeout(R"({"timeout_ms": 0.5e2})"), std::chrono::milliseconds(50));
  EXPECT_EQ(scan_timeout(R"({"limit": 3})"), std::nullopt);
  EXPECT_EQ(scan_timeout(R"({"timeout_ms")"), std::nullopt);
}

}  // namespace
}  // namespace kestrel::gateway
