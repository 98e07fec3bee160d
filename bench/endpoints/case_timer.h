#pragma once

#include <functional>
#include <string>

#include "tools/load/bench_context.h"

namespace kestrel::endpoints {

struct TimedCase {
  std::string name;
  std::size_t request_count;
  std::function<load::HttpRequest(std::size_t request_index)> make_request;
  // Validates the body of a successful reply. Not timed.
  std::function<Status(const std::string& body)> check_reply = [](const auto&) { return Status(); };
  // Returns the row's last column.
  std::function<std::string()> describe_result = [] { return ""; };
  Clock::duration idle_duration{};  // Before each request. Not timed.
};

// Sends each case's requests one at a time, and prints their latency as a Markdown table row. The
// figures are therefore service times, without queueing.
class CaseTimer {
 public:
  // Borrows `context`. Selects the cases whose name contains `name_filter`.
  CaseTimer(load::BenchContext& context, std::string name_filter);

  bool is_selected(std::string_view name) const { return name.find(name_filter_) != name.npos; }
  // Fails if a reply is not successful.
  Status run_case(const TimedCase& timed_case);
  // Returns when every partition has applied `position` on some replica.
  Status wait_until_applied(LogPosition position);
  load::BenchContext& get_context() { return context_; }

 private:
  load::BenchContext& context_;
  const std::string name_filter_;
};

Status require_text(const std::string& body, std::string_view expected);

Status time_searches(CaseTimer& timer);
Status time_catalog_reads(CaseTimer& timer);
// Restores what it changes, so that the state file stays valid.
Status time_writes(CaseTimer& timer);
Status time_listing_options(CaseTimer& timer);
Status time_product_images(CaseTimer& timer);
// The functions below run last, because release 0.4.0 refuses their requests.
Status time_accuracy_options(CaseTimer& timer);
Status time_unchanged_replacements(CaseTimer& timer);
// These two need a corpus with attributes.
Status time_attribute_filters(CaseTimer& timer);
Status time_attribute_endpoints(CaseTimer& timer);
// Starts a rebuild of every partition.
Status time_erasures(CaseTimer& timer);

}  // namespace kestrel::endpoints
