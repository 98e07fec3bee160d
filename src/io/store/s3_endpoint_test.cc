#include "io/store/s3_endpoint.h"

#include <gmock/gmock.h>

#include "io/store/s3_signature.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::store {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string describe_location(const std::string& url, bool is_virtual_host = false) {
  const auto location = parse_s3_location({.url = url, .is_virtual_host = is_virtual_host});
  return location.ok() ? location->bucket_url + " " + location->key_prefix : "error";
}

TEST(S3EndpointTest, PathNamesTheBucket) {
  for (const std::string host : {"10.0.0.1:9000", "s3.eu-west-1.amazonaws.com", "a.s3.example",
                                 "bucket.vpce-1.s3.eu-west-1.vpce.amazonaws.com"}) {
    EXPECT_EQ(describe_location("https://" + host + "/b/p/q/"), "https://" + host + "/b p/q/");
  }
}

TEST(S3EndpointTest, HostNamesTheBucket) {
  for (const std::string host :
       {"b.s3.amazonaws.com", "b.s3.eu-west-1.amazonaws.com", "b.s3-eu-west-1.amazonaws.com"}) {
    EXPECT_EQ(describe_location("https://" + host + "/p"), "https://" + host + " p/");
  }
  EXPECT_EQ(describe_location("https://b.example/"), "https://b.example ");
  EXPECT_EQ(describe_location("https://b.example/p", true), "https://b.example p/");
}

TEST(S3EndpointTest, UrlWithoutABucketOrWithExtraPartsIsRefused) {
  for (const char* url : {"https://", "http://10.0.0.1:9000", "http://minio:9000/",
                          "https://s3.amazonaws.com", "https://a:b@c/d", "https://c/d?e"}) {
    EXPECT_EQ(describe_location(url), "error") << url;
  }
}

TEST(S3EndpointTest, PathHasNoDotSegments) {
  EXPECT_EQ(describe_location("http://minio/./b/./p//q/."), "http://minio/b p/q/");
  EXPECT_EQ(describe_location("http://minio/b/p/../q"), "error");
}

TEST(S3EndpointTest, EquivalentHostsHaveOneSignature) {
  const auto sign_url = [](const std::string& origin) {
    S3Headers headers{{"x-amz-content-sha256", "0"}};
    sign_s3_request("GET", origin + "/b/key", {"access", "secret"}, "region", 0, headers);
    return headers;
  };
  for (const char* origin : {"http://s3.example:80", "https://s3.example:443", "http://S3.Example",
                             "http://s3.example.:080", "http://s3.example:"}) {
    EXPECT_EQ(sign_url(origin), sign_url("http://s3.example")) << origin;
  }
  EXPECT_EQ(sign_url("http://s3.example:443").at("host"), "s3.example:443");
  EXPECT_EQ(sign_url("http://[::1]:80").at("host"), "[::1]");
  EXPECT_EQ(sign_url("http://[::80]").at("host"), "[::80]");
}

std::vector<std::string> read_credential_fields(const std::string& text) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "key";
  EXPECT_OK(write_file_atomically(path, text));
  const S3Credentials credentials = read_s3_credentials(path).value_or(S3Credentials());
  return {credentials.access_key, credentials.secret_key, credentials.session_token};
}

TEST(S3EndpointTest, SecretMayContainAnyPrintableCharacter) {
  const std::string token(100, 't');
  for (const std::string& secret :
       std::vector<std::string>{"plain", "a:b", "a:b:c", ":a", "a:", "a b", "a/+=", "gr\xC3\xBCn",
                                "a:" + std::string(99, 'b'), std::string(200, 'a')}) {
    EXPECT_THAT(read_credential_fields("key:" + secret), ElementsAre("key", secret, ""));
    EXPECT_THAT(read_credential_fields(fmt::format("key:{}:{}\n", secret, token)),
                ElementsAre("key", secret, token));
  }
}

TEST(S3EndpointTest, SpacesAroundCredentialsAreIgnored) {
  const std::string token(100, 't');
  EXPECT_THAT(read_credential_fields("\xEF\xBB\xBFkey : secret : " + token + " \r\n"),
              ElementsAre("key", "secret", token));
}

TEST(S3EndpointTest, CredentialsAreOneLine) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "key";
  for (const char* text : {"", "key", "key:", "key:secret\r\nHeader: value", "# Keys\nkey:secret",
                           "key:\nsecret", ":secret"}) {
    ASSERT_OK(write_file_atomically(path, text));
    EXPECT_THAT(get_message(read_s3_credentials(path).status()), HasSubstr("ACCESS_KEY:"));
  }
}

}  // namespace
}  // namespace kestrel::store
