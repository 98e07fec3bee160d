// The S3 back end against scripted responses that a healthy server does not produce.
#include <gmock/gmock.h>

#include <deque>
#include <mutex>

#include "base/bytes.h"
#include "io/store/file_transfer.h"
#include "io/store/object_store.h"
#include "io/store/pending_request.h"
#include "support/mock_http_server.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace kestrel::store {
namespace {

using Response = MockHttpServer::Response;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

Response make_s3_error(unsigned status, std::string_view code) {
  return {status, fmt::format("<Error><Code>{}</Code></Error>", code)};
}

Response make_listing(std::string_view key, std::string_view other_elements = "") {
  return {200, fmt::format("<ListBucketResult><Contents><Key>prefix/{}</Key><Size>3</Size>"
                           "<LastModified>1970-01-01T00:00:01.000Z</LastModified></Contents>{}"
                           "</ListBucketResult>",
                           key, other_elements)};
}

class S3ErrorsTest : public testing::Test {
 protected:
  // libcurl would otherwise send the requests to a proxy that the environment names.
  static void SetUpTestSuite() { ::setenv("no_proxy", "*", 1); }

  S3ErrorsTest() {
    const Path credentials_file = directory.get_path() / "credentials";
    EXPECT_OK(write_file_atomically(credentials_file, "access:secret\n"));
    store = open_object_store(
                {.url = fmt::format("http://127.0.0.1:{}/bucket/prefix", server.get_port()),
                 .credentials_file = credentials_file})
                .value();
  }

  // Requests beyond the added responses get 403.
  void add_response(const Response& response, std::size_t repeat_count = 1) {
    const std::lock_guard lock(mutex);
    responses.insert(responses.end(), repeat_count, response);
  }

  void accept_two_parts() {
    add_response({200,
                  "<InitiateMultipartUploadResult><UploadId>7</UploadId>"
                  "</InitiateMultipartUploadResult>"});
    add_response({.etag = "tag"}, 2);
  }

  Status put_two_parts() { return store->put_object("key", std::string(kPartBytes + 1, 'x')); }

  std::vector<std::string> get_request_lines() {
    const std::lock_guard lock(mutex);
    return request_lines;
  }

  std::string get_last_header(const char* name) {
    const std::lock_guard lock(mutex);
    return std::string(last_headers[name]);
  }

  Response take_response(const MockHttpServer::Request& request) {
    const std::lock_guard lock(mutex);
    request_lines.push_back(std::string(request.method_string()) + " " +
                            std::string(request.target()));
    last_headers = request.base();
    if (request.target() == failing_target) return make_s3_error(503, "SlowDown");
    if (responses.empty()) return make_s3_error(403, "AccessDenied");
    Response response = std::move(responses.front());
    responses.pop_front();
    return response;
  }

  std::mutex mutex;  // Guards the next four fields.
  std::string failing_target;
  MockHttpServer::Request::header_type last_headers;
  std::deque<Response> responses;
  std::vector<std::string> request_lines;
  MockHttpServer server{std::bind_front(&S3ErrorsTest::take_response, this)};
  TemporaryDirectory directory;
  std::shared_ptr<ObjectStore> store;
};

TEST_F(S3ErrorsTest, ReadsOfTheMarkerAndListingsDoNotHideAFailingRead) {
  const auto retrying_store =
      open_object_store({.url = store->get_url(),
                         .credentials_file = directory.get_path() / "credentials",
                         .retry_timeout = kLongRetryTimeout})
          .value();
  failing_target = "/bucket/prefix/builds/1.delta";
  const std::jthread thread([&] { std::ignore = retrying_store->get_object("builds/1.delta"); });
  const auto has_error = [](Clock::time_point time) {
    return !get_pending_request_error(time).empty();
  };
  EXPECT_TRUE(wait_until([&] { return has_error(Clock::now() + kRetriedErrorTimeout); }));
  const Clock::time_point report_time = Clock::now() + kRetriedErrorTimeout;
  add_response({200, "owner"});
  EXPECT_OK(store->get_object("log/created"));
  add_response(make_listing("builds/1.delta"));
  EXPECT_OK(store->list_objects("builds/"));
  EXPECT_TRUE(has_error(report_time));
  const std::lock_guard lock(mutex);
  failing_target.clear();
}

TEST_F(S3ErrorsTest, OnlyNoSuchKeyMeansThatAnObjectIsMissing) {
  add_response(make_s3_error(404, "NoSuchKey"));
  EXPECT_EQ(store->get_object("key").status().code(), StatusCode::kNotFound);
  for (const Response& response : {make_s3_error(404, "NoSuchBucket"), Response{404, "<html/>"}}) {
    add_response(response);
    EXPECT_EQ(store->get_object("key").status().code(), StatusCode::kFailedPrecondition);
  }
}

TEST_F(S3ErrorsTest, TransientErrorsAreRetried) {
  for (const Response& response :
       {make_s3_error(503, "SlowDown"), make_s3_error(400, "RequestTimeout"),
        make_s3_error(400, "IncompleteBody"), make_s3_error(400, "XAmzContentSHA256Mismatch"),
        make_s3_error(409, "OperationAborted"), Response{408}}) {
    add_response(response);
    add_response({});
    ASSERT_OK(store->put_object("key", "abc"));
  }
}

TEST_F(S3ErrorsTest, OutageIsUnavailableAfterThreeAttempts) {
  add_response(make_s3_error(500, "InternalError"), 10);
  EXPECT_EQ(store->get_object("key").status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(get_request_lines().size(), 3);
}

TEST_F(S3ErrorsTest, DeniedRequestIsNotRetried) {
  EXPECT_EQ(store->put_object("a b/c+d", "").code(), StatusCode::kFailedPrecondition);
  EXPECT_THAT(get_request_lines(), ElementsAre("PUT /bucket/prefix/a%20b/c%2Bd"));
}

TEST_F(S3ErrorsTest, TruncatedObjectIsDataLoss) {
  for (const Response& response : {Response{206, "c"}, make_s3_error(416, "InvalidRange")}) {
    add_response(response);
    EXPECT_EQ(store->get_object_range("key", 2, 2).status().code(), StatusCode::kDataLoss);
  }
}

TEST_F(S3ErrorsTest, ServerMayIgnoreTheRange) {
  add_response({200, "abcdef"});
  EXPECT_EQ(store->get_object_range("key", 2, 2).value_or("error"), "cd");
}

TEST_F(S3ErrorsTest, ListingFollowsTokensAndIsSorted) {
  add_response(make_listing(
      "b", "<IsTruncated>true</IsTruncated><NextContinuationToken>x/=</NextContinuationToken>"));
  add_response(make_listing("a"));
  EXPECT_THAT(store->list_objects("").value(),
              ElementsAre(Field(&ObjectInfo::key, "a"), Field(&ObjectInfo::key, "b")));
  EXPECT_THAT(get_request_lines().back(), HasSubstr("?continuation-token=x%2F%3D&"));
}

TEST_F(S3ErrorsTest, TruncatedListingWithoutATokenFails) {
  add_response(make_listing("a", "<IsTruncated>true</IsTruncated>"), 100);
  EXPECT_FALSE(store->list_objects("").ok());
  EXPECT_EQ(get_request_lines().size(), 1);
}

TEST_F(S3ErrorsTest, ErrorInsideACompletionAbortsTheUpload) {
  accept_two_parts();
  add_response({200, "\n  " + make_s3_error(200, "InternalError").body}, 3);
  EXPECT_EQ(put_two_parts().code(), StatusCode::kUnavailable);
  EXPECT_EQ(get_request_lines().back(), "DELETE /bucket/prefix/key?uploadId=7");
}

TEST_F(S3ErrorsTest, OnlyACompletionResultConfirmsTheUpload) {
  accept_two_parts();
  add_response({200, "<html>Maintenance</html>"});
  EXPECT_FALSE(put_two_parts().ok());
  accept_two_parts();
  add_response({200, "\n  <?xml version=\"1.0\"?><CompleteMultipartUploadResult/>"});
  EXPECT_OK(put_two_parts());
}

TEST_F(S3ErrorsTest, CompletionWithALostResponseRepeatsTheUpload) {
  accept_two_parts();
  add_response({504});
  add_response(make_s3_error(404, "NoSuchUpload"), 2);
  add_response(make_listing("key"));
  accept_two_parts();
  add_response({200, "<CompleteMultipartUploadResult/>"});
  EXPECT_OK(put_two_parts());
}

TEST_F(S3ErrorsTest, CompletionThatKeepsFailingRepeatsTheUpload) {
  // The three attempts that every request gets take longer than a thirtieth of this.
  store =
      open_object_store({.url = fmt::format("http://127.0.0.1:{}/bucket/prefix", server.get_port()),
                         .credentials_file = directory.get_path() / "credentials",
                         .retry_timeout = std::chrono::seconds(6)})
          .value();
  accept_two_parts();
  add_response(make_s3_error(503, "SlowDownWrite"), 3);
  add_response({204});
  add_response(make_listing("other"));
  accept_two_parts();
  add_response({200, "<CompleteMultipartUploadResult/>"});
  EXPECT_OK(put_two_parts());
  EXPECT_THAT(get_request_lines(), testing::Contains("DELETE /bucket/prefix/key?uploadId=7"));
}

TEST_F(S3ErrorsTest, CompletionWithALostResponseAcceptsOnlyAnEqualObject) {
  for (const char stored_byte : {'x', 'y'}) {
    accept_two_parts();
    add_response({504});
    add_response(make_s3_error(404, "NoSuchUpload"), 2);
    add_response({200, fmt::format("<ListBucketResult><Contents><Key>prefix/key</Key><Size>{}</"
                                   "Size></Contents></ListBucketResult>",
                                   kPartBytes + 1)});
    add_response({200, std::string(kPartBytes + 1, stored_byte)}, 2);
    EXPECT_EQ(put_two_parts().ok(), stored_byte == 'x');
  }
}

TEST_F(S3ErrorsTest, UploadCarriesAChecksumAndTheCurrentCredentials) {
  const std::string token = std::string(300, 't') + "o/ken=";
  ASSERT_OK(write_file_atomically(directory.get_path() / "credentials", "next:secret:" + token));
  add_response({}, 2);
  ASSERT_OK(store->put_object("key", "abc"));
  EXPECT_EQ(get_last_header("Content-MD5"), "kAFQmDzST7DWlj99KOF/cg==");
  EXPECT_EQ(get_last_header("x-amz-security-token"), token);
  ASSERT_OK(write_file_atomically(directory.get_path() / "credentials", ""));
  ASSERT_OK(store->put_object("key", "abc"));
  EXPECT_THAT(get_last_header("Authorization"), HasSubstr("Credential=next/"));
}

// Four threads fetch the first four parts, so the fifth is requested after one has arrived.
TEST_F(S3ErrorsTest, DownloadWithProgressOutlastsThreeFailedAttempts) {
  const std::string bytes(4 * kPartBytes + 1, 'x');
  int failure_count = 0;
  const MockHttpServer throttling_server([&](const MockHttpServer::Request& request) {
    if (!request["Range"].starts_with(fmt::format("bytes={}-", 4 * kPartBytes))) {
      return Response{206, bytes.substr(0, kPartBytes)};
    }
    return ++failure_count <= 3 ? make_s3_error(503, "SlowDown") : Response{206, "x"};
  });
  store = open_object_store(
              {.url = fmt::format("http://127.0.0.1:{}/bucket", throttling_server.get_port()),
               .credentials_file = directory.get_path() / "credentials"})
              .value();
  EXPECT_OK(store->download_file("key", {bytes.size(), compute_checksum(bytes)},
                                 directory.get_path() / "target"));
}

TEST_F(S3ErrorsTest, CreationIsConditional) {
  // The probe's write, conditional write and delete precede the first creation.
  for (int round = 0; round < 2; ++round) {
    add_response({200});
    add_response(make_s3_error(412, "PreconditionFailed"));
  }
  EXPECT_EQ(store->create_object("key", "abc").code(), StatusCode::kAlreadyExists);
  EXPECT_EQ(get_last_header("If-None-Match"), "*");
}

TEST_F(S3ErrorsTest, ErrorNamesTheBucketsRegion) {
  add_response({400, "<Error><Region>eu-west-1</Region></Error>"});
  EXPECT_THAT(get_message(store->get_object("key").status()),
              HasSubstr("region=eu-west-1, not us-east-1"));
}

TEST_F(S3ErrorsTest, AncestorStaysInsideTheBucket) {
  EXPECT_THAT(store->open_ancestor(1)->get_url(), testing::EndsWith("/bucket/"));
  EXPECT_EQ(store->open_ancestor(2), nullptr);
}

TEST_F(S3ErrorsTest, RemnantsAreTheOldVersionsAndUnfinishedUploadsOfEveryPage) {
  const auto format_version = [](const char* id, const char* flag) {
    return fmt::format("<Version><Key>prefix/k</Key><VersionId>{}</VersionId>{}</Version>", id,
                       flag);
  };
  add_response({200, "<ListVersionsResult>" + format_version("3", "<IsLatest>true</IsLatest>") +
                         format_version("2", "") +
                         "<IsTruncated>true</IsTruncated><NextKeyMarker>m</NextKeyMarker>"
                         "<NextVersionIdMarker>2</NextVersionIdMarker></ListVersionsResult>"});
  add_response({200, "<ListVersionsResult>" + format_version("1", "<IsLatest>false</IsLatest>") +
                         "</ListVersionsResult>"});
  add_response({200,
                "<ListMultipartUploadsResult><Upload><Key>prefix/k</Key><UploadId>7</UploadId>"
                "</Upload></ListMultipartUploadsResult>"});
  add_response({204});
  add_response(make_s3_error(404, "NoSuchUpload"));
  const std::vector<Remnant> remnants = store->list_remnants("k").value();
  for (const Remnant& remnant : remnants) EXPECT_OK(store->delete_remnant(remnant));
  EXPECT_THAT(
      get_request_lines(),
      ElementsAre(HasSubstr("versions="), HasSubstr("version-id-marker=2"), HasSubstr("uploads="),
                  "DELETE /bucket/prefix/k?versionId=1", "DELETE /bucket/prefix/k?uploadId=7"));
}

}  // namespace
}  // namespace kestrel::store
