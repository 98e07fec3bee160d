#include "cluster/log_client/record_fetcher.h"

#include <thread>

#include "cluster/manifest/feature_level.h"

namespace kestrel::log_client {
namespace {

constexpr std::chrono::milliseconds kLongPollDuration{100};
constexpr int kMaxTimeoutFactor = 8;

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

Result<RecordBatch> RecordFetcher::send_request(pb::ReadRecordsRequest request) {
  request.set_feature_level(manifest::kFeatureLevel);
  request.set_wait_ms(kLongPollDuration.count());
  const auto response = replicas_.call_replica(address_, log_methods::kReadRecords, request,
                                               make_deadline(kLongPollDuration + timeout_));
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
