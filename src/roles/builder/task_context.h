#pragma once

#include <algorithm>
#include <functional>
#include <mutex>

#include "base/file.h"
#include "base/image_row.h"
#include "cluster/log_client/log_client.h"
#include "cluster/manifest/retention.h"
#include "io/store/object_store.h"
#include "roles/builder/change_cache.h"

namespace kestrel::builder {

// Everything that one task attempt uses. It borrows for the duration of the attempt.
struct TaskContext {
  pb::Task task;
  // The state at which the attempt started. Its output reflects state.position.
  log_client::LogState state;
  store::ObjectStore& store;
  // See LogClient::read_records.
  delta::RecordReader read_records;
  ChangeCache& change_cache;
  // Returns kCancelled once the attempt is no longer assigned.
  std::function<Status()> check_assignment;
  // Held while computing an index, so that one large attempt computes while another transfers.
  std::mutex& compute_mutex;
  Path temporary_directory;
  std::size_t thread_count = 1;
  std::uint64_t memory_budget_bytes = 0;
  bool uses_hash_routing = false;
  // The task runs again within its attempt, after damaged input.
  bool is_repair = false;
  // An unreadable row file may hold the only exact vectors, so each is read again for this long.
  Clock::duration read_error_timeout = std::chrono::minutes(10);

  // No two runs share a key, because the store can apply a timed-out put after a later one.
  std::string make_key_prefix() const {
    return manifest::make_build_prefix(task.attempt_id()) + (is_repair ? "repair-" : "");
  }

  // A writer buffers about five files.
  std::size_t get_rows_per_file() const {
    return std::clamp<std::size_t>(memory_budget_bytes / 128 / sizeof(ImageRow), 1 << 12, 1 << 18);
  }
};

}  // namespace kestrel::builder
