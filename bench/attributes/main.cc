// Measures the CPU time of a filter on merchants, and the cost of products' attribute versions.
#include <malloc.h>

#include <ctime>
#include <random>

#include "cluster/attributes/merchant_index.h"
#include "roles/log/state/attribute_versions.h"
#include "support/attribute_writes.h"

namespace kestrel::attributes {
namespace {

constexpr MerchantId kMerchantCount = 40'000;

double measure_cpu_us(std::size_t call_count, const std::function<void(std::size_t)>& function) {
  const std::clock_t start = std::clock();
  for (std::size_t index = 0; index < call_count; ++index) function(index);
  return 1e6 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC / call_count;
}

std::size_t get_heap_bytes() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

// Attribute 0 is an integer below 1,000, and attribute 1 has two of 50 tags.
void measure_merchant_filters() {
  std::mt19937 random(1);
  pb::AttributeChanges changes;
  for (MerchantId id = 0; id < kMerchantCount; ++id) {
    const auto draw_tag = [&] { return static_cast<TagIndex>(random() % 50); };
    *changes.add_changes() = make_attribute_change(
        id, {make_integer_value(0, random() % 1000), make_tag_value(1, {draw_tag(), draw_tag()})});
  }
  const SharedMerchantValues values = MerchantValues().apply_changes(changes);
  MerchantIndex index;
  index.add_version(0, values);
  const std::vector<MerchantValues::Entry> entries = values->get_entries().list_items();

  const auto measure_filter = [&](std::string_view name, const pb::AttributeCondition& condition) {
    pb::AttributeFilter filter;
    *filter.add_conditions() = condition;
    std::size_t column_count = 0;
    const double column_us = measure_cpu_us(2000, [&](std::size_t) {
      MerchantFilter merchants = MerchantFilter::make_unrestricted();
      index.apply_filter(0, filter, merchants);
      column_count = merchants.count_merchants();
    });
    std::size_t row_count = 0;
    const double row_us = measure_cpu_us(100, [&](std::size_t) {
      row_count = std::ranges::count_if(entries, [&](const MerchantValues::Entry& entry) {
        return satisfies_filter(entry.change->values(), filter);
      });
    });
    KESTREL_CHECK(column_count == row_count, "{} != {}", column_count, row_count);
    fmt::print("| {} | {} | {:.1f} | {:.0f} |\n", name, row_count, column_us, row_us);
  };
  fmt::print("| Condition | Merchants | Columns, us | One by one, us |\n");
  pb::AttributeCondition condition;
  condition.mutable_range()->set_max(499);
  measure_filter("range", condition);
  for (const int step : {100, 2}) {
    condition.mutable_range()->set_max(999);
    condition.mutable_range()->clear_values();
    for (int value = 0; value < 1000; value += step) condition.mutable_range()->add_values(value);
    measure_filter(fmt::format("in, {} values", 1000 / step), condition);
  }
  condition.set_attribute(1);
  condition.mutable_tags()->set_any(make_tag_value(1, {3, 17, 40}).tags());
  measure_filter("any of 3 tags", condition);
}

// Changes the price of random products among 750M, until the table has dropped changes.
void measure_versions() {
  constexpr std::size_t kChangeCount = 30'000'000;
  constexpr TimeMs kChangesPerMs = 5;
  const std::size_t start_bytes = get_heap_bytes();
  log::AttributeVersions versions;
  std::mt19937 random(1);
  pb::AttributeChange change = make_attribute_change(0, {make_integer_value(0, 0)});
  const double change_us = measure_cpu_us(kChangeCount, [&](std::size_t index) {
    versions.advance_time(static_cast<TimeMs>(index) / kChangesPerMs);
    change.set_id(random() % 750'000'000);
    change.set_version(10'000'000'000 + index);
    change.mutable_values(0)->set_integer(random() % 100'000);
    KESTREL_CHECK(versions.find_version(change.id()) < change.version(), "id={}", change.id());
    versions.add_change(change, {});
  });
  const TimeMs age_ms = versions.get_oldest_age_ms();
  fmt::print("Versions: {:.2f} us per change; {:.1f}M changes, or {} minutes, in {} MB of heap\n",
             change_us, age_ms * kChangesPerMs / 1e6, age_ms / 60'000,
             (get_heap_bytes() - start_bytes) / 1'000'000);
  fmt::print("Capturing a snapshot: {:.0f} us\n",
             measure_cpu_us(1, [&](std::size_t) { versions.capture_snapshot(); }));
}

}  // namespace
}  // namespace kestrel::attributes

int main() {
  kestrel::attributes::measure_merchant_filters();
  kestrel::attributes::measure_versions();
}
