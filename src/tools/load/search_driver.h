#pragma once

#include <atomic>
#include <set>

#include "tools/load/arrival_process.h"
#include "tools/load/bench_context.h"
#include "tools/load/search_results.h"

namespace kestrel::load {

// Sends, checks and measures one thread's share of a trial's searches.
class SearchDriver {
 public:
  // Blocks until it has connected. Borrows the first two arguments. Requires
  // options.search_thread_count > 0.
  SearchDriver(SearchContext& context, const BenchOptions& options, LogPosition watermark);
  ~SearchDriver() { loop_.stop(); }

  void start_searches(const TrialSchedule& schedule);
  // Sends no search scheduled at or after `end_time`, which has passed.
  void stop_searches(Clock::time_point end_time);
  // Waits for the pending searches. Call it after stop_searches.
  const SearchResults& collect_results();

 private:
  void send_search(Clock::time_point scheduled_time);
  void handle_reply(const GeneratedSearch& generated, const Result<HttpReply>& reply);
  void sample_recall(const AnsweredSearch& answered, std::size_t class_index);

  SearchContext& context_;
  const BenchOptions& options_;
  const SearchGenerator generator_;
  std::atomic<std::uint32_t> pending_count_ = 0;
  rpc::EventLoop loop_;  // Only its thread uses the fields below, until it stops.
  TrialSchedule schedule_;
  Random random_{std::random_device()()};
  GatewayClient client_;
  std::unique_ptr<ArrivalProcess> arrivals_;
  SearchResults results_;
  std::set<unsigned> logged_status_codes_;  // Of failed searches. 0 is no reply.
};

}  // namespace kestrel::load
