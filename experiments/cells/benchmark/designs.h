// The designs and variants that a benchmark can build, by name.
#pragma once

#include <memory>
#include <string>

#include "cells/nodes/design.h"

namespace kestrel::cells {

std::vector<std::string> list_design_names();

// Requires a name of that list. The result borrows `set`, and holds all of its nodes.
std::unique_ptr<Design> build_design(const std::string& name, const NodeSet& set,
                                     std::size_t thread_count);

}  // namespace kestrel::cells
