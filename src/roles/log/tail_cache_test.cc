#include "roles/log/tail_cache.h"

#include <gtest/gtest.h>

#include "roles/log/record_index.h"
#include "support/log_writes.h"

namespace kestrel::log {
namespace {

class TailCacheTest : public testing::Test {
 protected:
  ~TailCacheTest() override { loop.stop(); }

  // Adds 100 positions in about 14 KB.
  void add_record(LogPosition after_position) {
    pb::Record record = make_record(make_upload_write(0, 100), {after_position}, 0);
    cache.add_records({&record, 1}, record.last_position());
  }

  void request_records(LogPosition after_position) {
    pb::ReadRecordsRequest request;
    request.set_after_position(after_position);
    request.set_wait_ms(3'600'000);
    cache.read_records(request, [this](auto result) { response = std::move(result); });
  }

  rpc::EventLoop loop;
  TailCache cache{loop, 30'000};
  Result<pb::ReadRecordsResponse> response;
};

TEST_F(TailCacheTest, EvictedRecordsAreOutOfRange) {
  for (const LogPosition position : {0, 100, 200}) add_record(position);
  request_records(100);
  EXPECT_EQ(response.value().records_size(), 2);
  request_records(99);
  EXPECT_EQ(response.status().code(), StatusCode::kOutOfRange);
}

TEST_F(TailCacheTest, WaitingReaderDoesNotSkipTheRecordsOfAnInstalledSnapshot) {
  add_record(0);
  request_records(100);
  loop.run_and_wait([&] {
    cache.add_records({}, 500);
    add_record(500);
  });
  loop.run_and_wait([] {});
  EXPECT_EQ(response.status().code(), StatusCode::kOutOfRange);
}

}  // namespace
}  // namespace kestrel::log
