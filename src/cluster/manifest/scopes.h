// The scopes that an API key can have.
#pragma once

#include <string_view>

namespace kestrel::manifest {

inline constexpr std::string_view kSearchScope = "search";
inline constexpr std::string_view kReadScope = "read";
inline constexpr std::string_view kWriteScope = "write";  // Includes kReadScope.
inline constexpr std::string_view kAdminScope = "admin";  // Includes the others.
inline constexpr std::string_view kScopes[] = {kSearchScope, kReadScope, kWriteScope, kAdminScope};

constexpr bool includes_scope(std::string_view granted, std::string_view required) {
  return granted == required || granted == kAdminScope ||
         (granted == kWriteScope && required == kReadScope);
}

}  // namespace kestrel::manifest
