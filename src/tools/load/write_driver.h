#pragma once

#include <list>

#include "tools/load/arrival_process.h"
#include "tools/load/effect_prober.h"

namespace kestrel::load {

// Sends a trial's writes from its own thread, and records them in the state file and the model.
// A write is retried with its idempotency key until its outcome is definite.
class WriteDriver {
 public:
  // Blocks until it has connected. Borrows `context`, whose state file and write generator it alone
  // may use.
  explicit WriteDriver(BenchContext& context);
  ~WriteDriver() { loop_.stop(); }

  void start_writes(const BenchOptions& options, const TrialSchedule& schedule);
  // Sends no write scheduled at or after `end_time`, which has passed.
  void stop_writes(Clock::time_point end_time);
  // Waits a limited time for pending writes and probes. Call it after stop_writes. Fails if the
  // state file could not be written.
  Result<pb::WriteReport> collect_report();

 private:
  struct PendingWrite {
    std::size_t write_index;
    Clock::time_point scheduled_time;
    std::optional<RemovalTarget> removed_target;
    bool may_be_applied = false;  // An earlier attempt had an unknown outcome.
  };

  void start_arrivals(const BenchOptions& options, const TrialSchedule& schedule);
  // Starts the write that `make_write` derives from a recent hit, or from a random image.
  void start_removal(Clock::time_point scheduled_time,
                     const std::function<CatalogWrite(const RemovalTarget&)>& make_write);
  void start_write(Clock::time_point scheduled_time, const CatalogWrite& write,
                   const std::optional<RemovalTarget>& removed_target = std::nullopt);
  void send_attempt(const PendingWrite& pending);
  void handle_reply(PendingWrite pending, const Result<HttpReply>& reply);
  void finish_write(const PendingWrite& pending, LogPosition outcome);

  BenchContext& context_;
  rpc::EventLoop loop_;  // Only its thread uses the fields below, until it stops.
  Random random_{std::random_device()()};
  GatewayClient client_;
  EffectProber prober_;
  std::list<ArrivalProcess> arrivals_;
  LatencyHistogram latencies_;
  pb::WriteReport report_;
};

}  // namespace kestrel::load
