#include "roles/gateway/call.h"

#include "cluster/manifest/feature_level.h"
#include "roles/gateway/api_values.h"
#include "roles/gateway/preconditions.h"

namespace kestrel::gateway {
namespace {

constexpr auto kSchemaTimeout = std::chrono::seconds(4);

}  // namespace

http::Response make_unauthenticated_response(std::string_view message) {
  http::Response response = http::make_error_response(401, "unauthenticated", message);
  response.headers = "WWW-Authenticate: Bearer\r\n";
  return response;
}

bool Call::read_body(http::JsonVisitor visit, const AttributeReader* attributes) const {
  const bool is_large = get_request().body.size() > http::JsonReader::kMaxReusedDocumentBytes;
  if (is_large && !worker->services.parse_permits.try_acquire()) {
    send_error(429, "overloaded", "too many large requests are in progress");
    return false;
  }
  const std::string& model = worker->services.context.node.settings.embedding_model;
  std::optional<std::string> other_model;
  const Status status = worker->json.read_document(get_request().body, [&](const auto& body) {
    visit(body);
    if (const auto name = model.empty() ? std::nullopt : body.find_string_member("model");
        name && name != model)
      other_model = *name;
  });
  if (is_large) worker->services.parse_permits.release();
  if (status.ok() && other_model) {
    send_error(409, "conflict",
               fmt::format("model: the request has vectors of \"{:.200}\", but the cluster's "
                           "embedding.model is \"{}\"",
                           *other_model, model));
    return false;
  }
  if (status.ok()) return true;
  if (attributes == nullptr || !attributes->has_undeclared_name() || has_confirmed_schema) {
    send_error(400, "invalid_argument", get_message(status));
    return false;
  }
  const Clock::duration timeout =
      is_read(route->request_class)
          ? scan_timeout(get_request().body).value_or(query::kDefaultReadTimeout)
          : kSchemaTimeout;
  Call retry = *this;
  retry.has_confirmed_schema = true;
  // Leaves time for the reply.
  wait_for_commit(get_request().received_at + timeout * 3 / 4,
                  [retry] { retry.route->handle(retry); });
  return false;
}

const attributes::SharedSchema& Call::get_schema() const {
  worker->services.cluster.synchronize_schema(worker->schema);
  return worker->schema;
}

std::optional<Deadline> Call::begin_change(Clock::duration timeout) const {
  const Clock::time_point now = Clock::now();
  const Clock::duration age = now - get_request().arrived_at;
  if (age < http::kMaxWriteAge && !exchange.is_abandoned())
    return now + std::min(timeout, http::kMaxWriteAge - age);
  send_error(503, "log_unavailable",
             fmt::format("the request waited for {} ms in the gateway, and was not sent to the log",
                         age / std::chrono::milliseconds(1)));
  return std::nullopt;
}

void Call::start_read(query::ReadSpec spec,
                      std::function<void(const query::ReadResult&)> done) const {
  spec.request.set_client_id(client_id);
  ReadDriver& reads = worker->reads;
  const auto read_id = reads.start_read(
      std::move(spec),
      [call = *this, done = std::move(done)](const Result<query::ReadResult>& result) {
        if (!call.check_key()) return;
        // Clients wait for a write with one read, so their next ones should not read behind it.
        if (result.ok() && !result->coverage.is_partial()) {
          call.worker->services.cluster.answered_reads.observe_position(
              result->coverage.read_position);
        }
        result.ok() ? done(*result) : call.send_read_error(result.status());
      });
  if (read_id) exchange.set_cancel_handler([&reads, id = *read_id] { reads.cancel_read(id); });
}

bool Call::check_key() const {
  const pb::Manifest& manifest = worker->reads.get_coordinator().get_topology()->manifest;
  if (manifest.version() == manifest_version) return true;
  const Status status = check_key_exists(manifest, client_id);
  if (!status.ok()) send_response(make_unauthenticated_response(get_message(status)));
  return status.ok();
}

bool Call::check_feature(std::string_view name, std::uint32_t required_level) const {
  const pb::Manifest& manifest = worker->reads.get_coordinator().get_topology()->manifest;
  const Status status = manifest::check_feature(name, required_level, manifest.feature_level());
  if (!status.ok()) send_error(409, "conflict", get_message(status));
  return status.ok();
}

bool Call::reserve_memory(std::size_t byte_count, const http::SharedObject& shared_object) const {
  if (exchange.reserve_response_memory(byte_count, shared_object)) return true;
  send_error(429, "overloaded", "too many large responses are in progress");
  return false;
}

void Call::send_response(const http::Response& response) const {
  if (response.status == 200 && route->method == "GET") {
    if (const auto replacement = check_preconditions(get_request(), /*resource_exists=*/true))
      return send_response(*replacement);
  }
  const bool is_repeatable = is_read(route->request_class) || route->method == "GET";
  const std::size_t body_bytes = response.body.size();
  if (body_bytes > http::kSmallResponseBytes && is_repeatable && !reserve_memory(body_bytes))
    return;
  worker->metrics.record_response(route->name, response.status,
                                  Clock::now() - get_request().received_at);
  exchange.send_response(response);
}

void Call::send_json(http::JsonWriter& writer, int status) const {
  send_response({.status = status, .body = writer.take_text()});
}

void Call::send_error(int status, std::string_view code, std::string_view message) const {
  send_response(http::make_error_response(status, code, message));
}

void Call::send_read_error(const Status& error) const {
  if (absl::IsDeadlineExceeded(error))
    return send_error(503, "position_not_reached", get_message(error));
  worker->metrics.record_refused_read();
  send_error(503, "visibility_unconfirmed", get_message(error));
}

void Call::send_coverage_error(const query::Coverage& coverage) const {
  const query::CoverageRange& range = *coverage.find_incomplete_range();
  send_error(503, "incomplete_coverage",
             fmt::format("positions {} to {} of the {} tier are not covered: {}",
                         range.from_position, range.to_position, get_tier_name(range.tier),
                         get_failure_name(range.outcome.failure)));
}

void Call::wait_for_position(LogPosition position, Deadline deadline,
                             std::function<void(bool)> done) const {
  worker->services.cluster.poll_schedule->request_position(position);
  const bool is_applied = worker->services.cluster.get_applied_position() >= position;
  if (is_applied || Clock::now() >= deadline) return done(is_applied);
  worker->loop.post_after(kPositionPollInterval,
                          [*this, position, deadline, done = std::move(done)] {
                            wait_for_position(position, deadline, done);
                          });
}

void Call::wait_for_commit(Deadline deadline, std::function<void()> done) const {
  const auto finish = [call = *this, done = std::move(done)](bool is_applied) {
    if (is_applied) return done();
    call.send_error(
        503, is_read(call.route->request_class) ? "visibility_unconfirmed" : "log_unavailable",
        "the gateway cannot confirm the declared attributes with the log; nothing was changed");
  };
  worker->appends.confirm_commit(
      deadline, [call = *this, deadline, finish](const Result<pb::CommitConfirmation>& commit) {
        if (!commit.ok()) return finish(false);
        call.wait_for_position(commit->commit_position(), deadline, finish);
      });
}

}  // namespace kestrel::gateway
