#include "cluster/log_client/appender.h"

#include <openssl/rand.h>

#include <array>

#include "base/bytes.h"
#include "base/secrets.h"
#include "cluster/manifest/feature_level.h"

namespace kestrel::log_client {
namespace {

constexpr std::size_t kIdBytes = 16;
constexpr std::chrono::hours kMaxTimeout{1};
// Bounds the log's table of request IDs even while its clock stands still.
constexpr std::uint64_t kDeadlineEntryCount = 1'000'000;
// Bounds the drift between the local clock and the leader's.
constexpr std::chrono::minutes kMaxLeaderTimeAge{1};

Status make_expired_error() {
  return absl::UnavailableError("the write reached the log after its deadline");
}

TimeMs to_milliseconds(Clock::duration duration) {
  return std::chrono::floor<std::chrono::milliseconds>(duration).count();
}

pb::AppendIdentity make_identity(const pb::Write& write, const AppendOptions& options) {
  pb::AppendIdentity identity;
  std::array<unsigned char, kIdBytes> bytes;
  KESTREL_CHECK(RAND_bytes(bytes.data(), kIdBytes) == 1, "no random bytes for request_id");
  identity.set_request_id(bytes.data(), kIdBytes);
  // The leader also shares the capacity for uploads by it.
  if (!options.idempotency_key.empty() || write.has_upload_images())
    identity.set_key_owner(options.key_owner);
  if (!options.idempotency_key.empty()) {
    identity.set_key_hash(compute_sha256(options.idempotency_key).substr(0, kIdBytes));
    identity.set_request_fingerprint(options.request_fingerprint);
    identity.set_fingerprint(compute_checksum(write.SerializeAsString()));
  }
  return identity;
}

}  // namespace

struct Appender::Operation {
  pb::AppendRequest request;
  Deadline deadline;
  Deadline attempt_deadline;  // `deadline`, or the end of the authorization if that is earlier.
  std::function<Result<Authorization>()> authorize;
  std::optional<TimeMs> max_expiry_log_time_ms;
  rpc::Callback<pb::AppendResponse> done;
  std::size_t attempt_count = 0;
  bool has_confirmation = false;  // One that was requested for this append.
};

void Appender::append(pb::Write write, const AppendOptions& options,
                      rpc::Callback<pb::AppendResponse> done) {
  auto operation = std::make_shared<Operation>();
  *operation->request.mutable_identity() = make_identity(write, options);
  *operation->request.mutable_write() = std::move(write);
  operation->request.set_api_key(options.api_key);
  if (options.erasure_check) *operation->request.mutable_erasure_check() = *options.erasure_check;
  operation->deadline = std::min(options.deadline, make_deadline(kMaxTimeout));
  operation->authorize = options.authorize;
  operation->done = std::move(done);
  replicas_.get_loop().post_task([this, operation] { send_append(operation); });
}

void Appender::confirm_commit(const pb::ConfirmRequest& request, Deadline deadline,
                              rpc::Callback<pb::CommitConfirmation> done) {
  replicas_.call_leader(log_methods::kConfirm, std::make_shared<pb::ConfirmRequest>(request),
                        deadline,
                        [this, done = std::move(done)](Result<pb::CommitConfirmation> response) {
                          if (response.ok()) {
                            clock_sample_ = {response->log_time_ms(), response->entry_index()};
                            record_leader_time(response->leader_time());
                            feature_level_ = response->feature_level();
                            replicas_.get_credentials()->raise_min_peer_level(
                                manifest::get_min_peer_level(feature_level_));
                          }
                          done(std::move(response));
                        });
}

void Appender::record_leader_time(const pb::LeaderTime& time) {
  leader_time_ = time;
  leader_time_received_at_ = Clock::now();
}

void Appender::send_append(const std::shared_ptr<Operation>& operation) {
  const Status support = manifest::check_write_features(operation->request.write(), feature_level_);
  if (!clock_sample_ || Clock::now() - leader_time_received_at_ > kMaxLeaderTimeAge ||
      (!support.ok() && !operation->has_confirmation)) {
    operation->has_confirmation = true;
    return confirm_commit({}, operation->deadline, [this, operation](const auto& confirmation) {
      confirmation.ok() ? send_append(operation) : operation->done(confirmation.status());
    });
  }
  if (!support.ok()) {
    pb::AppendResponse rejection;
    rejection.set_outcome(pb::APPEND_OUTCOME_UPGRADE_PENDING);
    rejection.set_message(get_message(support));
    return operation->done(std::move(rejection));
  }
  const Result<Authorization> authorization =
      operation->authorize ? operation->authorize() : Authorization();
  if (absl::IsUnavailable(authorization.status()) && Clock::now() < operation->deadline) {
    return replicas_.get_loop().post_after(kRetryDelay,
                                           [this, operation] { send_append(operation); });
  }
  if (!authorization.ok()) return operation->done(authorization.status());
  const TimeMs expiry_ms = authorization->expiry_log_time_ms;
  if (operation->authorize && !operation->max_expiry_log_time_ms)
    operation->max_expiry_log_time_ms =
        expiry_ms + to_milliseconds(operation->deadline - Clock::now());
  // Only log time exposes a machine that was frozen together with its clocks.
  if (expiry_ms > operation->max_expiry_log_time_ms.value_or(INT64_MAX))
    return operation->done(make_expired_error());
  const TimeMs timeout_ms = to_milliseconds(operation->deadline - clock_sample_->received_at);
  pb::AppendIdentity& identity = *operation->request.mutable_identity();
  identity.set_deadline_ms(std::min(clock_sample_->log_time_ms + timeout_ms, expiry_ms));
  identity.set_deadline_entry_index(clock_sample_->entry_index + kDeadlineEntryCount);
  operation->attempt_deadline = std::min(operation->deadline, authorization->expires_at);
  send_attempt(operation);
}

void Appender::send_attempt(const std::shared_ptr<Operation>& operation) {
  pb::LeaderTime& leader_deadline = *operation->request.mutable_leader_deadline();
  leader_deadline.set_clock_id(leader_time_.clock_id());
  leader_deadline.set_time_ms(leader_time_.time_ms() + to_milliseconds(operation->attempt_deadline -
                                                                       leader_time_received_at_));
  replicas_.call_leader(
      log_methods::kAppend, {operation, &operation->request}, operation->deadline,
      [this, operation](Result<pb::AppendResponse> response) {
        if (!response.ok()) return operation->done(response.status());
        handle_response(operation, *std::move(response));
      },
      [operation] { ++operation->attempt_count; });
}

void Appender::handle_response(const std::shared_ptr<Operation>& operation,
                               pb::AppendResponse response) {
  // A refusal without an entry is not remembered, so it says nothing about other attempts.
  const bool has_entry = response.entry_index() != 0;
  if (has_entry) clock_sample_ = {response.log_time_ms(), response.entry_index()};
  record_leader_time(response.leader_time());
  response.clear_leader_time();
  const bool is_expired = response.outcome() == pb::APPEND_OUTCOME_EXPIRED;
  if (has_entry && !is_expired) return operation->done(std::move(response));

  if (--operation->attempt_count > 0) {
    // A new leader refuses a deadline on the clock of its predecessor.
    if (is_expired && !has_entry && Clock::now() < operation->attempt_deadline)
      return send_attempt(operation);
    return operation->done(
        absl::UnavailableError("the outcome of an attempt sent to an earlier leader is unknown"));
  }
  if (!is_expired) return operation->done(std::move(response));
  // A clock sample was outdated. The only attempt was rejected, so a retry is safe.
  if (Clock::now() < operation->deadline) return send_append(operation);
  operation->done(make_expired_error());
}

}  // namespace kestrel::log_client
