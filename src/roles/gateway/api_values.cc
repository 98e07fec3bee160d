#include "roles/gateway/api_values.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <limits>

#include "cluster/visibility/region.h"

namespace kestrel::gateway {
namespace {

constexpr std::size_t kMaxRegionLength = visibility::Region::kMaxLength;
constexpr std::uint32_t kMaxTimeoutMs = 60'000;

}  // namespace

void read_ids(const http::JsonValue& value, std::size_t min_count, std::size_t max_count,
              IdField& ids) {
  value.read_array(min_count, max_count, [&](const auto& item) { ids.Add(item.read_id()); });
}

CategoryId read_category_id(const http::JsonValue& value) {
  return value.read_integer(0, std::numeric_limits<CategoryId>::max());
}

Vector read_vector(const http::JsonValue& value) {
  std::array<double, kDimension> components;
  value.read_numbers(components);
  if (value.has_error()) return {};
  const Result<Vector> vector = normalize_vector(components);
  if (vector.ok()) return *vector;
  value.report_error(get_message(vector.status()));
  return {};
}

// A region that could differ from an excluded one only by padding or by non-ASCII letter case would
// bypass the exclusion, so both are rejected.
std::string read_region(const http::JsonValue& value) {
  std::string region(value.read_string());
  if (region.empty() || region.size() > kMaxRegionLength || region.front() == ' ' ||
      region.back() == ' ' || !std::ranges::all_of(region, absl::ascii_isprint)) {
    value.report_error(fmt::format(
        "expected 1 to {} printable ASCII characters without leading or trailing spaces",
        kMaxRegionLength));
  }
  absl::AsciiStrToUpper(&region);
  return region;
}

std::optional<Clock::duration> scan_timeout(std::string_view body) {
  constexpr std::string_view kKey = "\"timeout_ms\"";
  constexpr std::size_t kMaxScannedBytes = 128 << 10;  // More than the largest search needs.
  const std::size_t key_index = body.substr(0, kMaxScannedBytes).find(kKey);
  if (key_index == std::string_view::npos) return std::nullopt;
  body.remove_prefix(
      std::min(body.find_first_not_of(": \t\r\n", key_index + kKey.size()), body.size()));
  double timeout_ms = 0;
  std::from_chars(body.data(), body.data() + body.size(), timeout_ms);
  if (!(timeout_ms >= 1 && timeout_ms <= kMaxTimeoutMs)) return std::nullopt;
  return std::chrono::milliseconds(static_cast<int>(timeout_ms));
}

Clock::duration read_timeout(const http::JsonValue& value) {
  return std::chrono::milliseconds(value.read_integer(1, kMaxTimeoutMs));
}

void write_image_fields(const query::Image& image, http::JsonWriter& writer) {
  writer.add_key("image_id").add_id(image.image_id);
  writer.add_key("product_id").add_id(image.product_id);
  writer.add_key("merchant_id").add_id(image.merchant_id);
  writer.add_key("category_id").add_number(image.category_id);
  writer.add_key("tier").add_string(get_tier_name(image.tier));
  writer.add_key("uploaded_at").add_time(image.uploaded_at_ms);
}

void write_mode_field(const visibility::MerchantRule& rule, http::JsonWriter& writer) {
  if (rule.mode != pb::MERCHANT_MODE_UNSPECIFIED)
    writer.add_key("mode").add_string(kModeNames[rule.mode - 1]);
}

void write_rule_lists(const visibility::MerchantRule& rule, http::JsonWriter& writer,
                      std::size_t first_index, std::size_t max_count) {
  const auto write_buyers = [&](std::string_view key, const visibility::BuyerSet& buyers) {
    writer.add_key(key).begin_array();
    for (const BuyerId id : buyers.list_items(first_index, max_count)) writer.add_id(id);
    writer.end_array();
  };
  write_buyers("approved_buyers", rule.approved_buyers);
  write_buyers("blocked_buyers", rule.blocked_buyers);
  writer.add_key("excluded_regions").begin_array();
  for (const auto& region : rule.excluded_regions.list_items(first_index, max_count)) {
    writer.add_string(region.get_name());
  }
  writer.end_array();
}

void write_range_bounds(const query::CoverageRange& range, http::JsonWriter& writer) {
  writer.add_key("from_position").add_id(range.from_position);
  writer.add_key("to_position").add_id(range.to_position);
  writer.add_key("from_time").add_time(range.from_time_ms);
  writer.add_key("to_time").add_time(range.to_time_ms);
}

void write_coverage_fields(const query::Coverage& coverage, http::JsonWriter& writer) {
  writer.add_key("partial").add_bool(coverage.is_partial());
  writer.add_key("coverage").begin_object();
  writer.add_key("full").add_bool(coverage.is_full());
  writer.add_key("watermark").add_id(coverage.watermark);
  writer.add_key("as_of_position").add_id(coverage.read_position);
  writer.add_key("ranges").begin_array();
  for (const query::CoverageRange& range : coverage.ranges) {
    writer.begin_object().add_key("tier").add_string(get_tier_name(range.tier));
    write_range_bounds(range, writer);
    writer.add_key("status").add_string(get_status_name(range.outcome.status));
    if (range.outcome.failure != query::Failure::kNone) {
      writer.add_key("reason").add_string(get_failure_name(range.outcome.failure));
    }
    writer.end_object();
  }
  writer.end_array().end_object();
}

}  // namespace kestrel::gateway
