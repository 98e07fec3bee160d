#pragma once

#include <future>
#include <optional>
#include <thread>

#include "base/types.h"

namespace kestrel {

// Bounds the wait for a call that cannot be interrupted. After `timeout`, the result is empty and
// the call continues on its own thread, so `function` must own everything that it uses.
template <typename Function>
auto run_with_timeout(Clock::duration timeout, Function function)
    -> std::optional<decltype(function())> {
  std::packaged_task<decltype(function())()> task(std::move(function));
  auto result = task.get_future();
  std::jthread thread(std::move(task));
  if (result.wait_for(timeout) == std::future_status::ready) return result.get();
  thread.detach();
  return std::nullopt;
}

}  // namespace kestrel
