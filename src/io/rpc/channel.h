#pragma once

#include <google/protobuf/message_lite.h>

#include <memory>
#include <string>

#include "io/rpc/credentials.h"
#include "io/rpc/event_loop.h"
#include "io/rpc/method.h"
#include "io/rpc/wait_for_result.h"

namespace kestrel::rpc {

// One multiplexed connection to "host:port". It connects on demand and never retries a call.
// If the host stops listing the connection's IP address, new calls use a new connection once that
// is established, and the pending ones finish on the old one unless that stays silent for seconds.
// The server's role is checked for the first method, so use a channel for one service only.
// Thread-safe; calls made on the loop's thread avoid a thread switch.
class Channel {
 public:
  // Unless `server_name` is empty, a server with another name is unavailable.
  Channel(EventLoop& loop, Credentials credentials, std::string address,
          std::string server_name = "");
  // Closes the connection. Callbacks of pending calls do not run after this returns.
  ~Channel();
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  // Runs `callback` once on the loop's thread, never inside this call. The error is the
  // handler's, kUnavailable (connection failure or full send queue) or kDeadlineExceeded. After
  // the last two the server may or may not have executed the request.
  //
  // While this response or an earlier call's is arriving, the call outlasts `deadline` until no
  // byte has arrived for `stall_timeout`.
  template <typename M>
  void call(const M& method, const typename M::Request& request, Deadline deadline,
            Callback<typename M::Response> callback, Clock::duration stall_timeout = {}) {
    send_request(method.id, method.name, request, deadline, stall_timeout,
                 [callback = std::move(callback)](Result<std::string_view> payload) {
                   if (!payload.ok()) return callback(payload.status());
                   typename M::Response response;
                   if (!response.ParseFromArray(payload->data(), payload->size())) {
                     return callback(absl::InternalError("malformed RPC response"));
                   }
                   callback(std::move(response));
                 });
  }

  // Like call(), but `callback` gets the serialized response, which is valid until it returns.
  template <typename M>
  void call_unparsed(const M& method, const typename M::Request& request, Deadline deadline,
                     Callback<std::string_view> callback) {
    send_request(method.id, method.name, request, deadline, {}, std::move(callback));
  }

  // Must not run on the loop's thread.
  template <typename M>
  Result<typename M::Response> call_and_wait(const M& method, const typename M::Request& request,
                                             Deadline deadline) {
    return wait_for_result<typename M::Response>(
        [&](auto done) { call(method, request, deadline, std::move(done)); });
  }

  // If the host has another IP address, fails the pending calls, and sends later ones there. Must
  // run on the loop's thread.
  void skip_address(const std::string& reason);
  // For when the network has recovered: see Connection::restart_connecting. Must run on the loop's
  // thread.
  void restart_connecting();
  // Fails the calls that wait at an IP address that another has replaced. Must run on the
  // loop's thread.
  void fail_draining_calls();

  const std::string& get_address() const;

 private:
  void send_request(std::uint32_t method_id, std::string_view method_name,
                    const google::protobuf::MessageLite& request, Deadline deadline,
                    Clock::duration stall_timeout, Callback<std::string_view> callback);

  class State;
  std::shared_ptr<State> state_;
};

}  // namespace kestrel::rpc
