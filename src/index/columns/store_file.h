// The stored form of an AttributeStore. docs/formats/attribute-file.md describes it.
#pragma once

#include <string>

#include "base/status.h"
#include "index/columns/attribute_store.h"

namespace kestrel::columns {

// Returns the values at `read_position`. It may overlap the writer. Requires no released rows.
std::string encode_store(const AttributeStore& store, LogPosition read_position);

// Gives `store` the encoded values. It must have no readers, and be empty or hold an earlier state
// of the encoded store. Returns kDataLoss for corrupt bytes and kUnimplemented for an unknown
// version, and then changes nothing.
Status load_store(std::string_view bytes, AttributeStore& store);
// Also requires that the XXH3-64 of `bytes` is `checksum`.
Status load_store(std::string_view bytes, std::uint64_t checksum, AttributeStore& store);

}  // namespace kestrel::columns
