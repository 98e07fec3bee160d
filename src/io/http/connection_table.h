// Internal to the HTTP library.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <vector>

#include "io/http/message.h"

namespace kestrel::http {

// The open connections of one loop, and which of them hold one of the server's connection slots.
// Used only on that loop.
//
// A connection that finds no free slot stays open as an overflow connection, so that its request
// can be classified. It then takes a slot from the largest flow, unless its own flow is about as
// large. No flow can therefore exclude another, whether its connections are busy, slow or silent.
class ConnectionTable {
 public:
  // Borrows `free_slot_count`, which all loops share.
  ConnectionTable(std::atomic<std::size_t>& free_slot_count, std::size_t max_overflow_count)
      : free_slot_count_(free_slot_count), max_overflow_count_(max_overflow_count) {}

  // Returns whether it holds a slot. May close the oldest overflow connection. A connection from
  // another loop brings its slot, which remove_connection() has left it.
  bool add_connection(const std::shared_ptr<Connection>& connection, bool brings_slot);
  void remove_connection(Connection& connection, bool keeps_slot);
  // Call it for each request. Returns whether the connection holds a slot. May evict another.
  bool assign_flow(Connection& connection, const Flow& flow);
  // Returns a copy, because closing a connection removes it.
  std::vector<std::shared_ptr<Connection>> list_connections() const;

 private:
  struct Entry {
    std::shared_ptr<Connection> connection;
    std::uint64_t use_number;  // Orders connections by their last request.
    Flow flow;
    bool has_slot = false;
  };

  bool take_free_slot();
  bool take_slot_of_largest_flow(const Flow& flow);
  // Add `entry` to, and remove it from, slot_counts_ or overflow_connections_.
  void index_entry(const Entry& entry);
  void unindex_entry(const Entry& entry);

  std::atomic<std::size_t>& free_slot_count_;
  const std::size_t max_overflow_count_;
  absl::flat_hash_map<Connection*, Entry> entries_;
  absl::flat_hash_map<Flow, std::size_t> slot_counts_;
  absl::btree_map<std::uint64_t, Connection*> overflow_connections_;  // By use_number.
  std::uint64_t use_count_ = 0;
};

}  // namespace kestrel::http
