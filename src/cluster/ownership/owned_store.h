// The only access that a cluster has to its object store, and a backup to its output.
//
// Invariant: no operation reads, writes or deletes an object unless the store's marker names the
// owner. A store with another owner, or with a missing or unreadable marker, is kUnavailable, so
// its lack of an object is never taken for kNotFound. Thread-safe.
#pragma once

#include <array>
#include <mutex>
#include <optional>

#include "io/store/object_store.h"

namespace kestrel::ownership {

class OwnedStore final : public store::ObjectStore {
 public:
  // kOptional is for a process that writes only what its readers can recompute from the log.
  // get_current_error then omits failed writes, so the process may have read-only access.
  enum class Writes { kRequired, kOptional };

  // `owner` is a cluster ID, or the result of format_backup_owner. Operations wait up to
  // `outage_timeout` for a store without retries of its own, unless it has another owner.
  OwnedStore(std::shared_ptr<store::ObjectStore> store, std::string owner,
             Writes writes = Writes::kRequired, Clock::duration outage_timeout = {})
      : store_(std::move(store)),
        owner_(std::move(owner)),
        writes_(writes),
        outage_timeout_(store::is_s3_url(store_->get_url()) ? Clock::duration() : outage_timeout) {}

  // Takes ownership of an unused store. Of two concurrent owners only one succeeds. Idempotent.
  // Returns kFailedPrecondition if the store has another owner or holds Kestrel's objects.
  Status claim_store();
  // Reads the marker.
  Status check_owner();
  // Returns the text of a small object, or nullopt if it does not exist. Needs no ownership.
  Result<std::optional<std::string>> read_marker(const char* key);

  // Describes the current reason why operations fail, or returns "" if there is none.
  std::string get_current_error() const;
  // Returns a handle whose operations neither set nor clear the errors of this one.
  std::shared_ptr<OwnedStore> make_unreported_handle() const {
    return std::make_shared<OwnedStore>(store_, owner_);
  }

  Status put_object(const std::string& key, std::string_view bytes) override;
  Status create_object(const std::string& key, std::string_view bytes) override;
  Result<std::string> get_object(const std::string& key) override;
  Result<std::string> get_object_range(const std::string& key, std::uint64_t offset,
                                       std::uint64_t size) override;
  Result<store::ObjectDigest> upload_file(const std::string& key, const Path& source) override;
  Result<std::vector<store::ObjectInfo>> list_objects(const std::string& prefix) override;
  Status delete_object(const std::string& key) override;
  Status sync_object(const std::string& key) override;
  Result<std::vector<store::Remnant>> list_remnants(const std::string& prefix) override;
  Status delete_remnant(const store::Remnant& remnant) override;
  std::string get_url() const override { return store_->get_url(); }
  std::shared_ptr<ObjectStore> open_ancestor(std::size_t level_count) const override {
    return store_->open_ancestor(level_count);
  }

 private:
  // A store can permit one kind of operation and deny another.
  enum Operation { kCheck, kRead, kList, kWrite, kDelete, kOperationCount };
  struct Outcome {
    Status status;
    Clock::time_point time;
  };

  Status compare_owner(const std::optional<std::string>& owner, StatusCode code) const;
  bool was_owner_checked_recently() const;
  void record_outcome(Operation operation, const Status& status);
  template <typename Function>
  auto run_attempt(Operation operation, const Function& function) -> decltype(function());
  template <typename Function>
  auto run_operation(Operation operation, const Function& function) -> decltype(function());

  const std::shared_ptr<store::ObjectStore> store_;
  const std::string owner_;
  const Writes writes_;
  const Clock::duration outage_timeout_;
  mutable std::mutex mutex_;  // Guards the fields below. Never held during I/O.
  std::array<Outcome, kOperationCount> outcomes_;
  // When the oldest check began that no finished check has followed.
  std::optional<Clock::time_point> unanswered_check_time_;
};

std::string format_backup_owner(const std::string& cluster_id);

}  // namespace kestrel::ownership
