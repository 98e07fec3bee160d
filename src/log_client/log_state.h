#pragma once

#include <memory>

#include "catalog/rule_set.h"
#include "proto/manifest.pb.h"

namespace kestrel::log_client {

// The manifest and the rules after the record that ends at `position`. Cheap to copy. The pointers
// are never null, and change only when a record changes what they point to.
struct LogState {
  LogPosition position = 0;
  TimeMs time_ms = 0;
  std::uint64_t uploaded_image_count = 0;
  std::shared_ptr<const pb::Manifest> manifest = std::make_shared<pb::Manifest>();
  std::shared_ptr<const catalog::RuleSet> rules = std::make_shared<catalog::RuleSet>();
};

}  // namespace kestrel::log_client
