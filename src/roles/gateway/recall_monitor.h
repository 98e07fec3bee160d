#pragma once

#include <thread>

#include "cluster/log_client/log_client.h"
#include "roles/gateway/recall_sampler.h"

namespace kestrel::gateway {

// Takes this gateway's share of the samples of one tier's recall, on a thread of its own: in the
// background, and for the manifest's RecallRequest. After each sample it waits in proportion to the
// CPU time that the sample cost, so all gateways together stay within the configured share of the
// tier's threads. See journal/recall-monitor.md. Thread-safe.
class TierRecallMonitor {
 public:
  // Borrows every argument.
  TierRecallMonitor(Tier tier, const config::NodeContext& context, log_client::LogClient& log,
                    const ClusterState& cluster, recall::RecentQueries& queries,
                    rpc::EventLoop& loop, ReadDriver& reads);

  void add_to_report(pb::RecallReport& report) const;

 private:
  struct Request {
    pb::RecallRequest message;
    Deadline deadline;
    recall::RecentQueries::QueryList unsampled_queries;
    recall::SampleSeries series;
    bool is_finished = true;
  };

  // Takes a sample if one is due. Returns the time until the next call.
  Clock::duration advance_measurements();
  // Returns false if the log does not answer.
  bool refresh_status(Clock::duration max_age);
  void start_request(const pb::RecallRequest& message);
  void sample_for_request();
  void sample_in_background();
  // Samples `query`, or a stored image if it is null.
  void add_sample(const recall::RecentQuery* query, recall::SampleSeries& series);
  Deadline get_next_sample_time() const;
  void publish_reports();

  const Tier tier_;
  const double background_cpu_percent_;
  log_client::LogClient& log_;
  const ClusterState& cluster_;
  recall::RecentQueries& queries_;

  // Only thread_ uses these.
  RecallSampler sampler_;
  std::mt19937_64 random_{std::random_device()()};
  pb::ClusterStatus status_;
  Clock::time_point status_read_at_;
  std::size_t gateway_count_ = 1;
  std::size_t tier_thread_count_ = 1;
  recall::SampleSeries background_;
  Request request_;
  Clock::time_point last_sample_end_ = Clock::now();
  Clock::duration last_cpu_time_ = {};
  bool has_last_sample_failed_ = false;

  mutable std::mutex mutex_;  // Guards the next two fields.
  pb::TierRecall background_report_;
  pb::TierRecall request_report_;

  std::jthread thread_;
};

// Measures both tiers. Its searches have a loop and a coordinator of their own, so they change none
// of the estimates and limits that buyers' searches use. Thread-safe.
class RecallMonitor {
 public:
  // Borrows every argument.
  RecallMonitor(const config::NodeContext& context, log_client::LogClient& log,
                const ClusterState& cluster, recall::RecentQueries& queries);
  ~RecallMonitor();

  pb::RecallReport make_report() const;

 private:
  rpc::EventLoop loop_;
  ReadDriver reads_;
  std::deque<TierRecallMonitor> tiers_;
};

}  // namespace kestrel::gateway
