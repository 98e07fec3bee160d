#include "io/http/connection_table.h"

#include "io/http/connection.h"

namespace kestrel::http {

void ConnectionTable::set_limits(std::size_t max_slot_count, std::size_t max_overflow_count) {
  max_slot_count_ = max_slot_count;
  max_overflow_count_ = max_overflow_count;
  while (get_slot_count() > max_slot_count_ && free_slot(0)) {
  }
  close_excess_overflow();
}

void ConnectionTable::add_connection(const std::shared_ptr<Connection>& connection) {
  const Entry entry{connection, ++use_count_, Flow(), has_free_slot()};
  index_entry(entries_[connection.get()] = entry);
  close_excess_overflow();
}

void ConnectionTable::remove_connection(Connection& connection) {
  unindex_entry(entries_.extract(&connection).mapped());
}

void ConnectionTable::assign_flow(Connection& connection, const Flow& flow) {
  Entry& entry = entries_.at(&connection);
  bool has_slot = entry.has_slot || has_free_slot();
  if (!has_slot && flow.request_class != RequestClass::kPublic) {
    const auto own = slot_connections_.find(flow);
    has_slot = free_slot(own == slot_connections_.end() ? 1 : own->second.size() + 1);
  }
  unindex_entry(entry);
  entry.use_number = ++use_count_;
  entry.flow = flow;
  entry.has_slot = has_slot;
  index_entry(entry);
}

std::vector<std::shared_ptr<Connection>> ConnectionTable::list_connections() const {
  std::vector<std::shared_ptr<Connection>> connections;
  connections.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) connections.push_back(entry.connection);
  return connections;
}

Connection* ConnectionTable::find_oldest_evictable(const ConnectionList& connections) {
  const auto oldest = std::ranges::find_if(
      connections, [](const auto& entry) { return entry.second->is_evictable(); });
  return oldest == connections.end() ? nullptr : oldest->second;
}

bool ConnectionTable::free_slot(std::size_t max_kept_count) {
  const auto is_public = [](const auto& list) {
    return list.first.request_class == RequestClass::kPublic;
  };
  const auto largest = std::ranges::max_element(slot_connections_, {}, [&](const auto& list) {
    return std::pair(is_public(list), list.second.size());
  });
  if (largest == slot_connections_.end()) return false;
  // Requests without a key are served without a slot.
  const bool needs_slot = !is_public(*largest);
  if (needs_slot && largest->second.size() <= max_kept_count) return false;
  Connection* oldest =
      needs_slot ? find_oldest_evictable(largest->second) : largest->second.begin()->second;
  if (oldest == nullptr) return false;
  Entry& entry = entries_.at(oldest);
  unindex_entry(entry);
  entry.has_slot = false;
  index_entry(entry);
  if (needs_slot) oldest->evict();
  return true;
}

void ConnectionTable::close_excess_overflow() {
  while (overflow_connections_.size() > max_overflow_count_) {
    Connection* oldest = find_oldest_evictable(overflow_connections_);
    if (oldest == nullptr) return;
    oldest->close();
  }
}

void ConnectionTable::index_entry(const Entry& entry) {
  ConnectionList& list = entry.has_slot ? slot_connections_[entry.flow] : overflow_connections_;
  list.emplace_hint(list.end(), entry.use_number, entry.connection.get());
}

void ConnectionTable::unindex_entry(const Entry& entry) {
  ConnectionList& list = entry.has_slot ? slot_connections_[entry.flow] : overflow_connections_;
  list.erase(entry.use_number);
  if (entry.has_slot && list.empty()) slot_connections_.erase(entry.flow);
}

}  // namespace kestrel::http
