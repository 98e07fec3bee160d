#include "tools/load/report.h"

#include <fmt/ranges.h>
#include <google/protobuf/util/json_util.h>

#include <map>

#include "tools/load/search_class.h"

namespace kestrel::load {
namespace {

constexpr double kMaxHotP99Ms = 50;
constexpr double kMaxColdP99Ms = 150;
constexpr double kMaxRandomVectorP99Ms = 400;
constexpr double kMinCompleteShare = 0.999;
constexpr double kMinRecall = 0.95;
// The best match must be missing from fewer than one in this many answers.
constexpr std::uint32_t kAnswersPerMissingBestMatch = 100;
// With fewer samples, the standard error of a small class exceeds its margin over kMinRecall.
constexpr std::uint32_t kMinSmallClassSampleCount = 50;
constexpr double kMaxUploadToSearchableP95Ms = 1000;
constexpr double kMaxRemovalP99Ms = 5000;

enum class Bound { kMinimum, kMaximum };

void add_check(std::string name, double value, Bound bound, double limit, pb::LoadReport& report) {
  pb::LimitCheck& check = *report.add_checks();
  check.set_name(std::move(name));
  check.set_value(value);
  check.set_limit(limit);
  check.set_is_minimum(bound == Bound::kMinimum);
  check.set_passed(bound == Bound::kMinimum ? value >= limit : value <= limit);
}

std::string format_searches(const pb::LoadReport& report) {
  std::string text = fmt::format("{:<26}{:>12}{:>12}\n", "searches", "tiers=hot", "tiers=all");
  const auto add_row = [&](std::string_view label, int precision, auto get_value) {
    text += fmt::format("  {:<24}", label);
    for (const char* name : {"hot", "all"}) {
      const double value = (report.searches().at(name).*get_value)();
      text += fmt::format("{:>12.{}f}", value, precision);
    }
    text += '\n';
  };
  using Class = pb::SearchClassReport;
  add_row("complete", 0, &Class::complete);
  add_row("partial", 0, &Class::partial);
  add_row("refused", 0, &Class::refused);
  add_row("failed", 0, &Class::failed);
  add_row("p50 ms", 2, &Class::p50_ms);
  add_row("p99 ms", 2, &Class::p99_ms);
  add_row("p99.9 ms", 2, &Class::p999_ms);
  add_row("max ms", 2, &Class::max_ms);
  add_row("partitions per search", 2, &Class::partitions_per_search);
  add_row("messages per search", 2, &Class::messages_per_search);
  add_row("page reads per search", 1, &Class::page_reads_per_search);
  add_row("distances per search", 0, &Class::distances_per_search);
  add_row("extra attempts", 0, &Class::extra_attempts);
  add_row("recall standard error", 4, &Class::recall_standard_error);
  add_row("recall samples", 0, &Class::recall_samples);
  return text;
}

std::string format_other_classes(const pb::LoadReport& report) {
  std::string text =
      fmt::format("{:<26}{:>12}{:>10}{:>10}{:>12}{:>10}{:>12}\n", "class", "complete", "partial",
                  "p99 ms", "partitions", "reads", "distances");
  for (const SearchClass& search_class : kSearchClasses) {
    if (!search_class.kind || !report.searches().contains(search_class.name)) continue;
    const pb::SearchClassReport& searches = report.searches().at(search_class.name);
    text += fmt::format("  {:<24}{:>12}{:>10}{:>10.2f}{:>12.2f}{:>10.1f}{:>12.0f}\n",
                        search_class.name, searches.complete(), searches.partial(),
                        searches.p99_ms(), searches.partitions_per_search(),
                        searches.page_reads_per_search(), searches.distances_per_search());
  }
  return text;
}

// A random vector may get a partial answer, within the API's default timeout.
void check_class_limits(const SearchClass& search_class, pb::LoadReport& report) {
  const std::string name = search_class.name;
  if (!report.searches().contains(name)) return;
  const pb::SearchClassReport searches = report.searches().at(name);
  if (searches.scheduled() == 0) return;
  const double scheduled_count = searches.scheduled();
  if (search_class.kind == SearchKind::kRandomVector) {
    add_check(name + "_answered_share",
              (searches.complete() + searches.partial()) / scheduled_count, Bound::kMinimum,
              kMinCompleteShare, report);
    add_check(name + "_p99_ms", searches.p99_ms(), Bound::kMaximum, kMaxRandomVectorP99Ms, report);
  } else if (search_class.kind != SearchKind::kNoMatch) {
    add_check(name + "_complete_share", searches.complete() / scheduled_count, Bound::kMinimum,
              kMinCompleteShare, report);
    add_check(name + "_p99_ms", searches.p99_ms(), Bound::kMaximum,
              search_class.includes_cold ? kMaxColdP99Ms : kMaxHotP99Ms, report);
  }
  const bool is_small_class = search_class.kind.has_value();
  const std::uint32_t sample_count = searches.recall_samples();
  if (sample_count < (is_small_class ? kMinSmallClassSampleCount : 1)) return;
  add_check(name + "_recall", searches.recall(), Bound::kMinimum, kMinRecall, report);
  // A single answer can be over 1% of a small class's samples, so such a class may have one more.
  const std::uint32_t max_missing_count =
      (sample_count - 1) / kAnswersPerMissingBestMatch + (is_small_class ? 1 : 0);
  add_check(name + "_missing_best_matches", searches.missing_best_matches(), Bound::kMaximum,
            max_missing_count, report);
}

std::string format_latencies(const pb::LoadReport& report) {
  std::string text = fmt::format("{:<26}{:>12}{:>10}{:>10}{:>10}{:>10}\n", "latency, ms", "count",
                                 "p50", "p95", "p99", "max");
  const auto add_row = [&](std::string_view label, const pb::LatencyReport& latency) {
    text +=
        fmt::format("  {:<24}{:>12}{:>10.2f}{:>10.2f}{:>10.2f}{:>10.2f}\n", label, latency.count(),
                    latency.p50_ms(), latency.p95_ms(), latency.p99_ms(), latency.max_ms());
  };
  add_row("write acknowledgement", report.writes().acknowledgement());
  add_row("upload to searchable", report.writes().upload_to_searchable());
  add_row("removal", report.writes().removal());
  add_row("generator send delay", report.send_delay());
  return text;
}

std::string format_totals(const pb::LoadReport& report) {
  const pb::WriteReport& writes = report.writes();
  std::string text = fmt::format(
      "writes: scheduled={} acknowledged={} rejected={} unresolved={} retries={} images={}\n",
      writes.scheduled(), writes.acknowledged(), writes.rejected(), writes.unresolved(),
      writes.retries(), writes.uploaded_images());
  const auto add_roles = [&](std::string_view label, int precision, const auto& values) {
    text += label;
    for (const auto& [role, value] : std::map<std::string, double>(values.begin(), values.end())) {
      text += fmt::format(" {}={:.{}f}", role, value, precision);
    }
    text += '\n';
  };
  add_roles("server CPU us per search:", 1, report.server_cpu_us_per_search());
  add_roles("server cores in use:", 2, report.server_cores());
  if (report.has_handoff_s()) text += fmt::format("handoff: {:.0f} s\n", report.handoff_s());
  if (report.has_eviction_s())
    text += fmt::format("handoff until hot memory is free: {:.0f} s\n", report.eviction_s());
  for (const std::string& example : report.violation_examples()) {
    text += fmt::format("violation: {}\n", example);
  }
  for (const pb::RateTrial& trial : report.trials()) {
    text +=
        fmt::format("trial: search_rate={:.0f} hot_p99_ms={:.2f} all_p99_ms={:.2f} failed=[{}]\n",
                    trial.search_rate(), trial.searches().at("hot").p99_ms(),
                    trial.searches().at("all").p99_ms(), fmt::join(trial.failed_checks(), ","));
  }
  return text;
}

}  // namespace

void check_limits(bool expects_handoff, pb::LoadReport& report) {
  report.clear_checks();
  add_check("violations", report.violations().at("total"), Bound::kMaximum, 0, report);
  for (const SearchClass& search_class : kSearchClasses) check_class_limits(search_class, report);
  if (count_complete_searches(report) == 0)
    add_check("complete_searches", 0, Bound::kMinimum, 1, report);
  if (const pb::WriteReport& writes = report.writes(); writes.scheduled() > 0) {
    add_check("acknowledged_write_share",
              static_cast<double>(writes.acknowledged()) / writes.scheduled(), Bound::kMinimum,
              kMinCompleteShare, report);
    add_check("upload_to_searchable_p95_ms", writes.upload_to_searchable().p95_ms(),
              Bound::kMaximum, kMaxUploadToSearchableP95Ms, report);
    add_check("removal_p99_ms", writes.removal().p99_ms(), Bound::kMaximum, kMaxRemovalP99Ms,
              report);
  }
  if (expects_handoff)
    add_check("finished_handoffs", report.has_handoff_s(), Bound::kMinimum, 1, report);
  report.set_passed(list_failed_checks(report).empty());
}

double count_complete_searches(const pb::LoadReport& report) {
  double count = 0;
  for (const SearchClass& search_class : kSearchClasses) {
    if (is_primary_class(search_class) && report.searches().contains(search_class.name)) {
      count += report.searches().at(search_class.name).complete();
    }
  }
  return count;
}

std::vector<std::string> list_failed_checks(const pb::LoadReport& report) {
  std::vector<std::string> names;
  for (const pb::LimitCheck& check : report.checks()) {
    if (!check.passed()) names.push_back(check.name());
  }
  return names;
}

std::string format_table(const pb::LoadReport& report) {
  std::string text =
      fmt::format("{}\n{}\n{}\n{}\n", format_searches(report), format_other_classes(report),
                  format_latencies(report), format_totals(report));
  for (const pb::LimitCheck& check : report.checks()) {
    text +=
        fmt::format("{}  {:<36}{:>10.5g} {} {:g}\n", check.passed() ? "pass" : "FAIL", check.name(),
                    check.value(), check.is_minimum() ? ">=" : "<=", check.limit());
  }
  text += fmt::format("\n{}: {:.0f} complete searches/s for {:.0f} s\n",
                      report.passed() ? "PASSED" : "FAILED", report.complete_searches_per_second(),
                      report.duration_s());
  if (report.has_max_passing_rate()) {
    text += fmt::format("highest passing rate: {:.0f} searches/s\n", report.max_passing_rate());
  }
  return text;
}

std::string format_json(const pb::LoadReport& report) {
  google::protobuf::util::JsonPrintOptions options;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  std::string json;
  const auto status = google::protobuf::util::MessageToJsonString(report, &json, options);
  KESTREL_CHECK(status.ok(), "{}", status.ToString());
  return json + '\n';
}

}  // namespace kestrel::load
