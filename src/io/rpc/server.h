#pragma once

#include <google/protobuf/message_lite.h>

#include <memory>
#include <string>
#include <vector>

#include "io/rpc/credentials.h"
#include "io/rpc/event_loop.h"
#include "io/rpc/method.h"

namespace kestrel::rpc {

class Connection;

// Accepts connections and assigns them to `loops` in rotation.
class Server {
 public:
  Server(std::vector<EventLoop*> loops, Credentials credentials);
  // Closes every connection. No handler runs after this returns.
  ~Server();
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  // Registers handler(Request request, Callback<Response> respond) before listen(). The handler
  // runs on the connection's loop. Call `respond` at most once, from any thread, at any time.
  template <typename M, typename Handler>
  void add_handler(const M& method, Handler handler) {
    add_payload_handler(method.id, [handler](std::string_view payload, Call call) {
      typename M::Request request;
      if (!request.ParseFromArray(payload.data(), payload.size())) {
        return call.send_error(absl::InvalidArgumentError("malformed RPC request"));
      }
      Callback<typename M::Response> respond = [call = std::move(call)](auto response) {
        response.ok() ? call.send_response(*response) : call.send_error(response.status());
      };
      handler(std::move(request), std::move(respond));
    });
  }

  // Binds "host:port" and returns the port, which the kernel chooses if `address` has port 0.
  Result<std::uint16_t> listen(const std::string& address);

 private:
  struct Call {
    void send_response(const google::protobuf::MessageLite& response) const;
    void send_error(const Status& status) const;

    std::weak_ptr<Connection> connection;
    std::uint64_t id;
  };
  using PayloadHandler = std::function<void(std::string_view, Call)>;

  void add_payload_handler(std::uint32_t method_id, PayloadHandler handler);

  class State;
  std::shared_ptr<State> state_;
};

}  // namespace kestrel::rpc
