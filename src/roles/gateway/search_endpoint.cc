#include "cluster/manifest/feature_level.h"
#include "roles/gateway/endpoints.h"
#include "roles/gateway/search_json.h"

namespace kestrel::gateway {
namespace {

// The read position may follow the schema that the filter was encoded with.
bool has_added_tags(const attributes::Schema& schema, const UnknownTags& tags) {
  return std::ranges::any_of(
      tags, [&](const auto& tag) { return schema.find_tag(tag.first, tag.second).has_value(); });
}

void log_if_slow(const Call& call, std::span<const query::AttemptProfile> lookup_profile,
                 std::span<const query::AttemptProfile> search_profile = {}) {
  SlowSearchLog& log = call.worker->services.slow_searches;
  const Clock::duration elapsed = Clock::now() - call.get_request().received_at;
  if (!log.is_slow(elapsed)) return;
  std::vector profile(lookup_profile.begin(), lookup_profile.end());
  profile.insert(profile.end(), search_profile.begin(), search_profile.end());
  log.add_search(call.get_request().request_id, elapsed, profile);
}

void search_by_vector(const Call& call, SearchRequest& request) {
  call.worker->services.recent_queries.offer_search(request.spec);
  call.start_read(
      std::move(request.spec),
      [call, allows_partial = request.allows_partial, max_hit_count = request.max_hit_count,
       unknown_tags = std::move(request.unknown_tags), has_profile = request.has_profile,
       lookup_profile = std::move(request.lookup_profile)](query::ReadResult result) {
        const attributes::Schema& schema = *call.get_schema();
        if (has_added_tags(schema, unknown_tags)) return handle_search(call);
        if (result.images.size() > max_hit_count) result.images.resize(max_hit_count);
        const Clock::duration elapsed = Clock::now() - call.get_request().received_at;
        call.worker->metrics.record_search(result, elapsed);
        log_if_slow(call, lookup_profile, result.profile);
        if (result.coverage.is_partial() && !allows_partial)
          return call.send_coverage_error(result.coverage);
        call.send_response({.body = write_search_response(result, schema, elapsed,
                                                          call.has_read_scope, has_profile)});
      });
}

// A hidden image gets the same response as an unknown one.
void search_by_found_image(const Call& call, SearchRequest& request,
                           const query::ReadResult& lookup) {
  if (!lookup.vector) log_if_slow(call, lookup.profile);
  request.lookup_profile = lookup.profile;
  if (lookup.images.empty() && lookup.coverage.is_partial()) {
    // Which ranges are not covered depends on where a hidden image is stored.
    return call.send_error(503, "incomplete_coverage",
                           "image_id: the image was not found, and a partition did not answer");
  }
  pb::SearchOperation& search = *request.spec.request.mutable_search();
  Result<bool> is_visible = false;
  if (lookup.vector && !lookup.images[0].is_delisted) {
    is_visible = call.worker->services.cluster.check_visibility(
        lookup.coverage.read_position, lookup.images[0].merchant_id, search.buyer_id(),
        search.buyer_region());
  }
  if (!is_visible.ok()) return call.send_read_error(is_visible.status());
  if (!lookup.vector || !*is_visible) {
    return call.send_error(404, "not_found", "image_id: no such image is visible to this buyer");
  }
  const Vector stored = decode_half_vector(*lookup.vector);
  const Vector vector =
      normalize_vector(std::vector<double>(stored.begin(), stored.end())).value_or(stored);
  search.set_vector(vector.data(), sizeof(vector));
  auto& excluded_ids = *search.mutable_excluded_product_ids();
  const ProductId product_id = lookup.images[0].product_id;
  if (request.excludes_source_product && !std::ranges::binary_search(excluded_ids, product_id)) {
    excluded_ids.Add(product_id);
    std::ranges::sort(excluded_ids);
  }
  search_by_vector(call, request);
}

void search_by_image(const Call& call, ImageId image_id, SearchRequest request) {
  query::ReadSpec lookup{.min_position = request.spec.min_position,
                         .received_at = request.spec.received_at,
                         .timeout = request.spec.timeout};
  const pb::SearchOperation& search = request.spec.request.search();
  lookup.is_hidden = [&cluster = call.worker->services.cluster, buyer_id = search.buyer_id(),
                      region = search.buyer_region()](const query::Image& image,
                                                      LogPosition position) {
    return image.is_delisted ||
           !cluster.check_visibility(position, image.merchant_id, buyer_id, region).value_or(true);
  };
  lookup.request.mutable_lookup()->set_image_id(image_id);
  call.start_read(std::move(lookup),
                  [call, request = std::move(request)](const query::ReadResult& result) mutable {
                    search_by_found_image(call, request, result);
                  });
}

}  // namespace

void handle_search(const Call& call) {
  SearchRequest request;
  AttributeReader attributes(call.get_schema());
  const auto read_request = [&](const auto& body) {
    read_search_request(body, attributes, request);
  };
  if (!call.read_body(read_request, &attributes)) return;
  // Which nodes a search asks, and for how long, depends on hidden images.
  if (request.has_profile && !call.has_read_scope)
    return call.send_error(403, "permission_denied", "profile: the key lacks the read scope");
  if (!request.spec.request.search().excluded_merchant_ids().empty() &&
      !call.check_feature("exclude_merchant_ids", manifest::kAttributeLevel)) {
    return;
  }
  if (request.spec.accuracy != query::Accuracy::kCalibrated &&
      !call.check_feature("an exact accuracy", manifest::kProofLevel)) {
    return;
  }
  request.spec.received_at = http::get_timeout_start(call.get_request(), request.spec.timeout);
  const config::Settings& settings = call.worker->services.context.node.settings;
  request.spec.request.mutable_search()->set_effort(settings.search_effort);
  request.spec.has_parallel_partitions = settings.search_parallel_partitions;
  if (const std::optional<ImageId> image_id = request.image_id) {
    return search_by_image(call, *image_id, std::move(request));
  }
  search_by_vector(call, request);
}

}  // namespace kestrel::gateway
