#pragma once

#include <google/protobuf/message_lite.h>

#include <future>
#include <memory>
#include <string>

#include "io/rpc/credentials.h"
#include "io/rpc/event_loop.h"
#include "io/rpc/method.h"

namespace kestrel::rpc {

// One multiplexed connection to "host:port". It connects on demand and never retries a call.
// Thread-safe; calls made on the loop's thread avoid a thread switch.
class Channel {
 public:
  Channel(EventLoop& loop, Credentials credentials, std::string address);
  // Closes the connection. Callbacks of pending calls do not run after this returns.
  ~Channel();
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  // Runs `callback` once on the loop's thread, never inside this call. The error is the
  // handler's, kUnavailable (connection failure or full send queue) or kDeadlineExceeded. After
  // the last two the server may or may not have executed the request.
  template <typename M>
  void call(const M& method, const typename M::Request& request, Deadline deadline,
            Callback<typename M::Response> callback) {
    send_request(method.id, request, deadline,
                 [callback = std::move(callback)](Result<std::string_view> payload) {
                   if (!payload.ok()) return callback(payload.status());
                   typename M::Response response;
                   if (!response.ParseFromArray(payload->data(), payload->size())) {
                     return callback(absl::InternalError("malformed RPC response"));
                   }
                   callback(std::move(response));
                 });
  }

  // Must not run on the loop's thread.
  template <typename M>
  Result<typename M::Response> call_and_wait(const M& method, const typename M::Request& request,
                                             Deadline deadline) {
    auto promise = std::make_shared<std::promise<Result<typename M::Response>>>();
    auto future = promise->get_future();
    call(method, request, deadline,
         [promise](auto response) { promise->set_value(std::move(response)); });
    return future.get();
  }

  const std::string& get_address() const;

 private:
  void send_request(std::uint32_t method_id, const google::protobuf::MessageLite& request,
                    Deadline deadline, Callback<std::string_view> callback);

  class State;
  std::shared_ptr<State> state_;
};

}  // namespace kestrel::rpc
