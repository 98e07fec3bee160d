#pragma once

#include <string_view>

namespace kestrel::rpc {

// Logs why `address` cannot be used, at most once in 30 s per address and reason. Thread-safe.
void log_unreachable_peer(std::string_view address, std::string_view reason);

}  // namespace kestrel::rpc
