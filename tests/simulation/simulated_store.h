// An object store in memory, with outages and faulty puts.
#pragma once

#include <climits>
#include <optional>
#include <set>

#include "io/store/object_store.h"
#include "simulation/scheduler.h"

namespace kestrel::simulation {

// What happens to some puts of new chunks, tail objects and checkpoints. Only reading the object
// back reveals the first two. kUnsynced fails, and leaves the object readable but not durable.
enum class PutFault { kNone, kLost, kCorrupted, kDelayed, kUnsynced };

class SimulatedStore final : public store::ObjectStore {
 public:
  explicit SimulatedStore(Scheduler& scheduler) : scheduler_(scheduler) {}

  Status put_object(const std::string& key, std::string_view bytes) override;
  Status create_object(const std::string& key, std::string_view bytes) override;
  Result<std::string> get_object(const std::string& key) override;
  Result<std::string> get_object_range(const std::string& key, std::uint64_t offset,
                                       std::uint64_t size) override;
  Result<store::ObjectDigest> upload_file(const std::string& key, const Path& source) override;
  Result<std::vector<store::ObjectInfo>> list_objects(const std::string& prefix) override;
  Status delete_object(const std::string& key) override;
  Status sync_object(const std::string& key) override;
  std::string get_url() const override { return "simulation"; }
  std::shared_ptr<ObjectStore> open_ancestor(std::size_t) const override { return nullptr; }

  // Intact and durable log chunks hold every position after `position` up to the returned one.
  LogPosition find_archived_position(LogPosition position = 0) const;

  // Returns a function that makes the store a copy of its present state.
  std::function<void()> capture_copy() {
    return [this, objects = objects_] { objects_ = objects; };
  }

  // Returns what a power loss would leave, as a store without faults.
  std::shared_ptr<SimulatedStore> copy_durable_objects(Scheduler& scheduler) const;
  bool is_last_object_corrupt(const std::string& prefix) const;
  bool has_had_faulty_put() const { return has_had_faulty_put_; }
  bool has_had_delayed_put() const { return has_had_delayed_put_; }
  void visit_objects(const std::function<void(const std::string&, std::string_view)>& visit) const {
    for (const auto& [key, object] : objects_) visit(key, object.bytes);
  }

  // If set, runs after each successful put or deletion.
  std::function<void(const std::string& key)> on_change;
  // Reads of this key fail with an I/O error until the next put.
  std::string unreadable_key;
  // If not empty, puts of keys with this prefix fail.
  std::string denied_prefix;
  // If set, the next put succeeds at its second attempt, and its first one arrives this much later.
  std::optional<TimeMs> first_attempt_delay_ms;
  // Puts of a key fail once it has had this many, as in a bucket with versioning.
  int max_version_count = INT_MAX;
  bool is_down = false;
  PutFault put_fault = PutFault::kNone;

 private:
  struct Object {
    std::string bytes;
    bool is_corrupt = false;
    bool is_durable = true;
    int version_count = 1;
  };

  Status check_availability() const;

  Scheduler& scheduler_;
  std::map<std::string, Object> objects_;
  bool has_had_faulty_put_ = false;
  bool has_had_delayed_put_ = false;
};

}  // namespace kestrel::simulation
