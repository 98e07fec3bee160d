#pragma once

#include <memory>

#include "tools/import/row_source.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::bulk_import {

// `id_range` is "FIRST:END" and selects the image IDs [FIRST, END). Their upload times are spread
// evenly over the `span_days` before the import's start.
Result<std::unique_ptr<RowSource>> make_synthetic_source(
    const std::string& id_range, double span_days,
    synthetic::Corpus corpus = synthetic::Corpus::kReference, bool has_attributes = false);

}  // namespace kestrel::bulk_import
