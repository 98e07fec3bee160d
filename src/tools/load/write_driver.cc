#include "tools/load/write_driver.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "tools/load/api_requests.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::load {
namespace {

// Requests per second at change_scale 1.
constexpr double kDeleteRate = 60;
constexpr double kDelistingRate = 60;
constexpr double kRelistingRate = 30;
constexpr double kRuleChangeRate = 10;

constexpr PoolSize kPoolSize{32, 512};
// Beyond this many, a scheduled write is counted but not sent.
constexpr std::uint32_t kMaxPendingWriteCount = 4096;
// The schedule is shifted by this much, so that a write reaches the state file before it is sent.
constexpr auto kRecordingDelay = std::chrono::milliseconds(250);
constexpr auto kAttemptTimeout = std::chrono::seconds(5);
constexpr auto kRetryDelay = std::chrono::milliseconds(250);
constexpr auto kDrainTimeout = std::chrono::seconds(30);

}  // namespace

WriteDriver::WriteDriver(BenchContext& context)
    : context_(context), client_(loop_, context.access, kPoolSize), prober_(context, loop_) {
  client_.wait_for_connections();
}

void WriteDriver::start_writes(const BenchOptions& options, const TrialSchedule& schedule) {
  loop_.run_and_wait([&] { start_arrivals(options, schedule); });
}

void WriteDriver::stop_writes(Clock::time_point end_time) {
  loop_.run_and_wait([&] {
    for (ArrivalProcess& arrivals : arrivals_) arrivals.finish_arrivals(end_time);
  });
}

Result<pb::WriteReport> WriteDriver::collect_report() {
  const Deadline deadline = make_deadline(kDrainTimeout);
  for (bool is_idle = false; !is_idle && Clock::now() < deadline;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    loop_.run_and_wait([&] { is_idle = report_.unresolved() + prober_.get_pending_count() == 0; });
  }
  loop_.stop();
  RETURN_IF_ERROR(context_.state_file.flush_changes());
  *report_.mutable_acknowledgement() = latencies_.make_report();
  prober_.fill_report(report_);
  return report_;
}

void WriteDriver::start_arrivals(const BenchOptions& options, const TrialSchedule& schedule) {
  const auto add_arrivals = [&](double rate, ArrivalProcess::Handler handler) {
    arrivals_.emplace_back(loop_, rate, schedule.start_time, schedule.end_time, std::move(handler));
  };
  const std::uint64_t batch_size = options.upload_batch_size;
  add_arrivals(options.upload_rate / batch_size, [this, batch_size](Clock::time_point time) {
    start_write(time, context_.write_generator.generate_upload(batch_size));
  });
  // Only imported products change, so that no change precedes an upload of its product.
  const ProductId product_end = synthetic::get_product_id(context_.model.get_corpus().image_count);
  add_arrivals(product_end > 0 ? options.price_change_rate / kPriceChangesPerWrite : 0,
               [this, product_end](Clock::time_point time) {
                 start_write(time, {WriteKind::kChangePrices, random_(), product_end});
               });
  add_arrivals(kDeleteRate * options.change_scale, [this](Clock::time_point time) {
    start_removal(time, [](const RemovalTarget& target) {
      return CatalogWrite{WriteKind::kDelete, target.image_id};
    });
  });
  add_arrivals(kDelistingRate * options.change_scale, [this](Clock::time_point time) {
    start_removal(time, [](const RemovalTarget& target) {
      return CatalogWrite{WriteKind::kDelist, synthetic::get_product_id(target.image_id)};
    });
  });
  add_arrivals(kRelistingRate * options.change_scale, [this](Clock::time_point time) {
    if (const auto write = context_.write_generator.generate_relisting()) start_write(time, *write);
  });
  add_arrivals(kRuleChangeRate * options.change_scale, [this](Clock::time_point time) {
    if (const auto write = context_.write_generator.generate_rule_reversal()) {
      return start_write(time, *write);
    }
    start_removal(time, [this](const RemovalTarget& target) {
      return context_.write_generator.generate_rule_change(target, random_);
    });
  });
}

void WriteDriver::start_removal(
    Clock::time_point scheduled_time,
    const std::function<CatalogWrite(const RemovalTarget&)>& make_write) {
  if (const std::optional<RemovalTarget> target = context_.removal_targets.take_target()) {
    start_write(scheduled_time, make_write(*target), target);
  } else if (const ImageId id_limit = context_.model.get_image_id_limit(); id_limit > 0) {
    start_write(scheduled_time,
                make_write({{.buyer_id = draw_buyer(random_)}, random_() % id_limit}));
  }
}

void WriteDriver::start_write(Clock::time_point scheduled_time, const CatalogWrite& write,
                              const std::optional<RemovalTarget>& removed_target) {
  report_.set_scheduled(report_.scheduled() + 1);
  if (report_.unresolved() >= kMaxPendingWriteCount) return;
  const std::size_t write_index = context_.state_file.add_write(write);
  report_.set_unresolved(report_.unresolved() + 1);
  const PendingWrite pending{write_index, scheduled_time + kRecordingDelay, removed_target};
  loop_.post_after(pending.scheduled_time - Clock::now(),
                   [this, pending] { send_attempt(pending); });
}

void WriteDriver::send_attempt(const PendingWrite& pending) {
  HttpRequest request = make_write_request(
      context_.state_file.get_writes()[pending.write_index].write, context_.model.get_corpus());
  request.idempotency_key = context_.state_file.get_idempotency_key(pending.write_index);
  client_.send_request(std::move(request), make_deadline(kAttemptTimeout),
                       std::bind_front(&WriteDriver::handle_reply, this, pending));
}

void WriteDriver::handle_reply(PendingWrite pending, const Result<HttpReply>& reply) {
  const unsigned status_code = reply.ok() ? reply->status_code : 0;
  if (status_code == 200) {
    const Result<LogPosition> position = parse_log_position(reply->body);
    if (position.ok()) return finish_write(pending, *position);
  }
  // A refusal of one attempt says nothing about an earlier attempt.
  const bool is_refusal = status_code / 100 == 4 || status_code == 507;
  if (is_refusal && !pending.may_be_applied && !reply->follows_failed_attempt) {
    if (report_.rejected() == 0) spdlog::warn("write rejected: {} {}", status_code, reply->body);
    return finish_write(pending, kOutcomeRejected);
  }
  pending.may_be_applied = true;
  report_.set_retries(report_.retries() + 1);
  loop_.post_after(kRetryDelay, [this, pending] { send_attempt(pending); });
}

void WriteDriver::finish_write(const PendingWrite& pending, LogPosition outcome) {
  context_.state_file.set_outcome(pending.write_index, outcome);
  report_.set_unresolved(report_.unresolved() - 1);
  if (outcome == kOutcomeRejected) return report_.set_rejected(report_.rejected() + 1);

  const CatalogWrite write = context_.state_file.get_writes()[pending.write_index].write;
  const Clock::time_point now = Clock::now();
  context_.model.add_write(write, outcome, now);
  context_.write_generator.observe_write(write, /*is_acknowledged=*/true);
  report_.set_acknowledged(report_.acknowledged() + 1);
  latencies_.add_latency(now - pending.scheduled_time);
  if (write.kind == WriteKind::kUpload) {
    report_.set_uploaded_images(report_.uploaded_images() + write.argument);
    prober_.probe_upload(write.subject, draw_buyer(random_), outcome);
  } else if (pending.removed_target && write.kind != WriteKind::kApproveBuyer) {
    prober_.probe_removal(*pending.removed_target, outcome);
  }
}

}  // namespace kestrel::load
