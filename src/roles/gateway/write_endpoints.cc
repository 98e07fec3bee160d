#include <set>

#include "cluster/manifest/feature_level.h"
#include "cluster/record/kept_images.h"
#include "cluster/record/versions.h"
#include "roles/gateway/endpoints.h"
#include "roles/gateway/erasure_scanner.h"
#include "roles/gateway/image_comparison.h"
#include "roles/gateway/merchant_scanner.h"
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
  bool is_declaration;
  bool is_erasure;
  std::vector<std::uint64_t> versioned_ids;  // Of every item, if any item has a version.
};

WriteSummary summarize_write(const pb::Write& write) {
  WriteSummary summary{record::list_added_images(write.upload_images()).size(),
                       write.upload_images().replaces_product(), write.has_declare_attributes(),
                       write.has_erase(), record::list_versioned_ids(write)};
  const pb::AttributeChanges* list = record::find_attribute_changes(write);
  if (list != nullptr && std::ranges::any_of(list->changes(), &pb::AttributeChange::has_version)) {
    for (const pb::AttributeChange& change : list->changes())
      summary.versioned_ids.push_back(change.id());
  }
  return summary;
}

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
    case pb::APPEND_OUTCOME_SCHEMA_CONFLICT:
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
  if (write.is_erasure) {
    writer.add_key("id").add_id(response->last_position());
    return call.send_json(writer.end_object(), 202);
  }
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
  call.send_json(writer.end_object(), write.is_declaration ? 201 : 200);
}

// The log stores results, so they must not change between releases.
std::uint64_t compute_request_fingerprint(const Call& call, const http::JsonValue& body) {
  return compute_checksum(fmt::format("{} {}", call.route->name, call.parameters.id),
                          body.compute_fingerprint());
}

// One write request, across all of its appends.
struct Submission {
  Call call;
  std::uint64_t request_fingerprint;
  Deadline deadline;
  bool is_erasure;
  bool has_scanned = false;
  std::size_t page_count = 0;  // See ScanResult.
  std::optional<pb::ErasureCheck> erasure_check = std::nullopt;
};

log_client::AppendOptions make_append_options(const Submission& submission) {
  const Call& call = submission.call;
  return {.idempotency_key = call.get_request().idempotency_key.value_or(""),
          .key_owner = call.key_owner,
          .request_fingerprint = submission.request_fingerprint,
          .deadline = submission.deadline,
          .authorize = std::bind_front(&ClusterState::authorize_write,
                                       &call.worker->services.cluster, call.client_id),
          .erasure_check = submission.erasure_check};
}

void submit_write(const Submission& submission, pb::Write write);

void resubmit_with_product_owners(const Submission& submission, const pb::Write& deletion,
                                  LogPosition min_position) {
  auto resubmit = [submission, write = deletion](Result<pb::ProductOwners> owners) mutable {
    const Call& call = submission.call;
    if (absl::IsResourceExhausted(owners.status()))
      return send_version_conflict(call, get_message(owners.status()));
    if (!owners.ok()) {
      return call.send_error(503, "incomplete_coverage",
                             "versions: nothing was deleted, because the products could not be "
                             "read to compare their versions; retry, or omit the versions: " +
                                 get_message(owners.status()));
    }
    *write.mutable_product_owners() = *std::move(owners);
    submit_write(submission, std::move(write));
  };
  // Leaves time for the second append.
  find_product_owners(submission.call, deletion, min_position,
                      submission.deadline - kWriteTimeout / 4, std::move(resubmit));
}

// Only a 503 tells a client that a write may have changed something. `code` applies unless the
// request has advanced the scan.
void send_unfinished_deletion(const Submission& submission, std::string_view code,
                              const Status& error) {
  if (is_revoked_key_error(error))
    return submission.call.send_response(make_unauthenticated_response(get_message(error)));
  submission.call.send_error(
      503, submission.page_count > 0 ? "deletion_in_progress" : code,
      fmt::format("{}; send the request again to continue: {}",
                  submission.is_erasure
                      ? "merchant_ids: not all of their products are erased yet"
                      : "versions: a higher one has saved images of a merchant, and not all of the "
                        "others are deleted yet",
                  get_message(error)));
}

void resubmit_after_scan(Submission submission, const pb::Write& deletion,
                         const pb::AppendResponse& rejection) {
  if (Clock::now() >= submission.deadline) {
    return send_unfinished_deletion(submission, "log_unavailable",
                                    absl::UnavailableError("the request has timed out"));
  }
  submission.has_scanned = true;
  auto resubmit = [submission, deletion](
                      const ScanResult& result,
                      std::optional<pb::ErasureCheck> check = std::nullopt) mutable {
    submission.page_count += result.page_count;
    submission.erasure_check = std::move(check);
    if (!result.append_status.ok())
      return send_unfinished_deletion(submission, "log_unavailable", result.append_status);
    if (!result.read_status.ok())
      return send_unfinished_deletion(submission, "incomplete_coverage", result.read_status);
    submit_write(submission, deletion);
  };
  const log_client::AppendOptions options = make_append_options(submission);
  if (!deletion.has_erase())
    return scan_merchants(submission.call, rejection, options, std::move(resubmit));
  scan_erased_merchants(submission.call, deletion.erase(), rejection.last_position(), options,
                        std::move(resubmit));
}

// Returns false if `response` is the result of the versioned deletion or the erasure.
bool continue_deletion(const Submission& submission, const pb::Write& deletion,
                       const pb::AppendResponse& response) {
  const bool needs_products = response.outcome() == pb::APPEND_OUTCOME_PRODUCTS_UNKNOWN;
  if (response.outcome() == pb::APPEND_OUTCOME_SCAN_REQUIRED ||
      (needs_products && deletion.has_erase())) {
    resubmit_after_scan(submission, deletion, response);
  } else if (needs_products && !deletion.has_product_owners()) {
    resubmit_with_product_owners(submission, deletion, response.last_position());
  } else if (response.outcome() != pb::APPEND_OUTCOME_ACCEPTED && submission.has_scanned) {
    send_unfinished_deletion(submission, "log_unavailable",
                             absl::UnavailableError(response.message()));
  } else {
    return false;
  }
  return true;
}

// Another write has added tags, which happens a bounded number of times.
void encode_request_again(const Submission& submission, LogPosition schema_position) {
  const Call& call = submission.call;
  call.wait_for_position(schema_position, submission.deadline, [call](bool is_applied) {
    if (is_applied) return call.route->handle(call);
    call.send_error(503, "log_unavailable",
                    "the gateway has not received the newest tags; nothing was changed");
  });
}

void submit_with_kept_images(const Submission& submission, pb::Write replacement,
                             LogPosition min_position) {
  const Call& call = submission.call;
  // Leaves time for the append.
  const Deadline read_deadline = submission.deadline - kWriteTimeout / 4;
  if (Clock::now() >= read_deadline) {
    return call.send_error(429, "overloaded",
                           "keep_unchanged: nothing was changed, because the images could not be "
                           "compared between other writes in time");
  }
  auto submit = [submission](Result<pb::Write> write) {
    if (write.ok()) return submit_write(submission, *std::move(write));
    submission.call.send_error(503, "incomplete_coverage",
                               "keep_unchanged: nothing was changed, because the stored images "
                               "could not be read: " +
                                   get_message(write.status()));
  };
  keep_unchanged_images(call, std::move(replacement), min_position, read_deadline,
                        std::move(submit));
}

bool may_need_catalog_read(const pb::Write& write) {
  return write.has_erase() ||
         (!write.versions().empty() && (write.has_delete_images() || write.has_delete_merchants()));
}

void add_checked_products(const pb::ErasureCheck& check, pb::Erasure& erasure) {
  const std::set<ProductId> named_ids(erasure.product_ids().begin(), erasure.product_ids().end());
  for (const ProductId id : check.items().product_ids()) {
    if (!named_ids.contains(id)) erasure.add_product_ids(id);
  }
}

// Returns false if `response` is the result of `write`.
bool continue_write(const Submission& submission, const pb::Write& write,
                    const pb::AppendResponse& response) {
  if (may_need_catalog_read(write)) return continue_deletion(submission, write, response);
  if (response.outcome() == pb::APPEND_OUTCOME_SCHEMA_OUTDATED) {
    encode_request_again(submission, response.last_position());
  } else if (response.outcome() == pb::APPEND_OUTCOME_IMAGES_CHANGED) {
    submit_with_kept_images(submission, write, response.last_position());
  } else if (response.outcome() == pb::APPEND_OUTCOME_STALE_TAGS) {
    pb::Write next = write;
    record::remove_stale_values(response.stale_indexes(), next);
    submit_write(submission, std::move(next));
  } else {
    return false;
  }
  return true;
}

void submit_write(const Submission& submission, pb::Write write) {
  WriteSummary summary = summarize_write(write);
  std::optional<pb::Write> copy;  // Of a write that may need another append.
  if (may_need_catalog_read(write) || write.upload_images().has_kept_images() ||
      !write.new_tags().empty()) {
    copy = write;
  }
  if (submission.erasure_check)
    add_checked_products(*submission.erasure_check, *write.mutable_erase());
  submission.call.worker->appends.append(
      std::move(write), make_append_options(submission),
      [submission, summary = std::move(summary),
       copy = std::move(copy)](const Result<pb::AppendResponse>& response) {
        if (copy && response.ok() && continue_write(submission, *copy, *response)) return;
        send_append_result(submission.call, summary, response);
      });
}

void append_write(const Call& call,
                  absl::FunctionRef<void(const http::JsonValue&, pb::Write&)> read_write,
                  const AttributeReader* attributes = nullptr) {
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
  if (!call.read_body(read_request, attributes)) return;
  if (attributes != nullptr) *write.mutable_new_tags() = attributes->get_new_tags();
  const std::optional<Deadline> deadline = call.begin_change(kWriteTimeout);
  if (!deadline) return;
  const Submission submission{call, request_fingerprint, *deadline, write.has_erase()};
  if (!write.upload_images().has_kept_images()) return submit_write(submission, std::move(write));
  if (call.check_feature("keep_unchanged", manifest::kAttributeLevel))
    submit_with_kept_images(submission, std::move(write), /*min_position=*/0);
}

void append_id_list(const Call& call, std::string_view field_name,
                    pb::IdList* (pb::Write::*get_list)()) {
  append_write(
      call, [&](auto& body, pb::Write& write) { read_id_list(body, field_name, get_list, write); });
}

void append_attribute_changes(const Call& call, pb::AttributeTarget target,
                              pb::AttributeChanges* (pb::Write::*get_changes)()) {
  AttributeReader attributes(call.get_schema());
  const auto read_write = [&](const http::JsonValue& body, pb::Write& write) {
    read_attribute_changes(body, target, attributes, *(write.*get_changes)());
  };
  append_write(call, read_write, &attributes);
}

}  // namespace

void handle_upload_images(const Call& call) {
  AttributeReader attributes(call.get_schema());
  const auto read_write = [&](const http::JsonValue& body, pb::Write& write) {
    read_image_upload(body, attributes, *write.mutable_upload_images());
  };
  append_write(call, read_write, &attributes);
}

void handle_replace_product_images(const Call& call) {
  AttributeReader attributes(call.get_schema());
  const auto read_write = [&](const http::JsonValue& body, pb::Write& write) {
    read_product_replacement(body, call.parameters.id, attributes, write);
  };
  append_write(call, read_write, &attributes);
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

void handle_declare_attribute(const Call& call) {
  append_write(call, [](const http::JsonValue& body, pb::Write& write) {
    read_declaration(body, *write.mutable_declare_attributes()->add_attributes());
  });
}

void handle_change_product_attributes(const Call& call) {
  append_attribute_changes(call, pb::ATTRIBUTE_TARGET_PRODUCT,
                           &pb::Write::mutable_change_product_attributes);
}

void handle_change_merchant_attributes(const Call& call) {
  append_attribute_changes(call, pb::ATTRIBUTE_TARGET_MERCHANT,
                           &pb::Write::mutable_change_merchant_attributes);
}

void handle_request_erasure(const Call& call) { append_write(call, read_erasure); }

}  // namespace kestrel::gateway
