#pragma once

#include "base/run_with_timeout.h"
#include "io/store/object_store.h"

namespace kestrel::search_node {

// Reads a delta or mask checkpoint. The log can replace it, so a stalled store is not waited for.
inline Result<std::string> read_optional_object(
    const std::shared_ptr<store::ObjectStore>& store, const std::string& key,
    Clock::duration timeout = std::chrono::seconds(10)) {
  auto bytes = run_with_timeout(timeout, [store, key] { return store->get_object(key); });
  if (bytes) return *std::move(bytes);
  return make_error(StatusCode::kUnavailable, "timeout while reading key={}", key);
}

}  // namespace kestrel::search_node
