#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <string>

namespace kestrel {

// A loopback address that no other process uses, so that a port stays free while its server
// restarts.
inline std::string get_loopback_host() {
  const int pid = ::getpid();
  return fmt::format("127.{}.{}.{}", 1 + (pid >> 16), pid >> 8 & 255, pid & 255);
}

}  // namespace kestrel
