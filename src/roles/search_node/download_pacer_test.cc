#include "roles/search_node/download_pacer.h"

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::search_node {
namespace {

using namespace std::chrono_literals;

TEST(DownloadPacerTest, LimitsTheRateOnlyWhileSearchesArrive) {
  constexpr auto kSecondBytes = static_cast<std::uint64_t>(DownloadPacer::kBytesPerSecond);
  DownloadPacer pacer;
  const Clock::time_point start = Clock::now();
  pacer.record_search_count(10, start);
  pacer.reserve_bytes(kSecondBytes, start);
  EXPECT_EQ(pacer.reserve_bytes(kSecondBytes, start), start);
  pacer.record_search_count(1000, start + 1s);
  EXPECT_EQ(pacer.reserve_bytes(60 * kSecondBytes, start + 1s), start + 1s);
  EXPECT_EQ(pacer.reserve_bytes(1, start + 2s), start + 61s);
  pacer.record_search_count(1000, start + 10s);
  EXPECT_EQ(pacer.reserve_bytes(1, start + 10s), start + 10s);
}

TEST(DownloadPacerTest, PacedReadReturnsTheWholeRange) {
  const TemporaryDirectory directory;
  const auto store = store::open_object_store({.url = directory.get_path()}).value();
  std::string bytes(3'000'000, '\0');
  for (std::size_t index = 0; index < bytes.size(); ++index) bytes[index] = mix_bits(index);
  ASSERT_OK(store->put_object("key", bytes));
  DownloadPacer pacer;
  pacer.record_search_count(1000, Clock::now() + 1h);
  EXPECT_TRUE(pacer
                  .read_range(std::bind_front(&store::ObjectStore::get_object_range, store, "key"),
                              "key", 7, 2'500'000)
                  .value() == bytes.substr(7, 2'500'000));
}

TEST(DownloadPacerTest, UrgentObjectDoesNotWait) {
  const TemporaryDirectory directory;
  const auto store = store::open_object_store({.url = directory.get_path()}).value();
  ASSERT_OK(store->put_object("key", "bytes"));
  DownloadPacer pacer;
  const Clock::time_point now = Clock::now();
  pacer.record_search_count(1000, now + 1h);
  pacer.reserve_bytes(60 * DownloadPacer::kBytesPerSecond, now);
  pacer.set_urgent_keys({"key"});
  EXPECT_EQ(pacer
                .read_range(std::bind_front(&store::ObjectStore::get_object_range, store, "key"),
                            "key", 0, 5)
                .value(),
            "bytes");
  EXPECT_EQ(pacer.reserve_bytes(1, now), now + 60s);
}

}  // namespace
}  // namespace kestrel::search_node
