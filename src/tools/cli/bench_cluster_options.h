#pragma once

#include <CLI/CLI.hpp>

#include "tools/cli/corpus_option.h"
#include "tools/load/bench_options.h"

namespace kestrel::cli {

// In both functions, `options` must outlive `command`'s parsing.
inline void add_bench_gateway_options(CLI::App& command, load::BenchOptions& options) {
  command.add_option("--gateway", options.gateway_urls, "http(s)://HOST:PORT; may be repeated")
      ->required()
      ->delimiter(',');
  command.add_option("--key-file", options.key_file, "File that holds an admin key")->required();
  command.add_option("--ca-file", options.ca_file, "Certificate authority for HTTPS");
}

// Adds the options that load::open_bench_context reads.
inline void add_bench_cluster_options(CLI::App& command, load::BenchOptions& options) {
  add_bench_gateway_options(command, options);
  command
      .add_option("--images", options.imported_image_count,
                  "N of `import --synthetic 0:N`, or 0 for an empty cluster")
      ->required()
      ->check(CLI::Range(0.0, 1e15));
  add_corpus_option(command, options.corpus);
  command
      .add_option("--state-file", options.state_file,
                  "History of the writes to this cluster; reuse it in later runs")
      ->required();
}

}  // namespace kestrel::cli
