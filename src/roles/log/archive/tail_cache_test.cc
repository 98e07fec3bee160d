#include "roles/log/archive/tail_cache.h"

#include <gtest/gtest.h>

#include <future>

#include "roles/log/state/record_index.h"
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

  std::future<Result<pb::ReadRecordsResponse>> request_records(LogPosition after_position) {
    pb::ReadRecordsRequest request;
    request.set_after_position(after_position);
    request.set_wait_ms(3'600'000);
    const auto promise = std::make_shared<std::promise<Result<pb::ReadRecordsResponse>>>();
    cache.read_records(request, {},
                       [promise](auto result) { promise->set_value(std::move(result)); });
    return promise->get_future();
  }

  rpc::EventLoop loop;
  TailCache cache{loop, 30'000};
};

TEST_F(TailCacheTest, EvictedRecordsAreOutOfRange) {
  for (const LogPosition position : {0, 100, 200}) add_record(position);
  EXPECT_EQ(request_records(100).get().value().records_size(), 2);
  EXPECT_EQ(request_records(99).get().status().code(), StatusCode::kOutOfRange);
}

TEST_F(TailCacheTest, WaitingReaderDoesNotSkipTheRecordsOfAnInstalledSnapshot) {
  add_record(0);
  auto response = request_records(100);
  loop.run_and_wait([&] {
    cache.add_records({}, 500);
    add_record(500);
  });
  EXPECT_EQ(response.get().status().code(), StatusCode::kOutOfRange);
}

}  // namespace
}  // namespace kestrel::log
