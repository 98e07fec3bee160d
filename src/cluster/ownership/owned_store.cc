#include "cluster/ownership/owned_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <functional>

#include "cluster/archive/markers.h"
#include "cluster/manifest/retention.h"
#include "io/store/exclusive_creation.h"
#include "io/store/pending_request.h"
#include "io/store/retry.h"

namespace kestrel::ownership {
namespace {

using namespace std::chrono_literals;

// A successful read relies on a check of this age. Every other result needs a new check.
constexpr auto kReadCheckInterval = 1s;
constexpr auto kMaxCheckDuration = 10s;
// An error is reported until an operation of its kind succeeds, or for this long.
constexpr auto kErrorRetention = 5min;
constexpr std::size_t kMaxOwnerLength = 80;
// A cluster lists and deletes objects only under these prefixes.
const std::string kManagedPrefixes[] = {"log/", manifest::kBuildKeyPrefix};

Status extract_status(const Status& status) { return status; }
template <typename T>
Status extract_status(const Result<T>& result) {
  return result.status();
}

// Heartbeats carry the text, and protobuf refuses a string that is not UTF-8.
std::string replace_unprintable_bytes(std::string text) {
  std::ranges::replace_if(text, std::not_fn(absl::ascii_isprint), '?');
  return text;
}

Result<std::optional<std::string>> read_marker_text(store::ObjectStore& store, const char* key) {
  const Result<std::string> text = store.get_object(key);
  if (text.ok()) return std::string(absl::StripAsciiWhitespace(*text));
  if (absl::IsNotFound(text.status())) return std::nullopt;
  return text.status();
}

// The creation marker comes first, because stores of release 0.1.0 have no other.
Result<std::optional<std::string>> read_owner(store::ObjectStore& store) {
  ASSIGN_OR_RETURN(auto owner, read_marker_text(store, archive::kCreationMarkerKey));
  if (owner) return owner;
  return read_marker_text(store, archive::kOwnerMarkerKey);
}

// Objects without an owner belong to a backup, or to a cluster whose marker was lost.
Status check_store_is_unused(store::ObjectStore& store) {
  ASSIGN_OR_RETURN(const auto backup, read_marker_text(store, archive::kBackupDescriptorKey));
  if (backup) {
    return make_error(StatusCode::kFailedPrecondition,
                      "url={} holds a backup; use an empty location", store.get_url());
  }
  for (const std::string& prefix : kManagedPrefixes) {
    ASSIGN_OR_RETURN(auto objects, store.list_objects(prefix));
    std::erase_if(objects, [](const auto& object) { return store::is_proposal_key(object.key); });
    if (objects.empty()) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "url={} has no owner marker, but holds key={}; use an empty location",
                      store.get_url(), objects[0].key);
  }
  return {};
}

// Other nested stores are harmless, because their keys are disjoint.
Status check_store_is_not_managed(const store::ObjectStore& store) {
  const std::vector<std::string> names = absl::StrSplit(store.get_url(), '/', absl::SkipEmpty());
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (std::ranges::count(kManagedPrefixes, names[index] + '/') == 0) continue;
    const auto ancestor = store.open_ancestor(names.size() - index);
    if (ancestor == nullptr) continue;
    const auto owner = read_owner(*ancestor);
    // Credentials may be limited to this store's prefix.
    if (absl::IsPermissionDenied(owner.status()) || absl::IsFailedPrecondition(owner.status()))
      continue;
    RETURN_IF_ERROR(owner.status());
    if (!*owner) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "url={} lies among the objects of the store at url={}; use another location",
                      store.get_url(), ancestor->get_url());
  }
  return {};
}

}  // namespace

std::string format_backup_owner(const std::string& cluster_id) { return "backup-of-" + cluster_id; }

Status OwnedStore::compare_owner(const std::optional<std::string>& owner, StatusCode code) const {
  if (owner == owner_) return {};
  if (!owner) {
    return make_error(code,
                      "the object store at url={} has no marker key={} with this cluster's ID {}: "
                      "check store.url, and that its file system is mounted",
                      get_url(), archive::kCreationMarkerKey, owner_);
  }
  return make_error(code,
                    "the object store at url={} belongs to another cluster or backup: owner='{}' "
                    "expected='{}'",
                    get_url(), absl::CHexEscape(owner->substr(0, kMaxOwnerLength)), owner_);
}

Status OwnedStore::claim_store() {
  const auto claim = [&]() -> Status {
    ASSIGN_OR_RETURN(std::optional<std::string> owner, read_owner(*store_));
    if (!owner) {
      // A restore by release 0.1.0 leaves objects and a restore marker, but no owner.
      ASSIGN_OR_RETURN(const auto restore_marker, read_marker(archive::kRestoreMarkerKey));
      Status status = restore_marker ? Status() : check_store_is_unused(*store_);
      if (status.ok()) status = check_store_is_not_managed(*store_);
      if (status.ok()) status = store_->create_object(archive::kOwnerMarkerKey, owner_);
      // A concurrent claim decides, whatever this one has seen.
      ASSIGN_OR_RETURN(owner, read_owner(*store_));
      if (!owner) RETURN_IF_ERROR(status);
    }
    return compare_owner(owner, StatusCode::kFailedPrecondition);
  };
  Status status = claim();
  record_outcome(kWrite, status);
  return status;
}

Status OwnedStore::check_owner() {
  {
    const std::lock_guard lock(mutex_);
    if (!unanswered_check_time_) unanswered_check_time_ = Clock::now();
  }
  const Result<std::optional<std::string>> owner = read_owner(*store_);
  Status status = owner.ok() ? compare_owner(*owner, StatusCode::kUnavailable)
                             : make_error(StatusCode::kUnavailable,
                                          "cannot read the object store's owner marker: {}",
                                          get_message(owner.status()));
  record_outcome(kCheck, status);
  return status;
}

Result<std::optional<std::string>> OwnedStore::read_marker(const char* key) {
  return read_marker_text(*store_, key);
}

void OwnedStore::record_outcome(Operation operation, const Status& status) {
  if (operation == kWrite && writes_ == Writes::kOptional) return;
  // Callers report a missing or corrupt object, which they alone can tell from an obsolete one.
  const bool is_object_error =
      absl::IsNotFound(status) || absl::IsDataLoss(status) || absl::IsAlreadyExists(status);
  const std::lock_guard lock(mutex_);
  outcomes_[operation] = {is_object_error ? Status() : status, Clock::now()};
  if (operation == kCheck) unanswered_check_time_.reset();
}

bool OwnedStore::was_owner_checked_recently() const {
  const std::lock_guard lock(mutex_);
  const Outcome& check = outcomes_[kCheck];
  return check.status.ok() && Clock::now() - check.time < kReadCheckInterval;
}

std::string OwnedStore::get_current_error() const {
  const std::lock_guard lock(mutex_);
  const Clock::time_point now = Clock::now();
  for (const Outcome& outcome : outcomes_) {
    if (!outcome.status.ok() && now - outcome.time < kErrorRetention) {
      return replace_unprintable_bytes(get_message(outcome.status));
    }
  }
  if (!unanswered_check_time_ || now - *unanswered_check_time_ < kMaxCheckDuration) {
    // A blocked or retried operation has no outcome yet.
    return replace_unprintable_bytes(store::get_pending_request_error());
  }
  return fmt::format("the object store at url={} does not answer", get_url());
}

template <typename Function>
auto OwnedStore::run_attempt(Operation operation, const Function& function)
    -> decltype(function()) {
  const bool is_mutation = operation == kWrite || operation == kDelete;
  if (is_mutation || !was_owner_checked_recently()) RETURN_IF_ERROR(check_owner());
  auto result = function();
  const Status status = extract_status(result);
  // A file system that was unmounted after the check lacks every object.
  if (operation == kList || operation == kWrite || !status.ok()) RETURN_IF_ERROR(check_owner());
  record_outcome(operation, status);
  return result;
}

template <typename Function>
auto OwnedStore::run_operation(Operation operation, const Function& function)
    -> decltype(function()) {
  if (outage_timeout_ == Clock::duration()) return run_attempt(operation, function);
  decltype(function()) result;
  RETURN_IF_ERROR(store::retry_request(outage_timeout_, [&]() -> store::AttemptResult {
    result = run_attempt(operation, function);
    if (result.ok()) return {};
    const auto owner = read_owner(*store_);
    const bool is_foreign = owner.ok() && owner->value_or(owner_) != owner_;
    return {is_foreign ? Status() : extract_status(result)};
  }));
  return result;
}

Status OwnedStore::put_object(const std::string& key, std::string_view bytes) {
  return run_operation(kWrite, [&] { return store_->put_object(key, bytes); });
}

Status OwnedStore::create_object(const std::string& key, std::string_view bytes) {
  return run_operation(kWrite, [&] { return store_->create_object(key, bytes); });
}

Result<std::string> OwnedStore::get_object(const std::string& key) {
  return run_operation(kRead, [&] { return store_->get_object(key); });
}

Result<std::string> OwnedStore::get_object_range(const std::string& key, std::uint64_t offset,
                                                 std::uint64_t size) {
  return run_operation(kRead, [&] { return store_->get_object_range(key, offset, size); });
}

Result<store::ObjectDigest> OwnedStore::upload_file(const std::string& key, const Path& source) {
  return run_operation(kWrite, [&] { return store_->upload_file(key, source); });
}

Result<std::vector<store::ObjectInfo>> OwnedStore::list_objects(const std::string& prefix) {
  return run_operation(kList, [&] { return store_->list_objects(prefix); });
}

Result<std::vector<store::Remnant>> OwnedStore::list_remnants(const std::string& prefix) {
  return run_operation(kList, [&] { return store_->list_remnants(prefix); });
}

Status OwnedStore::delete_remnant(const store::Remnant& remnant) {
  return run_operation(kDelete, [&] { return store_->delete_remnant(remnant); });
}

Status OwnedStore::sync_object(const std::string& key) {
  return run_operation(kWrite, [&] { return store_->sync_object(key); });
}

Status OwnedStore::delete_object(const std::string& key) {
  return run_operation(kDelete, [&] { return store_->delete_object(key); });
}

}  // namespace kestrel::ownership
