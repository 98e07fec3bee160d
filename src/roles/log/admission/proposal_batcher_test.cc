#include "roles/log/admission/proposal_batcher.h"

#include <gtest/gtest.h>

#include "support/wait_until.h"

namespace kestrel::log {
namespace {

using namespace std::chrono_literals;

class ProposalBatcherTest : public testing::Test {
 protected:
  ~ProposalBatcherTest() override { loop.stop(); }

  void start_batcher(const BatchLimits& limits) {
    batcher.emplace(loop, limits, [this](const std::string& command, auto done) {
      commands += command;
      callbacks.push_back(std::move(done));
    });
  }

  // Adds one proposal per character at once, and returns all that have been proposed.
  std::string add_proposals(const std::string& text, std::size_t size = 1) {
    loop.run_and_wait([&] {
      for (const char character : text)
        batcher->add_proposal(std::string(size, character), [](const auto&) {});
    });
    std::string proposed;
    loop.run_and_wait([] {});
    loop.run_and_wait([&] { proposed = commands; });
    return proposed;
  }

  void answer_proposals() {
    loop.run_and_wait([&] {
      for (const auto& done : std::exchange(callbacks, {})) done("");
      commands.clear();
    });
  }

  rpc::EventLoop loop;
  std::optional<ProposalBatcher> batcher;
  std::string commands;
  std::vector<rpc::Callback<std::string>> callbacks;
};

TEST_F(ProposalBatcherTest, LoneWriterNeverWaits) {
  start_batcher({.max_gap = 1h, .max_delay = 1h});
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(add_proposals("a"), "a");
    answer_proposals();
  }
}

TEST_F(ProposalBatcherTest, ConcurrentProposalsWaitForASizeLimit) {
  start_batcher({.max_gap = 1h, .max_delay = 1h, .max_count = 3, .max_bytes = 5});
  EXPECT_EQ(add_proposals("a"), "a");
  EXPECT_EQ(add_proposals("bc"), "a");
  EXPECT_EQ(add_proposals("d"), "abcd");
  EXPECT_EQ(add_proposals("e", 5), "abcdeeeee");
}

TEST_F(ProposalBatcherTest, PreconditionFollowsTheEarlierProposalsAndCanRefuse) {
  start_batcher({.max_gap = 1h, .max_delay = 1h, .max_count = 3});
  add_proposals("a");
  add_proposals("b");
  Status result;
  batcher->add_proposal(
      "c", [&](const auto& response) { result = response.status(); }, /*is_urgent=*/false,
      [&] { return absl::AbortedError(commands); });
  EXPECT_EQ(add_proposals("d"), "abd");
  EXPECT_EQ(result, absl::AbortedError("ab"));
}

TEST_F(ProposalBatcherTest, UrgentProposalEndsABatch) {
  start_batcher({.max_gap = 1h, .max_delay = 1h});
  add_proposals("a");
  EXPECT_EQ(add_proposals("b"), "a");
  batcher->add_proposal(
      "c", [](const auto&) {}, /*is_urgent=*/true);
  EXPECT_EQ(add_proposals(""), "abc");
}

TEST_F(ProposalBatcherTest, DelayLimitEndsABatch) {
  start_batcher({.max_gap = 1h, .max_delay = 1ms});
  add_proposals("a");
  add_proposals("b");
  EXPECT_TRUE(wait_until([&] { return add_proposals("") == "ab"; }));
}

TEST_F(ProposalBatcherTest, FixedNumberOfWritersStopsWaiting) {
  // Only the size in bytes ends the first three batches.
  start_batcher({.max_gap = 1h, .max_delay = 1h, .max_bytes = 4});
  for (int count = 0; count < 3; ++count) {
    ASSERT_EQ(add_proposals("ab", 2), "aabb");
    answer_proposals();
  }
  EXPECT_EQ(add_proposals("a"), "");
  EXPECT_EQ(add_proposals("b"), "ab");
  EXPECT_EQ(add_proposals("cd"), "ab");
}

}  // namespace
}  // namespace kestrel::log
