#pragma once

#include "cluster/row_file/row_set.h"

namespace kestrel {

inline Result<std::vector<ImageRow>> read_all_rows(store::ObjectStore& store,
                                                   const pb::RowSet& row_set) {
  std::vector<ImageRow> rows;
  const auto should_read = [](const row_file::Section&) { return true; };
  RETURN_IF_ERROR(row_file::read_row_set(store, row_set, should_read, [&](auto batch) {
    rows.insert(rows.end(), batch.begin(), batch.end());
    return Status();
  }));
  return rows;
}

}  // namespace kestrel
