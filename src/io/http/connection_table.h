// Internal to the HTTP library.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <vector>

#include "io/http/message.h"

namespace kestrel::http {

// The open connections of one loop, and which of them hold one of its connection slots. Used only
// on that loop.
//
// A connection that finds no free slot stays open as an overflow connection, so that its request
// can be classified. With a key, it then takes a slot from a connection without one, or else from
// the largest flow, unless its own flow is about as large. No flow can therefore exclude another,
// whether its connections are busy, slow or silent.
class ConnectionTable {
 public:
  // Closes the connections beyond the new limits.
  void set_limits(std::size_t max_slot_count, std::size_t max_overflow_count);
  bool has_free_slot() const { return get_slot_count() < max_slot_count_; }

  // May close the oldest overflow connection, or this one.
  void add_connection(const std::shared_ptr<Connection>& connection);
  void remove_connection(Connection& connection);
  // Call it for each request. May evict another connection.
  void assign_flow(Connection& connection, const Flow& flow);
  bool has_slot(Connection& connection) const { return entries_.at(&connection).has_slot; }
  // Returns a copy, because closing a connection removes it.
  std::vector<std::shared_ptr<Connection>> list_connections() const;

 private:
  struct Entry {
    std::shared_ptr<Connection> connection;
    std::uint64_t use_number;  // Orders connections by their last request.
    Flow flow;
    bool has_slot = false;
  };
  // By use_number.
  using ConnectionList = absl::btree_map<std::uint64_t, Connection*>;

  static Connection* find_oldest_evictable(const ConnectionList& connections);
  std::size_t get_slot_count() const { return entries_.size() - overflow_connections_.size(); }
  // Takes the slot of a connection without a key, or of the largest flow if that has more than
  // `max_kept_count`. Returns false if there is none.
  bool free_slot(std::size_t max_kept_count);
  void close_excess_overflow();
  // Add `entry` to, and remove it from, slot_connections_ or overflow_connections_.
  void index_entry(const Entry& entry);
  void unindex_entry(const Entry& entry);

  std::size_t max_slot_count_ = 0;
  std::size_t max_overflow_count_ = 0;
  absl::flat_hash_map<Connection*, Entry> entries_;
  absl::flat_hash_map<Flow, ConnectionList> slot_connections_;  // No list is empty.
  ConnectionList overflow_connections_;
  std::uint64_t use_count_ = 0;
};

}  // namespace kestrel::http
