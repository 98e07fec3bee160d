// The connection between `kestrel bench` and one worker. It carries no key, and is not encrypted.
#pragma once

#include <google/protobuf/io/zero_copy_stream_impl.h>

#include <memory>
#include <vector>

#include "base/status.h"
#include "cluster/proto/load_worker.pb.h"
#include "tools/load/catalog_write.h"

namespace kestrel::load {

// Every call blocks.
class WorkerLink {
 public:
  // Listens on `address`, which is HOST:PORT, until `count` workers have connected.
  static Result<std::vector<WorkerLink>> accept_workers(const std::string& address,
                                                        std::size_t count);
  // Retries for five minutes, so that the processes can start in any order.
  static Result<WorkerLink> connect(const std::string& address);

  Status send_message(const google::protobuf::MessageLite& message);
  // Returns kUnavailable if the other process has closed the connection.
  Status receive_message(google::protobuf::MessageLite& message);

 private:
  explicit WorkerLink(int descriptor);

  int descriptor_;
  std::unique_ptr<google::protobuf::io::FileInputStream> input_;  // Owns descriptor_.
};

pb::BenchWrite encode_write(const CatalogWrite& write);
CatalogWrite decode_write(const pb::BenchWrite& write);

}  // namespace kestrel::load
