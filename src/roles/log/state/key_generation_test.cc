#include "roles/log/state/key_generation.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace kestrel::log {
namespace {

Hash128 make_key(std::uint64_t number) { return {mix_bits(number / 2), number}; }

TEST(KeyGenerationTest, PackingAndExportKeepEveryKeyAtAnyPosition) {
  for (const std::uint64_t key_count : {1, 5, 10'000}) {
    const auto get_position = [](std::uint64_t number) { return (1ULL << 40) + (number << 20); };
    KeyGeneration packed;
    for (std::uint64_t number = 0; number < key_count; ++number) {
      packed.add_key(make_key(number), {~number, get_position(number)});
    }
    packed.pack_keys();
    pb::KeyGeneration stored;
    packed.export_keys(stored);
    for (const KeyGeneration& generation : {packed, KeyGeneration(stored)}) {
      EXPECT_EQ(generation.get_size(), key_count);
      for (std::uint64_t number = 0; number < key_count; ++number) {
        const AcceptedWrite write = generation.find_write(make_key(number)).value();
        ASSERT_EQ(write.fingerprint, ~number);
        ASSERT_EQ(write.last_position, get_position(number));
        ASSERT_FALSE(generation.find_write(make_key(key_count + number)));
      }
    }
  }
}

}  // namespace
}  // namespace kestrel::log
