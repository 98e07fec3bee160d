#include "simulation/simulated_store.h"

#include <cstring>
#include <utility>

#include "cluster/archive/checkpoint.h"
#include "cluster/archive/tail.h"
#include "io/store/retry.h"

namespace kestrel::simulation {

Status SimulatedStore::put_object(const std::string& key, std::string_view bytes) {
  RETURN_IF_ERROR(check_availability());
  const int version_count = objects_.contains(key) ? objects_[key].version_count + 1 : 1;
  if (version_count > max_version_count ||
      (!denied_prefix.empty() && key.starts_with(denied_prefix)))
    return absl::PermissionDeniedError(key);
  if (key == unreadable_key) unreadable_key.clear();
  const bool is_new_chunk = key.starts_with(archive::kChunkKeyPrefix) && !objects_.contains(key);
  scheduler_.counters["archived_chunks"] += is_new_chunk;
  Object object{.bytes = std::string(bytes), .version_count = version_count};
  if (const auto delay_ms = std::exchange(first_attempt_delay_ms, std::nullopt)) {
    scheduler_.schedule_task(*delay_ms, [this, key, object] { objects_[key] = object; });
    Status next_result = absl::UnavailableError("the put timed out");
    RETURN_IF_ERROR(store::retry_request(
        {}, [&] { return store::AttemptResult{std::exchange(next_result, {})}; },
        {.sleep_for = [](Clock::duration) {}}));
  }
  const bool is_new_site_object = (key.starts_with(archive::kTailKeyPrefix) ||
                                   key.starts_with(archive::kCheckpointKeyPrefix)) &&
                                  !objects_.contains(key);
  const bool is_affected = is_new_chunk ? scheduler_.draw_percent(30)
                                        : is_new_site_object && scheduler_.draw_percent(10);
  has_had_faulty_put_ |= is_affected && put_fault != PutFault::kNone;
  switch (is_affected ? put_fault : PutFault::kNone) {
    case PutFault::kLost:
      return {};
    case PutFault::kDelayed:
      has_had_delayed_put_ = true;
      scheduler_.schedule_task(scheduler_.draw_between(1, 5000),
                               [this, key, object] { objects_[key] = object; });
      return absl::UnavailableError("the put timed out");
    case PutFault::kUnsynced:
      object.is_durable = false;
      objects_[key] = std::move(object);
      return absl::UnknownError("the directory's sync failed");
    case PutFault::kCorrupted:
      object.bytes[scheduler_.draw_between(8, bytes.size() - 1)] ^= 1;
      object.is_corrupt = true;
      break;
    case PutFault::kNone:
      break;
  }
  objects_[key] = std::move(object);
  if (on_change) on_change(key);
  return {};
}

Status SimulatedStore::create_object(const std::string& key, std::string_view bytes) {
  RETURN_IF_ERROR(check_availability());
  return objects_.contains(key) ? absl::AlreadyExistsError(key) : put_object(key, bytes);
}

Result<std::string> SimulatedStore::get_object(const std::string& key) {
  RETURN_IF_ERROR(check_availability());
  if (key == unreadable_key) {
    Status status = absl::DataLossError("input/output error");
    status.SetPayload("kestrel/read-error", {});  // As in the directory store.
    return status;
  }
  const auto object = objects_.find(key);
  if (object == objects_.end()) return absl::NotFoundError(key);
  return object->second.bytes;
}

Result<std::string> SimulatedStore::get_object_range(const std::string& key, std::uint64_t offset,
                                                     std::uint64_t size) {
  ASSIGN_OR_RETURN(const std::string bytes, get_object(key));
  return bytes.substr(offset, size);
}

Result<store::ObjectDigest> SimulatedStore::upload_file(const std::string& key, const Path&) {
  throw Violation("the log uploads no files: key=" + key);
}

Result<std::vector<store::ObjectInfo>> SimulatedStore::list_objects(const std::string& prefix) {
  RETURN_IF_ERROR(check_availability());
  std::vector<store::ObjectInfo> listing;
  for (const auto& [key, object] : objects_) {
    if (key.starts_with(prefix)) listing.push_back({key, object.bytes.size()});
  }
  return listing;
}

Status SimulatedStore::delete_object(const std::string& key) {
  RETURN_IF_ERROR(check_availability());
  objects_.erase(key);
  if (on_change) on_change(key);
  return {};
}

Status SimulatedStore::sync_object(const std::string& key) {
  RETURN_IF_ERROR(get_object(key).status());
  objects_[key].is_durable = true;
  return {};
}

// Keys are FIRST-LAST, so they are in the order of their first positions.
LogPosition SimulatedStore::find_archived_position(LogPosition position) const {
  for (const auto& [key, object] : objects_) {
    if (!key.starts_with(archive::kChunkKeyPrefix) || object.is_corrupt || !object.is_durable)
      continue;
    char* separator = nullptr;
    if (std::strtoull(&key[std::strlen(archive::kChunkKeyPrefix)], &separator, 10) > position + 1)
      break;
    position = std::max<LogPosition>(position, std::strtoull(separator + 1, nullptr, 10));
  }
  return position;
}

std::shared_ptr<SimulatedStore> SimulatedStore::copy_durable_objects(Scheduler& scheduler) const {
  auto copy = std::make_shared<SimulatedStore>(scheduler);
  copy->objects_ = objects_;
  std::erase_if(copy->objects_, [](const auto& entry) { return !entry.second.is_durable; });
  return copy;
}

bool SimulatedStore::is_last_object_corrupt(const std::string& prefix) const {
  const auto end = objects_.lower_bound(prefix + '~');
  return end != objects_.lower_bound(prefix) && std::prev(end)->second.is_corrupt;
}

Status SimulatedStore::check_availability() const {
  if (!is_down) return {};
  ++scheduler_.counters["requests_during_store_outages"];
  return absl::UnavailableError("the store is down");
}

}  // namespace kestrel::simulation
