#include "tools/load/report.h"

#include <gmock/gmock.h>

#include "tools/load/benchmark.h"
#include "tools/load/latency_histogram.h"

namespace kestrel::load {
namespace {

using testing::ElementsAre;

pb::LoadReport make_report_at_limits() {
  pb::LoadReport report;
  for (const auto& [name, p99_ms] : {std::pair("hot", 50), std::pair("all", 150)}) {
    pb::SearchClassReport& searches = (*report.mutable_searches())[name];
    searches.set_scheduled(1000);
    searches.set_complete(999);
    searches.set_p99_ms(p99_ms);
    searches.set_recall(0.95);
    searches.set_recall_samples(1000);
    searches.set_missing_best_matches(9);
  }
  pb::WriteReport& writes = *report.mutable_writes();
  writes.set_scheduled(1000);
  writes.set_acknowledged(999);
  writes.mutable_upload_to_searchable()->set_p95_ms(1000);
  writes.mutable_removal()->set_p99_ms(5000);
  (*report.mutable_violations())["total"] = 0;
  report.set_handoff_s(10);
  return report;
}

TEST(ReportTest, EachLimitFailsAlone) {
  pb::LoadReport report = make_report_at_limits();
  check_limits(/*expects_handoff=*/true, report);
  EXPECT_TRUE(report.passed());

  const auto get_class = [&](const char* name) { return &report.mutable_searches()->at(name); };
  const std::map<std::string, std::function<void()>> degradations = {
      {"violations", [&] { (*report.mutable_violations())["total"] = 1; }},
      {"hot_complete_share", [&] { get_class("hot")->set_complete(998); }},
      {"all_complete_share", [&] { get_class("all")->set_complete(998); }},
      {"hot_p99_ms", [&] { get_class("hot")->set_p99_ms(51); }},
      {"all_p99_ms", [&] { get_class("all")->set_p99_ms(151); }},
      {"hot_recall", [&] { get_class("hot")->set_recall(0.949); }},
      {"all_recall", [&] { get_class("all")->set_recall(0); }},
      {"hot_missing_best_matches", [&] { get_class("hot")->set_missing_best_matches(10); }},
      {"all_missing_best_matches", [&] { get_class("all")->set_missing_best_matches(10); }},
      {"acknowledged_write_share", [&] { report.mutable_writes()->set_acknowledged(998); }},
      {"upload_to_searchable_p95_ms",
       [&] { report.mutable_writes()->mutable_upload_to_searchable()->set_p95_ms(1001); }},
      {"removal_p99_ms", [&] { report.mutable_writes()->mutable_removal()->set_p99_ms(5001); }},
      {"finished_handoffs", [&] { report.clear_handoff_s(); }}};
  EXPECT_EQ(degradations.size(), report.checks_size());
  for (const auto& [name, degrade_report] : degradations) {
    report = make_report_at_limits();
    degrade_report();
    check_limits(/*expects_handoff=*/true, report);
    EXPECT_FALSE(report.passed());
    EXPECT_THAT(list_failed_checks(report), ElementsAre(name));
    EXPECT_THAT(format_table(report), testing::HasSubstr("FAIL  " + name));
  }
}

TEST(ReportTest, SmallClassMayMissOneMoreBestMatch) {
  pb::LoadReport report = make_report_at_limits();
  pb::SearchClassReport searches = report.searches().at("hot");
  searches.set_recall_samples(250);
  for (const std::uint32_t missing_count : {3, 4}) {
    searches.set_missing_best_matches(missing_count);
    (*report.mutable_searches())["hot_no_match"] = searches;
    check_limits(/*expects_handoff=*/false, report);
    EXPECT_EQ(report.passed(), missing_count == 3);
  }
}

TEST(ReportTest, RunWithoutSearchesFails) {
  pb::LoadReport report = make_report_at_limits();
  for (auto& [name, searches] : *report.mutable_searches()) searches.Clear();
  check_limits(/*expects_handoff=*/false, report);
  EXPECT_THAT(list_failed_checks(report), ElementsAre("complete_searches"));
}

TEST(LatencyHistogramTest, QuantileNeverUnderstates) {
  LatencyHistogram histogram;
  LatencyHistogram other;
  for (int latency_ms = 1; latency_ms <= 1000; ++latency_ms) {
    (latency_ms < 300 ? histogram : other).add_latency(std::chrono::milliseconds(latency_ms));
  }
  histogram += other;
  EXPECT_GE(histogram.get_quantile_ms(0.9), 900);
  EXPECT_LE(histogram.get_quantile_ms(0.9), 909);
  EXPECT_EQ(histogram.get_quantile_ms(1), 1000);
}

TEST(RateSearchTest, ConvergesFromAboveAndBelow) {
  for (const double capacity : {700.0, 23'456.0}) {
    double passing_rate = 0;
    double failing_rate = 0;
    for (double rate = 2000; rate > 0;
         rate = select_next_rate(passing_rate, failing_rate).value_or(0)) {
      (rate <= capacity ? passing_rate : failing_rate) = rate;
    }
    EXPECT_GE(passing_rate * 1.05, capacity);
  }
}

}  // namespace
}  // namespace kestrel::load
