#pragma once

#include <google/protobuf/message_lite.h>

#include <concepts>
#include <memory>
#include <string>
#include <vector>

#include "io/rpc/credentials.h"
#include "io/rpc/event_loop.h"
#include "io/rpc/method.h"

namespace kestrel::rpc {

class Connection;

// Expires when the connection of a request closes.
using ConnectionHandle = std::weak_ptr<const void>;

// Accepts connections and assigns them to `loops` in rotation. Refuses each call of a peer
// whose certificate is revoked, whose role may not call the method, or whose feature level is too
// low.
class Server {
 public:
  Server(std::vector<EventLoop*> loops, Credentials credentials);
  // Closes every connection. No handler runs after this returns.
  ~Server();
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  // Registers handler(Request request, Callback<Response> respond) before listen(). The handler
  // runs on the connection's loop. Call `respond` at most once, from any thread, at any time.
  // A handler with a third parameter also gets a ConnectionHandle.
  template <typename M, typename Handler>
  void add_handler(const M& method, Handler handler) {
    add_payload_handler(
        method.id, method.name,
        [handler](std::string_view payload, const RequestCheck& check_request, Call call) {
          typename M::Request request;
          if (!request.ParseFromArray(payload.data(), payload.size())) {
            return call.send_error(absl::InvalidArgumentError("malformed RPC request"));
          }
          if (const Status status = check_request(request); !status.ok()) {
            return call.send_error(status);
          }
          using Responder = Callback<typename M::Response>;
          const auto make_responder = [&]() -> Responder {
            return [call = std::move(call)](auto response) {
              response.ok() ? call.send_response(*response) : call.send_error(response.status());
            };
          };
          if constexpr (std::invocable<Handler, typename M::Request, Responder, ConnectionHandle>) {
            const ConnectionHandle connection = call.connection;
            handler(std::move(request), make_responder(), connection);
          } else {
            handler(std::move(request), make_responder());
          }
        });
  }

  // Registers intercept(const Principal& caller, Request& request) before listen(). It runs before
  // the method's handler, and may edit the request. If it returns an error, that is the response.
  template <typename M, typename Function>
  void add_interceptor(const M& method, Function intercept) {
    add_message_interceptor(method.id, [intercept](const Principal& caller, Message& request) {
      return intercept(caller, static_cast<typename M::Request&>(request));
    });
  }

  // Binds "host:port" and returns the port, which the kernel chooses if `address` has port 0.
  // Blocks while the name servers do not answer.
  Result<std::uint16_t> listen(const std::string& address);

 private:
  struct Call {
    void send_response(const google::protobuf::MessageLite& response) const;
    void send_error(const Status& status) const;

    std::weak_ptr<Connection> connection;
    std::uint64_t id;
  };
  using Message = google::protobuf::MessageLite;
  using Interceptor = std::function<Status(const Principal&, Message&)>;
  using RequestCheck = std::function<Status(Message&)>;
  using PayloadHandler = std::function<void(std::string_view, const RequestCheck&, Call)>;

  void add_payload_handler(std::uint32_t method_id, std::string_view method_name,
                           PayloadHandler handler);
  void add_message_interceptor(std::uint32_t method_id, Interceptor interceptor);

  class State;
  std::shared_ptr<State> state_;
};

}  // namespace kestrel::rpc
