#include "roles/log/state/deduplication.h"

#include <gtest/gtest.h>

namespace kestrel::log {
namespace {

pb::AppendIdentity make_identity(const std::string& key_hash, std::uint64_t owner) {
  pb::AppendIdentity identity;
  identity.set_key_hash(key_hash);
  identity.set_key_owner(owner);
  return identity;
}

pb::AppendResponse make_acceptance(LogPosition position) {
  pb::AppendResponse response;
  response.set_last_position(position);
  return response;
}

TEST(KeyTableTest, KeyBelongsToItsOwnerFromLevel2AndEarlierKeysStayValid) {
  KeyTable keys;
  keys.add_key(make_identity("stored by 0.2.0", 0), make_acceptance(10), 0, /*feature_level=*/1);
  keys.add_key(make_identity("during upgrade", 7), make_acceptance(11), 0, /*feature_level=*/1);
  keys.add_key(make_identity("owned", 7), make_acceptance(12), 0, /*feature_level=*/2);
  // Two hours later, which packs the earlier keys.
  keys.add_key(make_identity("owned", 8), make_acceptance(13), 7'200'000, /*feature_level=*/2);
  const auto find_position = [&](const std::string& key_hash, std::uint64_t owner) {
    return keys.find_response(make_identity(key_hash, owner))
        .value_or(make_acceptance(0))
        .last_position();
  };
  EXPECT_EQ(find_position("stored by 0.2.0", 7), 10);
  EXPECT_EQ(find_position("during upgrade", 7), 11);
  EXPECT_EQ(find_position("during upgrade", 0), 11);  // Through a gateway of 0.2.0.
  EXPECT_EQ(find_position("owned", 7), 12);
  EXPECT_EQ(find_position("owned", 8), 13);
  EXPECT_EQ(find_position("owned", 9), 0);
}

TEST(KeyTableTest, RequestsAreComparedFromLevel3AndEarlierKeysMatchByTheirWrite) {
  for (const std::uint32_t feature_level : {2, 3}) {
    KeyTable keys;
    pb::AppendIdentity identity = make_identity("key", 7);
    identity.set_fingerprint(1);
    identity.set_request_fingerprint(2);
    keys.add_key(identity, make_acceptance(10), 0, feature_level);
    EXPECT_EQ(keys.find_response(identity).value_or(pb::AppendResponse()).last_position(), 10);
    identity.set_request_fingerprint(3);
    EXPECT_EQ(keys.find_response(identity).value_or(pb::AppendResponse()).outcome(),
              feature_level == 2 ? pb::APPEND_OUTCOME_ACCEPTED : pb::APPEND_OUTCOME_KEY_CONFLICT);
  }
}

}  // namespace
}  // namespace kestrel::log
