// The most expensive visibility writes, for tests and benchmarks.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <vector>

#include "base/bytes.h"
#include "cluster/proto/record.pb.h"

namespace kestrel::visibility {

struct WritePattern {
  const char* name;
  // Returns write number `sequence`, which names about `item_count` buyers or regions.
  pb::VisibilityChanges (*make_write)(std::uint64_t sequence, std::size_t item_count);
};

// Makes one change per 1,000 items, and calls add_item(change, item_number) for each item.
inline pb::VisibilityChanges make_list_write(
    std::uint64_t sequence, std::size_t item_count, bool has_one_merchant,
    const std::function<void(pb::VisibilityChange&, std::uint64_t)>& add_item) {
  pb::VisibilityChanges changes;
  for (std::size_t index = 0; index < item_count; ++index) {
    if (index % 1000 == 0) {
      pb::VisibilityChange& change = *changes.add_changes();
      change.set_merchant_id(has_one_merchant ? 1 : 1 + index / 1000);
      change.set_mode(pb::MERCHANT_MODE_APPROVED_ONLY);
    }
    add_item(*changes.mutable_changes()->rbegin(), sequence * item_count + index);
  }
  return changes;
}

inline void add_random_approval(pb::VisibilityChange& change, std::uint64_t item_number) {
  change.add_approve_buyers(mix_bits(item_number));
}

inline constexpr std::array<WritePattern, 5> kWritePatterns = {{
    {"approvals_of_one_merchant",
     [](std::uint64_t sequence, std::size_t item_count) {
       return make_list_write(sequence, item_count, true, add_random_approval);
     }},
    {"approvals_of_many_merchants",
     [](std::uint64_t sequence, std::size_t item_count) {
       return make_list_write(sequence, item_count, false, add_random_approval);
     }},
    {"regions_of_one_merchant",
     [](std::uint64_t sequence, std::size_t item_count) {
       return make_list_write(sequence, item_count, true, [](auto& change, std::uint64_t number) {
         change.add_exclude_regions(fmt::format("{:X}", mix_bits(number) >> 32));
       });
     }},
    {"regions_with_a_common_prefix",
     [](std::uint64_t sequence, std::size_t item_count) {
       // As many bytes as the short regions have.
       return make_list_write(sequence, item_count / 3, true, [](auto& change, auto number) {
         change.add_exclude_regions(fmt::format("{:0>28X}", mix_bits(number) >> 32));
       });
     }},
    {"alternating_blocks",
     [](std::uint64_t sequence, std::size_t item_count) {
       return make_list_write(sequence, item_count, true, [](auto& change, std::uint64_t number) {
         number / 1000 % 2 == 0 ? change.add_block_buyers(number % 1000)
                                : change.add_unblock_buyers(number % 1000);
       });
     }},
}};

}  // namespace kestrel::visibility
