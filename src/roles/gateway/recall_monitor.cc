#include "roles/gateway/recall_monitor.h"

#include "base/sleep.h"
#include "cluster/summary/cluster_summary.h"
#include "cluster/summary/recall_summary.h"

namespace kestrel::gateway {
namespace {

using namespace std::chrono_literals;

constexpr Clock::duration kPollInterval = 100ms;
constexpr auto kStatusTimeout = 2s;
constexpr auto kMaxStatusAge = 5s;
constexpr auto kFailureDelay = 500ms;
// The next two are for all gateways together.
constexpr auto kMinBackgroundInterval = 100ms;
constexpr std::size_t kBackgroundSampleCount = 1000;
// The load balancer may send every search to one gateway.
constexpr std::size_t kMinOwnBackgroundSampleCount = 200;

}  // namespace

TierRecallMonitor::TierRecallMonitor(Tier tier, const config::NodeContext& context,
                                     log_client::LogClient& log, const ClusterState& cluster,
                                     recall::RecentQueries& queries, rpc::EventLoop& loop,
                                     ReadDriver& reads)
    : tier_(tier),
      background_cpu_percent_(context.node.settings.recall_cpu_percent),
      log_(log),
      cluster_(cluster),
      queries_(queries),
      sampler_(tier, context, cluster, loop, reads),
      thread_([this](const std::stop_token& stop_token) {
        while (sleep_unless_stopped(stop_token, advance_measurements())) {
        }
      }) {}

void TierRecallMonitor::add_to_report(pb::RecallReport& report) const {
  const std::lock_guard lock(mutex_);
  *report.add_background() = background_report_;
  *report.add_requested() = request_report_;
}

Clock::duration TierRecallMonitor::advance_measurements() {
  queries_.expire_queries(Clock::now());
  if (!cluster_.is_ready()) return kPollInterval;
  const pb::RecallRequest message = cluster_.get_topology()->manifest.recall_request();
  if (message.id() != request_.message.id() && refresh_status(0s)) start_request(message);
  request_.is_finished |= Clock::now() >= request_.deadline;
  // A segment that an old status lacks may have been loaded since.
  if (Clock::now() >= get_next_sample_time() &&
      refresh_status(has_last_sample_failed_ ? 0s : kMaxStatusAge)) {
    request_.is_finished ? sample_in_background() : sample_for_request();
  }
  publish_reports();
  return std::min(get_next_sample_time() - Clock::now(), kPollInterval);
}

bool TierRecallMonitor::refresh_status(Clock::duration max_age) {
  if (Clock::now() - status_read_at_ < max_age) return true;
  Result<pb::ClusterStatus> status = log_.get_cluster_status(make_deadline(kStatusTimeout));
  if (!status.ok()) {
    has_last_sample_failed_ = true;
    last_sample_end_ = Clock::now();
    return false;
  }
  status_ = *std::move(status);
  status_read_at_ = Clock::now();
  std::size_t gateway_count = 0;
  std::size_t thread_count = 0;
  for (const pb::NodeStatus& node : status_.nodes()) {
    if (summary::is_node_silent(node)) continue;
    gateway_count += node.role() == config::get_role_name(config::Role::kGateway);
    if (node.role() == get_tier_name(tier_)) thread_count += node.thread_count();
  }
  gateway_count_ = std::max<std::size_t>(gateway_count, 1);
  tier_thread_count_ = std::max<std::size_t>(thread_count, 1);
  return true;
}

void TierRecallMonitor::start_request(const pb::RecallRequest& message) {
  request_ = {.message = message,
              .deadline = status_read_at_ + (message.expires_at_ms() - status_.log_time_ms()) * 1ms,
              .unsampled_queries = queries_.list_queries(),
              .is_finished = false};
  std::ranges::shuffle(request_.unsampled_queries, random_);
}

void TierRecallMonitor::sample_for_request() {
  auto& queries = request_.unsampled_queries;
  recall::SampleSeries& series = request_.series;
  if (queries.empty() || series.needs_stored_image()) {
    add_sample(nullptr, series);
  } else {
    add_sample(queries.back().get(), series);
    queries.pop_back();
  }
  const bool has_enough_queries =
      series.make_report().queries().count() >= summary::kMinQuerySampleCount;
  request_.is_finished = series.is_exhausted() || series.is_precise(gateway_count_) ||
                         (queries.empty() && has_enough_queries);
}

void TierRecallMonitor::sample_in_background() {
  const recall::RecentQueries::QueryList queries = queries_.list_queries();
  const bool uses_query = !queries.empty() && !background_.needs_stored_image();
  add_sample(uses_query ? queries[random_() % queries.size()].get() : nullptr, background_);
}

void TierRecallMonitor::add_sample(const recall::RecentQuery* query, recall::SampleSeries& series) {
  const recall::Sample sample =
      query != nullptr ? sampler_.sample_query(*query) : sampler_.sample_stored_image(status_);
  last_sample_end_ = Clock::now();
  last_cpu_time_ = sampler_.take_cpu_time();
  has_last_sample_failed_ = !sample.quality.ok();
  series.add_sample(sample, last_sample_end_);
}

Deadline TierRecallMonitor::get_next_sample_time() const {
  const double cpu_percent =
      request_.is_finished ? background_cpu_percent_ : request_.message.cpu_percent();
  if (cpu_percent <= 0) return Deadline::max();
  const double core_count = cpu_percent / 100 * tier_thread_count_ / gateway_count_;
  std::chrono::duration<double> delay = last_cpu_time_ / core_count;
  if (has_last_sample_failed_) delay = std::max<decltype(delay)>(delay, kFailureDelay);
  if (request_.is_finished)
    delay = std::max<decltype(delay)>(delay, kMinBackgroundInterval * gateway_count_);
  // The limit keeps a tiny cpu_percent from overflowing the clock.
  delay = std::min<decltype(delay)>(delay, 24h);
  return last_sample_end_ + std::chrono::ceil<Clock::duration>(delay);
}

void TierRecallMonitor::publish_reports() {
  if (request_.is_finished) request_.unsampled_queries.clear();
  background_.trim_samples(
      std::max(kBackgroundSampleCount / gateway_count_, kMinOwnBackgroundSampleCount),
      Clock::now());
  const std::lock_guard lock(mutex_);
  background_report_ = background_.make_report();
  request_report_ = request_.series.make_report();
  request_report_.set_request_id(request_.message.id());
  request_report_.set_is_finished(request_.is_finished);
}

RecallMonitor::RecallMonitor(const config::NodeContext& context, log_client::LogClient& log,
                             const ClusterState& cluster, recall::RecentQueries& queries)
    : reads_(loop_, context, cluster) {
  for (const Tier tier : kTiers)
    tiers_.emplace_back(tier, context, log, cluster, queries, loop_, reads_);
}

// A sample in progress needs the loop to finish.
RecallMonitor::~RecallMonitor() {
  tiers_.clear();
  loop_.stop();
}

pb::RecallReport RecallMonitor::make_report() const {
  pb::RecallReport report;
  for (const TierRecallMonitor& tier : tiers_) tier.add_to_report(report);
  return report;
}

}  // namespace kestrel::gateway
