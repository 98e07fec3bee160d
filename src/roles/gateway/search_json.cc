#include "roles/gateway/search_json.h"

#include <algorithm>

#include "index/common/search_query.h"
#include "roles/gateway/api_values.h"

namespace kestrel::gateway {
namespace {

using http::JsonValue;
using http::kOptional;
using http::kRequired;

constexpr std::uint32_t kDefaultLimit = 10;
constexpr std::uint32_t kMaxLimit = 100;
constexpr std::string_view kGroupings[] = {"product", "none"};
constexpr std::string_view kTierSelections[] = {"hot", "all", "auto"};  // As query::TierSelection.
// As query::Accuracy.
constexpr std::string_view kAccuracies[] = {"calibrated", "exact_first_hit", "exact"};

void read_buyer(const JsonValue& buyer, pb::SearchOperation& search) {
  buyer.read_object({
      {"id", kRequired, [&](auto& value) { search.set_buyer_id(value.read_id()); }},
      {"region", kOptional, [&](auto& value) { search.set_buyer_region(read_region(value)); }},
  });
}

template <typename Field>
void sort_unique(Field& ids) {
  std::sort(ids.begin(), ids.end());
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
}

void read_id_set(const JsonValue& value, IdField& ids) {
  read_ids(value, 0, kMaxItemCount, ids);
  sort_unique(ids);
}

void read_categories(const JsonValue& value, pb::SearchOperation& search) {
  value.read_array(0, kMaxItemCount,
                   [&](const auto& item) { search.add_category_ids(read_category_id(item)); });
  sort_unique(*search.mutable_category_ids());
}

void read_filter(const JsonValue& value, AttributeReader& attributes, SearchRequest& request) {
  ParsedFilter filter;
  attributes.read_filter(value, filter);
  pb::SearchOperation& search = *request.spec.request.mutable_search();
  if (!filter.product_filter.conditions().empty())
    *search.mutable_product_filter() = std::move(filter.product_filter);
  if (!filter.merchant_filter.conditions().empty())
    *search.mutable_merchant_filter() = std::move(filter.merchant_filter);
  request.spec.matches_nothing |= filter.matches_nothing;
  request.unknown_tags = std::move(filter.unknown_tags);
}

// plan_limits counts the named merchants, so it must not count excluded ones.
void remove_excluded_merchants(query::ReadSpec& spec) {
  pb::SearchOperation& search = *spec.request.mutable_search();
  IdField& ids = *search.mutable_merchant_ids();
  if (ids.empty()) return;
  const auto is_excluded = [&](MerchantId id) {
    return std::ranges::binary_search(search.excluded_merchant_ids(), id);
  };
  ids.erase(std::remove_if(ids.begin(), ids.end(), is_excluded), ids.end());
  spec.matches_nothing |= ids.empty();
}

// Replaces the client's limit and merchant cap with those that the nodes search for. A limit that
// the merchants cannot fill under a cap would make every partition scan all their images.
void plan_limits(SearchRequest& request) {
  pb::SearchOperation& search = *request.spec.request.mutable_search();
  if (search.max_per_merchant() > 0 && !search.merchant_ids().empty()) {
    search.set_limit(
        std::min(search.limit(), search.max_per_merchant() * search.merchant_ids_size()));
  }
  request.max_hit_count = search.limit();
  if (search.max_per_merchant() >= search.limit()) search.clear_max_per_merchant();
  if (search.max_per_merchant() == 0)
    search.set_limit(std::max(search.limit(), index::kCalibratedLimit));
  // The later hits of a capped search rely on its match round too.
  if (search.max_per_merchant() > 0 && request.spec.accuracy == query::Accuracy::kExactFirstHit)
    request.spec.accuracy = query::Accuracy::kExact;
}

// Upload times are whole milliseconds, so these convert exclusive bounds to inclusive ones.
TimeMs read_first_time_after(const JsonValue& value) {
  return absl::ToUnixMillis(value.read_time()) + 1;
}

TimeMs read_last_time_before(const JsonValue& value) {
  return absl::ToUnixMillis(value.read_time() - absl::Nanoseconds(1));
}

}  // namespace

void read_search_request(const JsonValue& body, AttributeReader& attributes,
                         SearchRequest& request) {
  query::ReadSpec& spec = request.spec;
  pb::SearchOperation& search = *spec.request.mutable_search();
  search.set_limit(kDefaultLimit);
  search.set_group_by_product(true);
  std::optional<float> match_score;
  body.read_object({
      {"vector", kOptional,
       [&](auto& value) { search.set_vector(read_vector(value).data(), sizeof(Vector)); }},
      {"buyer", kRequired, [&](auto& value) { read_buyer(value, search); }},
      {"tiers", kOptional,
       [&](auto& value) {
         spec.tiers = static_cast<query::TierSelection>(value.read_choice(kTierSelections));
       }},
      {"accuracy", kOptional,
       [&](auto& value) {
         spec.accuracy = static_cast<query::Accuracy>(value.read_choice(kAccuracies));
       }},
      {"limit", kOptional,
       [&](auto& value) { search.set_limit(value.read_integer(1, kMaxLimit)); }},
      {"image_id", kOptional, [&](auto& value) { request.image_id = value.read_id(); }},
      {"group_by", kOptional,
       [&](auto& value) { search.set_group_by_product(value.read_choice(kGroupings) == 0); }},
      {"match_score", kOptional, [&](auto& value) { match_score = value.read_number(-1, 1); }},
      {"min_score", kOptional, [&](auto& value) { spec.min_score = value.read_number(-1, 1); }},
      {"merchant_ids", kOptional,
       [&](auto& value) {
         read_id_set(value, *search.mutable_merchant_ids());
         spec.matches_nothing |= search.merchant_ids().empty();
       }},
      {"category_ids", kOptional,
       [&](auto& value) {
         read_categories(value, search);
         spec.matches_nothing |= search.category_ids().empty();
       }},
      {"filter", kOptional, [&](auto& value) { read_filter(value, attributes, request); }},
      {"exclude_merchant_ids", kOptional,
       [&](auto& value) { read_id_set(value, *search.mutable_excluded_merchant_ids()); }},
      {"max_per_merchant", kOptional,
       [&](auto& value) { search.set_max_per_merchant(value.read_integer(1, kMaxLimit)); }},
      {"exclude_product_ids", kOptional,
       [&](auto& value) { read_id_set(value, *search.mutable_excluded_product_ids()); }},
      {"exclude_source_product", kOptional,
       [&](auto& value) { request.excludes_source_product = value.read_bool(); }},
      {"uploaded_after", kOptional,
       [&](auto& value) { search.set_min_uploaded_at_ms(read_first_time_after(value)); }},
      {"uploaded_before", kOptional,
       [&](auto& value) { search.set_max_uploaded_at_ms(read_last_time_before(value)); }},
      {"min_log_position", kOptional,
       [&](auto& value) { spec.min_position = value.read_uint64(); }},
      {"model", kOptional, check_model_name},
      {"profile", kOptional, [&](auto& value) { request.has_profile = value.read_bool(); }},
      {"timeout_ms", kOptional, [&](auto& value) { spec.timeout = read_timeout(value); }},
      {"allow_partial", kOptional,
       [&](auto& value) { request.allows_partial = value.read_bool(); }},
  });
  if (request.image_id.has_value() != search.vector().empty()) {
    body.report_error("expected exactly one of vector and image_id");
  } else if (request.excludes_source_product && !request.image_id) {
    body.report_error("exclude_source_product requires image_id");
  }
  remove_excluded_merchants(spec);
  plan_limits(request);
  if (match_score) {
    spec.match_score = *match_score;
  } else if (spec.tiers == query::TierSelection::kAuto) {
    body.report_error(
        "tiers=auto requires match_score, because the score of a match depends on the encoder");
  }
}

std::string write_search_response(const query::ReadResult& result, const attributes::Schema& schema,
                                  Clock::duration elapsed, bool with_work_counts,
                                  bool with_profile) {
  http::JsonWriter writer(1024 + 220 * result.images.size());
  writer.begin_object().add_key("hits").begin_array();
  for (const query::Image& hit : result.images) {
    write_image_fields(hit, writer.begin_object());
    write_image_attributes(schema, hit.attributes.get(), writer);
    writer.add_key("score").add_number(std::clamp(hit.score, -1.0F, 1.0F)).end_object();
  }
  write_coverage_fields(result.coverage, writer.end_array());
  const auto statistics = with_work_counts ? result.statistics : query::ReadStatistics();
  writer.add_key("stats").begin_object();
  writer.add_key("partitions_searched").add_number(statistics.partition_count);
  writer.add_key("nodes_queried").add_number(statistics.node_count);
  writer.add_key("attempts").add_number(statistics.attempt_count);
  writer.add_key("extra_attempts").add_number(statistics.extra_attempt_count);
  writer.add_key("page_reads").add_number(statistics.page_read_count);
  writer.add_key("distances").add_number(statistics.distance_count);
  writer.add_key("is_first_hit_exact").add_bool(statistics.is_first_hit_exact);
  write_duration_field(elapsed, writer);
  writer.end_object();
  if (with_profile) write_profile_field(result.profile, writer);
  return writer.end_object().take_text();
}

void write_duration_field(Clock::duration duration, http::JsonWriter& writer) {
  const auto duration_us = std::chrono::duration_cast<std::chrono::microseconds>(duration).count();
  writer.add_key("took_ms").add_number(duration_us / 1000.0);
}

void write_profile_field(std::span<const query::AttemptProfile> profile, http::JsonWriter& writer) {
  writer.add_key("profile").begin_array();
  for (const query::AttemptProfile& attempt : profile) {
    writer.begin_object().add_key("node").add_string(attempt.node_name);
    writer.add_key("tier").add_string(get_tier_name(attempt.tier));
    writer.add_key("partitions").add_number(attempt.partition_count);
    write_duration_field(attempt.duration, writer);
    std::string_view outcome = "cancelled";
    if (attempt.failure)
      outcome =
          attempt.failure == query::Failure::kNone ? "ok" : get_failure_name(*attempt.failure);
    writer.add_key("outcome").add_string(outcome).end_object();
  }
  writer.end_array();
}

}  // namespace kestrel::gateway
