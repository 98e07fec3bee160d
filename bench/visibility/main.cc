// Measures the CPU time of resolving a buyer's rules, and of applying the most expensive writes.
#include <malloc.h>

#include <ctime>

#include "cluster/visibility/filter_resolver.h"
#include "cluster/visibility/rule_history.h"
#include "support/visibility_writes.h"
#include "tools/synthetic/merchant_rules.h"

namespace kestrel::visibility {
namespace {

using Rules = std::shared_ptr<const RuleSet>;

// What fits in a request body of 8 MiB.
constexpr std::size_t kMaxItemCount = 1'000'000;
constexpr BuyerId kUniversalBuyerId = 0;

double measure_cpu_ms(const std::function<void()>& function) {
  const std::clock_t start = std::clock();
  function();
  return 1000.0 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

// Uses the evening peak's rules. Every merchant also approves kUniversalBuyerId, and one in ten
// excludes one of 5,000 further regions.
void measure_resolution(MerchantId merchant_count) {
  constexpr std::size_t kSearchCount = 10'000;
  pb::VisibilityChanges changes;
  for (MerchantId id = 1; id <= merchant_count; ++id) {
    pb::VisibilityChange& change = *changes.add_changes() = synthetic::make_merchant_rule(id);
    change.add_approve_buyers(kUniversalBuyerId);
    if (id % 10 == 0) change.add_exclude_regions(std::to_string(mix_bits(id) % 5000));
  }
  const Rules rules = RuleSet().apply_changes(changes);
  FilterResolver resolver;
  const std::size_t start_bytes = mallinfo2().uordblks;
  const double load_ms = measure_cpu_ms([&] { resolver.add_version(0, rules); });
  fmt::print("{} merchants: resolver loads in {:.0f} ms and takes {} MB\n", merchant_count, load_ms,
             (mallinfo2().uordblks - start_bytes) / 1'000'000);
  for (const bool is_universal : {false, true}) {
    const double total_ms = measure_cpu_ms([&] {
      for (std::size_t index = 0; index < kSearchCount; ++index) {
        const BuyerId id =
            is_universal ? kUniversalBuyerId : 1 + mix_bits(index) % synthetic::kBuyerCount;
        resolver.resolve_filter(0, id, synthetic::get_buyer_region(id)).value();
      }
    });
    fmt::print("  {}: {:.1f} us\n", is_universal ? "buyer whom all approve" : "random buyer",
               1000 * total_ms / kSearchCount);
  }
}

// Applies `first_count` writes of kMaxItemCount items, then times `write_count` of `item_count`.
void measure_writes(const WritePattern& pattern, std::size_t first_count, std::size_t write_count,
                    std::size_t item_count) {
  Rules rules = std::make_shared<RuleSet>();
  for (std::size_t sequence = 0; sequence < first_count; ++sequence) {
    rules = rules->apply_changes(pattern.make_write(sequence, kMaxItemCount));
  }
  std::vector<pb::VisibilityChanges> writes;
  while (writes.size() < write_count) {
    const std::size_t sequence = first_count * kMaxItemCount / item_count + writes.size();
    writes.push_back(pattern.make_write(sequence, item_count));
  }
  const auto measure_role = [&](auto add_version) {
    Rules current = rules;
    LogPosition position = 0;
    add_version(position, current, std::nullopt);
    const double total_ms = measure_cpu_ms([&] {
      for (const auto& write : writes)
        add_version(++position, current = current->apply_changes(write), std::nullopt);
    });
    return total_ms / write_count;
  };
  RuleHistory history;
  FilterResolver resolver;
  fmt::print("| {} | {} | {} | {:.3f} | {:.3f} | {:.3f} |\n", pattern.name, first_count, item_count,
             measure_role([](LogPosition, const Rules&, const StagedRules&) {}),
             measure_role(std::bind_front(&RuleHistory::add_version, &history)),
             measure_role(std::bind_front(&FilterResolver::add_version, &resolver)));
}

}  // namespace
}  // namespace kestrel::visibility

int main() {
  using namespace kestrel::visibility;
  measure_resolution(kestrel::synthetic::kMerchantCount);
  measure_resolution(1'000'000);
  fmt::print("| Pattern | Earlier writes | Items | Log ms | Gateway ms | Search node ms |\n");
  for (const WritePattern& pattern : kWritePatterns) {
    for (const std::size_t first_count : {0, 10})
      measure_writes(pattern, first_count, 1, kMaxItemCount);
  }
  for (const std::size_t first_count : {0, 10})
    measure_writes(kWritePatterns[0], first_count, 10'000, 1);
}
