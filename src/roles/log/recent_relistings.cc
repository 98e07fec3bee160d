#include "roles/log/recent_relistings.h"

#include <algorithm>
#include <utility>

namespace kestrel::log {
namespace {

constexpr std::chrono::seconds kRotationInterval{10};

}  // namespace

bool RecentRelistings::add_products(std::span<const ProductId> product_ids, Clock::time_point now) {
  if (now - rotated_at_ >= 2 * kRotationInterval) current_ids_.clear();
  if (now - rotated_at_ >= kRotationInterval) {
    previous_ids_ = std::exchange(current_ids_, {});
    rotated_at_ = now;
  }
  const bool is_repeat = std::ranges::any_of(product_ids, [&](ProductId product_id) {
    return current_ids_.contains(product_id) || previous_ids_.contains(product_id);
  });
  current_ids_.insert(product_ids.begin(), product_ids.end());
  return is_repeat;
}

}  // namespace kestrel::log
