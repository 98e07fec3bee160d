#include "cluster/record/versions.h"
#include "roles/gateway/endpoints.h"
#include "roles/gateway/product_lookup.h"
#include "roles/gateway/write_json.h"

namespace kestrel::gateway {
namespace {

constexpr auto kWriteTimeout = std::chrono::seconds(4);
constexpr std::size_t kMaxIdempotencyKeyBytes = 255;

// What the reply needs from a write.
struct WriteSummary {
  std::size_t image_count;
  bool is_replacement;
  std::vector<std::uint64_t> versioned_ids;
};

void send_version_conflict(const Call& call, std::string_view reason) {
  call.send_error(409, "conflict",
                  fmt::format("versions: {}; delete the products with this version instead, or "
                              "send a higher version or none to delete newer images too",
                              reason));
}

void send_rejection(const Call& call, bool is_replacement, const pb::AppendResponse& response) {
  switch (response.outcome()) {
    case pb::APPEND_OUTCOME_MERCHANT_WITHOUT_MODE: {
      const std::string item_path =
          is_replacement ? "" : fmt::format("images[{}].", response.item_index());
      return call.send_error(
          409, "conflict",
          fmt::format("{}merchant_id: {}; set one with POST /v1/merchants/visibility", item_path,
                      response.message()));
    }
    case pb::APPEND_OUTCOME_KEY_CONFLICT:
    case pb::APPEND_OUTCOME_UPGRADE_PENDING:
    case pb::APPEND_OUTCOME_IMPORT_PENDING:
      return call.send_error(409, "conflict", response.message());
    case pb::APPEND_OUTCOME_VERSION_CONFLICT:
      return send_version_conflict(call, response.message());
    case pb::APPEND_OUTCOME_UPLOAD_LIMIT:
      return call.send_error(429, "overloaded", response.message());
    case pb::APPEND_OUTCOME_NO_SPACE:
      return call.send_error(507, "insufficient_storage", response.message());
    case pb::APPEND_OUTCOME_INVALID:
      return call.send_error(400, "invalid_argument", response.message());
    default:
      return call.send_error(503, "log_unavailable", response.message());
  }
}

void send_append_result(const Call& call, const WriteSummary& write,
                        const Result<pb::AppendResponse>& response) {
  if (is_revoked_key_error(response.status()))
    return call.send_response(make_unauthenticated_response(get_message(response.status())));
  if (!response.ok()) {
    return call.send_error(
        503, "log_unavailable",
        "the write may or may not be saved; retry it with the same Idempotency-Key: " +
            get_message(response.status()));
  }
  if (response->outcome() != pb::APPEND_OUTCOME_ACCEPTED)
    return send_rejection(call, write.is_replacement, *response);
  call.worker->services.cluster.acknowledged_writes.observe_position(response->last_position());
  if (!response->are_all_items_stale()) call.worker->metrics.record_upload(write.image_count);
  http::JsonWriter writer;
  writer.begin_object().add_key("log_position").add_id(response->last_position());
  if (!write.versioned_ids.empty()) {
    writer.add_key("stale_ids").begin_array();
    for (std::uint32_t index = 0; index < write.versioned_ids.size(); ++index) {
      if (response->are_all_items_stale() ||
          std::ranges::binary_search(response->stale_indexes(), index)) {
        writer.add_id(write.versioned_ids[index]);
      }
    }
    writer.end_array();
  }
  call.send_json(writer.end_object());
}

// The log stores results, so they must not change between releases.
std::uint64_t compute_request_fingerprint(const Call& call, const http::JsonValue& body) {
  return compute_checksum(fmt::format("{} {}", call.route->name, call.parameters.id),
                          body.compute_fingerprint());
}

void submit_write(const Call& call, pb::Write write, std::uint64_t request_fingerprint,
                  Deadline deadline);

void resubmit_with_product_owners(const Call& call, const pb::Write& deletion,
                                  LogPosition min_position, std::uint64_t request_fingerprint,
                                  Deadline deadline) {
  auto resubmit = [=, write = deletion](Result<pb::ProductOwners> owners) mutable {
    if (absl::IsResourceExhausted(owners.status()))
      return send_version_conflict(call, get_message(owners.status()));
    if (!owners.ok()) {
      return call.send_error(503, "incomplete_coverage",
                             "versions: nothing was deleted, because the products could not be "
                             "read to compare their versions; retry, or omit the versions: " +
                                 get_message(owners.status()));
    }
    *write.mutable_product_owners() = *std::move(owners);
    submit_write(call, std::move(write), request_fingerprint, deadline);
  };
  // Leaves time for the second append.
  find_product_owners(call, deletion, min_position, deadline - kWriteTimeout / 4,
                      std::move(resubmit));
}

void submit_write(const Call& call, pb::Write write, std::uint64_t request_fingerprint,
                  Deadline deadline) {
  WriteSummary summary{static_cast<std::size_t>(write.upload_images().image_ids_size()),
                       write.upload_images().replaces_product(), record::list_versioned_ids(write)};
  std::optional<pb::Write> deletion;
  if (!write.versions().empty() && !write.has_product_owners() &&
      (write.has_delete_images() || write.has_delete_merchants())) {
    deletion = write;
  }
  call.worker->appends.append(
      std::move(write),
      {.idempotency_key = call.get_request().idempotency_key.value_or(""),
       .key_owner = call.client_id,
       .request_fingerprint = request_fingerprint,
       .deadline = deadline,
       .authorize = std::bind_front(&ClusterState::authorize_write, &call.worker->services.cluster,
                                    call.client_id)},
      [=, summary = std::move(summary),
       deletion = std::move(deletion)](const Result<pb::AppendResponse>& response) {
        if (deletion && response.ok() &&
            response->outcome() == pb::APPEND_OUTCOME_PRODUCTS_UNKNOWN) {
          return resubmit_with_product_owners(call, *deletion, response->last_position(),
                                              request_fingerprint, deadline);
        }
        send_append_result(call, summary, response);
      });
}

void append_write(const Call& call,
                  absl::FunctionRef<void(const http::JsonValue&, pb::Write&)> read_write) {
  const std::optional<std::string>& key = call.get_request().idempotency_key;
  if (key && (key->empty() || key->size() > kMaxIdempotencyKeyBytes)) {
    return call.send_error(400, "invalid_argument",
                           fmt::format("Idempotency-Key: expected 1 to {} bytes, got {}",
                                       kMaxIdempotencyKeyBytes, key->size()));
  }
  pb::Write write;
  std::uint64_t request_fingerprint = 0;
  const auto read_request = [&](const http::JsonValue& body) {
    read_write(body, write);
    if (key && !body.has_error()) request_fingerprint = compute_request_fingerprint(call, body);
  };
  if (!call.read_body(read_request)) return;
  const std::optional<Deadline> deadline = call.begin_change(kWriteTimeout);
  if (!deadline) return;
  submit_write(call, std::move(write), request_fingerprint, *deadline);
}

void append_id_list(const Call& call, std::string_view field_name,
                    pb::IdList* (pb::Write::*get_list)()) {
  append_write(
      call, [&](auto& body, pb::Write& write) { read_id_list(body, field_name, get_list, write); });
}

}  // namespace

void handle_upload_images(const Call& call) {
  append_write(call, [](auto& body, pb::Write& write) {
    read_image_upload(body, *write.mutable_upload_images());
  });
}

void handle_replace_product_images(const Call& call) {
  append_write(call, [&](auto& body, pb::Write& write) {
    read_product_replacement(body, call.parameters.id, write);
  });
}

void handle_delete_images(const Call& call) {
  append_id_list(call, "image_ids", &pb::Write::mutable_delete_images);
}

void handle_delete_products(const Call& call) {
  append_id_list(call, "product_ids", &pb::Write::mutable_delete_products);
}

void handle_delete_merchants(const Call& call) {
  append_id_list(call, "merchant_ids", &pb::Write::mutable_delete_merchants);
}

void handle_delist_products(const Call& call) {
  append_id_list(call, "product_ids", &pb::Write::mutable_delist_products);
}

void handle_relist_products(const Call& call) {
  append_id_list(call, "product_ids", &pb::Write::mutable_relist_products);
}

void handle_change_visibility(const Call& call) {
  append_write(call, [](auto& body, pb::Write& write) { read_visibility_changes(body, write); });
}

void handle_replace_visibility(const Call& call) {
  append_write(call, [&](auto& body, pb::Write& write) {
    read_visibility_replacement(body, call.parameters.id, write);
  });
}

}  // namespace kestrel::gateway
