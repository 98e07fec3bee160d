// Error propagation. Invalid input and corrupt files return a Status (kDataLoss for a checksum
// mismatch). A violated internal invariant aborts, in release builds too.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/core.h>

#include <string>
#include <utility>

namespace kestrel {

using Status = absl::Status;
using StatusCode = absl::StatusCode;
template <typename T>
using Result = absl::StatusOr<T>;

template <typename... Args>
Status make_error(StatusCode code, fmt::format_string<Args...> format, Args&&... args) {
  return Status(code, fmt::format(format, std::forward<Args>(args)...));
}

// Debian's absl::string_view is not std::string_view, so fmt cannot print Status::message().
inline std::string get_message(const Status& status) { return std::string(status.message()); }

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition,
                                        const std::string& message);

}  // namespace kestrel

// KESTREL_CHECK(condition, format, args...)
#define KESTREL_CHECK(condition, ...)                                                             \
  do {                                                                                            \
    if (!(condition)) [[unlikely]]                                                                \
      ::kestrel::abort_on_failed_check(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
  } while (false)

#define RETURN_IF_ERROR(expression)                    \
  do {                                                 \
    ::kestrel::Status returned_status = (expression);  \
    if (!returned_status.ok()) return returned_status; \
  } while (false)

#define KESTREL_CONCAT_TOKENS(left, right) left##right
#define KESTREL_CONCAT(left, right) KESTREL_CONCAT_TOKENS(left, right)
#define KESTREL_ASSIGN_OR_RETURN(result, target, ...) \
  auto result = (__VA_ARGS__);                        \
  if (!result.ok()) return result.status();           \
  target = *std::move(result)
#define ASSIGN_OR_RETURN(target, ...) \
  KESTREL_ASSIGN_OR_RETURN(KESTREL_CONCAT(result_, __COUNTER__), target, __VA_ARGS__)
