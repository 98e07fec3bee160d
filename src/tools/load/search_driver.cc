#include "tools/load/search_driver.h"

#include <algorithm>
#include <thread>

#include "tools/load/api_requests.h"

namespace kestrel::load {
namespace {

// For all search threads together.
constexpr PoolSize kTotalPoolSize{256, 2048};
// A gateway replies within the API's default timeout of 400 ms.
constexpr auto kReplyTimeout = std::chrono::seconds(2);

}  // namespace

SearchDriver::SearchDriver(BenchContext& context, const BenchOptions& options,
                           LogPosition watermark)
    : context_(context),
      options_(options),
      generator_(context.model, watermark, options.cold_share),
      client_(loop_, context.access,
              {kTotalPoolSize.minimum / options.search_thread_count,
               kTotalPoolSize.maximum / options.search_thread_count}) {
  client_.wait_for_connections();
}

void SearchDriver::start_searches(const TrialSchedule& schedule) {
  loop_.post([this, schedule] {
    schedule_ = schedule;
    arrivals_ = std::make_unique<ArrivalProcess>(
        loop_, options_.search_rate / options_.search_thread_count, schedule_.start_time,
        schedule_.end_time, std::bind_front(&SearchDriver::send_search, this));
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
  SearchOutcome outcome =
      status_code == 429 || status_code == 503 ? SearchOutcome::kRefused : SearchOutcome::kFailed;
  const std::optional<AnsweredSearch> answered =
      status_code == 200 ? context_.checker.check_reply(search, reply->body) : std::nullopt;
  if (answered) {
    outcome = answered->answer.is_partial ? SearchOutcome::kPartial : SearchOutcome::kComplete;
    context_.removal_targets.offer_hits(*answered, generated.target_rank, random_);
  }
  if (search.scheduled_time < schedule_.measurement_time) return;

  ClassResults& results = results_.classes[search.includes_cold];
  results.add_search((search.scheduled_time - schedule_.measurement_time) / std::chrono::seconds(1),
                     outcome, latency);
  if (!answered) return;
  results.total_cost += answered->answer.cost;
  if (should_sample_recall(*answered)) results.recall_samples.push_back(*answered);
}

bool SearchDriver::should_sample_recall(const AnsweredSearch& answered) {
  const double class_share =
      answered.search.includes_cold ? options_.cold_share : 1 - options_.cold_share;
  const double expected_count = options_.search_rate * class_share * options_.duration_s;
  const auto is_foreign = [](const AnswerHit& hit) { return hit.image_id >= kFirstForeignImageId; };
  return draw_fraction(random_) * expected_count < options_.recall_sample_count &&
         !answered.answer.is_partial && std::ranges::none_of(answered.answer.hits, is_foreign);
}

}  // namespace kestrel::load
