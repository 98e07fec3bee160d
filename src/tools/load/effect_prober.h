#pragma once

#include "tools/load/bench_context.h"
#include "tools/load/latency_histogram.h"

namespace kestrel::load {

// Measures, for a sample of writes, the time from the acknowledgement to the first answer that
// shows the write's effect. It polls, so a measurement is too long by up to one polling interval.
// Use it on its loop's thread, and destroy it after loop.stop().
class EffectProber {
 public:
  // Borrows every argument.
  EffectProber(BenchContext& context, rpc::EventLoop& loop);

  // Searches with the image's own vector until an answer contains it.
  void probe_upload(ImageId image_id, BuyerId buyer_id, LogPosition position);
  // Repeats the target's search until an answer at `position` or later omits its image.
  void probe_removal(const RemovalTarget& target, LogPosition position);

  std::size_t get_pending_count() const { return pending_count_; }
  void fill_report(pb::WriteReport& report) const;

 private:
  struct Series {
    Deadline next_probe_time;
    LatencyHistogram latencies;
  };
  struct Probe {
    Search search;
    ImageId image_id;
    LogPosition position;
    bool is_upload;
    Clock::time_point acknowledged_at = Clock::now();
  };

  Series& get_series(const Probe& probe) { return probe.is_upload ? uploads_ : removals_; }
  void start_probe(const Probe& probe);
  void send_search(Probe probe);
  // Returns true if the probe has ended.
  bool handle_reply(const Probe& probe, const Result<HttpReply>& reply);

  BenchContext& context_;
  rpc::EventLoop& loop_;
  GatewayClient client_;
  Series uploads_;
  Series removals_;
  std::size_t pending_count_ = 0;
};

}  // namespace kestrel::load
