#include "tools/load/search_driver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "tools/load/api_requests.h"

namespace kestrel::load {
namespace {

// Per gateway, for all search threads together.
constexpr PoolSize kTotalPoolSize{256, 2048};
// The pools start large enough for this mean latency, because they grow slowly under load.
constexpr double kPooledLatencySeconds = 0.05;
// A gateway replies within the API's default timeout of 400 ms.
constexpr auto kReplyTimeout = std::chrono::seconds(2);
// From this rate on, a thread's requests and replies share wakeups. The measured latency includes
// the delay, which is one interval on average.
constexpr double kMinBatchedRatePerThread = 3000;
constexpr auto kBatchInterval = std::chrono::microseconds(500);

PoolSize select_pool_size(const BenchOptions& options, std::size_t gateway_count) {
  const std::size_t minimum =
      std::clamp<std::size_t>(options.search_rate * kPooledLatencySeconds / gateway_count,
                              kTotalPoolSize.minimum, kTotalPoolSize.maximum);
  return {minimum / options.search_thread_count,
          kTotalPoolSize.maximum / options.search_thread_count};
}

}  // namespace

SearchDriver::SearchDriver(SearchContext& context, const BenchOptions& options,
                           LogPosition watermark)
    : context_(context),
      options_(options),
      generator_(context.model, watermark, options.cold_share, options.mix),
      client_(loop_, context.access, select_pool_size(options, context.access.addresses.size())) {
  client_.wait_for_connections();
}

void SearchDriver::start_searches(const TrialSchedule& schedule) {
  loop_.post_task([this, schedule] {
    schedule_ = schedule;
    const double rate = options_.search_rate / options_.search_thread_count;
    if (rate >= kMinBatchedRatePerThread) loop_.set_batch_interval(kBatchInterval);
    arrivals_ =
        std::make_unique<ArrivalProcess>(loop_, rate, schedule_.start_time, schedule_.end_time,
                                         std::bind_front(&SearchDriver::send_search, this));
  });
}

void SearchDriver::stop_searches(Clock::time_point end_time) {
  loop_.run_and_wait([&] { arrivals_->finish_arrivals(end_time); });
}

const SearchResults& SearchDriver::collect_results() {
  while (pending_count_ > 0) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  loop_.stop();
  return results_;
}

void SearchDriver::send_search(Clock::time_point scheduled_time) {
  GeneratedSearch generated = generator_.generate_search(random_);
  generated.search.scheduled_time = scheduled_time;
  if (scheduled_time >= schedule_.measurement_time) {
    results_.send_delays.add_latency(Clock::now() - scheduled_time);
  }
  ++pending_count_;
  client_.send_request(make_search_request(generated.search), scheduled_time + kReplyTimeout,
                       [this, generated](const Result<HttpReply>& reply) {
                         handle_reply(generated, reply);
                         --pending_count_;
                       });
}

void SearchDriver::handle_reply(const GeneratedSearch& generated, const Result<HttpReply>& reply) {
  const Search& search = generated.search;
  const Clock::duration latency = Clock::now() - search.scheduled_time;
  const unsigned status_code = reply.ok() ? reply->status_code : 0;
  if (status_code == 404 && search.kind == SearchKind::kByImageId) {
    return context_.checker.check_not_found_reply(search);
  }
  SearchOutcome outcome =
      status_code == 429 || status_code == 503 ? SearchOutcome::kRefused : SearchOutcome::kFailed;
  const std::optional<AnsweredSearch> answered =
      status_code == 200 ? context_.checker.check_reply(search, reply->body) : std::nullopt;
  if (answered) {
    outcome = answered->answer.is_partial ? SearchOutcome::kPartial : SearchOutcome::kComplete;
    context_.removal_targets.offer_hits(*answered, generated.target_rank, random_);
  }
  if (search.scheduled_time < schedule_.measurement_time) return;

  if (outcome == SearchOutcome::kFailed && logged_status_codes_.insert(status_code).second) {
    spdlog::warn("search failed: {}", reply.ok() ? fmt::format("{} {}", status_code, reply->body)
                                                 : reply.status().ToString());
  }

  const auto second =
      (search.scheduled_time - schedule_.measurement_time) / std::chrono::seconds(1);
  for (std::size_t index = 0; index < kSearchClasses.size(); ++index) {
    if (!is_in_class(search, kSearchClasses[index])) continue;
    results_.classes[index].add_search(second, outcome, latency);
    if (!answered) continue;
    results_.classes[index].total_cost += answered->answer.cost;
    sample_recall(*answered, index);
  }
}

// Keeps a uniform sample of the class's complete answers.
void SearchDriver::sample_recall(const AnsweredSearch& answered, std::size_t class_index) {
  const auto is_foreign = [](const AnswerHit& hit) { return hit.image_id >= kFirstForeignImageId; };
  if (answered.answer.is_partial || std::ranges::any_of(answered.answer.hits, is_foreign)) return;
  const std::size_t divisor =
      options_.search_thread_count * (kSearchClasses[class_index].kind ? 4 : 1);
  const std::size_t capacity = (options_.recall_sample_count + divisor - 1) / divisor;
  ClassResults& results = results_.classes[class_index];
  const std::size_t slot = random_() % ++results.sample_candidate_count;
  if (results.recall_samples.size() < capacity) {
    results.recall_samples.push_back(answered);
  } else if (slot < capacity) {
    results.recall_samples[slot] = answered;
  }
}

}  // namespace kestrel::load
