#include "roles/log/replica/process_fence.h"

#include <gtest/gtest.h>

#include "roles/log/replica/storage.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::replica {
namespace {

// The file has generation 7 for "a" and generation 9 for "b".
TEST(ProcessFenceTest, RestoresTheClaimsOfTheGoldenFile) {
  const TemporaryDirectory directory;
  std::filesystem::copy(Path(KESTREL_TEST_DATA) / "log_term_with_claims_v1.bin",
                        directory.get_path() / "term");
  Storage storage({.cluster_id = "test-cluster", .directory = directory.get_path()});
  ASSERT_OK(storage.load_state());
  ProcessFence fence("a", /*generation=*/1, /*id=*/1);
  fence.restore_claims(storage.read_process_claims().value());

  wire::DeliverRequest request;
  request.mutable_message()->set_sender("b");
  ProcessFence("a", 7, 5).add_claims(request);
  ProcessFence("b", 8, 5).add_claims(request);
  EXPECT_FALSE(fence.observe_claims(request));
  EXPECT_FALSE(fence.is_superseded());
}

}  // namespace
}  // namespace kestrel::replica
