#pragma once

#include <functional>
#include <utility>

#include "base/status.h"
#include "cluster/proto/log_storage.pb.h"

namespace kestrel::backup {

// Divides consecutive records into chunks of about 16 MiB. Equal records give equal chunks.
class ChunkWriter {
 public:
  using Sink = std::function<Status(const pb::RecordList& chunk)>;

  explicit ChunkWriter(Sink sink) : sink_(std::move(sink)) {}

  Status add_record(pb::Record record) {
    size_bytes_ += record.ByteSizeLong();
    *chunk_.add_records() = std::move(record);
    return size_bytes_ < kChunkBytes ? Status() : finish_chunk();
  }

  Status finish_chunk() {
    size_bytes_ = 0;
    return chunk_.records().empty() ? Status() : sink_(std::exchange(chunk_, {}));
  }

 private:
  static constexpr std::size_t kChunkBytes = 16 << 20;

  const Sink sink_;
  pb::RecordList chunk_;
  std::size_t size_bytes_ = 0;
};

}  // namespace kestrel::backup
