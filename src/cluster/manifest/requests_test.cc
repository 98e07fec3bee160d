#include "cluster/manifest/requests.h"

#include "cluster/manifest/layout.h"
#include "support/status_assertions.h"

namespace kestrel::manifest {
namespace {

pb::ApiKey make_key(const std::string& name, const std::string& scope) {
  pb::ApiKey key;
  key.set_name(name);
  key.set_sha256(name + scope);
  key.add_scopes(scope);
  return key;
}

TEST(RequestsTest, HandoffPastCommitPositionIsInvalid) {
  pb::Manifest manifest = make_initial_manifest();
  EXPECT_EQ(request_handoff_to_position(manifest, 101, 100).code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(count_pending_builds(manifest), 0);
}

TEST(RequestsTest, RepeatedHandoffRequestIsQueuedOnce) {
  pb::Manifest manifest = make_initial_manifest();
  ASSERT_OK(request_handoff_to_position(manifest, 50, 100));
  ASSERT_OK(request_handoff_to_position(manifest, 50, 101));
  EXPECT_EQ(count_pending_builds(manifest), 1);
}

TEST(RequestsTest, HandoffAtOrBeforeWatermarkChangesNothing) {
  pb::Manifest manifest = make_initial_manifest();
  manifest.set_watermark(50);
  manifest.set_watermark_time_ms(7000);
  ASSERT_OK(request_handoff_to_position(manifest, 50, 100));
  ASSERT_OK(request_handoff_before_time(manifest, 7000, 100));
  EXPECT_TRUE(manifest.handoff_requests().empty());
}

TEST(RequestsTest, RebuildCountsEachPartitionWithSegments) {
  pb::Manifest manifest = make_initial_manifest();
  request_rebuild(manifest);
  EXPECT_EQ(count_pending_builds(manifest), 1);
}

TEST(RequestsTest, RejectsInvalidAndDuplicateKeys) {
  pb::Manifest manifest;
  ASSERT_OK(add_api_key(manifest, make_key("shop", "search")));
  EXPECT_EQ(add_api_key(manifest, make_key("shop", "write")).code(), StatusCode::kAlreadyExists);
  EXPECT_EQ(add_api_key(manifest, make_key("a\nb", "write")).code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(add_api_key(manifest, make_key("app", "root")).code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(manifest.api_keys_size(), 1);
}

TEST(RequestsTest, LastAdminKeyCannotBeRevoked) {
  pb::Manifest manifest;
  ASSERT_OK(add_api_key(manifest, make_key("old", "admin")));
  EXPECT_EQ(revoke_api_key(manifest, "old").code(), StatusCode::kFailedPrecondition);
  ASSERT_OK(add_api_key(manifest, make_key("new", "admin")));
  EXPECT_OK(revoke_api_key(manifest, "old"));
  EXPECT_EQ(revoke_api_key(manifest, "old").code(), StatusCode::kNotFound);
}

}  // namespace
}  // namespace kestrel::manifest
