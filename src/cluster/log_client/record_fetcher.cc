#include "cluster/log_client/record_fetcher.h"

#include <condition_variable>
#include <deque>
#include <thread>

#include "cluster/manifest/feature_level.h"

namespace kestrel::log_client {
namespace {

constexpr std::chrono::milliseconds kLongPollDuration{100};
constexpr int kMaxTimeoutFactor = 8;

// Passes the responses to one request from the loop to the caller, which may have left.
class ResponseQueue {
 public:
  struct Item {
    std::string address;
    Result<pb::ReadRecordsResponse> response;
  };

  void push_item(Item item) {
    const std::lock_guard lock(mutex_);
    items_.push_back(std::move(item));
    condition_.notify_one();
  }

  std::optional<Item> pop_item(Clock::duration timeout) {
    std::unique_lock lock(mutex_);
    if (!condition_.wait_for(lock, timeout, [this] { return !items_.empty(); }))
      return std::nullopt;
    Item item = std::move(items_.front());
    items_.pop_front();
    return item;
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Item> items_;
};

}  // namespace

Result<RecordBatch> RecordFetcher::fetch_records(const RecordRange& range,
                                                 const std::optional<pb::VectorFilter>& filter) {
  pb::ReadRecordsRequest request;
  request.set_after_position(range.after_position);
  request.set_through_position(range.through_position);
  request.set_with_vectors(range.with_vectors);
  if (filter) *request.mutable_vector_filter() = *filter;
  address_ = replicas_.get_read_address();
  return send_request(std::move(request));
}

Result<RecordBatch> RecordFetcher::fetch_record_header(LogPosition position) {
  pb::ReadRecordsRequest request;
  request.set_after_position(position - 1);
  request.set_through_position(position);
  request.set_omits_writes(true);
  return send_request(std::move(request));
}

Result<pb::ReadRecordsResponse> RecordFetcher::call_with_hedging(
    const pb::ReadRecordsRequest& request) {
  const auto queue = std::make_shared<ResponseQueue>();
  std::set<std::string> pending_addresses;
  std::size_t hedge_count = 0;
  const auto ask_replica = [&](const std::string& address) {
    if (!pending_addresses.insert(address).second) return;
    replicas_.start_replica_call(address, log_methods::kReadRecords, request,
                                 make_deadline(kLongPollDuration + timeout_),
                                 [queue, address](auto response) {
                                   queue->push_item({address, std::move(response)});
                                 });
  };
  const Clock::time_point start_time = Clock::now();
  // A call that lasts this long is receiving its response, or it would have timed out.
  const Clock::duration slow_duration = kLongPollDuration + 2 * timeout_;
  ask_replica(address_);
  while (true) {
    std::optional<ResponseQueue::Item> item =
        queue->pop_item(std::max(slow_duration, 2 * expected_duration_));
    if (!item) {
      // A header verifies the log of one replica.
      if (request.omits_writes()) continue;
      std::vector<std::string> addresses = replicas_.list_read_addresses();
      std::erase(addresses, address_);
      if (!addresses.empty()) ask_replica(addresses[hedge_count++ % addresses.size()]);
    } else if (item->address == address_) {
      const Clock::duration duration = Clock::now() - start_time;
      if (hedge_count > 0) expected_duration_ = duration;
      if (duration < slow_duration && !request.omits_writes()) expected_duration_ = {};
      return std::move(item->response);
    } else if (item->response.ok() && !item->response->records().empty()) {
      address_ = item->address;
      replicas_.select_read_address(address_);
      expected_duration_ = {};
      return std::move(item->response);
    } else {
      pending_addresses.erase(item->address);
    }
  }
}

Result<RecordBatch> RecordFetcher::send_request(pb::ReadRecordsRequest request) {
  request.set_feature_level(manifest::kFeatureLevel);
  request.set_wait_ms(kLongPollDuration.count());
  const auto response = call_with_hedging(request);
  if (!response.ok()) {
    if (absl::IsDeadlineExceeded(response.status())) {
      timeout_ = std::min(2 * timeout_, kMaxTimeoutFactor * initial_timeout_);
    }
    switch_replica();
    std::this_thread::sleep_for(kRetryDelay);
    return response.status();
  }
  timeout_ = initial_timeout_;
  RecordBatch batch{.applied_position = response->applied_position(),
                    .is_current = response->is_current()};
  batch.records.reserve(response->records_size());
  for (const std::string& bytes : response->records()) {
    auto* record = google::protobuf::Arena::CreateMessage<pb::Record>(batch.arena.get());
    batch.records.push_back(record);
    if (!record->ParseFromString(bytes)) {
      return make_error(StatusCode::kInternal, "malformed record from address={}", address_);
    }
  }
  return batch;
}

}  // namespace kestrel::log_client
