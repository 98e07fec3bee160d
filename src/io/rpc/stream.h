// A non-blocking TCP connection, with or without TLS.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "io/rpc/descriptor.h"
#include "io/rpc/event_loop.h"
#include "io/rpc/host_lookup.h"

namespace kestrel::rpc {

struct TlsSessionDeleter {
  void operator()(SSL* session) const { SSL_free(session); }
};
using TlsSession = std::unique_ptr<SSL, TlsSessionDeleter>;

// The session holds a reference to `context`.
TlsSession create_tls_session(SSL_CTX* context);

// The output of one loop iteration shares a TLS record and a system call. A ready socket is read
// once, unless that fills the buffer.
//
// While it is attached, use and destroy it only on the loop's thread, or after the loop has
// stopped.
class Stream {
 public:
  // The owner of a stream. No method runs inside a call to the stream, or once it is detached.
  class Listener {
   public:
    virtual ~Listener() = default;
    // The TCP and TLS handshakes have ended.
    virtual void handle_established() {}
    // Returns a non-empty buffer for the next handle_input().
    virtual std::span<char> get_input_space() = 0;
    virtual void handle_input(std::size_t byte_count) = 0;
    // The peer sends no more, but may still receive.
    virtual void handle_input_end() { handle_failure("the peer closed the connection"); }
    // The kernel has taken all output.
    virtual void handle_output_sent() {}
    // Must close or destroy the stream.
    virtual void handle_failure(const std::string& reason) = 0;
  };

  // The server's side of an accepted socket. `session` is new, or null for plain TCP.
  Stream(Descriptor socket, TlsSession session);
  // A client, which needs attach_listener() and then start_connecting().
  explicit Stream(TlsSession session);
  ~Stream() { detach_listener(); }
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;

  // Requires the thread of `loop`. `listener` must own the stream for as long as it is attached.
  void attach_listener(EventLoop& loop, std::weak_ptr<Listener> listener);
  // Buffered input and output remain. Another thread may take the stream once the listener's
  // current method, if any, has returned.
  void detach_listener();
  // Tries `addresses` in order, instead of any earlier ones. Requires is_connecting().
  void start_connecting(const IpAddresses& addresses, std::uint16_t port);
  // Abandons a TCP handshake for one with the next address. Returns false unless it has both.
  bool skip_address();
  // Drops unsent output.
  void close();

  // Queues `bytes` until the end of the loop iteration, and of the handshakes.
  void write_bytes(std::string_view bytes);
  // Sends the output that the socket takes at once. Returns false on a failure.
  bool send_output();
  // Sends TLS close_notify and TCP FIN. Requires that all output is sent.
  void end_output();
  // While input is paused, only what TLS has already buffered arrives.
  void set_input_paused(bool is_paused);

  // True for a client until a TCP handshake has succeeded. It has sent no output.
  bool is_connecting() const { return phase_ == Phase::kConnecting; }
  std::size_t get_queued_byte_count() const { return output_.size() - output_offset_; }
  bool has_unsent_output() const { return !output_.empty() || !wire_output_.empty(); }
  // Also true if input is paused, or some of it is unread.
  bool has_peer_closed() const { return has_peer_closed_; }
  // The time since the kernel received the newest input, to within one kernel tick.
  Clock::duration get_input_age() const;
  int get_descriptor() const { return socket_.get_value(); }
  const SSL* get_session() const { return session_.get(); }
  // False for a server, and for a client that has no address to try.
  bool has_endpoint() const { return !endpoints_.empty(); }
  const Endpoint& get_endpoint() const { return endpoints_.front(); }

 private:
  enum class Phase { kConnecting, kHandshaking, kEstablished };
  // The streams of one loop iteration. A detached stream leaves a null entry.
  using DeferredList = std::vector<Stream*>;

  static BIO_METHOD* create_bio_method();
  void configure_session();
  void configure_socket();
  void watch_socket();
  void update_watch();
  // Leads to handle_events(0) at the end of the loop iteration, unless the stream is detached.
  void defer_event();

  // The methods from here on report failures through `failure_`.
  void handle_events(std::uint32_t events);
  void flush_output(Listener& listener);
  void connect_socket();
  void finish_connecting();
  void advance_handshake(Listener& listener);
  void read_input(Listener& listener);
  // Both return 0 if no input is available, at the end of input, and on a failure.
  std::size_t receive_bytes(std::span<char> space);
  std::size_t decrypt_bytes(std::span<char> space);
  void check_tls_result(int result);
  void record_failure(int error_number);
  bool is_attached() const { return loop_ != nullptr; }

  std::vector<Endpoint> endpoints_;  // The current one first.
  Descriptor socket_;
  TlsSession session_;
  Phase phase_;
  EventLoop* loop_ = nullptr;
  std::weak_ptr<Listener> listener_;
  std::optional<Watch> watch_;
  // The list that holds this stream until its deferred event, and its index there.
  std::shared_ptr<DeferredList> deferred_list_;
  std::size_t deferred_index_ = 0;

  std::string output_;
  std::size_t output_offset_ = 0;
  std::string wire_output_;  // The next part of the output, as it is sent.
  std::size_t wire_offset_ = 0;
  std::string failure_;
  int remaining_receive_count_ = 0;
  bool has_unreported_output_ = false;
  bool is_input_paused_ = false;
  bool has_input_ended_ = false;
  bool has_peer_closed_ = false;
};

}  // namespace kestrel::rpc
