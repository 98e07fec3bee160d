#pragma once

#include <deque>
#include <list>
#include <optional>
#include <vector>

#include "base/fair_queue.h"
#include "cluster/proto/search.pb.h"
#include "index/common/work_budget.h"
#include "roles/search_node/cpu_budget.h"

namespace kestrel::search_node {

// Decides which of one thread's reads runs next, and which must stop. Free of clocks, threads and
// I/O. Not thread-safe. See journal/read-scheduler.md.
//
// A read is in the foreground until it has used up its allowance, and then in the background. Reads
// run in this order:
// 1. The foreground before the background, which also needs credit in the CpuBudget.
// 2. The client that has recently used the least CPU time.
// 3. The earliest due time: the arrival, plus a part of the timeout and a multiple of the CPU time.
//
// A started read holds a slot, and with it memory. A client may start another read while it holds
// fewer slots than are free, but only one while a client with less usage queues for the disk.
// Operations take time linear in the number of slots and clients.
class ReadQueue {
  struct Client;

 public:
  struct Options {
    std::size_t slot_count = 16;
    std::size_t queue_limit = 4096;  // Of the reads that have not started. A client gets half.
    CpuBudget::Options cpu;
  };

  struct Entry {
    ClientId client_id = 0;
    Clock::time_point arrived_at;
    Deadline deadline;
    std::optional<index::WorkUnits> allowance;  // Without one, a read is never stopped early.
    bool is_low_priority = false;  // It is ordered as a background read, but needs no credit.
    // Whether the node had other reads on its arrival. A single sequential client is no load.
    bool is_concurrent = true;

    // The caller keeps these two up to date.
    index::WorkUnits spent_work = 0;
    bool is_blocked = false;  // It waits for the disk.

    // The queue sets the rest.
    bool is_started = false;
    Clock::duration cpu_time = {};
    std::optional<pb::TargetOutcome> stop_reason;
    Client* client = nullptr;

    bool is_over_allowance() const {
      return (allowance && spent_work > *allowance) || stop_reason == pb::TARGET_OUTCOME_WORK_LIMIT;
    }
    bool is_background() const;
    // How long it should run before the next take_read().
    Clock::duration get_time_slice() const;
  };

  explicit ReadQueue(const Options& options) : options_(options), cpu_budget_(options.cpu) {}

  // Borrows `entry` until remove_read(). Returns false if the queue is full.
  bool add_read(Entry& entry);
  // Returns the read to run for one time slice, or to end if it has a stop_reason. Returns null if
  // none may run now, which can change with time alone: ask again after kRetryInterval.
  Entry* take_read(Clock::time_point now);
  void charge_time(Entry& entry, Clock::duration cpu_time);
  // If `search_work`, which is predicted for all nodes of a started read's search, is large, the
  // read loses its allowance. It gets a stop_reason too if the thread cannot spare that much.
  void review_prediction(Entry& entry, index::WorkUnits search_work, Clock::time_point now);
  void remove_read(Entry& entry);

  // Returns the next read of the client with the most that have not started, or null.
  Entry* find_movable_read() const;
  // Calls visit(Entry&) for each read. It may set stop_reason.
  template <typename Visit>
  void visit_reads(const Visit& visit) {
    for (Entry* entry : started_) visit(*entry);
    for (Client& client : clients_) {
      for (Entry* entry : client.queued) visit(*entry);
    }
  }
  std::size_t get_queued_count() const { return queued_count_; }
  bool is_empty() const { return queued_count_ == 0 && started_.empty(); }
  CpuBudget& get_cpu_budget() { return cpu_budget_; }

  static constexpr std::chrono::milliseconds kRetryInterval{1};

 private:
  struct Client {
    ClientId id;
    std::deque<Entry*> queued;  // Not started, in order of due time.
    std::size_t started_count = 0;
    Clock::duration usage = {};                // Halves periodically.
    Deadline overloaded_at = Deadline::max();  // Unless its queue becomes short before then.
  };

  static bool precedes_read(const Entry& first, const Entry& second);
  void decay_usage(Clock::time_point now);
  // These three return a read that must end, after setting its stop_reason, or null.
  Entry* find_stopped_read(Clock::time_point now);
  Entry* find_rejected_read(Clock::time_point now);
  Entry* find_displaced_read(Clock::time_point now);
  Clock::duration get_max_starting_usage() const;
  bool has_free_slot(const Client& client) const;

  const Options options_;
  CpuBudget cpu_budget_;
  std::list<Client> clients_;
  std::vector<Entry*> started_;  // The oldest first.
  std::size_t queued_count_ = 0;
  Deadline next_decay_at_;
};

}  // namespace kestrel::search_node
