// Internal to the HTTP library.
#pragma once

#include <cstdint>
#include <map>
#include <set>

#include <boost/asio/ip/address.hpp>

namespace kestrel::http {

// Items that are grouped by their client's IP address, and ordered by an index. Not thread-safe.
template <typename Item>
class SourceQueues {
 public:
  using Source = boost::asio::ip::address;
  using Queue = std::map<std::uint64_t, Item>;

  std::size_t get_size() const { return size_; }

  void add_item(const Source& source, std::uint64_t index, Item item) {
    edit_queue(source, [&](Queue& queue) { queue.emplace(index, std::move(item)); });
  }
  // Does nothing if the item is absent.
  void remove_item(const Source& source, std::uint64_t index) {
    edit_queue(source, [&](Queue& queue) { queue.erase(index); });
  }

  // The next two methods require an item, and return a non-empty queue.
  const Queue& get_longest_queue() const { return queues_.at(lengths_.rbegin()->second); }
  // Sources take turns.
  const Queue& select_next_queue() {
    auto next = queues_.upper_bound(selected_source_);
    if (next == queues_.end()) next = queues_.begin();
    selected_source_ = next->first;
    return next->second;
  }

 private:
  template <typename Edit>
  void edit_queue(const Source& source, Edit edit) {
    Queue& queue = queues_[source];
    lengths_.erase({queue.size(), source});
    size_ -= queue.size();
    edit(queue);
    size_ += queue.size();
    if (queue.empty()) {
      queues_.erase(source);
    } else {
      lengths_.emplace(queue.size(), source);
    }
  }

  std::map<Source, Queue> queues_;
  std::set<std::pair<std::size_t, Source>> lengths_;
  Source selected_source_;
  std::size_t size_ = 0;
};

}  // namespace kestrel::http
