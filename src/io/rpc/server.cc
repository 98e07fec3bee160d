#include "io/rpc/server.h"

#include <absl/container/flat_hash_map.h>

#include <atomic>

#include "io/rpc/acceptor.h"
#include "io/rpc/connection.h"

namespace kestrel::rpc {
namespace {

void send_frame(const std::weak_ptr<Connection>& weak_connection, std::string frame) {
  std::shared_ptr<Connection> connection = weak_connection.lock();
  if (!connection) return;
  EventLoop& loop = connection->get_loop();
  if (loop.is_current_thread()) return connection->send_frame(frame);
  loop.post([connection = std::move(connection), frame = std::move(frame)]() {
    connection->send_frame(frame);
  });
}

}  // namespace

class Server::State : public std::enable_shared_from_this<State> {
 public:
  State(const std::vector<EventLoop*>& loops, Credentials credentials)
      : credentials_(std::move(credentials)), acceptor_(*loops.at(0)) {
    for (EventLoop* loop : loops) shards_.push_back({loop, {}});
  }

  Result<std::uint16_t> listen(const std::string& address) {
    ASSIGN_OR_RETURN(const Endpoint endpoint, acceptor_.listen(address));
    shards_[0].loop->post([self = shared_from_this()] {
      self->acceptor_.start_accepting(std::bind_front(&State::assign_socket, self.get()));
    });
    return endpoint.port();
  }

  void close() {
    is_closed_ = true;
    shards_[0].loop->run_and_wait([this] { acceptor_.close(); });
    for (Shard& shard : shards_) {
      shard.loop->run_and_wait([&shard] {
        for (const auto& [key, connection] : shard.connections) connection->close();
        shard.connections.clear();
      });
    }
    routes.clear();
  }

  struct Route {
    std::string_view method_name;
    PayloadHandler handler;
    Interceptor interceptor;
  };
  absl::flat_hash_map<std::uint32_t, Route> routes;

 private:
  // `connections` is used only on the thread of `loop`.
  struct Shard {
    EventLoop* loop;
    absl::flat_hash_map<Connection*, std::shared_ptr<Connection>> connections;
  };

  void assign_socket(Descriptor socket) {
    Shard& shard = shards_[accepted_count_++ % shards_.size()];
    auto connection = std::make_shared<Connection>(*shard.loop, credentials_, std::move(socket));
    shard.loop->post([self = shared_from_this(), &shard, connection = std::move(connection)] {
      if (!self->is_closed_) self->serve_connection(shard, connection);
    });
  }

  void serve_connection(Shard& shard, const std::shared_ptr<Connection>& connection) {
    Connection* key = connection.get();
    shard.connections.emplace(key, connection);
    connection->start_server(
        [this, key](const FrameHeader& header, std::string_view payload) {
          dispatch_request(*key, header, payload);
        },
        [&shard, key](const std::string&) { shard.connections.erase(key); });
  }

  Result<const Route*> find_permitted_route(Connection& connection, std::uint32_t method_id) const {
    RETURN_IF_ERROR(connection.check_revocation());
    const auto route = routes.find(method_id);
    if (route == routes.end() || !route->second.handler) {
      return make_error(StatusCode::kUnimplemented, "unknown method_id={}", method_id);
    }
    RETURN_IF_ERROR(
        connection.check_role(credentials_->policy.may_call, route->second.method_name));
    return &route->second;
  }

  void dispatch_request(Connection& connection, const FrameHeader& header,
                        std::string_view payload) const {
    Call call{connection.weak_from_this(), header.call_id};
    const Result<const Route*> route = find_permitted_route(connection, header.code);
    if (!route.ok()) return call.send_error(route.status());
    const Interceptor& interceptor = (*route)->interceptor;
    const RequestCheck check_request = [&](Message& request) {
      return interceptor ? interceptor(connection.get_peer(), request) : Status();
    };
    (*route)->handler(payload, check_request, std::move(call));
  }

  Credentials credentials_;
  Acceptor acceptor_;
  std::vector<Shard> shards_;
  std::size_t accepted_count_ = 0;
  std::atomic<bool> is_closed_ = false;
};

Server::Server(std::vector<EventLoop*> loops, Credentials credentials)
    : state_(std::make_shared<State>(loops, std::move(credentials))) {}

Server::~Server() { state_->close(); }

Result<std::uint16_t> Server::listen(const std::string& address) { return state_->listen(address); }

void Server::add_payload_handler(std::uint32_t method_id, std::string_view method_name,
                                 PayloadHandler handler) {
  State::Route& route = state_->routes[method_id];
  KESTREL_CHECK(!route.handler, "duplicate method_id={}", method_id);
  route.method_name = method_name;
  route.handler = std::move(handler);
}

void Server::add_message_interceptor(std::uint32_t method_id, Interceptor interceptor) {
  state_->routes[method_id].interceptor = std::move(interceptor);
}

void Server::Call::send_response(const google::protobuf::MessageLite& response) const {
  std::string frame = encode_frame(id, 0, response);
  if (frame.size() - sizeof(FrameHeader) > kMaxMessageBytes) {
    return send_error(
        make_error(StatusCode::kInternal, "response size={} exceeds the limit", frame.size()));
  }
  send_frame(connection, std::move(frame));
}

void Server::Call::send_error(const Status& status) const {
  send_frame(connection, encode_error_frame(id, status));
}

}  // namespace kestrel::rpc
