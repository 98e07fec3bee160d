// Keeps an AttributeStore in step with the rows of a hot index. The store covers a row only once
// that row or a later one has values. The functions that change it are for the index's writer.
#pragma once

#include "base/row_batch.h"
#include "index/columns/attribute_store.h"
#include "index/hot/hot_index.h"

namespace kestrel::hot {

std::unique_ptr<columns::AttributeStore> create_attribute_store();

// Fills an empty store for the snapshot of `rows`, which must ascend by position.
void store_snapshot_attributes(std::span<const ImageRow> rows, const AttributeTable& attributes,
                               columns::AttributeStore& store);

// `index` has `rows`, which are consecutive and follow every row that the store covers.
void append_attributes(const HotIndex& index, std::span<const ImageRow> rows,
                       const AttributeTable& attributes, columns::AttributeStore& store);

// Returns whether the change matched a row. Every earlier row's values must have been appended.
bool apply_change(const HotIndex& index, const AttributeChange& change,
                  columns::AttributeStore& store);

// Extends the store's summary to all rows of the index, which reflects `position`. Searches use the
// summary only for the rows that it covers. Every row's values must have been appended.
void summarize_attributes(const HotIndex& index, LogPosition position,
                          columns::AttributeStore& store);

// Frees the values of the rows that have been handed off and evicted.
void release_attributes(const HotIndex& index, columns::AttributeStore& store);

// `row` is a result of index.find_image at `read_position`.
AttributeValues find_attributes(const HotIndex& index, const columns::AttributeStore& store,
                                const ImageRow& row, LogPosition read_position);

}  // namespace kestrel::hot
