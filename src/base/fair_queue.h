#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <list>
#include <optional>

#include "base/types.h"

namespace kestrel {

// Identifies the API key on whose behalf work runs.
using ClientId = std::uint64_t;

// One queue per client, so that a client's backlog delays only its own items. The caller bounds
// it. Operations take time linear in the number of clients with items. Not thread-safe.
template <typename Item>
class FairQueue {
 public:
  struct Entry {
    ClientId client_id;
    Clock::time_point enqueued_at;
    Item item;
  };

  // A client's items leave in order of arrival until the oldest has waited for `max_fifo_delay`, or
  // there are more than `max_fifo_length`. Then the newest leaves first: under overload, some are
  // served at once instead of all late.
  explicit FairQueue(Clock::duration max_fifo_delay = Clock::duration::max(),
                     std::size_t max_fifo_length = SIZE_MAX)
      : max_fifo_delay_(max_fifo_delay), max_fifo_length_(max_fifo_length) {}

  bool is_empty() const { return size_ == 0; }
  std::size_t get_size() const { return size_; }

  void push_item(ClientId client_id, Item item, Clock::time_point now) {
    auto queue = std::ranges::find(queues_, client_id, get_client_id);
    if (queue == queues_.end()) queue = queues_.emplace(queue);
    queue->push_back({client_id, now, std::move(item)});
    ++size_;
  }

  // Serves the client with the lowest get_usage(client_id), and equal ones in turn. A usage of
  // std::nullopt excludes the client.
  template <typename GetUsage>
  std::optional<Entry> pop_entry(Clock::time_point now, GetUsage get_usage) {
    auto selected = queues_.end();
    std::uint64_t min_usage = UINT64_MAX;
    for (auto queue = queues_.begin(); queue != queues_.end(); ++queue) {
      const std::optional<std::uint64_t> usage = get_usage(get_client_id(*queue));
      if (!usage || *usage >= min_usage) continue;
      min_usage = *usage;
      selected = queue;
    }
    if (selected == queues_.end()) return std::nullopt;
    const bool is_fifo = selected->size() <= max_fifo_length_ &&
                         now - selected->front().enqueued_at <= max_fifo_delay_;
    Entry entry = std::move(is_fifo ? selected->front() : selected->back());
    is_fifo ? selected->pop_front() : selected->pop_back();
    --size_;
    if (selected->empty()) {
      queues_.erase(selected);
    } else {
      queues_.splice(queues_.end(), queues_, selected);
    }
    return entry;
  }

  // Removes each client's oldest entries for as long as take(entry) returns true.
  template <typename Take>
  void take_oldest_entries(Take take) {
    for (Queue& queue : queues_) {
      for (; !queue.empty() && take(queue.front()); --size_) queue.pop_front();
    }
    queues_.remove_if([](const Queue& queue) { return queue.empty(); });
  }

 private:
  using Queue = std::deque<Entry>;  // Never empty.

  static ClientId get_client_id(const Queue& queue) { return queue.front().client_id; }

  Clock::duration max_fifo_delay_;
  std::size_t max_fifo_length_;
  std::list<Queue> queues_;  // The least recently served first.
  std::size_t size_ = 0;
};

// The number of items that each client has in progress. Not thread-safe.
class ClientCounts {
 public:
  std::uint64_t get_count(ClientId client_id) const {
    const auto entry = counts_.find(client_id);
    return entry == counts_.end() ? 0 : entry->second;
  }
  std::uint64_t get_total() const { return total_; }

  void increment_count(ClientId client_id) {
    ++counts_[client_id];
    ++total_;
  }
  void decrement_count(ClientId client_id) {
    if (--counts_[client_id] == 0) counts_.erase(client_id);
    --total_;
  }

 private:
  absl::flat_hash_map<ClientId, std::uint64_t> counts_;
  std::uint64_t total_ = 0;
};

}  // namespace kestrel
