// Internal to the RPC library.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "io/rpc/address.h"
#include "io/rpc/credentials.h"
#include "io/rpc/event_loop.h"
#include "io/rpc/frame.h"
#include "io/rpc/host_lookup.h"
#include "io/rpc/stream.h"

namespace kestrel::rpc {

// A TLS connection that carries frames. Used only on its loop's thread.
class Connection final : public Stream::Listener, public std::enable_shared_from_this<Connection> {
 public:
  using FailureHandler = std::function<void(const std::string& reason)>;

  struct Handlers {
    FrameHandler on_frame;
    FailureHandler on_failure;
    // The client has accepted its peer.
    std::function<void()> on_established = {};
    // A lookup of the client's host does not list its IP address. Repeats with each lookup.
    std::function<void()> on_unlisted = {};
  };

  // A client.
  Connection(EventLoop& loop, Credentials credentials);
  // The server's side of an accepted socket.
  Connection(EventLoop& loop, Credentials credentials, Descriptor socket);

  // The matching one of the next two starts the connection. The handlers never run inside a call to
  // this class, or after close(). A client fails unless its peer may serve `method_name`, and once
  // the peer's certificate is revoked or its feature level is too low. It also fails unless the
  // peer has `server_name`, if that is not empty.
  void start_client(const std::string& address, std::string server_name,
                    std::string_view method_name, Handlers handlers);
  void start_server(FrameHandler on_frame, FailureHandler on_failure);

  // Fails the connection if the peer has left too many bytes unread.
  void send_frame(std::string_view frame);
  void close();
  // Fails the connection, and returns true, unless its handshake has ended.
  bool abort_handshake();
  // If the client's host has another IP address, fails the connection. The next one starts there.
  void skip_address(const std::string& reason);
  // If the client's TCP handshake is in progress, repeats it now instead of after the kernel's
  // backoff. Queued frames remain.
  void restart_connecting();
  // Calls skip_address if the peer has not answered for seconds.
  void skip_unresponsive_address();
  // Send new frames elsewhere after this. The connection still receives responses, and fails when
  // none has arrived for seconds.
  void start_draining();
  bool is_draining() const { return is_draining_; }
  // Returns when a part of an incomplete frame last arrived, if its call ID is at most
  // `max_call_id`.
  std::optional<Clock::time_point> find_progress_time(std::uint64_t max_call_id) const;

  // Thread-safe.
  EventLoop& get_loop() const { return loop_; }

  // Empty until the handshake ends.
  const Principal& get_peer() const { return peer_; }
  // Returns kUnauthenticated if the peer's certificate is revoked.
  Status check_revocation();
  // Applies AccessPolicy::check_older_peer, if the peer is below the lowest accepted level.
  Status check_feature_level(std::string_view method_name) const;
  // Returns kPermissionDenied unless `is_allowed` holds for the peer's role.
  Status check_role(const AccessPolicy::Predicate& is_allowed, std::string_view method_name) const;

 private:
  // Repeats for as long as the connection is open.
  void look_up_host(const Address& address);
  // Moves to the next address whenever the current one stays silent.
  void schedule_address_timeout();
  void handle_addresses(const Result<IpAddresses>& addresses, std::uint16_t port);
  bool is_client() const { return !served_method_name_.empty(); }
  Status check_server();
  void record_outcome() const;
  void start_connecting(std::uint16_t port);
  void start_setup_timer();
  std::string describe_failure(const std::string& reason) const;
  void post_failure(std::string reason);

  void handle_established() override;
  std::span<char> get_input_space() override { return decoder_.get_free_space(); }
  void handle_input(std::size_t byte_count) override;
  void handle_failure(const std::string& reason) override;

  EventLoop& loop_;
  Credentials credentials_;
  Stream stream_;
  // Empty on the server's side.
  std::string served_method_name_;
  std::string address_;
  std::string server_name_;
  bool has_several_addresses_ = false;
  // True until the client has accepted its peer, and after skip_address.
  bool has_address_failed_ = true;
  // Of the first frame that no input has followed. Only with several addresses.
  std::optional<Clock::time_point> unanswered_send_time_;
  std::optional<HostLookup> lookup_;
  // The addresses that the client tries, and then the one that it is connected to.
  IpAddresses used_addresses_;
  Principal peer_;
  // The size of the revocation list when it was last found not to contain the peer.
  std::size_t checked_revocation_count_ = 0;
  Timer setup_timer_;
  Timer lookup_timer_{loop_};
  Timer address_timer_{loop_};
  Timer drain_timer_{loop_};
  Handlers handlers_;
  FrameDecoder decoder_;
  Clock::time_point progress_time_;
  bool is_draining_ = false;
  bool is_closed_ = false;
};

}  // namespace kestrel::rpc
