#include "roles/search_node/read_queue.h"

#include <algorithm>
#include <tuple>

namespace kestrel::search_node {
namespace {

using namespace std::chrono_literals;

// A read has this much CPU time before it is preempted or moves to the background.
constexpr Clock::duration kFirstTimeSlice = 1ms;
constexpr Clock::duration kTimeSlice = 250us;
// A foreground read is due after this part of its timeout, so a client's reads with long timeouts
// cannot make those with short ones expire.
constexpr int kDueDivisor = 3;
// Shorter timeouts rank equally. Among default searches, the expensive ones have the least left.
constexpr Clock::duration kMinRankedTimeout = 500ms;
// A read's due time is postponed by this multiple of its CPU time, and its client's usage grows by
// this multiple after the first time slice.
constexpr int kCpuTimePenalty = 4;
constexpr auto kUsageHalfLife = 25ms;
// A read that has waited for this part of its timeout is late, and may take a background read's
// slot.
constexpr int kLateDivisor = 20;
// Once a client's reads have been late for kOverloadDuration, those that wait for this part of
// their timeout are refused. A backlog that drains sooner, such as after a stall, loses nothing.
constexpr int kSheddingDivisor = 2;
constexpr auto kOverloadDuration = 250ms;
// A far query that is predicted to need no more than this is an ordinary search.
constexpr index::WorkUnits kMaxOrdinaryPrediction = 8'000'000;

bool has_waited(const ReadQueue::Entry& entry, int timeout_divisor, Clock::time_point now) {
  return now - entry.arrived_at > (entry.deadline - entry.arrived_at) / timeout_divisor;
}

Deadline get_due_time(const ReadQueue::Entry* entry) {
  const Deadline time = entry->arrived_at + kCpuTimePenalty * entry->cpu_time;
  if (entry->is_background()) return time;
  return time + std::max(entry->deadline - entry->arrived_at, kMinRankedTimeout) / kDueDivisor;
}

}  // namespace

bool ReadQueue::Entry::is_background() const {
  return is_over_allowance() && cpu_time >= kFirstTimeSlice;
}

Clock::duration ReadQueue::Entry::get_time_slice() const {
  return std::max(kTimeSlice, kFirstTimeSlice - cpu_time);
}

bool ReadQueue::add_read(Entry& entry) {
  auto client = std::ranges::find(clients_, entry.client_id, &Client::id);
  if (client == clients_.end()) client = clients_.insert(client, {.id = entry.client_id});
  if (queued_count_ + client->queued.size() >= options_.queue_limit) return false;
  entry.client = &*client;
  client->queued.insert(
      std::ranges::upper_bound(client->queued, get_due_time(&entry), {}, get_due_time), &entry);
  ++queued_count_;
  return true;
}

ReadQueue::Entry* ReadQueue::take_read(Clock::time_point now) {
  cpu_budget_.advance_time(now);
  decay_usage(now);
  if (Entry* entry = find_stopped_read(now)) return entry;
  if (Entry* entry = find_rejected_read(now)) return entry;
  if (!cpu_budget_.allows_foreground()) return nullptr;
  if (Entry* entry = find_displaced_read(now)) return entry;

  Entry* next = nullptr;
  const auto consider_read = [&](Entry* entry) {
    if (next == nullptr || precedes_read(*entry, *next)) next = entry;
  };
  for (Entry* entry : started_) {
    if (!entry->is_blocked && (!entry->is_background() || cpu_budget_.allows_background()))
      consider_read(entry);
  }
  const Clock::duration max_usage = get_max_starting_usage();
  for (const Client& client : clients_) {
    if (!client.queued.empty() && has_free_slot(client) &&
        (client.usage <= max_usage || client.started_count == 0)) {
      consider_read(client.queued.front());
    }
  }
  if (next != nullptr && !next->is_started) {
    next->is_started = true;
    next->client->queued.pop_front();
    --queued_count_;
    ++next->client->started_count;
    started_.insert(std::ranges::upper_bound(started_, next->arrived_at, {}, &Entry::arrived_at),
                    next);
  }
  return next;
}

bool ReadQueue::precedes_read(const Entry& first, const Entry& second) {
  const auto get_rank = [](const Entry& entry) {
    return std::tuple(entry.is_low_priority || entry.is_background(), entry.client->usage,
                      get_due_time(&entry));
  };
  return get_rank(first) < get_rank(second);
}

void ReadQueue::charge_time(Entry& entry, Clock::duration cpu_time) {
  entry.cpu_time += cpu_time;
  entry.client->usage += entry.cpu_time > kFirstTimeSlice ? kCpuTimePenalty * cpu_time : cpu_time;
  if (entry.is_background()) {
    cpu_budget_.charge_background_time(cpu_time);
  } else {
    cpu_budget_.charge_foreground_time(cpu_time);
  }
}

void ReadQueue::review_prediction(Entry& entry, index::WorkUnits search_work,
                                  Clock::time_point now) {
  if (!entry.allowance || entry.stop_reason || search_work <= kMaxOrdinaryPrediction) return;
  entry.allowance = 0;
  if (!cpu_budget_.admit_expensive_search(std::chrono::nanoseconds(search_work),
                                          entry.deadline - now)) {
    entry.stop_reason = pb::TARGET_OUTCOME_WORK_LIMIT;
  }
}

void ReadQueue::remove_read(Entry& entry) {
  if (!entry.is_started) {
    entry.client->queued.erase(std::ranges::find(entry.client->queued, &entry));
    --queued_count_;
    return;
  }
  std::erase(started_, &entry);
  --entry.client->started_count;
  if (entry.is_concurrent && entry.allowance && !entry.is_background() &&
      entry.stop_reason != pb::TARGET_OUTCOME_WORK_LIMIT)
    cpu_budget_.add_ordinary_time(entry.cpu_time);
}

ReadQueue::Entry* ReadQueue::find_movable_read() const {
  if (queued_count_ == 0) return nullptr;
  const auto get_length = [](const Client& client) { return client.queued.size(); };
  return std::ranges::max_element(clients_, {}, get_length)->queued.front();
}

void ReadQueue::decay_usage(Clock::time_point now) {
  if (now < next_decay_at_) return;
  next_decay_at_ = now + kUsageHalfLife;
  for (Client& client : clients_) client.usage /= 2;
  clients_.remove_if([](const Client& client) {
    return client.usage < kTimeSlice && client.queued.empty() && client.started_count == 0;
  });
}

// The remaining work of a search is unknown, but about as large as the work so far. A background
// read stops as soon as it would wait past its deadline for that much, behind the older ones.
ReadQueue::Entry* ReadQueue::find_stopped_read(Clock::time_point now) {
  int background_count = 0;
  for (Entry* entry : started_) {
    Clock::duration wait_time = {};
    if (entry->is_background()) {
      wait_time = cpu_budget_.predict_background_duration(++background_count * entry->cpu_time) -
                  entry->cpu_time;
    }
    if (wait_time >= entry->deadline - now) {
      entry->stop_reason =
          entry->is_over_allowance() ? pb::TARGET_OUTCOME_WORK_LIMIT : pb::TARGET_OUTCOME_TIMEOUT;
    }
    if (entry->stop_reason && !entry->is_blocked) return entry;
  }
  return nullptr;
}

// Without shedding, the delay grows until every read starts just before its deadline, uses the CPU
// and the disk, and then times out.
ReadQueue::Entry* ReadQueue::find_rejected_read(Clock::time_point now) {
  for (Client& client : clients_) {
    const bool is_late =
        !client.queued.empty() && has_waited(*client.queued.front(), kLateDivisor, now);
    client.overloaded_at = is_late
                               ? std::min<Deadline>(client.overloaded_at, now + kOverloadDuration)
                               : Deadline::max();
    if (client.queued.empty()) continue;
    Entry& entry = *client.queued.front();
    if (now >= client.overloaded_at && has_waited(entry, kSheddingDivisor, now)) {
      entry.stop_reason = pb::TARGET_OUTCOME_OVERLOADED;
    } else if (now >= entry.deadline) {
      entry.stop_reason = pb::TARGET_OUTCOME_TIMEOUT;
    }
    if (entry.stop_reason) return &entry;
  }
  return nullptr;
}

ReadQueue::Entry* ReadQueue::find_displaced_read(Clock::time_point now) {
  const auto is_late = [now](const Entry* entry) { return has_waited(*entry, kLateDivisor, now); };
  for (const Client& client : clients_) {
    if (has_free_slot(client)) continue;
    Entry* last = nullptr;
    for (Entry* entry : started_) {
      // A client cannot displace the reads of one that holds fewer slots.
      if (entry->is_background() && !entry->is_blocked &&
          entry->client->started_count >= client.started_count &&
          (last == nullptr || precedes_read(*last, *entry))) {
        last = entry;
      }
    }
    if (last == nullptr || std::ranges::none_of(client.queued, is_late)) continue;
    last->stop_reason = pb::TARGET_OUTCOME_WORK_LIMIT;
    return last;
  }
  return nullptr;
}

// While the disk holds a client back, those that have used more must not lengthen the disk's queue.
Clock::duration ReadQueue::get_max_starting_usage() const {
  Clock::duration usage = Clock::duration::max();
  for (const Entry* entry : started_) {
    if (entry->is_blocked && !entry->is_background() && !entry->client->queued.empty())
      usage = std::min(usage, entry->client->usage);
  }
  return usage;
}

bool ReadQueue::has_free_slot(const Client& client) const {
  return client.started_count < options_.slot_count - started_.size();
}

}  // namespace kestrel::search_node
