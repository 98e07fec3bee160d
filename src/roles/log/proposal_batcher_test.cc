#include "roles/log/proposal_batcher.h"

#include <gtest/gtest.h>

namespace kestrel::log {
namespace {

TEST(ProposalBatcherTest, OnlyConcurrentProposalsWaitForTheInterval) {
  rpc::EventLoop loop;
  std::vector<std::string> commands;
  ProposalBatcher batcher(loop, std::chrono::hours(1), [&](const std::string& command, auto done) {
    commands.push_back(command);
    if (command != "unanswered") done(command);
  });
  for (const char* command : {"first", "second", "unanswered", "concurrent"}) {
    batcher.add_proposal(command, [](const auto&) {});
    loop.run_and_wait([] {});
  }
  loop.stop();
  EXPECT_EQ(commands, (std::vector<std::string>{"first", "second", "unanswered"}));
}

}  // namespace
}  // namespace kestrel::log
