// An HTTP server whose handler echoes the body, and raw clients for it.
#pragma once

#include <gmock/gmock.h>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include <atomic>
#include <map>
#include <span>

#include "io/http/server.h"

namespace kestrel::http {

// Sends `text`, and returns what arrives until the connection ends.
template <typename Stream>
std::string exchange_text(Stream&& stream, const std::string& text) {
  boost::asio::write(stream, boost::asio::buffer(text));
  std::string response;
  boost::system::error_code error;
  boost::asio::read(stream, boost::asio::dynamic_buffer(response), error);
  EXPECT_EQ(error, boost::asio::error::eof);
  return response;
}

class HttpServerTest : public testing::Test, public Handler {
 protected:
  boost::asio::ip::tcp::socket open_connection() {
    if (!server) {
      std::vector<LoopHandler> handlers;
      for (rpc::EventLoop& loop : std::span(loops, loop_count)) handlers.push_back({&loop, this});
      server = Server::start(options, handlers).value();
    }
    boost::asio::ip::tcp::socket socket(client_context);
    socket.connect({boost::asio::ip::address_v4::loopback(), server->get_port()});
    return socket;
  }

  // The path names the class, and the length of the Authorization header is the client ID.
  Flow classify_request(const Request& request) override {
    const std::map<std::string, RequestClass> classes = {{"/probe", RequestClass::kPublic},
                                                         {"/remove", RequestClass::kControl},
                                                         {"/list", RequestClass::kList},
                                                         {"/write", RequestClass::kWrite}};
    const auto entry = classes.find(request.target);
    ++classified_count;
    return {entry == classes.end() ? RequestClass::kRead : entry->second,
            request.authorization.size()};
  }
  std::optional<Response> check_headers(const Request& request) override {
    if (request.authorization != "invalid") return std::nullopt;
    return make_error_response(401, "unauthenticated", "");
  }
  bool can_start_read(ClientId) override { return allows_reads; }
  void handle_request(Exchange exchange) override {
    exchange.send_response({.body = exchange.get_request().body});
  }
  void record_shed_request(const Request&) override { ++shed_count; }
  void TearDown() override { server.reset(); }

  ServerOptions options{"127.0.0.1:0"};
  std::atomic<bool> allows_reads = true;
  std::atomic<int> classified_count = 0;
  std::atomic<int> shed_count = 0;
  boost::asio::io_context client_context;
  rpc::EventLoop loops[2];
  std::size_t loop_count = 2;
  std::unique_ptr<Server> server;
};

}  // namespace kestrel::http
