#include "roles/log/service/paged_states.h"

#include <gtest/gtest.h>

#include "support/status_assertions.h"
#include "support/wait_until.h"

namespace kestrel::log {
namespace {

// Staged rules take a second page.
std::weak_ptr<const visibility::RuleSet> start_read(PagedStates& states, bool has_second_page) {
  log_client::LogState state{.position = 7};
  if (has_second_page) state.staged_rules = state.rules;
  EXPECT_EQ(states.export_first_page(state).next_cursor() != 0, has_second_page);
  return state.rules;
}

TEST(PagedStatesTest, RulesAreReleasedAfterTheLastPageOfEveryReader) {
  PagedStates states;
  EXPECT_TRUE(start_read(states, /*has_second_page=*/false).expired());
  start_read(states, /*has_second_page=*/true);
  const auto rules = start_read(states, /*has_second_page=*/true);
  states.finish_read(7);
  EXPECT_OK(states.find_state(7));
  states.finish_read(7);
  EXPECT_TRUE(rules.expired());
}

TEST(PagedStatesTest, RulesOfAnAbandonedReadExpire) {
  PagedStates states(std::chrono::milliseconds(10));
  const auto rules = start_read(states, /*has_second_page=*/true);
  EXPECT_TRUE(wait_until([&] { return rules.expired(); }));
  EXPECT_TRUE(absl::IsUnavailable(states.find_state(7).status()));
}

}  // namespace
}  // namespace kestrel::log
