#include "cluster/visibility/buyer_set.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace kestrel::visibility {
namespace {

constexpr std::size_t kMaxLeafSize = 512;

std::vector<BuyerId> sort_unique_ids(std::span<const BuyerId> ids) {
  std::vector<BuyerId> sorted_ids(ids.begin(), ids.end());
  std::sort(sorted_ids.begin(), sorted_ids.end());
  sorted_ids.erase(std::unique(sorted_ids.begin(), sorted_ids.end()), sorted_ids.end());
  return sorted_ids;
}

// Removes the IDs up to `last_id` from the front of `sorted_ids` and returns them.
std::span<const BuyerId> take_prefix(std::span<const BuyerId>& sorted_ids, BuyerId last_id) {
  const auto end = std::upper_bound(sorted_ids.begin(), sorted_ids.end(), last_id);
  const auto prefix = sorted_ids.first(end - sorted_ids.begin());
  sorted_ids = sorted_ids.subspan(prefix.size());
  return prefix;
}

std::vector<BuyerId> merge_ids(std::span<const BuyerId> current_ids,
                               std::span<const BuyerId> added_ids,
                               std::span<const BuyerId> removed_ids) {
  std::vector<BuyerId> ids;
  ids.reserve(current_ids.size() + added_ids.size());
  std::set_union(current_ids.begin(), current_ids.end(), added_ids.begin(), added_ids.end(),
                 std::back_inserter(ids));
  std::erase_if(ids, [&](BuyerId id) {
    return std::binary_search(removed_ids.begin(), removed_ids.end(), id);
  });
  return ids;
}

}  // namespace

bool BuyerSet::contains(BuyerId buyer_id) const {
  const auto leaf = std::partition_point(
      leaves_.begin(), leaves_.end(), [&](const Leaf& other) { return other.last_id < buyer_id; });
  return leaf != leaves_.end() &&
         std::binary_search(leaf->ids.get(), leaf->ids.get() + leaf->size, buyer_id);
}

std::size_t BuyerSet::count_buyers() const {
  std::size_t buyer_count = 0;
  for (const Leaf& leaf : leaves_) buyer_count += leaf.size;
  return buyer_count;
}

std::vector<BuyerId> BuyerSet::list_buyers() const {
  std::vector<BuyerId> ids;
  for (const Leaf& leaf : leaves_)
    ids.insert(ids.end(), leaf.ids.get(), leaf.ids.get() + leaf.size);
  return ids;
}

void BuyerSet::update_buyers(std::span<const BuyerId> added_ids,
                             std::span<const BuyerId> removed_ids) {
  if (added_ids.empty() && removed_ids.empty()) return;
  const std::vector<BuyerId> sorted_added_ids = sort_unique_ids(added_ids);
  const std::vector<BuyerId> sorted_removed_ids = sort_unique_ids(removed_ids);
  added_ids = sorted_added_ids;
  removed_ids = sorted_removed_ids;

  std::vector<Leaf> old_leaves = std::exchange(leaves_, {});
  if (old_leaves.empty()) return append_leaves(merge_ids({}, added_ids, removed_ids));
  leaves_.reserve(old_leaves.size());
  for (Leaf& leaf : old_leaves) {
    const BuyerId last_id = &leaf == &old_leaves.back() ? ~BuyerId{0} : leaf.last_id;
    const auto leaf_added_ids = take_prefix(added_ids, last_id);
    const auto leaf_removed_ids = take_prefix(removed_ids, last_id);
    if (leaf_added_ids.empty() && leaf_removed_ids.empty()) {
      leaves_.push_back(std::move(leaf));
    } else {
      append_leaves(merge_ids({leaf.ids.get(), leaf.size}, leaf_added_ids, leaf_removed_ids));
    }
  }
}

void BuyerSet::append_leaves(std::span<const BuyerId> sorted_ids) {
  std::size_t leaf_count = (sorted_ids.size() + kMaxLeafSize - 1) / kMaxLeafSize;
  for (; leaf_count > 0; --leaf_count) {
    const std::size_t size = sorted_ids.size() / leaf_count;
    auto ids = std::make_shared<BuyerId[]>(size);
    std::copy_n(sorted_ids.begin(), size, ids.get());
    leaves_.push_back({sorted_ids[size - 1], size, std::move(ids)});
    sorted_ids = sorted_ids.subspan(size);
  }
}

}  // namespace kestrel::visibility
