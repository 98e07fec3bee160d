#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/types.h"

namespace kestrel::log {

// Compares the uploads that API keys have recently offered, whether or not they were admitted. A
// key is light if it has offered under half as much as the heaviest, and then cannot be the cause
// of a backlog. Keys are pb::AppendIdentity.key_owner. Not thread-safe.
class UploadShares {
 public:
  // Returns whether the key is light, this upload included.
  bool add_upload(std::uint64_t key_owner, std::uint64_t image_count, Clock::time_point now);
  // Counts the keys with an upload in the last 10 minutes, as of the last add_upload().
  std::size_t get_key_count() const { return shares_.size(); }

 private:
  struct Share {
    double image_count = 0;  // Decays.
    Clock::time_point uploaded_at;
  };

  absl::flat_hash_map<std::uint64_t, Share> shares_;
  double max_image_count_ = 0;
  Clock::time_point decayed_at_;
};

}  // namespace kestrel::log
