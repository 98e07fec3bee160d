#pragma once

#include "cluster/row_file/row_set.h"

namespace kestrel {

inline Result<std::vector<ImageRow>> read_all_rows(store::ObjectStore& store,
                                                   const pb::RowSet& row_set) {
  std::vector<ImageRow> rows;
  row_file::RowSets row_sets;
  *row_sets.Add() = row_set;
  RETURN_IF_ERROR(row_file::read_row_sets(store, row_sets, [&](auto batch, const AttributeTable&) {
    rows.insert(rows.end(), batch.begin(), batch.end());
    return Status();
  }));
  return rows;
}

}  // namespace kestrel
