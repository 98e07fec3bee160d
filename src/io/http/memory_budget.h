// Internal to the HTTP library.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>

#include "io/http/message.h"

namespace kestrel::http {

// The memory of a server's large request bodies and responses. Thread-safe.
//
// A flow may hold only as much as it leaves free. So one flow gets at most half of the budget, two
// a third each, and a new flow finds memory whatever the others do.
class MemoryBudget {
 public:
  // Destroying its last reference frees the bytes. Must not outlive the budget.
  class Reservation;
  using ReservationPointer = std::shared_ptr<const Reservation>;

  explicit MemoryBudget(std::size_t total_bytes) : total_bytes_(total_bytes) {}

  // Returns null if `flow` holds too much. A reservation counts as at most a quarter of the budget,
  // so that any size is possible. Those with the same non-null `shared_object` count once.
  ReservationPointer reserve_bytes(const Flow& flow, std::size_t byte_count,
                                   const SharedObject& shared_object = {});

 private:
  const std::size_t total_bytes_;
  std::mutex mutex_;  // Guards the fields below.
  std::size_t used_bytes_ = 0;
  absl::flat_hash_map<Flow, std::size_t> flow_bytes_;
  absl::flat_hash_map<const void*, std::weak_ptr<const Reservation>> shared_reservations_;
};

}  // namespace kestrel::http
