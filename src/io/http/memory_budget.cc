#include "io/http/memory_budget.h"

#include <algorithm>

namespace kestrel::http {

class MemoryBudget::Reservation {
 public:
  Reservation(MemoryBudget& budget, const Flow& flow, std::size_t byte_count,
              const SharedObject& shared_object)
      : budget_(budget), flow_(flow), byte_count_(byte_count), shared_object_(shared_object) {}
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;

  ~Reservation() {
    const std::lock_guard lock(budget_.mutex_);
    budget_.used_bytes_ -= byte_count_;
    if ((budget_.flow_bytes_[flow_] -= byte_count_) == 0) budget_.flow_bytes_.erase(flow_);
    // Another thread may have reserved the object again.
    const auto entry = budget_.shared_reservations_.find(shared_object_.get());
    if (entry != budget_.shared_reservations_.end() && entry->second.expired())
      budget_.shared_reservations_.erase(entry);
  }

 private:
  MemoryBudget& budget_;
  const Flow flow_;
  const std::size_t byte_count_;
  const SharedObject shared_object_;
};

MemoryBudget::ReservationPointer MemoryBudget::reserve_bytes(const Flow& flow,
                                                             std::size_t byte_count,
                                                             const SharedObject& shared_object) {
  byte_count = std::min(byte_count, total_bytes_ / 4);
  const std::lock_guard lock(mutex_);
  if (const auto entry = shared_reservations_.find(shared_object.get());
      entry != shared_reservations_.end()) {
    if (ReservationPointer reservation = entry->second.lock()) return reservation;
  }
  const auto held = flow_bytes_.find(flow);
  const std::size_t flow_bytes = (held == flow_bytes_.end() ? 0 : held->second) + byte_count;
  if (used_bytes_ + byte_count + flow_bytes > total_bytes_) return nullptr;
  used_bytes_ += byte_count;
  flow_bytes_[flow] = flow_bytes;
  auto reservation = std::make_shared<const Reservation>(*this, flow, byte_count, shared_object);
  if (shared_object != nullptr) shared_reservations_[shared_object.get()] = reservation;
  return reservation;
}

}  // namespace kestrel::http
