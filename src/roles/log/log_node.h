// The log role: one replica with its services and background work.
#pragma once

#include <memory>

#include "cluster/config/node_context.h"

namespace kestrel::log {

class LogNode {
 public:
  // Returns once the node listens. Recovery continues in the background.
  static Result<std::unique_ptr<LogNode>> start(const config::NodeContext& context);
  virtual ~LogNode() = default;

  // Blocks until a disk write fails, or the store turns out to be that of another log.
  virtual Status wait_for_fatal_error() = 0;
};

Status run_log(const config::NodeContext& context);

}  // namespace kestrel::log
