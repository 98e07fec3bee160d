#include "simulation/versioned_writes.h"

#include <fmt/format.h>

#include "base/bytes.h"
#include "base/vector.h"

namespace kestrel::simulation {
namespace {

// Products and merchants share these IDs, so a confusion of their kinds shows.
constexpr std::uint64_t kFirstId = 1ULL << 60;
constexpr int kIdCount = 4;
constexpr TimeMs kVersionIntervalMs = 1000;
constexpr int kMaxVersionOffset = 8;

struct Item {
  std::string_view kind;
  std::uint64_t id;
  std::uint64_t version;

  bool operator==(const Item&) const = default;
};

void append_items(const pb::Write& write, std::vector<Item>& items) {
  if (write.versions().empty()) return;
  int index = 0;
  const auto add_item = [&](std::string_view kind, std::uint64_t id) {
    check_property(index < write.versions_size(), "an item has no version: index={}", index);
    items.push_back({kind, id, write.versions(index++)});
  };
  if (write.has_upload_images()) add_item("images", write.upload_images().product_ids(0));
  for (const ProductId id : write.delete_products().ids()) add_item("images", id);
  for (const ProductId id : write.delist_products().ids()) add_item("listing", id);
  for (const ProductId id : write.relist_products().ids()) add_item("listing", id);
  for (const auto& change : write.change_visibility().changes()) {
    add_item("rules", change.merchant_id());
  }
}

std::string format_result(const pb::AppendResponse& response) {
  return fmt::format("last_position={} are_all_items_stale={} stale_indexes=[{}]",
                     response.last_position(), response.are_all_items_stale(),
                     fmt::join(response.stale_indexes(), ","));
}

}  // namespace

void add_random_image(Scheduler& scheduler, ImageId image_id, ProductId product_id,
                      MerchantId merchant_id, pb::ImageUpload& upload) {
  Vector vector;
  for (float& component : vector) component = scheduler.draw_percent(50) ? 0.125F : -0.125F;
  upload.add_image_ids(image_id);
  upload.add_product_ids(product_id);
  upload.add_merchant_ids(merchant_id);
  upload.mutable_vectors()->append(view_array_bytes(encode_half_vector(vector)));
}

pb::Write draw_versioned_write(Scheduler& scheduler) {
  pb::Write write;
  const auto draw_versioned_id = [&] {
    write.add_versions(scheduler.get_time_ms() / kVersionIntervalMs +
                       scheduler.draw_between(0, kMaxVersionOffset));
    return kFirstId + scheduler.draw_between(0, kIdCount - 1);
  };
  const std::int64_t choice = scheduler.draw_between(0, 4);
  if (choice == 0) {
    pb::VisibilityChange& change = *write.mutable_change_visibility()->add_changes();
    change.set_merchant_id(draw_versioned_id());
    change.set_replace(true);
    change.set_mode(pb::MERCHANT_MODE_PUBLIC);
  } else if (choice == 1) {
    const ProductId product_id = draw_versioned_id();
    // The log rejects it until the merchant has a mode.
    add_random_image(scheduler, scheduler.draw_between(1, 300), product_id, kFirstId,
                     *write.mutable_upload_images());
    write.mutable_upload_images()->set_replaces_product(true);
  } else {
    pb::IdList& list = *(choice == 2   ? write.mutable_delete_products()
                         : choice == 3 ? write.mutable_delist_products()
                                       : write.mutable_relist_products());
    for (auto count = scheduler.draw_between(1, 5); count > 0; --count) {
      list.add_ids(draw_versioned_id());
    }
  }
  return write;
}

pb::Write make_restored_versioned_write() {
  pb::Write write;
  for (int index = 0; index < kIdCount; ++index) {
    write.mutable_delist_products()->add_ids(kFirstId + index);
    write.add_versions(kMaxVersionOffset);
  }
  return write;
}

void VersionChecker::check_entry(const pb::LogCommand& command, const pb::AppendResponse& response,
                                 const std::vector<pb::Record>& records, Counters& counters) {
  std::vector<Item> expected_items;
  std::vector<Item> items;
  if (response.outcome() == pb::APPEND_OUTCOME_ACCEPTED) {
    append_items(command.write(), items);
    for (const pb::Record& record : command.restored_records().records()) {
      append_items(record.write(), expected_items);
    }
  }
  for (const Item& item : expected_items) versions_[{item.kind, item.id}] = item.version;

  if (!items.empty()) {
    const pb::AppendIdentity& identity = command.identity();
    const auto [first, is_first] = responses_.try_emplace(
        identity.key_hash().empty() ? identity.request_id() : identity.key_hash(), response);
    check_property(format_result(first->second) == format_result(response),
                   "a retry got another result: expected {}, actual {}",
                   format_result(first->second), format_result(response));
    counters["versioned_retries"] += !is_first;
    if (!is_first) items.clear();
  }
  for (std::uint32_t index = 0; const Item& item : items) {
    const auto [stored, is_new] = versions_.try_emplace({item.kind, item.id});
    const bool is_stale = !is_new && item.version <= stored->second;
    const bool is_reported_stale =
        std::ranges::count(response.stale_indexes(), index++) > 0 || response.are_all_items_stale();
    check_property(is_reported_stale == is_stale,
                   "wrong stale items: kind={} version={} stored_version={} {}", item.kind,
                   item.version, stored->second, format_result(response));
    ++counters[is_stale ? "stale_items" : "applied_versions"];
    if (is_stale) continue;
    stored->second = item.version;
    expected_items.push_back(item);
  }

  std::vector<Item> recorded_items;
  for (const pb::Record& record : records) append_items(record.write(), recorded_items);
  check_property(recorded_items == expected_items,
                 "a record has wrong versioned items: expected_count={} actual_count={}",
                 expected_items.size(), recorded_items.size());
}

}  // namespace kestrel::simulation
