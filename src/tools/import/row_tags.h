// The tags that an import's rows introduce get their numbers from the log, between the first and
// the second reading of the input.
#pragma once

#include "cluster/log_client/log_client.h"
#include "tools/import/input_scan.h"

namespace kestrel::bulk_import {

// Returns kInvalidArgument if the tags of all files together exceed the limit of an attribute.
Status check_row_tags(const RowSource& source, const InputScan& scan);

// Adds the tags to the cluster's schema, and makes `source` encode them with that. Any number of
// processes may call it.
Status store_row_tags(log_client::LogClient& client, const RowSource& source,
                      const InputScan& scan);

// Predicts the memory that an index needs for the attributes of a row. `product_sample` has whole
// products.
double estimate_attribute_bytes(const attributes::SharedSchema& schema, const InputScan& scan,
                                std::span<const ImageRow> product_sample);

}  // namespace kestrel::bulk_import
