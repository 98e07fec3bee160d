#pragma once

#include <list>
#include <memory>
#include <optional>

#include "io/rpc/address.h"
#include "io/rpc/descriptor.h"
#include "io/rpc/event_loop.h"
#include "io/rpc/host_lookup.h"

namespace kestrel::rpc {

// The listening TCP sockets of a "host:port". Any thread may call listen(). After that, use it only
// on its loop. It closes a new connection at once rather than use the reserve of
// descriptor_limit.h.
//
// A lookup may omit the host's IPv4 or IPv6 addresses, and an interface may get its address late.
// So the acceptor adds the addresses of a missing family when they become available, unless it
// listens only on loopback addresses.
class Acceptor {
 public:
  // Receives a non-blocking socket.
  using Handler = std::function<void(Descriptor socket)>;

  explicit Acceptor(EventLoop& loop) : loop_(loop), pause_timer_(loop), lookup_timer_(loop) {}

  // Binds each address of the host that belongs to this machine. Returns one of the endpoints,
  // which is a loopback one only if all are. The kernel chooses the port if `address` has port 0.
  // Blocks while the name servers do not answer.
  Result<Endpoint> listen(const std::string& address);
  // Does nothing after close().
  void start_accepting(Handler handler);
  // New connections wait in the kernel's backlog meanwhile.
  void pause_accepting(Clock::duration duration);
  void close();

 private:
  struct Socket {
    Endpoint endpoint;
    Descriptor descriptor;
    std::optional<Watch> watch;
  };

  // Returns kNotFound if `ip_address` does not belong to this machine.
  Status open_socket(const boost::asio::ip::address& ip_address);
  const Endpoint& get_external_endpoint() const;
  bool has_family(bool is_v6) const;
  void schedule_lookup();
  void add_missing_family(const IpAddresses& addresses);
  void watch_sockets();
  void accept_connection(int descriptor);

  EventLoop& loop_;
  Address address_;
  std::list<Socket> sockets_;
  Timer pause_timer_;
  Timer lookup_timer_;
  std::optional<HostLookup> lookup_;
  // A lookup's result can reach the loop after close(), which resets this.
  std::shared_ptr<Acceptor*> self_ = std::make_shared<Acceptor*>(this);
  Handler handler_;
};

}  // namespace kestrel::rpc
