#include "roles/gateway/api_values.h"
#include "roles/gateway/endpoints.h"
#include "roles/gateway/rule_body.h"

namespace kestrel::gateway {
namespace {

constexpr auto kCatalogReadTimeout = std::chrono::seconds(2);
// An image of a list, while the replies of nodes are merged and then as JSON.
constexpr std::size_t kListedImageBytes = 384;

query::ReadSpec make_catalog_spec(const Call& call) {
  return {.min_position = call.parameters.min_log_position,
          .received_at = call.get_request().received_at,
          .timeout = kCatalogReadTimeout};
}

// The read includes every write that this gateway has acknowledged.
void start_catalog_read(const Call& call, query::ReadSpec spec,
                        void (*send_result)(const Call&, const query::ReadResult&)) {
  ClusterState& cluster = call.worker->services.cluster;
  spec.min_position = std::max(spec.min_position, cluster.acknowledged_writes.get_position());
  call.start_read(std::move(spec), std::bind_front(send_result, call));
}

void write_record_fields(const query::Image& image, http::JsonWriter& writer) {
  write_image_fields(image, writer);
  writer.add_key("listed").add_bool(!image.is_delisted);
  writer.add_key("log_position").add_id(image.position);
}

void send_image(const Call& call, const query::ReadResult& result) {
  if (!result.vector) {
    if (result.coverage.is_partial()) return call.send_coverage_error(result.coverage);
    return call.send_error(404, "not_found",
                           fmt::format("image {} does not exist", call.parameters.id));
  }
  http::JsonWriter writer;
  write_record_fields(result.images[0], writer.begin_object());
  write_image_attributes(*call.get_schema(), result.images[0].attributes.get(), writer);
  writer.add_key("vector").begin_array();
  for (const float component : decode_half_vector(*result.vector)) writer.add_number(component);
  call.send_json(writer.end_array().end_object());
}

// The read asks for one more image than the page holds. Its ID is the next cursor.
void send_image_page(const Call& call, const query::ReadResult& result) {
  if (result.coverage.is_partial()) return call.send_coverage_error(result.coverage);
  const std::size_t page_size = std::min(result.images.size(), call.parameters.limit);
  http::JsonWriter writer;
  writer.begin_object().add_key("images").begin_array();
  for (const query::Image& image : std::span(result.images).first(page_size)) {
    write_record_fields(image, writer.begin_object());
    writer.end_object();
  }
  writer.end_array();
  if (result.images.size() > page_size)
    writer.add_key("next_cursor").add_id(result.images[page_size].image_id);
  call.send_json(writer.end_object());
}

void start_list(const Call& call, pb::ListOperation list) {
  if (call.parameters.limit < 1 || call.parameters.limit > kMaxItemCount) {
    return call.send_error(400, "invalid_argument",
                           fmt::format("limit: expected an integer from 1 to {}", kMaxItemCount));
  }
  const std::size_t page_bytes = call.parameters.limit * kListedImageBytes;
  if (page_bytes > http::kSmallResponseBytes && !call.reserve_memory(page_bytes)) return;
  query::ReadSpec spec = make_catalog_spec(call);
  list.set_min_image_id(call.parameters.cursor);
  list.set_limit(call.parameters.limit + 1);
  *spec.request.mutable_list() = std::move(list);
  start_catalog_read(call, std::move(spec), send_image_page);
}

// The read only waits for fresh rules. The newest ones are at least as recent.
void send_visibility(const Call& call, const query::ReadResult& /*result*/) {
  const auto rules = call.worker->services.cluster.get_newest_rules();
  const auto entry = rules->get_entries().find_item({call.parameters.id});
  if (!entry) {
    return call.send_error(404, "not_found",
                           fmt::format("merchant {} has no visibility rules", call.parameters.id));
  }
  http::Response response;
  if (make_rule_body(call.parameters.id, entry->rule).append_part(response.body)) {
    if (!call.reserve_memory(estimate_rule_bytes(*entry->rule), entry->rule)) return;
    response = {.source = make_rule_body(call.parameters.id, entry->rule)};
  }
  call.send_response(response);
}

void send_merchant_attributes(const Call& call, const query::ReadResult& /*result*/) {
  const auto values = call.worker->services.cluster.get_newest_merchant_values();
  const pb::AttributeChange* stored = values->find_merchant(call.parameters.id);
  if (stored == nullptr) stored = &pb::AttributeChange::default_instance();
  http::JsonWriter writer;
  writer.begin_object().add_key("merchant_id").add_id(call.parameters.id).add_key("attributes");
  write_attribute_values(*call.get_schema(), stored->values(), writer);
  call.send_json(writer.end_object());
}

void send_counts(const Call& call, const query::ReadResult& result) {
  http::JsonWriter writer;
  writer.begin_object();
  for (const Tier tier : kTiers)
    writer.add_key(get_tier_name(tier)).add_number(result.image_counts[tier]);
  write_coverage_fields(result.coverage, writer);
  call.send_json(writer.end_object());
}

}  // namespace

void handle_get_image(const Call& call) {
  query::ReadSpec spec = make_catalog_spec(call);
  spec.request.mutable_lookup()->set_image_id(call.parameters.id);
  start_catalog_read(call, std::move(spec), send_image);
}

void handle_list_images(const Call& call) {
  pb::ListOperation list;
  list.set_merchant_id(call.parameters.id);
  start_list(call, std::move(list));
}

void handle_list_product_images(const Call& call) {
  pb::ListOperation list;
  list.set_product_id(call.parameters.id);
  start_list(call, std::move(list));
}

// The gateway holds the rules, so the read only establishes a fresh position.
void handle_get_visibility(const Call& call) {
  query::ReadSpec spec = make_catalog_spec(call);
  spec.matches_nothing = true;
  start_catalog_read(call, std::move(spec), send_visibility);
}

void handle_get_merchant_attributes(const Call& call) {
  query::ReadSpec spec = make_catalog_spec(call);
  spec.matches_nothing = true;
  start_catalog_read(call, std::move(spec), send_merchant_attributes);
}

void handle_count_images(const Call& call) {
  query::ReadSpec spec = make_catalog_spec(call);
  spec.request.mutable_count();
  const auto read_request = [&](const http::JsonValue& body) {
    body.read_object({
        {"min_log_position", http::kOptional,
         [&](auto& value) { spec.min_position = value.read_uint64(); }},
        {"timeout_ms", http::kOptional, [&](auto& value) { spec.timeout = read_timeout(value); }},
    });
  };
  if (!call.read_body(read_request)) return;
  spec.received_at = http::get_timeout_start(call.get_request(), spec.timeout);
  start_catalog_read(call, std::move(spec), send_counts);
}

}  // namespace kestrel::gateway
