#include "base/version.h"

namespace kestrel {

std::string_view get_version() { return KESTREL_VERSION; }

}  // namespace kestrel
