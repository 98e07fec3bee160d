#include "base/secrets.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/requests.h"
#include "cluster/manifest/scopes.h"
#include "roles/gateway/endpoints.h"

namespace kestrel::gateway {
namespace {

using http::kOptional;
using http::kRequired;
using manifest::kScopes;

constexpr auto kAdminTimeout = std::chrono::seconds(5);
constexpr std::size_t kKeyByteCount = 32;

using ManifestEditor = std::function<Status(pb::Manifest& manifest, LogPosition commit_position)>;

void send_admin_error(const Call& call, const Status& error) {
  if (is_revoked_key_error(error))
    return call.send_response(make_unauthenticated_response(get_message(error)));
  switch (error.code()) {
    case StatusCode::kInvalidArgument:
      return call.send_error(400, "invalid_argument", get_message(error));
    case StatusCode::kNotFound:
      return call.send_error(404, "not_found", get_message(error));
    case StatusCode::kAlreadyExists:
    case StatusCode::kFailedPrecondition:
      return call.send_error(409, "conflict", get_message(error));
    case StatusCode::kResourceExhausted:
      return call.send_error(429, "overloaded", get_message(error));
    default:
      return call.send_error(503, "log_unavailable", get_message(error));
  }
}

// Blocks. Returns a position that includes the change. The log accepts an edit only of its newest
// manifest, so no edit follows the revocation of its key.
Result<LogPosition> commit_edit(log_client::LogClient& log, ClientId client_id,
                                const std::string& api_key, const ManifestEditor& edit,
                                Deadline deadline) {
  if (Clock::now() >= deadline)
    return absl::UnavailableError("the change timed out behind earlier ones, and was not saved");
  ASSIGN_OR_RETURN(const pb::CommitConfirmation before, log.confirm_commit(deadline));
  const auto edit_update = [&](pb::ManifestUpdate& update) {
    RETURN_IF_ERROR(check_key_exists(update.manifest(), client_id));
    return edit(*update.mutable_manifest(), before.commit_position());
  };
  RETURN_IF_ERROR(log.update_manifest(edit_update, deadline, api_key).status());
  ASSIGN_OR_RETURN(const pb::CommitConfirmation after, log.confirm_commit(deadline));
  return after.commit_position();
}

// Blocks. Uses the log's clock, which assigns the upload times.
Status check_time_has_passed(log_client::LogClient& log, TimeMs before_time_ms) {
  constexpr TimeMs kMaxClockSkewMs = 5000;
  ASSIGN_OR_RETURN(const auto confirmation, log.confirm_commit(make_deadline(kAdminTimeout)));
  if (before_time_ms <= confirmation.log_time_ms() + kMaxClockSkewMs) return {};
  return make_error(
      StatusCode::kInvalidArgument,
      "before_time: {} is in the future, and would move every image to the cold "
      "tier; the log's time is {}",
      absl::FormatTime(absl::FromUnixMillis(before_time_ms), absl::UTCTimeZone()),
      absl::FormatTime(absl::FromUnixMillis(confirmation.log_time_ms()), absl::UTCTimeZone()));
}

// Responds once this gateway has applied the change, so the client's next request observes it.
void edit_manifest(const Call& call, ManifestEditor edit, http::Response response,
                   bool is_urgent = false) {
  const std::optional<Deadline> change_deadline = call.begin_change(kAdminTimeout);
  if (!change_deadline) return;
  const Deadline deadline = *change_deadline;
  const auto finish = call.bind_to_loop(
      [call, deadline, response = std::move(response)](const Result<LogPosition>& position) {
        if (!position.ok()) return send_admin_error(call, position.status());
        call.wait_for_position(*position, deadline,
                               [call, response](bool) { call.send_response(response); });
      });
  const Services& services = call.worker->services;
  services.admin_queue.add_task(
      call.client_id, is_urgent,
      [&log = services.log, client_id = call.client_id,
       api_key = get_bearer_token(call.get_request().authorization), edit = std::move(edit),
       deadline, finish] { finish(commit_edit(log, client_id, api_key, edit, deadline)); });
}

// Returns false, after sending a 400, unless the body is an object without fields.
bool read_empty_body(const Call& call) {
  return call.read_body([](const http::JsonValue& body) { body.read_object({}); });
}

http::Response make_secret_response(http::JsonWriter& writer) {
  return {.status = 201, .body = writer.take_text(), .headers = "Cache-Control: no-store\r\n"};
}

void write_key_fields(const pb::ApiKey& key, http::JsonWriter& writer) {
  writer.add_key("name").add_string(key.name());
  writer.add_key("scopes").begin_array();
  for (const std::string& scope : key.scopes()) writer.add_string(scope);
  writer.end_array().add_key("created_at").add_time(key.created_at_ms());
}

void read_key_request(const http::JsonValue& body, pb::ApiKey& key) {
  const auto read_scope = [&](const http::JsonValue& item) {
    const std::string scope(kScopes[item.read_choice(kScopes)]);
    if (!manifest::contains_name(key.scopes(), scope)) key.add_scopes(scope);
  };
  body.read_object({
      {"name", kRequired, [&](auto& value) { key.set_name(std::string(value.read_string())); }},
      {"scopes", kRequired,
       [&](auto& value) { value.read_array(1, std::size(kScopes), read_scope); }},
  });
}

}  // namespace

void handle_request_handoff(const Call& call) {
  std::optional<LogPosition> position;
  std::optional<absl::Time> time;
  const auto read_request = [&](const http::JsonValue& body) {
    body.read_object({
        {"up_to_position", kOptional, [&](auto& value) { position = value.read_uint64(); }},
        {"before_time", kOptional, [&](auto& value) { time = value.read_time(); }},
    });
    if (position.has_value() == time.has_value())
      body.report_error("expected exactly one of up_to_position and before_time");
  };
  if (!call.read_body(read_request)) return;
  http::JsonWriter writer;
  writer.begin_object();
  ManifestEditor edit;
  if (position) {
    writer.add_key("up_to_position").add_id(*position);
    edit = [position = *position](pb::Manifest& manifest, LogPosition commit_position) {
      return manifest::request_handoff_to_position(manifest, position, commit_position);
    };
  } else if (time) {
    const TimeMs time_ms = absl::ToUnixMillis(*time - absl::Nanoseconds(1)) + 1;
    edit = [time_ms, &log = call.worker->services.log](pb::Manifest& manifest,
                                                       LogPosition commit_position) {
      RETURN_IF_ERROR(check_time_has_passed(log, time_ms));
      return manifest::request_handoff_before_time(manifest, time_ms, commit_position);
    };
  }
  edit_manifest(call, std::move(edit), {202, writer.end_object().take_text()});
}

void handle_request_rebuild(const Call& call) {
  if (!read_empty_body(call)) return;
  const auto edit = [](pb::Manifest& manifest, LogPosition) {
    manifest::request_rebuild(manifest);
    return Status();
  };
  edit_manifest(call, edit, {202, "{}"});
}

void handle_list_attributes(const Call& call) {
  call.wait_for_commit(make_deadline(kAdminTimeout), [call] {
    if (!call.check_key()) return;
    http::JsonWriter writer;
    writer.begin_object().add_key("attributes").begin_array();
    for (const pb::Attribute& attribute : call.get_schema()->get_message().attributes()) {
      write_declaration_fields(attribute, writer.begin_object());
      writer.end_object();
    }
    call.send_json(writer.end_array().end_object());
  });
}

void handle_list_keys(const Call& call) { call.worker->reports.keys.add_call(call); }

http::Response render_keys(const Services& services, Deadline deadline) {
  const Result<pb::CommitConfirmation> confirmation = services.log.confirm_commit(deadline);
  if (!confirmation.ok())
    return http::make_error_response(503, "log_unavailable", get_message(confirmation.status()));
  if (!services.cluster.wait_for_position(confirmation->commit_position(), deadline)) {
    return http::make_error_response(503, "log_unavailable",
                                     "the gateway cannot confirm its list of keys with the log");
  }
  const auto topology = services.cluster.get_topology();
  http::JsonWriter writer;
  writer.begin_object().add_key("keys").begin_array();
  for (const auto& [key, secret_ids] : manifest::list_api_keys(topology->manifest)) {
    write_key_fields(*key, writer.begin_object());
    if (key->rotated_at_ms() != 0) writer.add_key("rotated_at").add_time(key->rotated_at_ms());
    if (key->is_disabled()) writer.add_key("disabled").add_bool(true);
    writer.add_key("secret_ids").begin_array();
    for (const std::string& id : secret_ids) writer.add_string(id);
    writer.end_array().end_object();
  }
  return {.body = writer.end_array().end_object().take_text()};
}

void handle_create_key(const Call& call) {
  pb::ApiKey key;
  if (!call.read_body([&](const auto& body) { read_key_request(body, key); })) return;
  const std::string secret = generate_random_token(kKeyByteCount);
  key.set_sha256(compute_sha256(secret));
  key.set_created_at_ms(get_wall_time_ms());
  http::JsonWriter writer;
  write_key_fields(key, writer.begin_object());
  writer.add_key("key").add_string(secret).end_object();
  const auto edit = [key](pb::Manifest& manifest, LogPosition) {
    return manifest::add_api_key(manifest, key);
  };
  edit_manifest(call, edit, make_secret_response(writer));
}

void handle_rotate_key(const Call& call) {
  if (!read_empty_body(call)) return;
  const std::string secret = generate_random_token(kKeyByteCount);
  http::JsonWriter writer;
  writer.begin_object().add_key("name").add_string(call.path_parameter);
  writer.add_key("secret_id").add_string(manifest::get_secret_id(compute_sha256(secret)));
  writer.add_key("key").add_string(secret).end_object();
  const auto edit = [name = std::string(call.path_parameter), sha256 = compute_sha256(secret)](
                        pb::Manifest& manifest, LogPosition) {
    return manifest::rotate_api_key(manifest, name, sha256, get_wall_time_ms());
  };
  edit_manifest(call, edit, make_secret_response(writer));
}

void handle_retire_secrets(const Call& call) {
  std::string kept_secret_id;
  const auto read_request = [&](const http::JsonValue& body) {
    body.read_object(
        {{"keep", kRequired, [&](auto& value) { kept_secret_id = value.read_string(); }}});
  };
  if (!call.read_body(read_request)) return;
  const auto edit = [name = std::string(call.path_parameter), kept_secret_id](
                        pb::Manifest& manifest, LogPosition) {
    return manifest::retire_other_secrets(manifest, name, kept_secret_id);
  };
  edit_manifest(call, edit, {200, "{}"}, /*is_urgent=*/true);
}

void handle_delete_key(const Call& call) {
  const auto edit = [name = std::string(call.path_parameter)](pb::Manifest& manifest, LogPosition) {
    return manifest::revoke_api_key(manifest, name);
  };
  edit_manifest(call, edit, {200, "{}"}, /*is_urgent=*/true);
}

}  // namespace kestrel::gateway
