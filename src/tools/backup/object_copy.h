#pragma once

#include <functional>
#include <span>

#include "cluster/proto/manifest.pb.h"
#include "io/store/object_store.h"

namespace kestrel::backup {

// The functions run concurrently on several threads.
struct CopyChecks {
  std::function<Status(const std::string& key, std::string_view bytes)> verify_row_file = {};
  // Runs immediately before each write to the target.
  std::function<Status()> check_target;
  // For the objects with a size.
  std::function<std::string(const std::string& key)> format_target_key = std::identity();
};

// Copies several objects at a time, and writes none before it is verified. An object with a size
// passes through a file in the temporary directory, and must match its size and checksum, or the
// result is kDataLoss. One without a size must be a row file, whose size and checksum are filled
// in.
Status copy_objects(store::ObjectStore& source, store::ObjectStore& target,
                    std::span<pb::ObjectReference> objects, const CopyChecks& checks);

}  // namespace kestrel::backup
