#pragma once

#include "base/status.h"
#include "tools/load/bench_options.h"

namespace kestrel::load {

// Sends and checks a share of the searches of the `kestrel bench` that listens on
// options.coordinator_address, until that process disconnects. Also reads the gateway options.
Status run_worker(BenchOptions options);

}  // namespace kestrel::load
