// Exchanges fixed-size entries between tasks through the object store. A writer stores few large
// objects ordered by bucket, and a reader gets adjacent buckets with one request per object.
#pragma once

#include <cstring>
#include <functional>
#include <mutex>
#include <numeric>
#include <span>
#include <utility>

#include "base/bytes.h"
#include "base/parallel_tasks.h"
#include "cluster/proto/import.pb.h"
#include "io/store/object_store.h"

namespace kestrel::bulk_import {

using BucketedObjects = google::protobuf::RepeatedPtrField<pb::BucketedObject>;

// Thread-safe. Holds at most three times `max_entry_count` entries.
template <typename Entry>
class BucketWriter {
 public:
  using BucketFunction = std::function<std::size_t(const Entry&)>;

  BucketWriter(store::ObjectStore& store, std::string key_prefix, std::size_t bucket_count,
               std::size_t max_entry_count, BucketFunction get_bucket)
      : store_(store),
        key_prefix_(std::move(key_prefix)),
        bucket_count_(bucket_count),
        max_entry_count_(max_entry_count),
        get_bucket_(std::move(get_bucket)) {}

  Status add_entries(std::span<const Entry> entries) {
    Chunk chunk{{entries.begin(), entries.end()}, std::vector<std::uint32_t>(entries.size())};
    std::ranges::transform(entries, chunk.buckets.begin(), std::cref(get_bucket_));
    std::unique_lock lock(buffer_mutex_);
    chunks_.push_back(std::move(chunk));
    entry_count_ += entries.size();
    return entry_count_ > max_entry_count_ ? write_object(lock) : Status();
  }

  // Requires that every add_entries call has returned.
  Result<BucketedObjects> finish_objects() {
    std::unique_lock lock(buffer_mutex_);
    if (entry_count_ > 0) RETURN_IF_ERROR(write_object(lock));
    return std::move(objects_);
  }

 private:
  struct Chunk {
    std::vector<Entry> entries;
    std::vector<std::uint32_t> buckets;
  };

  // Releases `buffer_lock` before the upload, so that other threads fill the next object.
  Status write_object(std::unique_lock<std::mutex>& buffer_lock) {
    const std::lock_guard lock(upload_mutex_);
    std::vector<Chunk> chunks = std::exchange(chunks_, {});
    const std::size_t entry_count = std::exchange(entry_count_, 0);
    buffer_lock.unlock();

    std::vector<std::uint64_t> counts(bucket_count_);
    for (const Chunk& chunk : chunks) {
      for (const std::uint32_t bucket : chunk.buckets) ++counts[bucket];
    }
    std::vector<std::uint64_t> ends(bucket_count_);
    std::exclusive_scan(counts.begin(), counts.end(), ends.begin(), std::uint64_t{0});
    const auto buffer = std::make_unique_for_overwrite<Entry[]>(entry_count);
    const std::span<Entry> ordered(buffer.get(), entry_count);
    for (const Chunk& chunk : std::exchange(chunks, {})) {
      for (std::size_t index = 0; index < chunk.entries.size(); ++index) {
        ordered[ends[chunk.buckets[index]]++] = chunk.entries[index];
      }
    }
    pb::BucketedObject& object = *objects_.Add();
    object.set_key(fmt::format("{}-{}", key_prefix_, objects_.size()));
    for (std::size_t bucket = 0; bucket < bucket_count_; ++bucket) {
      object.add_entry_counts(counts[bucket]);
      object.add_checksums(compute_checksum(
          view_array_bytes(ordered.subspan(ends[bucket] - counts[bucket], counts[bucket]))));
    }
    return store_.put_object(object.key(), view_array_bytes(ordered));
  }

  store::ObjectStore& store_;
  const std::string key_prefix_;
  const std::size_t bucket_count_;
  const std::size_t max_entry_count_;
  const BucketFunction get_bucket_;
  std::mutex buffer_mutex_;  // Taken before upload_mutex_.
  std::vector<Chunk> chunks_;
  std::size_t entry_count_ = 0;
  std::mutex upload_mutex_;
  BucketedObjects objects_;
};

inline std::uint64_t count_bucket_entries(const BucketedObjects& objects, std::size_t bucket) {
  std::uint64_t entry_count = 0;
  for (const pb::BucketedObject& object : objects) entry_count += object.entry_counts(bucket);
  return entry_count;
}

// Returns the buckets [begin, end), each in no particular order.
template <typename Entry>
Result<std::vector<std::vector<Entry>>> read_buckets(store::ObjectStore& store,
                                                     const BucketedObjects& objects,
                                                     std::size_t begin, std::size_t end) {
  constexpr std::size_t kDownloadCount = 16;
  std::vector<std::vector<Entry>> buckets(end - begin);
  for (std::size_t bucket = begin; bucket < end; ++bucket) {
    buckets[bucket - begin].reserve(count_bucket_entries(objects, bucket));
  }
  std::mutex mutex;
  RETURN_IF_ERROR(run_parallel_tasks(kDownloadCount, objects.size(), [&](int index) -> Status {
    const pb::BucketedObject& object = objects[index];
    const auto get_offset = [&](std::size_t bucket) {
      const auto first = object.entry_counts().begin();
      return std::accumulate(first, first + bucket, std::uint64_t{0}) * sizeof(Entry);
    };
    const std::uint64_t size = get_offset(end) - get_offset(begin);
    if (size == 0) return {};
    ASSIGN_OR_RETURN(const std::string bytes,
                     store.get_object_range(object.key(), get_offset(begin), size));
    const std::lock_guard lock(mutex);
    std::string_view remaining = bytes;
    for (std::size_t bucket = begin; bucket < end; ++bucket) {
      const std::size_t entry_count = object.entry_counts(bucket);
      const std::string_view part = remaining.substr(0, entry_count * sizeof(Entry));
      remaining.remove_prefix(part.size());
      if (compute_checksum(part) != object.checksums(bucket)) {
        return make_error(StatusCode::kDataLoss, "checksum mismatch: key={} bucket={}",
                          object.key(), bucket);
      }
      std::vector<Entry>& entries = buckets[bucket - begin];
      entries.resize(entries.size() + entry_count);
      part.copy(reinterpret_cast<char*>(entries.data() + entries.size() - entry_count),
                part.size());
    }
    return {};
  }));
  return buckets;
}

}  // namespace kestrel::bulk_import
