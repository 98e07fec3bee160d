#pragma once

#include <string_view>

namespace kestrel {

std::string_view get_version();

}  // namespace kestrel
