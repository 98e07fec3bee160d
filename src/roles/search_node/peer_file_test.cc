#include <gmock/gmock.h>

#include "base/bytes.h"
#include "roles/search_node/peer_file_client.h"
#include "roles/search_node/peer_file_server.h"
#include "roles/search_node/segment_cache.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::search_node {
namespace {

// Segment 7 has replicas on "dead", "peer-0" and "peer-1". The store lacks its file.
class PeerFileTest : public testing::Test {
 protected:
  struct Peer {
    Peer(const Path& directory, rpc::EventLoop& loop, const rpc::Credentials& credentials)
        : files(directory), server({&loop}, credentials) {
      files.add_handler(server);
      address = fmt::format("127.0.0.1:{}", server.listen("127.0.0.1:0").value());
    }

    PeerFileServer files;
    rpc::Server server;
    std::string address;
  };

  PeerFileTest() {
    for (std::size_t index = 0; index < content.size(); ++index) content[index] = index % 251;
    assignment.segment.set_id(7);
    pb::ObjectReference& object = *assignment.segment.mutable_index_file();
    object.set_key("builds/7");
    object.set_size_bytes(content.size());
    object.set_checksum(compute_checksum(content));
    file_name = fmt::format("7-{:016x}.index", object.checksum());

    const auto manifest = std::make_shared<pb::Manifest>();
    pb::Partition& partition = *manifest->mutable_cold()->add_partitions();
    *partition.add_segments() = assignment.segment;
    for (const std::string name : {"dead", "peer-0", "peer-1"}) {
      std::filesystem::create_directory(root / name);
      partition.add_replicas(name);
      pb::SearchNode& node = *manifest->add_nodes();
      node.set_name(name);
      node.set_address(peers.emplace_back(root / name, loop, issue_credentials(name)).address);
    }
    peers.pop_front();
    options.cache_directory = root / "cache";
    options.store = store::open_object_store({.url = root / "dead"}).value();
    options.has_store_error = [] { return true; };
    options.peers = std::make_shared<PeerFileClient>("self", issue_credentials("self"));
    options.peers->set_manifest(manifest);
  }

  rpc::Credentials issue_credentials(const std::string& name) const {
    const auto identity = rpc::issue_certificate(authority, name, {"127.0.0.1"}, "cold").value();
    return rpc::make_credentials(authority.certificate_pem, identity).value();
  }

  void write_copy(const std::string& peer_name, bool is_corrupt) const {
    std::string bytes = content;
    bytes[300'000] ^= is_corrupt;
    ASSERT_OK(write_file_atomically(root / peer_name / file_name, bytes));
  }

  Status open_file() {
    return SegmentCache(options).open_file(assignment, [&](const Path& path) {
      EXPECT_TRUE(read_file(path).value() == content);
      return Status();
    });
  }

  const TemporaryDirectory directory;
  const Path root = directory.get_path();
  const rpc::Identity authority = rpc::create_certificate_authority("test-ca").value();
  std::string content = std::string(600'000, '\0');
  std::string file_name;
  SegmentAssignment assignment;
  rpc::EventLoop loop;
  std::deque<Peer> peers;
  NodeOptions options;
};

TEST_F(PeerFileTest, CopiesFromThePeerWhoseFileIsIntact) {
  for (const bool is_first_corrupt : {false, true}) {
    write_copy("peer-0", is_first_corrupt);
    write_copy("peer-1", !is_first_corrupt);
    EXPECT_OK(open_file());
    SegmentCache(options).remove_file(assignment.segment);
  }
}

TEST_F(PeerFileTest, StreamsFromAPeer) {
  write_copy("peer-1", /*is_corrupt=*/false);
  EXPECT_OK(SegmentCache(options).stream_file(assignment, [](const auto&) { return Status(); }));
}

TEST_F(PeerFileTest, CorruptCopySaysNothingAgainstTheStoredObject) {
  write_copy("peer-0", /*is_corrupt=*/true);
  ASSERT_OK(options.store->put_object("builds/7", content));
  EXPECT_OK(open_file());
}

TEST_F(PeerFileTest, MissingObjectOfAnAvailableStoreIsReported) {
  write_copy("peer-0", /*is_corrupt=*/false);
  options.has_store_error = [] { return false; };
  EXPECT_TRUE(is_object_corrupt(open_file()));
}

TEST_F(PeerFileTest, ServerRefusesOtherFilesAndLargeReads) {
  write_copy("peer-0", /*is_corrupt=*/false);
  write_copy("peer-1", /*is_corrupt=*/false);
  rpc::Channel channel(loop, issue_credentials("self"), peers.front().address);
  const auto read_part = [&](const std::string& path, std::uint32_t size_bytes) {
    pb::PeerFileRequest request;
    request.set_path(path);
    request.set_size_bytes(size_bytes);
    return channel.call_and_wait(kReadPeerFileMethod, request, Deadline::max()).status().code();
  };
  EXPECT_EQ(read_part(file_name, kMaxPeerReadBytes), StatusCode::kOk);
  EXPECT_EQ(read_part(file_name, kMaxPeerReadBytes + 1), StatusCode::kInvalidArgument);
  EXPECT_EQ(read_part("../peer-1/" + file_name, 1), StatusCode::kInvalidArgument);
  EXPECT_EQ(read_part(root / "peer-1" / file_name, 1), StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace kestrel::search_node
