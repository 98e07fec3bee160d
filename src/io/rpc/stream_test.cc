#include "io/rpc/stream.h"

#include <gmock/gmock.h>

#include <array>

#include "io/rpc/acceptor.h"
#include "support/wait_until.h"

namespace kestrel::rpc {
namespace {

struct Peer : Stream::Listener {
  std::span<char> get_input_space() override { return buffer; }
  void handle_input(std::size_t byte_count) override { input.append(buffer.data(), byte_count); }
  void handle_input_end() override { has_input_ended = true; }
  void handle_failure(const std::string& reason) override {
    failure = reason;
    stream->close();
  }

  std::optional<Stream> stream;
  std::array<char, 1000> buffer;
  std::string input;
  std::string failure;
  bool has_input_ended = false;
};

class StreamTest : public testing::Test {
 protected:
  void TearDown() override { loop.stop(); }

  // Nothing listens on 127.0.0.2.
  void connect_client(std::initializer_list<const char*> hosts) {
    const std::uint16_t port = acceptor.listen("127.0.0.1:0").value().port();
    IpAddresses addresses;
    for (const char* host : hosts) addresses.push_back(boost::asio::ip::make_address(host));
    loop.run_and_wait([&] {
      acceptor.start_accepting([this](Descriptor socket) {
        server->stream.emplace(std::move(socket), nullptr).attach_listener(loop, server);
      });
      client->stream.emplace(nullptr).attach_listener(loop, client);
      client->stream->start_connecting(addresses, port);
    });
  }

  bool wait_on_loop(const std::function<bool()>& condition) {
    return wait_until([&] {
      bool is_met = false;
      loop.run_and_wait([&] { is_met = condition(); });
      return is_met;
    });
  }

  EventLoop loop;
  Acceptor acceptor{loop};
  const std::shared_ptr<Peer> client = std::make_shared<Peer>();
  const std::shared_ptr<Peer> server = std::make_shared<Peer>();
};

TEST_F(StreamTest, ClientTriesEachAddress) {
  connect_client({"127.0.0.2", "127.0.0.1"});
  loop.post_task([&] { client->stream->write_bytes("text"); });
  EXPECT_TRUE(wait_on_loop([&] { return server->input == "text"; }));
}

TEST_F(StreamTest, FailureOfTheLastAddressIsReported) {
  connect_client({"127.0.0.2"});
  EXPECT_TRUE(wait_on_loop([&] { return client->failure == "Connection refused"; }));
}

TEST_F(StreamTest, PausedInputArrivesWholeAfterItResumes) {
  connect_client({"127.0.0.1"});
  ASSERT_TRUE(wait_on_loop([&] { return server->stream.has_value(); }));
  std::string text;
  while (text.size() < (32 << 20)) text += std::to_string(text.size());
  loop.run_and_wait([&] {
    server->stream->set_input_paused(true);
    client->stream->write_bytes(text);
  });
  ASSERT_TRUE(wait_on_loop([&] { return client->stream->get_queued_byte_count() < text.size(); }));
  loop.run_and_wait([&] {
    EXPECT_EQ(server->input, "");
    server->stream->set_input_paused(false);
  });
  ASSERT_TRUE(wait_on_loop([&] { return server->input.size() >= text.size(); }));
  EXPECT_TRUE(server->input == text);
}

TEST_F(StreamTest, PeerThatEndedItsOutputStillReceives) {
  connect_client({"127.0.0.1"});
  ASSERT_TRUE(wait_on_loop([&] { return server->stream.has_value(); }));
  loop.run_and_wait([&] {
    server->stream->set_input_paused(true);
    client->stream->end_output();
  });
  ASSERT_TRUE(wait_on_loop([&] { return server->stream->has_peer_closed(); }));
  loop.post_task([&] { server->stream->set_input_paused(false); });
  ASSERT_TRUE(wait_on_loop([&] { return server->has_input_ended; }));
  loop.post_task([&] { server->stream->write_bytes("reply"); });
  EXPECT_TRUE(wait_on_loop([&] { return client->input == "reply"; }));
}

}  // namespace
}  // namespace kestrel::rpc
