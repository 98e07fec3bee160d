// The scopes that an API key can have.
#pragma once

#include <string_view>

namespace kestrel::manifest {

inline constexpr std::string_view kSearchScope = "search";
inline constexpr std::string_view kWriteScope = "write";
inline constexpr std::string_view kAdminScope = "admin";  // Includes the others.
inline constexpr std::string_view kScopes[] = {kSearchScope, kWriteScope, kAdminScope};

}  // namespace kestrel::manifest
