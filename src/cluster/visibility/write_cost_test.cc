// Bounds the cost of visibility writes by the bytes that they allocate and retain. Copying a list
// or a rule allocates, so quadratic work shows without a clock.
#include <gtest/gtest.h>
#include <malloc.h>

#include <cstdlib>

#include "cluster/visibility/filter_resolver.h"
#include "cluster/visibility/rule_history.h"
#include "support/visibility_writes.h"

namespace {

thread_local std::int64_t allocated_bytes = 0;
thread_local std::int64_t freed_bytes = 0;

}  // namespace

[[gnu::noinline]] void* operator new(std::size_t size) {
  void* const memory = std::malloc(size);
  if (memory == nullptr) std::abort();
  allocated_bytes += ::malloc_usable_size(memory);
  return memory;
}
void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return operator new(size);
}
[[gnu::noinline]] void operator delete(void* memory) noexcept {
  freed_bytes += ::malloc_usable_size(memory);
  std::free(memory);
}
void operator delete(void* memory, std::size_t /*size*/) noexcept { operator delete(memory); }

namespace kestrel::visibility {
namespace {

struct Cost {
  std::int64_t allocated_bytes;
  std::int64_t retained_bytes;
};

Cost measure_cost(const std::function<void()>& function) {
  allocated_bytes = freed_bytes = 0;
  function();
  return {allocated_bytes, allocated_bytes - freed_bytes};
}

// The state of a log replica, a gateway and a search node, whose history never expires.
struct Followers {
  Followers() { apply_write({}); }

  void apply_write(const pb::VisibilityChanges& changes) {
    rules = rules->apply_changes(changes);
    history.add_version(++position, rules);
    resolver.add_version(position, rules);
  }

  LogPosition position = 0;
  std::shared_ptr<const RuleSet> rules = std::make_shared<RuleSet>();
  RuleHistory history;
  FilterResolver resolver;
};

TEST(WriteCostTest, OneWriteCostsItsSize) {
  for (const WritePattern& pattern : kWritePatterns) {
    for (const std::int64_t item_count : {30'000, 300'000}) {
      const pb::VisibilityChanges changes = pattern.make_write(0, item_count);
      Followers followers;
      const Cost cost = measure_cost([&] { followers.apply_write(changes); });
      EXPECT_LT(cost.allocated_bytes / item_count, 800) << pattern.name << " " << item_count;
      EXPECT_LT(cost.retained_bytes / item_count, 100) << pattern.name << " " << item_count;
    }
  }
}

TEST(WriteCostTest, HistoryOfManyWritesRetainsTheirSize) {
  constexpr std::int64_t kItemCount = 6'000;
  constexpr std::int64_t kWriteCount = 40;
  for (const WritePattern& pattern : kWritePatterns) {
    Followers followers;
    const Cost cost = measure_cost([&] {
      for (int sequence = 0; sequence < kWriteCount; ++sequence) {
        followers.apply_write(pattern.make_write(sequence, kItemCount));
      }
    });
    EXPECT_LT(cost.retained_bytes / kWriteCount / kItemCount, 100) << pattern.name;
  }
}

TEST(WriteCostTest, SingleApprovalsCostTheSameOnALongList) {
  std::vector<Cost> costs;
  for (const std::size_t list_size : {10'000, 1'000'000}) {
    Followers followers;
    followers.apply_write(kWritePatterns[0].make_write(0, list_size));
    costs.push_back(measure_cost([&] {
      for (std::size_t index = 0; index < 1000; ++index) {
        followers.apply_write(kWritePatterns[0].make_write(list_size + index, 1));
      }
    }));
    EXPECT_LT(costs.back().retained_bytes / 1000, 1000);
  }
  EXPECT_LT(costs[1].allocated_bytes, 2 * costs[0].allocated_bytes);
}

TEST(WriteCostTest, LastPageOfALongListCostsNoMoreThanAShortList) {
  std::vector<Cost> costs;
  for (const std::size_t list_size : {250'000, 2'000'000}) {
    const auto rules = RuleSet().apply_changes(kWritePatterns[0].make_write(0, list_size));
    pb::VisibilityChanges page;
    costs.push_back(measure_cost([&] { rules->export_page(list_size - 250'000, page); }));
    EXPECT_EQ(page.changes(0).approve_buyers_size(), 250'000);
  }
  EXPECT_LT(costs[1].allocated_bytes, 2 * costs[0].allocated_bytes);
}

}  // namespace
}  // namespace kestrel::visibility
