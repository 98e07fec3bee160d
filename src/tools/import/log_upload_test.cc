#include "tools/import/log_upload.h"

#include <gtest/gtest.h>

#include "cluster/proto/log_methods.h"
#include "io/rpc/server.h"
#include "support/log_writes.h"
#include "support/status_assertions.h"
#include "support/test_credentials.h"

namespace kestrel::bulk_import {
namespace {

TEST(AppendWriteTest, RepeatsAWriteThatAnElectionLeavesWithoutAnOutcome) {
  const rpc::Credentials credentials = make_test_credentials();
  std::atomic<int> attempt_count = 0;
  rpc::EventLoop loop;
  rpc::Server server({&loop}, credentials);
  server.add_handler(log_methods::kDescribe, [](const auto&, const auto& respond) {
    pb::ReplicaDescription description;
    description.set_is_leader(true);
    description.set_term(1);
    respond(description);
  });
  server.add_handler(log_methods::kConfirm,
                     [](const auto&, const auto& respond) { respond(pb::CommitConfirmation()); });
  // The next leader paces the second attempt, and so refuses it without an entry.
  server.add_handler(log_methods::kAppend, [&](const auto&, const auto& respond) {
    if (++attempt_count == 1) return respond(absl::UnavailableError("the leader stepped down"));
    pb::AppendResponse response;
    response.set_outcome(attempt_count == 2 ? pb::APPEND_OUTCOME_UPLOAD_LIMIT
                                            : pb::APPEND_OUTCOME_ACCEPTED);
    response.set_entry_index(attempt_count - 2);
    respond(response);
  });
  log_client::LogClient client(credentials,
                               {fmt::format("127.0.0.1:{}", server.listen("127.0.0.1:0").value())});
  ASSERT_OK(append_write(client, make_mode_write()));
  EXPECT_EQ(attempt_count, 3);
}

}  // namespace
}  // namespace kestrel::bulk_import
