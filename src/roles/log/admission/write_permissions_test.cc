#include "roles/log/admission/write_permissions.h"

#include <fmt/format.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "base/secrets.h"
#include "cluster/manifest/requests.h"
#include "cluster/manifest/tasks.h"
#include "cluster/manifest/update.h"
#include "support/log_writes.h"

namespace kestrel::log {
namespace {

using ManifestEdit = std::function<void(pb::Manifest&)>;

class WritePermissionsTest : public testing::Test {
 protected:
  WritePermissionsTest() {
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(R"(
        version: 5
        hot { partitions { id: 1 segments { id: 3 } replicas: "hot-0" } }
        cold { partitions { id: 2 } }
        jobs { id: 4
               tasks { attempt_id: 7 builder: "builder-0" builder_incarnation: 1 }
               tasks { attempt_id: 8 builder: "builder-1" builder_incarnation: 1 } }
        nodes { name: "hot-0" address: "host:1" }
        api_keys { name: "admin" sha256: "hash" scopes: "admin" }
        revoked_certificates { node_name: "hot-9" serial: 9 })",
                                                              &current));
  }

  // Each caller is the node ROLE-0.
  std::string list_permitted_roles(const pb::Write& write) const {
    std::vector<std::string> roles;
    for (const std::string role : {"log", "hot", "cold", "gateway", "controller", "builder", ""}) {
      if (check_write_permission({role + "-0", role}, write, current, "hash").ok()) {
        roles.push_back(role);
      }
    }
    EXPECT_TRUE(check_write_permission({"admin", "admin"}, write, current, "hash").ok());
    return fmt::to_string(fmt::join(roles, " "));
  }

  pb::Write make_manifest_write(const ManifestEdit& edit) const {
    pb::Manifest next = current;
    edit(next);
    pb::Write write;
    *write.mutable_update_manifest() = manifest::make_update(current, next);
    return write;
  }

  std::string list_permitted_roles(const ManifestEdit& edit) const {
    return list_permitted_roles(make_manifest_write(edit));
  }

  pb::Manifest current;
};

void add_other_key(pb::Manifest& next) { next.add_api_keys()->set_sha256("other"); }

void complete_own_attempt(pb::Manifest& next) {
  EXPECT_TRUE(manifest::complete_attempt(next, 7, {}).ok());
}

TEST_F(WritePermissionsTest, OnlyGatewaysWriteTheCatalog) {
  for (const pb::Write& write :
       {make_upload_write(1, 1), make_delete_write(1), make_mode_write()}) {
    EXPECT_EQ(list_permitted_roles(write), "gateway");
  }
}

TEST_F(WritePermissionsTest, OnlyGatewaysChangeKeys) {
  EXPECT_EQ(list_permitted_roles(add_other_key), "gateway");
  EXPECT_EQ(list_permitted_roles([](pb::Manifest& next) { next.clear_api_keys(); }), "gateway");
}

TEST_F(WritePermissionsTest, GatewayChangesTheManifestOnlyWithAnAdminKeyAfterTheUpgrade) {
  current.mutable_api_keys(0)->set_sha256(compute_sha256("admin secret"));
  pb::ApiKey& write_key = *current.add_api_keys();
  write_key.set_sha256(compute_sha256("write secret"));
  write_key.add_scopes("write");
  pb::AppendRequest request;
  *request.mutable_write() = make_manifest_write(add_other_key);
  const auto is_permitted = [&](const std::string& api_key) {
    request.set_api_key(api_key);
    return check_api_key({"gateway-0", "gateway"}, request, current).ok();
  };
  EXPECT_TRUE(is_permitted("admin secret"));
  EXPECT_FALSE(is_permitted(""));
  EXPECT_FALSE(is_permitted("write secret"));
  EXPECT_FALSE(is_permitted(current.api_keys(0).sha256()));
  *request.mutable_write() = make_delete_write(1);
  EXPECT_TRUE(is_permitted(""));
}

TEST_F(WritePermissionsTest, FirstManifestHoldsOnlyTheConfiguredKey) {
  current.Clear();
  const auto make_first_manifest = [](const std::string& sha256) {
    return [sha256](pb::Manifest& next) {
      next.set_controller("controller-0");
      manifest::install_admin_key(next, sha256, 0);
    };
  };
  EXPECT_EQ(list_permitted_roles(make_first_manifest("hash")), "controller");
  EXPECT_EQ(list_permitted_roles(make_first_manifest("other")), "");
}

TEST_F(WritePermissionsTest, NoNodeChangesRevocationsOrReservesPositions) {
  EXPECT_EQ(list_permitted_roles([](pb::Manifest& next) { next.clear_revoked_certificates(); }),
            "");
  EXPECT_EQ(list_permitted_roles([](pb::Manifest& next) { next.add_revoked_certificates(); }), "");
  pb::Write write = make_manifest_write([](pb::Manifest&) {});
  write.mutable_update_manifest()->set_reserved_position_count(1);
  EXPECT_EQ(list_permitted_roles(write), "");
}

TEST_F(WritePermissionsTest, GatewaysRequestJobsButDoNotPlacePartitions) {
  EXPECT_EQ(list_permitted_roles(manifest::request_rebuild), "gateway controller");
  EXPECT_EQ(list_permitted_roles([](pb::Manifest& next) { next.add_handoff_requests(); }),
            "gateway controller");
  EXPECT_EQ(list_permitted_roles([](pb::Manifest& next) {
              next.mutable_hot()->mutable_partitions(0)->add_replicas("other");
            }),
            "controller");
  EXPECT_EQ(list_permitted_roles([](pb::Manifest& next) { next.clear_nodes(); }), "controller");
}

TEST_F(WritePermissionsTest, BuilderEndsOnlyItsOwnAttempt) {
  EXPECT_EQ(list_permitted_roles(complete_own_attempt), "controller builder");
  for (const Status& error :
       {absl::ResourceExhaustedError(""), manifest::make_job_restart_error("")}) {
    current.set_feature_level(kFeatureLevel);
    EXPECT_EQ(list_permitted_roles([&](pb::Manifest& next) {
                EXPECT_TRUE(manifest::fail_attempt(next, 7, error).ok());
              }),
              "controller builder");
  }
  for (const std::uint64_t attempt_id : {7, 8}) {
    EXPECT_EQ(
        list_permitted_roles([attempt_id](pb::Manifest& next) {
          EXPECT_TRUE(manifest::fail_attempt(next, attempt_id, absl::InternalError("error")).ok());
        }),
        attempt_id == 7 ? "controller builder" : "controller");
  }
  EXPECT_EQ(list_permitted_roles([](pb::Manifest& next) {
              complete_own_attempt(next);
              next.mutable_jobs(0)->mutable_tasks(0)->set_after_position(1);
            }),
            "controller");
  EXPECT_EQ(list_permitted_roles([](pb::Manifest& next) {
              complete_own_attempt(next);
              add_other_key(next);
            }),
            "");
}

TEST_F(WritePermissionsTest, UpdateOfALaterVersionIsNotAdmittedUnchecked) {
  pb::Write write = make_manifest_write(add_other_key);
  write.mutable_update_manifest()->set_expected_version(current.version() + 1);
  EXPECT_EQ(list_permitted_roles(write), "");
  EXPECT_EQ(check_write_permission({"gateway-0", "gateway"}, write, current, "").code(),
            StatusCode::kAborted);
}

TEST_F(WritePermissionsTest, UpdateOfAnEarlierVersionIsLeftToConflict) {
  pb::Write write = make_manifest_write(complete_own_attempt);
  write.mutable_update_manifest()->set_expected_version(current.version() - 1);
  EXPECT_EQ(list_permitted_roles(write), "gateway controller builder");
}

TEST_F(WritePermissionsTest, DeltasHaveTheSamePermissions) {
  current.set_feature_level(1);
  EXPECT_EQ(list_permitted_roles(add_other_key), "gateway");
  EXPECT_EQ(list_permitted_roles(complete_own_attempt), "controller builder");
  const std::vector<ManifestEdit> other_edits = {
      [](pb::Manifest& next) { next.clear_nodes(); },
      [](pb::Manifest& next) { next.set_upload_limit(99); },
      [](pb::Manifest& next) { next.mutable_jobs(0)->mutable_tasks(1)->Clear(); },
      [](pb::Manifest& next) { next.mutable_jobs(0)->mutable_tasks()->RemoveLast(); }};
  for (const ManifestEdit& edit : other_edits) {
    EXPECT_EQ(list_permitted_roles([&](pb::Manifest& next) {
                complete_own_attempt(next);
                edit(next);
              }),
              "controller");
  }
  EXPECT_EQ(list_permitted_roles([](pb::Manifest& next) { next.clear_revoked_certificates(); }),
            "");
}

}  // namespace
}  // namespace kestrel::log
