// Measures the memory and CPU time of the log's delisted products, idempotency keys and versions.
#include <fmt/format.h>
#include <malloc.h>

#include <ctime>

#include "base/bytes.h"
#include "cluster/manifest/feature_level.h"
#include "roles/log/state/deduplication.h"
#include "roles/log/state/product_set.h"
#include "roles/log/state/version_table.h"

namespace kestrel::log {
namespace {

constexpr std::uint64_t kItemCount = 4'000'000;

std::size_t get_heap_bytes() {
  const struct mallinfo2 usage = mallinfo2();
  return usage.uordblks + usage.hblkhd;
}

void measure_items(std::string_view name, const std::function<void(std::uint64_t)>& add_item) {
  const std::size_t start_bytes = get_heap_bytes();
  const std::clock_t start = std::clock();
  for (std::uint64_t number = 0; number < kItemCount; ++number) add_item(number);
  fmt::print("{}: {:.1f} bytes and {:.2f} us each\n", name,
             static_cast<double>(get_heap_bytes() - start_bytes) / kItemCount,
             1e6 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC / kItemCount);
}

// Delists random IDs below `id_limit`, 1,000 per write.
void measure_products(std::string_view name, ProductId id_limit) {
  ProductSet products;
  std::vector<ProductId> ids;
  measure_items(name, [&](std::uint64_t number) {
    ids.push_back(mix_bits(number) % id_limit);
    if (ids.size() == 1000) products.insert_ids(std::exchange(ids, {}));
  });
}

// 1,500 keys per second, each looked up before it is added.
void measure_keys() {
  KeyTable keys;
  pb::AppendIdentity identity;
  identity.set_key_owner(1);
  pb::AppendResponse acceptance;
  measure_items("idempotency keys", [&](std::uint64_t number) {
    identity.set_key_hash(std::string(view_object_bytes(Hash128{mix_bits(number), number})));
    acceptance.set_last_position(number);
    if (!keys.find_response(identity))
      keys.add_key(identity, acceptance, number * 2 / 3, manifest::kFeatureLevel);
  });
}

// Ten days of 5M single-product writes a day, each for a new product.
void measure_versions(std::string_view name, bool has_random_ids) {
  constexpr std::uint64_t kWriteCount = 50'000'000;
  const std::size_t start_bytes = get_heap_bytes();
  const std::clock_t start = std::clock();
  VersionTable versions;
  pb::Write write;
  write.mutable_delete_products()->add_ids(0);
  write.add_versions(0);
  for (std::uint64_t number = 0; number < kWriteCount; ++number) {
    write.mutable_delete_products()->set_ids(0, has_random_ids ? mix_bits(number) : number);
    versions.advance_time(static_cast<TimeMs>(number * 86'400 / 5'000));
    KESTREL_CHECK(versions.find_stale_items(write).value().empty(), "number={}", number);
    versions.add_versions(write);
  }
  fmt::print("{}: {} versions, {:.1f} bytes and {:.2f} us each, heap of {} MB\n", name,
             versions.get_size(),
             static_cast<double>(get_heap_bytes() - start_bytes) / versions.get_size(),
             1e6 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC / kWriteCount,
             mallinfo2().arena / 1'000'000);
}

}  // namespace
}  // namespace kestrel::log

int main() {
  using namespace kestrel::log;
  measure_products("one in 50 sequential product IDs", 50 * kItemCount);
  measure_products("random 64-bit product IDs", UINT64_MAX);
  measure_keys();
  measure_versions("versions of sequential IDs", false);
  measure_versions("versions of random IDs", true);
}
