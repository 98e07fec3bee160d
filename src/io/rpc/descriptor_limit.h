// The process's limit of open file descriptors, and whether it is too low. Thread-safe.
//
// Accepted sockets never use the last quarter of the limit. That reserve remains for files and
// outgoing connections, whatever clients do.
#pragma once

#include <cstddef>

#include "io/rpc/descriptor.h"

namespace kestrel::rpc {

// The current soft RLIMIT_NOFILE.
std::size_t get_descriptor_limit();
// The kernel assigns the lowest free number, so this tells whether all others were in use.
bool is_reserved_descriptor(const Descriptor& descriptor);

// Call it when the limit makes the process refuse or close a connection. Logs a warning, at most
// once in 30 s.
void record_descriptor_shortage();
// True for 10 s after record_descriptor_shortage(), and while only the reserve is free.
bool has_descriptor_shortage();

}  // namespace kestrel::rpc
