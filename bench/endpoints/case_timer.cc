#include "endpoints/case_timer.h"

#include <thread>

#include "tools/load/latency_histogram.h"

namespace kestrel::endpoints {

CaseTimer::CaseTimer(load::BenchContext& context, std::string name_filter)
    : context_(context), name_filter_(std::move(name_filter)) {
  fmt::print("| Case | Requests | p50 ms | p99 ms | Result |\n|---|---|---|---|---|\n");
}

Status CaseTimer::run_case(const TimedCase& timed_case) {
  load::LatencyHistogram latencies;
  for (std::size_t index = 0; index < timed_case.request_count; ++index) {
    const load::HttpRequest request = timed_case.make_request(index);
    std::this_thread::sleep_for(timed_case.idle_duration);
    const Clock::time_point start_time = Clock::now();
    ASSIGN_OR_RETURN(const std::string body, context_.api.send_request(request));
    latencies.add_latency(Clock::now() - start_time);
    RETURN_IF_ERROR(timed_case.check_reply(body));
  }
  fmt::print("| {} | {} | {:.2f} | {:.2f} | {} |\n", timed_case.name, timed_case.request_count,
             latencies.get_quantile_ms(0.5), latencies.get_quantile_ms(0.99),
             timed_case.describe_result());
  std::fflush(stdout);
  return {};
}

Status CaseTimer::wait_until_applied(LogPosition position) {
  const std::string request =
      fmt::format(R"({{"min_log_position":{},"timeout_ms":4000}})", position);
  ASSIGN_OR_RETURN(const std::string body,
                   context_.api.send_request({"POST", "/v1/count", request}));
  return require_text(body, R"("partial":false)");
}

Status require_text(const std::string& body, std::string_view expected) {
  if (body.find(expected) != body.npos) return {};
  return make_error(StatusCode::kInternal, "the reply lacks {}: {:.1000}", expected, body);
}

}  // namespace kestrel::endpoints
