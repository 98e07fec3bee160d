#include "cluster/summary/erasure_summary.h"
#include "cluster/summary/health.h"
#include "roles/gateway/endpoints.h"

namespace kestrel::gateway {
namespace {

constexpr auto kErasureStatusTimeout = std::chrono::seconds(5);

void write_erasure(LogPosition position, const std::vector<std::string>& remaining,
                   http::JsonWriter& writer) {
  writer.begin_object().add_key("id").add_id(position);
  writer.add_key("state").add_string(remaining.empty() ? "done" : "running");
  writer.add_key("remaining").begin_array();
  for (const std::string& part : remaining) writer.add_string(part);
  writer.end_array().end_object();
}

// Blocks.
http::Response render_erasure(const Services& services, LogPosition position, Deadline deadline) {
  const Result<pb::ClusterStatus> cluster = services.log.get_cluster_status(deadline);
  if (!cluster.ok())
    return http::make_error_response(503, "log_unavailable", get_message(cluster.status()));
  const auto topology = services.cluster.get_topology();
  const summary::ClusterHealth health =
      summary::assess_health(*cluster, topology->manifest, services.context.cluster);
  http::JsonWriter writer;
  write_erasure(
      position,
      summary::list_remaining_copies({topology->manifest, *cluster, health.nodes}, position),
      writer);
  return {.body = writer.take_text()};
}

}  // namespace

void handle_get_erasure(const Call& call) {
  const Deadline deadline = make_deadline(kErasureStatusTimeout);
  call.wait_for_commit(deadline, [call, deadline] {
    if (!call.check_key()) return;
    const Services& services = call.worker->services;
    const LogPosition position = call.parameters.id;
    if (!std::ranges::binary_search(*services.cluster.get_erasures(), position, {},
                                    &pb::ErasureRequest::position)) {
      return call.send_error(404, "not_found", fmt::format("no erasure has id={}", position));
    }
    const auto respond =
        call.bind_to_loop([call](const http::Response& response) { call.send_response(response); });
    services.admin_queue.add_task(call.client_id, /*is_urgent=*/false, [=, &services] {
      respond(render_erasure(services, position, deadline));
    });
  });
}

void write_erasure_progress(const Services& services, const summary::ErasureView& view,
                            http::JsonWriter& writer) {
  const auto erasures = services.cluster.get_erasures();
  const auto oldest =
      log_client::find_next_erasure(*erasures, view.manifest.erasure().done_position());
  writer.begin_object().add_key("running").add_number(erasures->end() - oldest);
  if (oldest != erasures->end()) {
    writer.add_key("oldest_requested_at").add_time(oldest->time_ms());
    write_erasure(oldest->position(), summary::list_remaining_copies(view, oldest->position()),
                  writer.add_key("oldest"));
  }
  writer.end_object();
}

}  // namespace kestrel::gateway
