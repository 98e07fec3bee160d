// Starts from the exact answer, which passes every check, and breaks it in one way for each test.
#include "tools/load/answer_checker.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "index/simd/instruction_set.h"
#include "tools/load/recall.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::load {
namespace {

using namespace std::chrono_literals;

constexpr ImportedCorpus kCorpus{.image_count = 8001, .first_position = 5};
constexpr LogPosition kWatermark = 6004;
constexpr LogPosition kReadPosition = 9000;
constexpr BuyerId kBuyerId = 7;

class AnswerCheckerTest : public testing::Test {
 protected:
  AnsweredSearch search_exactly(bool includes_cold, std::uint64_t query_id = 1,
                                std::size_t limit = kHitLimit) const {
    const Search search{synthetic::embed_query(query_id, query_id), kBuyerId, includes_cold, now};
    std::vector<AnswerHit> candidates;
    for (ImageId id = 0; id < model.get_image_id_limit(); ++id) {
      const ImageState state = model.get_image_state(id, kBuyerId, kReadPosition);
      const bool is_cold = state.position <= kWatermark;
      if (state.visibility != Visibility::kVisible || (is_cold && !includes_cold)) continue;
      candidates.push_back({id, synthetic::get_product_id(id), synthetic::get_merchant_id(id),
                            compute_dot_product(search.vector, synthetic::embed_image(id)),
                            is_cold});
    }
    std::ranges::sort(candidates, std::greater(), &AnswerHit::score);
    const auto cold_status = includes_cold ? RangeStatus::kCovered : RangeStatus::kNotRequested;
    Answer answer{
        .is_full = includes_cold,
        .watermark = kWatermark,
        .as_of_position = kReadPosition,
        .ranges = {{true, 1, kWatermark, cold_status}, {false, kWatermark + 1, kReadPosition}}};
    for (const AnswerHit& hit : candidates) {
      if (answer.hits.size() < limit &&
          std::ranges::count(answer.hits, hit.product_id, &AnswerHit::product_id) == 0) {
        answer.hits.push_back(hit);
      }
    }
    return {search, answer};
  }

  std::optional<ViolationKind> check_answer(std::span<const CatalogWrite> unresolved = {}) const {
    const std::optional<Violation> violation = find_violation(model, answered, unresolved);
    return violation ? std::optional(violation->kind) : std::nullopt;
  }

  const Clock::time_point now = Clock::now();
  CatalogModel model{kCorpus};
  AnsweredSearch answered = search_exactly(/*includes_cold=*/true);
  const AnswerHit hit = answered.answer.hits[3];
};

TEST_F(AnswerCheckerTest, JudgesEachChangeAtReadPosition) {
  const std::vector<std::pair<CatalogWrite, ViolationKind>> cases = {
      {{WriteKind::kDelete, hit.image_id}, ViolationKind::kRemoved},
      {{WriteKind::kDelist, hit.product_id}, ViolationKind::kRemoved},
      {{WriteKind::kSuspend, hit.merchant_id}, ViolationKind::kHidden},
      {{WriteKind::kBlockBuyer, hit.merchant_id, kBuyerId}, ViolationKind::kHidden},
      {{WriteKind::kExcludeRegion, hit.merchant_id, get_region_index(kBuyerId)},
       ViolationKind::kHidden}};
  for (auto [write, expected_kind] : cases) {
    model.add_write(write, kReadPosition + 1, now);
    EXPECT_EQ(check_answer(), std::nullopt);
    model.add_write(write, kReadPosition - 1, now);
    EXPECT_EQ(check_answer(), expected_kind);
    write.clears_flag = true;
    EXPECT_EQ(check_answer({&write, 1}), std::nullopt);
    model.add_write(write, kReadPosition, now);
    EXPECT_EQ(check_answer(), std::nullopt);
  }
}

TEST_F(AnswerCheckerTest, DetectsMerchantThatHasNotApprovedBuyer) {
  ImageId image_id = 0;
  while (!model.is_approved_only(synthetic::get_merchant_id(image_id))) ++image_id;
  answered.answer.hits[0].image_id = image_id;
  EXPECT_EQ(check_answer(), ViolationKind::kHidden);
}

TEST_F(AnswerCheckerTest, DeleteBeforeUploadHasNoEffect) {
  model.add_write({WriteKind::kDelete, hit.image_id}, kCorpus.first_position - 1, now);
  EXPECT_EQ(check_answer(), std::nullopt);
  model.add_write({WriteKind::kDelist, hit.product_id}, kCorpus.first_position - 2, now);
  EXPECT_EQ(check_answer(), ViolationKind::kRemoved);
}

TEST_F(AnswerCheckerTest, DetectsStaleReadPosition) {
  model.add_write({WriteKind::kDelete, hit.image_id}, kReadPosition + 1, now - 3900ms);
  EXPECT_EQ(check_answer(), std::nullopt);
  answered.search.scheduled_time += 200ms;
  EXPECT_EQ(check_answer(), ViolationKind::kStale);
}

TEST_F(AnswerCheckerTest, DetectsEachCorruptionOfAnswer) {
  using enum ViolationKind;
  const std::vector<std::pair<void (*)(Answer&), ViolationKind>> cases = {
      {[](Answer& answer) { answer.hits[0].is_cold ^= true; }, kWrongTier},
      {[](Answer& answer) { answer.ranges[0].status = RangeStatus::kIncomplete; }, kFalseCoverage},
      {[](Answer& answer) { answer.ranges[0].status = RangeStatus::kNotRequested; },
       kFalseCoverage},
      {[](Answer& answer) { ++answer.ranges[1].from_position; }, kFalseCoverage},
      {[](Answer& answer) { --answer.ranges[1].to_position; }, kFalseCoverage},
      {[](Answer& answer) { ++answer.watermark; }, kFalseCoverage},
      {[](Answer& answer) { answer.is_full = false; }, kFalseCoverage},
      {[](Answer& answer) { answer.hits.pop_back(); }, kFalseCoverage},
      {[](Answer& answer) { answer.hits[1] = answer.hits[0]; }, kWrongHit},
      {[](Answer& answer) { std::swap(answer.hits[0], answer.hits[9]); }, kWrongHit},
      {[](Answer& answer) { answer.hits[0].image_id = kCorpus.image_count; }, kWrongHit},
      {[](Answer& answer) { ++answer.hits[0].merchant_id; }, kWrongHit},
      {[](Answer& answer) { answer.hits[0].score += 0.05; }, kWrongHit}};
  const Answer exact_answer = answered.answer;
  for (std::size_t index = 0; index < cases.size(); ++index) {
    answered.answer = exact_answer;
    cases[index].first(answered.answer);
    EXPECT_EQ(check_answer(), cases[index].second) << "index=" << index;
  }
}

TEST_F(AnswerCheckerTest, DetectsColdHitInHotSearch) {
  const std::vector<AnswerHit> hits_of_both_tiers = answered.answer.hits;
  answered = search_exactly(/*includes_cold=*/false);
  EXPECT_EQ(check_answer(), std::nullopt);
  answered.answer.hits = hits_of_both_tiers;
  EXPECT_EQ(check_answer(), ViolationKind::kWrongTier);
}

TEST_F(AnswerCheckerTest, JudgesReplyAfterLateAcknowledgement) {
  const auto make_body = [](ImageId image_id) {
    return fmt::format(
        R"({{"hits":[{{"image_id":"{}","product_id":"{}","merchant_id":"{}","score":1,"tier":"hot"}}],
        "partial":true,"coverage":{{"full":false,"watermark":"0","as_of_position":"9000","ranges":[
        {{"tier":"hot","from_position":"1","to_position":"9000","status":"partial"}}]}},"stats":
        {{"partitions_searched":1,"attempts":1,"extra_attempts":0,"page_reads":0,"distances":9}}}})",
        image_id, synthetic::get_product_id(image_id), synthetic::get_merchant_id(image_id));
  };
  AnswerChecker checker(model);
  for (const AnswerHit& delisted_hit : {hit, answered.answer.hits[0]}) {
    model.add_write({WriteKind::kDelist, delisted_hit.product_id}, 8500, now);
    const Search search{synthetic::embed_image(delisted_hit.image_id), kBuyerId, false, now};
    EXPECT_TRUE(checker.check_reply(search, make_body(delisted_hit.image_id)));
  }
  EXPECT_FALSE(checker.check_reply(answered.search, R"({"hits":[]})"));
  model.add_write({WriteKind::kDelist, hit.product_id, 0, /*clears_flag=*/true}, 8600, now);

  pb::LoadReport report;
  checker.report_violations({}, report);
  EXPECT_EQ(report.violations().at("removed"), 1);
  EXPECT_EQ(report.violations().at("malformed"), 1);
  EXPECT_EQ(report.violations().at("total"), 2);

  // More answers than the checker can keep, each of which precedes its write's acknowledgement.
  AnswerChecker busy_checker(model);
  for (ImageId image_id = kCorpus.image_count; image_id < kCorpus.image_count + 120; ++image_id) {
    const Search search{synthetic::embed_image(image_id), kBuyerId, false, now};
    if (model.is_approved_only(synthetic::get_merchant_id(image_id))) continue;
    const std::string body = make_body(image_id);
    for (int copy = 0; copy < 1500; ++copy) busy_checker.check_reply(search, body);
    model.add_write({WriteKind::kUpload, image_id, 1}, 8700 + image_id - kCorpus.image_count, now);
  }
  busy_checker.report_violations({}, report);
  EXPECT_EQ(report.violations().at("wrong_hit"), 0);
}

TEST_F(AnswerCheckerTest, JudgesNotFoundReplyAfterLateAcknowledgement) {
  AnswerChecker checker(model);
  const auto count_violations = [&](std::span<const CatalogWrite> unresolved_writes = {}) {
    pb::LoadReport report;
    checker.report_violations(unresolved_writes, report);
    return report.violations().at("false_coverage");
  };
  Search search{.buyer_id = kBuyerId,
                .scheduled_time = now,
                .kind = SearchKind::kByImageId,
                .image_id = hit.image_id};
  const CatalogWrite delisting{WriteKind::kDelist, hit.product_id};
  checker.check_not_found_reply(search);
  EXPECT_EQ(count_violations({&delisting, 1}), 0);
  checker.check_not_found_reply(search);
  EXPECT_EQ(count_violations(), 1);

  checker.check_not_found_reply(search);
  model.add_write(delisting, 8500, now);
  model.add_write({WriteKind::kDelist, hit.product_id, 0, /*clears_flag=*/true}, 8600, now);
  EXPECT_EQ(count_violations(), 1);

  search.scheduled_time += kFreshnessBound + 1ms;
  checker.check_not_found_reply(search);
  EXPECT_EQ(count_violations(), 2);
}

TEST_F(AnswerCheckerTest, RecallCountsMissedProductsWithEveryInstructionSet) {
  model.add_write({WriteKind::kUpload, kCorpus.image_count, 500}, kReadPosition, now);
  model.add_write({WriteKind::kUpload, kCorpus.image_count + 500, 500}, kReadPosition + 500, now);
  model.add_write({WriteKind::kDelist, hit.product_id}, 8100, now);
  std::vector<AnsweredSearch> exact_samples;
  std::vector<AnsweredSearch> degraded_samples;
  for (std::uint64_t query_id = 1; query_id <= 70; ++query_id) {
    exact_samples.push_back(search_exactly(query_id % 2 == 1, query_id));
    degraded_samples.push_back(search_exactly(query_id % 2 == 1, query_id, 100));
    std::vector<AnswerHit>& hits = degraded_samples.back().answer.hits;
    hits.erase(hits.begin() + 8, hits.end() - 2);
  }
  for (const simd::InstructionSet instruction_set : simd::get_supported_instruction_sets()) {
    simd::set_instruction_set(instruction_set);
    EXPECT_DOUBLE_EQ(measure_recall(model, exact_samples, 3).mean, 1);
    EXPECT_NEAR(measure_recall(model, degraded_samples, 3).mean, 0.8, 1e-9);
  }
}

TEST_F(AnswerCheckerTest, BestMatchIsMissingOnlyWithoutTheFirstHit) {
  answered.answer.hits.pop_back();
  EXPECT_EQ(measure_recall(model, {&answered, 1}, 1).missing_best_match_count, 0);
  answered.answer.hits.erase(answered.answer.hits.begin());
  EXPECT_EQ(measure_recall(model, {&answered, 1}, 1).missing_best_match_count, 1);
}

TEST_F(AnswerCheckerTest, RecallCountsShortAnswer) {
  answered.answer.hits.resize(3);
  EXPECT_DOUBLE_EQ(measure_recall(model, {&answered, 1}, 1).mean, 0.3);
}

}  // namespace
}  // namespace kestrel::load
