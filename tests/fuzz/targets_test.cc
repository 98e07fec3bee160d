#include "fuzz/targets.h"

#include <gtest/gtest.h>

namespace kestrel::fuzz {
namespace {

// A seed that a format change has made invalid would leave most of its decoder unfuzzed.
TEST(FuzzTargetsTest, AcceptSeedsAndRejectGarbage) {
  for (const auto& [name, target] : make_targets()) {
    for (const std::string& seed : target.seeds) EXPECT_TRUE(target.decode_input(seed)) << name;
    EXPECT_FALSE(target.decode_input(std::string(64, '\xFF'))) << name;
  }
}

}  // namespace
}  // namespace kestrel::fuzz
