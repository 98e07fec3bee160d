#include <absl/time/time.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>
#include <thread>

#include "endpoints/case_timer.h"
#include "tools/load/api_requests.h"
#include "tools/load/recall.h"
#include "tools/synthetic/merchant_rules.h"

namespace kestrel::endpoints {
namespace {

using synthetic::kBuyerCount;
using synthetic::kMerchantCount;

constexpr std::size_t kSearchCount = 256;
constexpr std::size_t kProofCount = 32;
constexpr int kChangesPerRequest = 1000;

struct SearchCase {
  std::string name;
  std::string extra_fields;
  // The buyer who sends the searches, or 0 for random ones.
  BuyerId buyer_id = 0;
  bool measures_recall = false;
  bool searches_by_id = false;
  // The share of the products that a filter by price passes, or 0 for no such filter.
  double price_share = 0;
  std::size_t request_count = kSearchCount;
};

std::vector<std::uint64_t> make_id_range(std::uint64_t first, std::size_t count) {
  std::vector<std::uint64_t> ids(count);
  std::iota(ids.begin(), ids.end(), first);
  return ids;
}

std::string format_age(int day_count) {
  const absl::Time time = absl::FromUnixMillis(get_wall_time_ms()) - absl::Hours(24 * day_count);
  return absl::FormatTime(absl::RFC3339_sec, time, absl::UTCTimeZone());
}

load::HttpRequest make_search_by_id(const load::CatalogModel& model, const load::Search& search,
                                    load::Random& random) {
  ImageId image_id = 0;
  do {
    image_id = random() % model.get_image_id_limit();
  } while (model.get_image_state(image_id, search.buyer_id, load::kLatestPosition).visibility !=
           load::Visibility::kVisible);
  return {"POST", "/v1/search",
          fmt::format(R"({{"image_id":{},"buyer":{{"id":{},"region":"{}"}},"tiers":"{}"}})",
                      image_id, search.buyer_id, synthetic::get_buyer_region(search.buyer_id),
                      search.includes_cold ? "all" : "hot")};
}

std::string describe_answers(const load::CatalogModel& model,
                             std::span<const load::AnsweredSearch> answers, bool measures_recall) {
  double hit_count = 0;
  double page_read_count = 0;
  std::size_t partial_count = 0;
  for (const auto& [search, answer] : answers) {
    hit_count += answer.hits.size();
    page_read_count += answer.cost.page_read_count;
    partial_count += answer.is_partial;
  }
  std::string text = fmt::format("{:.1f} hits", hit_count / answers.size());
  if (page_read_count > 0)
    text += fmt::format(", {:.0f} page reads", page_read_count / answers.size());
  if (partial_count > 0) text += fmt::format(", {} partial", partial_count);
  if (measures_recall) {
    text +=
        fmt::format(", recall {:.3f}",
                    load::measure_recall(model, answers, std::thread::hardware_concurrency()).mean);
  }
  return text;
}

Status time_search_case(CaseTimer& timer, const SearchCase& search_case) {
  const load::CatalogModel& model = timer.get_context().model;
  ASSIGN_OR_RETURN(const load::ClusterStatus status, timer.get_context().api.get_status());
  load::Random random(std::random_device{}());
  for (const bool includes_cold : {false, true}) {
    const std::string name =
        fmt::format("search {}, {}", includes_cold ? "all" : "hot", search_case.name);
    if (!timer.is_selected(name)) continue;
    const load::SearchGenerator generator(model, status.watermark, includes_cold);
    std::vector<load::AnsweredSearch> answers;
    const auto make_request = [&](std::size_t) {
      load::Search search = generator.generate_search(random).search;
      if (search_case.buyer_id != 0) search.buyer_id = search_case.buyer_id;
      if (search_case.price_share > 0) {
        search.kind = load::SearchKind::kFiltered;
        search.price_share = search_case.price_share;
      }
      answers.push_back({search});
      return search_case.searches_by_id
                 ? make_search_by_id(model, search, random)
                 : load::make_search_request(search, search_case.extra_fields);
    };
    const auto store_answer = [&](const std::string& body) -> Status {
      ASSIGN_OR_RETURN(answers.back().answer, load::parse_answer(body));
      return {};
    };
    RETURN_IF_ERROR(
        timer.run_case({name, search_case.request_count, make_request, store_answer, [&] {
                          return describe_answers(model, answers, search_case.measures_recall);
                        }}));
  }
  return {};
}

// Makes the model block the buyer at every merchant outside `visible_ids`, which is sorted, and
// returns the corresponding changes in batches.
std::vector<pb::VisibilityChanges> restrict_buyer(load::CatalogModel& model, BuyerId buyer_id,
                                                  std::span<const MerchantId> visible_ids) {
  std::vector<pb::VisibilityChanges> batches(1);
  for (MerchantId merchant_id = 1; merchant_id <= kMerchantCount; ++merchant_id) {
    if (std::ranges::binary_search(visible_ids, merchant_id)) continue;
    model.add_write({load::WriteKind::kBlockBuyer, merchant_id, buyer_id}, 0, Clock::now());
    if (batches.back().changes_size() == kChangesPerRequest) batches.emplace_back();
    pb::VisibilityChange& change = *batches.back().add_changes();
    change.set_merchant_id(merchant_id);
    change.add_block_buyers(buyer_id);
  }
  return batches;
}

// Returns random unrestricted merchants that own `percent` of all images, in ascending order.
std::vector<MerchantId> select_merchants(std::uint64_t percent) {
  constexpr std::uint64_t kSampleSize = 4'000'000;
  std::vector<std::uint64_t> image_counts(kMerchantCount + 1);
  for (ImageId id = 0; id < kSampleSize; ++id) ++image_counts[synthetic::get_merchant_id(id)];
  std::vector<MerchantId> candidate_ids = make_id_range(1, kMerchantCount);
  std::ranges::shuffle(candidate_ids, load::Random(percent));

  std::vector<MerchantId> selected_ids;
  std::uint64_t remaining_count = kSampleSize * percent / 100;
  for (const MerchantId merchant_id : candidate_ids) {
    const pb::VisibilityChange rule = synthetic::make_merchant_rule(merchant_id);
    if (rule.mode() != pb::MERCHANT_MODE_PUBLIC || !rule.exclude_regions().empty() ||
        image_counts[merchant_id] > remaining_count) {
      continue;
    }
    remaining_count -= image_counts[merchant_id];
    selected_ids.push_back(merchant_id);
  }
  std::ranges::sort(selected_ids);
  return selected_ids;
}

// Returns the largest merchant that the buyer sees. An earlier run may have left some suspended.
MerchantId find_largest_merchant(const load::CatalogModel& model, BuyerId buyer_id) {
  MerchantId merchant_id = kMerchantCount;
  for (ImageId image_id = 0; image_id < 10'000; ++image_id) {
    if (model.get_image_state(image_id, buyer_id, load::kLatestPosition).visibility ==
        load::Visibility::kVisible) {
      merchant_id = std::min(merchant_id, synthetic::get_merchant_id(image_id));
    }
  }
  return merchant_id;
}

// These cases use buyers above 2 * kBuyerCount, whom no workload uses.
Status time_restricted_searches(CaseTimer& timer) {
  load::BenchContext& context = timer.get_context();
  for (const std::uint64_t percent : {50, 10, 1}) {
    const BuyerId buyer_id = 3 * kBuyerCount + percent;
    LogPosition position = 0;
    for (const auto& batch : restrict_buyer(context.model, buyer_id, select_merchants(percent))) {
      ASSIGN_OR_RETURN(position, context.api.send_write(load::make_rules_request(batch)));
    }
    RETURN_IF_ERROR(timer.wait_until_applied(position));
    RETURN_IF_ERROR(time_search_case(
        timer, {fmt::format("buyer sees {}%", percent),
                fmt::format(R"(,"min_log_position":{})", position), buyer_id, true}));
  }

  BuyerId buyer_id = 2 * kBuyerCount;
  const MerchantId largest_id = find_largest_merchant(context.model, buyer_id + 1);
  for (const auto& [name, merchant_ids] :
       {std::pair("largest merchant", make_id_range(largest_id, 1)),
        std::pair("smallest merchant", make_id_range(kMerchantCount, 1)),
        std::pair("10 merchants", make_id_range(100, 10)),
        std::pair("1,000 small merchants", make_id_range(30'000, 1000)),
        std::pair("1,000 largest merchants", make_id_range(1, 1000))}) {
    // In the model only, so that exact search applies the same filter.
    restrict_buyer(context.model, ++buyer_id, merchant_ids);
    RETURN_IF_ERROR(time_search_case(
        timer, {name, fmt::format(R"(,"merchant_ids":{})", merchant_ids), buyer_id, true}));
  }
  return {};
}

}  // namespace

Status time_searches(CaseTimer& timer) {
  const auto format_ages = [](int max_days, int min_days) {
    return fmt::format(R"(,"uploaded_after":"{}","uploaded_before":"{}")", format_age(max_days),
                       format_age(min_days));
  };
  const std::vector<SearchCase> cases = {
      {.name = "default", .measures_recall = true},
      {"limit 1", R"(,"limit":1)"},
      {"limit 100", R"(,"limit":100)"},
      {"group_by none", R"(,"group_by":"none")"},
      {"min_score 0.95", R"(,"min_score":0.95)"},
      {"1,000 excluded products",
       fmt::format(R"(,"exclude_product_ids":{})", make_id_range(0, 1000))},
      {.name = "by image ID", .searches_by_id = true},
      {"last day", format_ages(1, 0)},
      {"last 30 days", format_ages(30, 0)},
      {"one day a year ago", format_ages(366, 365)},
      {"30 days a year ago", format_ages(395, 365)}};
  for (const SearchCase& search_case : cases) RETURN_IF_ERROR(time_search_case(timer, search_case));
  return time_restricted_searches(timer);
}

Status time_accuracy_options(CaseTimer& timer) {
  for (const std::string accuracy : {"exact_first_hit", "exact"}) {
    RETURN_IF_ERROR(time_search_case(
        timer, {.name = accuracy,
                .extra_fields = fmt::format(R"(,"accuracy":"{}","timeout_ms":4000)", accuracy),
                .measures_recall = true,
                .request_count = kProofCount}));
  }
  return time_search_case(timer, {"profile", R"(,"profile":true)"});
}

Status time_attribute_filters(CaseTimer& timer) {
  for (const double percent : {50.0, 5.0, 1.0, 0.1}) {
    RETURN_IF_ERROR(time_search_case(timer, {.name = fmt::format("price passes {}%", percent),
                                             .measures_recall = true,
                                             .price_share = percent / 100}));
  }
  return time_search_case(
      timer, {"3 attributes", R"(,"filter":{"in_stock":{"eq":true},"min_order":{"lte":100},)"
                              R"("colors":{"any":["c1","c2"]}})"});
}

// Every synthetic image has category 0.
Status time_listing_options(CaseTimer& timer) {
  const std::vector<SearchCase> cases = {
      {"1 per merchant", R"(,"max_per_merchant":1)"},
      {"an empty category", R"(,"category_ids":[1])"},
      {"1,000 categories", fmt::format(R"(,"category_ids":{})", make_id_range(0, 1000))}};
  for (const SearchCase& search_case : cases) RETURN_IF_ERROR(time_search_case(timer, search_case));
  return {};
}

}  // namespace kestrel::endpoints
