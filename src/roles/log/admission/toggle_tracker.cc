#include "roles/log/admission/toggle_tracker.h"

#include <algorithm>

namespace kestrel::log {
namespace {

constexpr std::chrono::seconds kExpiryInterval{10};

}  // namespace

std::optional<std::uint64_t> ToggleTracker::find_awaited_work(const pb::IdList& products,
                                                              Clock::time_point now) {
  expire_products(now);
  std::optional<std::uint64_t> awaited_work;
  for (const ProductId product_id : products.ids()) {
    const auto entry = products_.find(product_id);
    if (entry == products_.end() || !entry->second.is_delisted) continue;
    awaited_work = std::max(awaited_work.value_or(0), entry->second.awaited_work);
  }
  return awaited_work;
}

void ToggleTracker::record_relisting(const pb::IdList& products, std::uint64_t total_work) {
  for (const ProductId product_id : products.ids()) {
    Product& product = products_[product_id];
    product.toggle_count += product.is_delisted;
    product.is_delisted = product.is_expiring = false;
    if (product.toggle_count == kMaxUnappliedToggleCount) product = {.awaited_work = total_work};
  }
}

void ToggleTracker::record_delisting(const pb::IdList& products) {
  for (const ProductId product_id : products.ids()) {
    const auto entry = products_.find(product_id);
    if (entry != products_.end()) entry->second.is_delisted = true;
  }
}

void ToggleTracker::expire_products(Clock::time_point now) {
  if (now - expired_at_ < kExpiryInterval) return;
  if (now - expired_at_ >= 2 * kExpiryInterval) products_.clear();
  absl::erase_if(products_, [](const auto& entry) { return entry.second.is_expiring; });
  for (auto& [product_id, product] : products_) product.is_expiring = true;
  expired_at_ = now;
}

}  // namespace kestrel::log
