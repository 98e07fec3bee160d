#pragma once

#include <fmt/format.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

namespace kestrel {

// Forwards one TCP connection at 100 KB/s or less. The destructor waits until it has ended.
class SlowProxy {
 public:
  SlowProxy(const std::string& host, std::uint16_t port)
      : acceptor_(context_, {boost::asio::ip::make_address(host), 0}),
        address_(fmt::format("{}:{}", host, acceptor_.local_endpoint().port())),
        thread_([this, port] { forward_connection(port); }) {}

  const std::string& get_address() const { return address_; }

 private:
  static void forward_bytes(int source, int target) {
    std::array<char, 1000> buffer{};
    for (ssize_t size = 0; (size = ::recv(source, buffer.data(), buffer.size(), 0)) > 0;) {
      if (::send(target, buffer.data(), size, MSG_NOSIGNAL) != size) break;
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    ::shutdown(target, SHUT_RDWR);
  }

  void forward_connection(std::uint16_t port) {
    boost::asio::ip::tcp::socket client = acceptor_.accept();
    boost::asio::ip::tcp::socket upstream(context_);
    upstream.connect({acceptor_.local_endpoint().address(), port});
    const std::jthread responses(forward_bytes, upstream.native_handle(), client.native_handle());
    forward_bytes(client.native_handle(), upstream.native_handle());
  }

  boost::asio::io_context context_;
  boost::asio::ip::tcp::acceptor acceptor_;
  const std::string address_;
  const std::jthread thread_;
};

}  // namespace kestrel
