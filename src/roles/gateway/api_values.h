// The JSON form of values that several endpoints share.
#pragma once

#include "cluster/visibility/rule_set.h"
#include "io/http/json_reader.h"
#include "io/http/json_writer.h"
#include "roles/gateway/query/read.h"

namespace kestrel::gateway {

using IdField = google::protobuf::RepeatedField<std::uint64_t>;

// The most items in a write, and the most IDs in a search filter.
inline constexpr std::size_t kMaxItemCount = 1000;
// Element i is the name of pb::MerchantMode i + 1.
inline constexpr std::string_view kModeNames[] = {"public", "approved_only", "suspended"};

void read_ids(const http::JsonValue& value, std::size_t min_count, std::size_t max_count,
              IdField& ids);
CategoryId read_category_id(const http::JsonValue& value);
// Returns a unit vector.
Vector read_vector(const http::JsonValue& value);
// Returns the region in upper case.
std::string read_region(const http::JsonValue& value);
// Call::read_body compares the name with the setting.
inline void check_model_name(const http::JsonValue& value) { value.read_string(); }
Clock::duration read_timeout(const http::JsonValue& value);
// Finds timeout_ms without parsing `body`, which may be invalid.
std::optional<Clock::duration> scan_timeout(std::string_view body);

// Each writes fields into an open object.
void write_image_fields(const query::Image& image, http::JsonWriter& writer);
// Writes nothing for a rule without a mode.
void write_mode_field(const visibility::MerchantRule& rule, http::JsonWriter& writer);
// Writes up to `max_count` items of each list, from `first_index` on.
void write_rule_lists(const visibility::MerchantRule& rule, http::JsonWriter& writer,
                      std::size_t first_index, std::size_t max_count);
void write_range_bounds(const query::CoverageRange& range, http::JsonWriter& writer);
void write_coverage_fields(const query::Coverage& coverage, http::JsonWriter& writer);

}  // namespace kestrel::gateway
