// The designs and variants that a benchmark can build, by name.
#pragma once

#include <memory>
#include <string>

#include "cells/cones/cone_data.h"
#include "cells/nodes/cell_index.h"

namespace kestrel::cells {

struct Design {
  std::unique_ptr<ConeData> data;  // Null for a box index.
  std::unique_ptr<CellIndex> index;
};

std::vector<std::string> list_design_names();

// Requires a name of that list. The result borrows `set`, and holds all of its nodes.
Design build_design(const std::string& name, const NodeSet& set, std::size_t thread_count);

}  // namespace kestrel::cells
