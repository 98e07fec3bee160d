// Fuzz targets for the project's decoders. A target aborts if a decoder breaks its contract.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"

namespace kestrel::fuzz {

struct Target {
  // Returns whether the decoder accepted the input.
  std::function<bool(std::string_view input)> decode_input;
  // Valid inputs that start the corpus.
  std::vector<std::string> seeds;
};
using Targets = std::map<std::string, Target>;

Targets make_targets();
void add_log_targets(Targets& targets);
void add_index_targets(Targets& targets);
void add_request_targets(Targets& targets);

// Does not sync.
void write_input_file(const Path& path, std::string_view bytes);
// Returns `bytes` damaged by `script`, in which every 8 bytes describe one bit flip, zeroed range,
// misplaced block or truncation. Random bytes would never get past a file's first checksum.
std::string damage_bytes(std::string bytes, std::string_view script);

}  // namespace kestrel::fuzz
