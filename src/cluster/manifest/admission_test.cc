#include "cluster/manifest/admission.h"

#include <gmock/gmock.h>

#include "cluster/manifest/layout.h"
#include "cluster/manifest/update.h"
#include "support/status_assertions.h"

namespace kestrel::manifest {
namespace {

// Returns a manifest whose cold root has two children.
pb::Manifest make_split_manifest() {
  pb::Manifest manifest = make_initial_manifest();
  pb::TierLayout& cold = *manifest.mutable_cold();
  pb::RoutingNode& node = *cold.mutable_routing()->add_nodes();
  node.set_id(cold.routing().root_id());
  cold.clear_partitions();
  for (int index = 0; index < 2; ++index) {
    node.add_child_ids(allocate_ids(manifest));
    cold.add_partitions()->set_id(manifest.last_id());
  }
  return manifest;
}

// The state machine must keep accepting these updates, as release 0.1.0 did.
void expect_only_admission_rejects(const pb::Manifest& next, const std::string& expected_message) {
  const pb::ManifestUpdate update = make_update({}, next);
  EXPECT_OK(apply_update(pb::Manifest(), update, 1));
  EXPECT_THAT(get_message(check_update_admission({}, update).status()),
              testing::HasSubstr(expected_message));
}

TEST(AdmissionTest, AcceptsValidTreesAndReferencesToThem) {
  const pb::Manifest manifest = make_split_manifest();
  EXPECT_OK(check_update_admission({}, make_update({}, manifest)));
  EXPECT_OK(check_update_admission(manifest, make_update(manifest, manifest)));
}

TEST(AdmissionTest, RejectsTreesThatNoRouterAccepts) {
  pb::Manifest next = make_split_manifest();
  next.mutable_cold()->mutable_routing()->mutable_nodes(0)->set_centroids("short");
  expect_only_admission_rejects(next, "one centroid per child");
  *next.add_jobs()->mutable_staged_hot() = next.cold();
  *next.mutable_cold() = make_initial_manifest().cold();
  expect_only_admission_rejects(next, "one centroid per child");

  next = make_split_manifest();
  next.mutable_cold()->mutable_routing()->mutable_nodes(0)->mutable_child_ids()->RemoveLast();
  next.mutable_cold()->mutable_partitions()->RemoveLast();
  expect_only_admission_rejects(next, "fewer than 2 children");

  next = make_split_manifest();
  pb::RoutingNode& unreachable = *next.mutable_hot()->mutable_routing()->add_nodes();
  unreachable.set_id(100);
  unreachable.add_child_ids(101);
  expect_only_admission_rejects(next, "unreachable");
}

TEST(AdmissionTest, UpdateOfAnotherVersionIsAConflict) {
  pb::ManifestUpdate update = make_update({}, make_split_manifest());
  update.set_expected_version(1);
  EXPECT_TRUE(absl::IsAborted(check_update_admission({}, update).status()));
}

}  // namespace
}  // namespace kestrel::manifest
