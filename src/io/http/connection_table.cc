#include "io/http/connection_table.h"

#include "io/http/connection.h"

namespace kestrel::http {

bool ConnectionTable::add_connection(const std::shared_ptr<Connection>& connection,
                                     bool brings_slot) {
  const bool has_slot = brings_slot || take_free_slot();
  if (!has_slot && overflow_connections_.size() >= max_overflow_count_) {
    const auto oldest = std::ranges::find_if(
        overflow_connections_, [](const auto& entry) { return entry.second->is_evictable(); });
    if (oldest != overflow_connections_.end()) oldest->second->close();
  }
  index_entry(entries_[connection.get()] = {connection, ++use_count_, Flow(), has_slot});
  return has_slot;
}

void ConnectionTable::remove_connection(Connection& connection, bool keeps_slot) {
  const auto handle = entries_.extract(&connection);
  unindex_entry(handle.mapped());
  if (handle.mapped().has_slot && !keeps_slot) ++free_slot_count_;
}

bool ConnectionTable::assign_flow(Connection& connection, const Flow& flow) {
  const bool has_slot =
      entries_.at(&connection).has_slot || take_free_slot() || take_slot_of_largest_flow(flow);
  Entry& entry = entries_.at(&connection);
  const bool is_reindexed = !entry.has_slot || entry.flow != flow;
  if (is_reindexed) unindex_entry(entry);
  entry.use_number = ++use_count_;
  entry.flow = flow;
  entry.has_slot = has_slot;
  if (is_reindexed) index_entry(entry);
  return has_slot;
}

std::vector<std::shared_ptr<Connection>> ConnectionTable::list_connections() const {
  std::vector<std::shared_ptr<Connection>> connections;
  connections.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) connections.push_back(entry.connection);
  return connections;
}

bool ConnectionTable::take_free_slot() {
  std::size_t count = free_slot_count_;
  while (count > 0 && !free_slot_count_.compare_exchange_weak(count, count - 1)) {
  }
  return count > 0;
}

bool ConnectionTable::take_slot_of_largest_flow(const Flow& flow) {
  const auto largest =
      std::ranges::max_element(slot_counts_, {}, [](const auto& count) { return count.second; });
  const auto own = slot_counts_.find(flow);
  const std::size_t own_count = own == slot_counts_.end() ? 0 : own->second;
  if (largest == slot_counts_.end() || largest->second <= own_count + 1) return false;
  Entry* oldest = nullptr;
  for (auto& [connection, entry] : entries_) {
    if (!entry.has_slot || entry.flow != largest->first) continue;
    if (oldest != nullptr && oldest->use_number < entry.use_number) continue;
    if (connection->is_evictable()) oldest = &entry;
  }
  if (oldest == nullptr) return false;
  unindex_entry(*oldest);
  oldest->has_slot = false;
  index_entry(*oldest);
  oldest->connection->evict();
  return true;
}

void ConnectionTable::index_entry(const Entry& entry) {
  if (entry.has_slot) {
    ++slot_counts_[entry.flow];
  } else {
    overflow_connections_[entry.use_number] = entry.connection.get();
  }
}

void ConnectionTable::unindex_entry(const Entry& entry) {
  if (!entry.has_slot) {
    overflow_connections_.erase(entry.use_number);
  } else if (--slot_counts_[entry.flow] == 0) {
    slot_counts_.erase(entry.flow);
  }
}

}  // namespace kestrel::http
