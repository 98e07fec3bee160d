#pragma once

#include <string>
#include <string_view>

namespace kestrel::rpc {

// Both log a warning, unless this process logged the same one in the last 30 s. Thread-safe.
void log_repeated_warning(const std::string& message);
void log_unreachable_peer(std::string_view address, std::string_view reason);

}  // namespace kestrel::rpc
