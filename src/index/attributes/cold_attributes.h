// Keeps an AttributeStore in step with the rows of a cold segment. The store covers no row or all
// of them, padding rows included. The functions block on reads of the segment's lookup tables.
#pragma once

#include "base/row_batch.h"
#include "index/cold/search/cold_segment.h"
#include "index/columns/attribute_store.h"

namespace kestrel::cold {

std::unique_ptr<columns::AttributeStore> create_attribute_store(const ColdSegment& segment);

// Fills an empty store for the segment that was built from `rows`.
Status store_segment_attributes(const ColdSegment& segment, std::span<const ImageRow> rows,
                                const AttributeTable& attributes, columns::AttributeStore& store);

// Fills the store's summary, once the store is loaded and before any search. apply_changes then
// keeps it in step.
void summarize_attributes(const ColdSegment& segment, columns::AttributeStore& store);

// `changes` are in log order, and follow every row of the segment. They share their reads.
Status apply_changes(const ColdSegment& segment, std::span<const AttributeChange* const> changes,
                     columns::AttributeStore& store);

// `row` is a result of segment.find_image at `read_position`.
Result<AttributeValues> find_attributes(const ColdSegment& segment,
                                        const columns::AttributeStore& store, const ImageRow& row,
                                        LogPosition read_position);

}  // namespace kestrel::cold
