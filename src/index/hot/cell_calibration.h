#pragma once

#include "index/hot/node_cells.h"

namespace kestrel::hot {

// Sets cells.calibration from `rows`, which are the ones that `cells` holds. Delisted rows count,
// because a relisting causes no new calibration.
void calibrate_cells(const IndexData& data, RowRange rows, std::size_t thread_count,
                     const std::stop_token& stop_token, NodeCells& cells);

}  // namespace kestrel::hot
