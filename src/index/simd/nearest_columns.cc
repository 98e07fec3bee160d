#include "index/simd/nearest_columns.h"

#include "index/simd/kernels.h"

namespace kestrel::simd {

void find_nearest_columns(std::span<const Int8Vector> rows, std::span<const Int8Vector> columns,
                          NearestColumns* results) {
  KESTREL_CHECK(!columns.empty() && columns.size() <= kMaxColumnCount, "column_count={}",
                columns.size());
  get_kernels().find_nearest_columns(rows.data(), rows.size(), columns.data(), columns.size(),
                                     results);
}

}  // namespace kestrel::simd
