#pragma once

#include <gtest/gtest.h>

#include "base/status.h"

namespace kestrel {

inline Status extract_status(const Status& status) { return status; }
template <typename T>
Status extract_status(const Result<T>& result) {
  return result.status();
}

}  // namespace kestrel

#define ASSERT_OK(...) ASSERT_EQ(::kestrel::extract_status(__VA_ARGS__), ::kestrel::Status())
#define EXPECT_OK(...) EXPECT_EQ(::kestrel::extract_status(__VA_ARGS__), ::kestrel::Status())
