#include "tools/load/cluster_api.h"

#include <thread>

#include "tools/load/json_fields.h"

namespace kestrel::load {
namespace {

constexpr Clock::duration kCallAttemptTimeout = std::chrono::seconds(5);
constexpr auto kCallRetryDelay = std::chrono::milliseconds(100);

LogPosition read_log_position(simdjson::dom::element root) { return read_id(root["log_position"]); }

Vector read_stored_vector(simdjson::dom::element root) {
  Vector vector;
  for (std::size_t axis = 0; axis < kDimension; ++axis)
    vector[axis] = static_cast<float>(double(root["vector"].at(axis)));
  return vector;
}

ClusterStatus read_status(simdjson::dom::element root) {
  ClusterStatus status{.commit_position = read_id(root["commit_position"]),
                       .watermark = read_id(root["watermark"]),
                       .evicted_position = read_id(root["evicted_position"])};
  status.first_position = read_id(root["first_position"]);
  for (const simdjson::dom::element node : simdjson::dom::array(root["nodes"])) {
    status.nodes_by_name.emplace(
        std::string_view(node["name"]),
        NodeUsage{std::string(std::string_view(node["role"])), node["cpu_seconds"]});
  }
  return status;
}

}  // namespace

Result<LogPosition> parse_log_position(const std::string& body) {
  return parse_json(body, read_log_position);
}

Result<std::string> ClusterApi::send_request(const HttpRequest& request, Clock::duration timeout) {
  const Deadline deadline = make_deadline(timeout);
  while (true) {
    Result<HttpReply> reply = client_.send_request(request, std::min(timeout, kCallAttemptTimeout));
    const bool is_temporary = !reply.ok() || reply->status_code == 429 || reply->status_code == 503;
    if (is_temporary && Clock::now() < deadline) {
      std::this_thread::sleep_for(kCallRetryDelay);
      continue;
    }
    RETURN_IF_ERROR(reply.status());
    if (reply->status_code / 100 == 2) return std::move(reply->body);
    return make_error(reply->status_code == 404 ? StatusCode::kNotFound : StatusCode::kUnavailable,
                      "{} {} returned {}: {}", request.method, request.path, reply->status_code,
                      reply->body);
  }
}

Result<LogPosition> ClusterApi::send_write(const HttpRequest& request) {
  ASSIGN_OR_RETURN(const std::string body, send_request(request));
  return parse_log_position(body);
}

Result<ClusterStatus> ClusterApi::get_status(Clock::duration timeout) {
  ASSIGN_OR_RETURN(const std::string body, send_request({"GET", "/v1/status"}, timeout));
  return parse_json(body, read_status);
}

Result<std::optional<LogPosition>> ClusterApi::find_image_position(ImageId image_id) {
  const Result<std::string> body = send_request({"GET", fmt::format("/v1/images/{}", image_id)});
  if (absl::IsNotFound(body.status())) return std::nullopt;
  RETURN_IF_ERROR(body.status());
  return parse_log_position(*body);
}

Result<Vector> ClusterApi::get_image_vector(ImageId image_id) {
  ASSIGN_OR_RETURN(const std::string body,
                   send_request({"GET", fmt::format("/v1/images/{}", image_id)}));
  return parse_json(body, read_stored_vector);
}

}  // namespace kestrel::load
