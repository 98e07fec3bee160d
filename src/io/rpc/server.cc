#include "io/rpc/server.h"

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>

#include "base/mutex.h"
#include "io/rpc/acceptor.h"
#include "io/rpc/connection.h"
#include "io/rpc/descriptor_limit.h"

namespace kestrel::rpc {
namespace {

// Anyone can start a handshake, and each takes a descriptor and about 50 KB.
constexpr std::size_t kMaxHandshakeCount = 512;

void send_frame(const std::weak_ptr<Connection>& weak_connection, std::string frame) {
  std::shared_ptr<Connection> connection = weak_connection.lock();
  if (!connection) return;
  EventLoop& loop = connection->get_loop();
  if (loop.is_current_thread()) return connection->send_frame(frame);
  loop.post_task([connection = std::move(connection), frame = std::move(frame)] {
    connection->send_frame(frame);
  });
}

}  // namespace

class Server::State : public std::enable_shared_from_this<State> {
 public:
  State(const std::vector<EventLoop*>& loops, Credentials credentials)
      : loops_(loops), credentials_(std::move(credentials)), acceptor_(*loops.at(0)) {}

  Result<std::uint16_t> listen(const std::string& address) {
    ASSIGN_OR_RETURN(const Endpoint endpoint, acceptor_.listen(address));
    loops_[0]->post_task([self = shared_from_this()] {
      self->acceptor_.start_accepting(std::bind_front(&State::assign_socket, self.get()));
    });
    return endpoint.port();
  }

  void close() {
    is_closed_ = true;
    loops_[0]->run_and_wait([this] { acceptor_.close(); });
    for (EventLoop* loop : loops_) {
      loop->run_and_wait([this, loop] {
        for (const auto& connection : list_connections()) {
          if (&connection->get_loop() != loop) continue;
          connection->close();
          remove_connection(connection.get());
        }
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
  void assign_socket(Descriptor socket) {
    EventLoop& loop = *loops_[accepted_count_++ % loops_.size()];
    auto connection = std::make_shared<Connection>(loop, credentials_, std::move(socket));
    loop.post_task([self = shared_from_this(), connection] {
      if (!self->is_closed_) self->serve_connection(connection);
    });
    recent_connections_.push_back(connection);
    abort_oldest_handshakes();
  }

  void abort_oldest_handshakes() {
    const std::size_t max_count = std::min(kMaxHandshakeCount, get_descriptor_limit() / 4);
    for (; recent_connections_.size() > max_count; recent_connections_.pop_front()) {
      const std::shared_ptr<Connection> connection = recent_connections_.front().lock();
      if (!connection) continue;
      connection->get_loop().post_task([self = shared_from_this(), connection, max_count] {
        if (!self->is_closed_ && connection->abort_handshake() && max_count < kMaxHandshakeCount)
          record_descriptor_shortage();
      });
    }
  }

  void serve_connection(const std::shared_ptr<Connection>& connection) {
    Connection* key = connection.get();
    connection->start_server(
        [this, key](const FrameHeader& header, std::string_view payload) {
          dispatch_request(*key, header, payload);
        },
        [this, key](const std::string&) { remove_connection(key); });
    const MutexLock lock(mutex_);
    connections_.emplace(key, connection);
  }

  void remove_connection(Connection* connection) {
    const MutexLock lock(mutex_);
    connections_.erase(connection);
  }

  std::vector<std::shared_ptr<Connection>> list_connections() {
    const MutexLock lock(mutex_);
    std::vector<std::shared_ptr<Connection>> connections;
    connections.reserve(connections_.size());
    for (const auto& [key, connection] : connections_) connections.push_back(connection);
    return connections;
  }

  Result<const Route*> find_permitted_route(Connection& connection, std::uint32_t method_id) const {
    RETURN_IF_ERROR(connection.check_revocation());
    const auto route = routes.find(method_id);
    if (route == routes.end() || !route->second.handler) {
      return make_error(StatusCode::kUnimplemented, "unknown method_id={}", method_id);
    }
    RETURN_IF_ERROR(
        connection.check_role(credentials_->policy.may_call, route->second.method_name));
    RETURN_IF_ERROR(connection.check_feature_level(route->second.method_name));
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

  const std::vector<EventLoop*> loops_;
  const Credentials credentials_;
  std::atomic<bool> is_closed_ = false;

  // Used on the first loop.
  Acceptor acceptor_;
  std::size_t accepted_count_ = 0;
  std::deque<std::weak_ptr<Connection>> recent_connections_;

  Mutex mutex_;
  absl::flat_hash_map<Connection*, std::shared_ptr<Connection>> connections_
      ABSL_GUARDED_BY(mutex_);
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
