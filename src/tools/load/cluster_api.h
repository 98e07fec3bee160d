#pragma once

#include <map>
#include <optional>

#include "base/vector.h"
#include "tools/load/gateway_client.h"

namespace kestrel::load {

struct NodeUsage {
  std::string role;
  double cpu_seconds = 0;
};

struct ClusterStatus {
  LogPosition commit_position = 0;
  LogPosition watermark = 0;
  LogPosition first_position = 1;
  LogPosition evicted_position = 0;
  std::map<std::string, NodeUsage> nodes_by_name;
};

// Reads `log_position` from a write's or an image lookup's reply.
Result<LogPosition> parse_log_position(const std::string& body);

// Blocking calls to the public API. Each is retried through outages for up to `timeout`.
class ClusterApi {
 public:
  static constexpr std::chrono::seconds kDefaultTimeout{30};

  explicit ClusterApi(const GatewayAccess& access) : client_(access) {}

  // Returns the body of a 2xx reply. A 404 is kNotFound. `request` must be idempotent.
  Result<std::string> send_request(const HttpRequest& request,
                                   Clock::duration timeout = kDefaultTimeout);
  Result<LogPosition> send_write(const HttpRequest& request);
  Result<ClusterStatus> get_status(Clock::duration timeout = kDefaultTimeout);
  // Returns nothing if the image does not exist.
  Result<std::optional<LogPosition>> find_image_position(ImageId image_id);
  Result<Vector> get_image_vector(ImageId image_id);

 private:
  BlockingClient client_;
};

}  // namespace kestrel::load
