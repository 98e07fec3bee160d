#pragma once

#include <future>
#include <memory>

#include "base/status.h"

namespace kestrel::rpc {

// Calls start(callback) and blocks until the callback has run.
template <typename Response, typename Start>
Result<Response> wait_for_result(const Start& start) {
  auto promise = std::make_shared<std::promise<Result<Response>>>();
  auto future = promise->get_future();
  start([promise](Result<Response> result) { promise->set_value(std::move(result)); });
  return future.get();
}

}  // namespace kestrel::rpc
