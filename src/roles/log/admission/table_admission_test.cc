#include "roles/log/admission/table_admission.h"

#include <gtest/gtest.h>

#include "support/log_writes.h"

namespace kestrel::log {
namespace {

bool is_admitted(const StateSummary& summary, const pb::Write& write, const std::string& key = "") {
  pb::AppendRequest request;
  request.mutable_identity()->set_key_hash(key);
  *request.mutable_write() = write;
  return !check_table_capacity(summary, request);
}

TEST(TableAdmissionTest, KeysOfRemovalsHaveAHigherBound) {
  StateSummary summary{.key_charge = 64'000'000};
  EXPECT_FALSE(is_admitted(summary, make_listing_write(1, true), "key"));
  EXPECT_TRUE(is_admitted(summary, make_delete_write(1), "key"));
  summary.key_charge = 68'000'000;
  EXPECT_FALSE(is_admitted(summary, make_delete_write(1), "key"));
  EXPECT_TRUE(is_admitted(summary, make_delete_write(1)));
}

TEST(TableAdmissionTest, StaleItemsOfAKeyCountForTheirMemory) {
  pb::AppendResponse acceptance;
  for (std::uint32_t index = 0; index < 980; ++index) acceptance.add_stale_indexes(index);
  KeyTable keys;
  keys.add_key({}, acceptance, 0, /*feature_level=*/2);
  EXPECT_EQ(keys.get_charge(), 3 + 70);
}

}  // namespace
}  // namespace kestrel::log
