#pragma once

#include "tools/import/input_scan.h"

namespace kestrel::bulk_import {

// Returns the memory of a hot row of the input, from an index of all rows of some products. Photos
// per product and the density of IDs change it by more than a third.
Result<std::uint32_t> measure_hot_bytes_per_row(std::vector<ImageRow> product_sample,
                                                std::size_t thread_count);

}  // namespace kestrel::bulk_import
