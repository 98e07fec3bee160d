#include "tools/export/state_export.h"

#include <absl/container/btree_map.h>

#include "base/bytes.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/record/decoding.h"
#include "cluster/record/versions.h"
#include "roles/gateway/api_values.h"
#include "roles/gateway/attribute_json.h"
#include "tools/import/file/state_files.h"

namespace kestrel::catalog_export {
namespace {

constexpr auto kStateReadTimeout = std::chrono::seconds(60);
// Keeps a line below the API's limit on a body, and the import's limit on a line.
constexpr std::size_t kMaxItemsPerList = 100'000;

class LineWriter {
 public:
  Status open_file(const Path& path) {
    ASSIGN_OR_RETURN(file_, File::open(path, O_WRONLY | O_CREAT | O_TRUNC));
    return {};
  }

  Status add_line(http::JsonWriter& line) {
    (buffer_ += line.take_text()) += '\n';
    return buffer_.size() < (1 << 20) ? Status() : write_buffer();
  }

  Status finish_file() {
    RETURN_IF_ERROR(write_buffer());
    return file_.sync();
  }

 private:
  Status write_buffer() {
    const std::string bytes = std::exchange(buffer_, {});
    return file_.write_at(std::exchange(offset_, offset_ + bytes.size()), bytes);
  }

  File file_;
  std::string buffer_;
  std::uint64_t offset_ = 0;
};

// The delisted products, each as of some position between the start and the end of the scan.
struct DelistedScan {
  File id_file;  // Ascending IDs. Unlinked.
  std::uint64_t id_count = 0;
};

Result<DelistedScan> scan_delisted_products(log_client::LogClient& client, LogPosition min_position,
                                            const Path& scratch_path) {
  DelistedScan scan;
  ASSIGN_OR_RETURN(scan.id_file, File::open(scratch_path, O_RDWR | O_CREAT | O_TRUNC));
  std::filesystem::remove(scratch_path);
  ProductId min_id = 0;
  do {
    ASSIGN_OR_RETURN(
        const pb::IdList page,
        client.list_delisted_products(min_id, min_position, make_deadline(kStateReadTimeout)));
    const std::span ids(page.ids().data(), page.ids_size());
    if (ids.empty()) break;
    RETURN_IF_ERROR(
        scan.id_file.write_at(scan.id_count * sizeof(ProductId), view_array_bytes(ids)));
    scan.id_count += ids.size();
    min_id = ids.back() + 1;
  } while (min_id != 0);
  return scan;
}

// Whether each product whose listing state was written during the scan is delisted after it.
using ListingChanges = absl::btree_map<ProductId, bool>;

void add_listing_changes(const pb::Write& write, ListingChanges& changes) {
  for (const auto& [change, ids] : record::list_row_changes(write)) {
    if (change != RowChange::kDelistProduct && change != RowChange::kRelistProduct) continue;
    for (const ProductId id : ids) changes[id] = change == RowChange::kDelistProduct;
  }
}

Status write_delisted_products(const DelistedScan& scan, const ListingChanges& changes,
                               const Path& path) {
  constexpr std::uint64_t kIdsPerRead = 1 << 16;
  LineWriter writer;
  RETURN_IF_ERROR(writer.open_file(path));
  const auto write_product = [&](ProductId product_id) {
    http::JsonWriter line;
    return writer.add_line(
        line.begin_object().add_key("product_id").add_id(product_id).end_object());
  };
  for (std::uint64_t first_index = 0; first_index < scan.id_count; first_index += kIdsPerRead) {
    std::vector<ProductId> ids(std::min(kIdsPerRead, scan.id_count - first_index));
    RETURN_IF_ERROR(scan.id_file.read_at(first_index * sizeof(ProductId), ids.data(),
                                         ids.size() * sizeof(ProductId)));
    for (const ProductId id : ids) {
      if (!changes.contains(id)) RETURN_IF_ERROR(write_product(id));
    }
  }
  for (const auto& [id, is_delisted] : changes) {
    if (is_delisted) RETURN_IF_ERROR(write_product(id));
  }
  return writer.finish_file();
}

// Long lists take several lines. Only the last has the mode, so no line alone shows the merchant.
Status write_rule(MerchantId merchant_id, const visibility::MerchantRule& rule,
                  LineWriter& writer) {
  const std::size_t item_count =
      std::max({rule.approved_buyers.get_size(), rule.blocked_buyers.get_size(),
                rule.excluded_regions.get_size()});
  for (std::size_t first_index = 0;; first_index += kMaxItemsPerList) {
    const bool is_last = first_index + kMaxItemsPerList >= item_count;
    http::JsonWriter line;
    line.begin_object().add_key("merchant_id").add_id(merchant_id);
    if (is_last) gateway::write_mode_field(rule, line);
    gateway::write_rule_lists(rule, line, first_index, kMaxItemsPerList);
    RETURN_IF_ERROR(writer.add_line(line.end_object()));
    if (is_last) return {};
  }
}

Status write_rules(const visibility::RuleSet& rules, const Path& path) {
  LineWriter writer;
  RETURN_IF_ERROR(writer.open_file(path));
  for (const auto& entry : rules.get_entries().list_items()) {
    RETURN_IF_ERROR(write_rule(entry.merchant_id, *entry.rule, writer));
  }
  return writer.finish_file();
}

Status write_merchant_attributes(const log_client::LogState& state, const Path& path) {
  LineWriter writer;
  RETURN_IF_ERROR(writer.open_file(path));
  for (const auto& [merchant_id, change] : state.merchant_values->get_entries().list_items()) {
    http::JsonWriter line;
    line.begin_object().add_key("merchant_id").add_id(merchant_id);
    gateway::write_attribute_values(*state.schema, change->values(), line.add_key("set"));
    if (change->has_version()) line.add_key("version").add_id(change->version());
    RETURN_IF_ERROR(writer.add_line(line.end_object()));
  }
  return writer.finish_file();
}

Status write_version(std::string_view type, std::uint64_t id, std::uint64_t version,
                     std::uint64_t age_hours, LineWriter& writer) {
  http::JsonWriter line;
  line.begin_object().add_key("type").add_string(type);
  line.add_key("id").add_id(id).add_key("version").add_id(version);
  return writer.add_line(line.add_key("age_hours").add_number(age_hours).end_object());
}

Status write_stored_versions(log_client::LogClient& client, const log_client::LogState& state,
                             LineWriter& writer) {
  if (state.manifest->feature_level() < manifest::kVersionLevel) return {};
  const bool has_all_kinds = state.manifest->feature_level() >= manifest::kRemovalVersionLevel;
  const pb::VersionKind last_kind = has_all_kinds ? pb::VersionKind_MAX : pb::VERSION_KIND_RULES;
  for (int kind_number = 0; kind_number <= last_kind; ++kind_number) {
    const auto kind = static_cast<pb::VersionKind>(kind_number);
    std::uint64_t min_id = 0;
    do {
      ASSIGN_OR_RETURN(
          const pb::VersionList page,
          client.list_versions(kind, min_id, state.position, make_deadline(kStateReadTimeout)));
      if (page.ids().empty()) break;
      for (int index = 0; index < page.ids_size(); ++index) {
        RETURN_IF_ERROR(write_version(import_file::kVersionKindNames[kind], page.ids(index),
                                      page.versions(index), page.ages_hours(index), writer));
      }
      min_id = *page.ids().rbegin() + 1;
    } while (min_id != 0);
  }
  return {};
}

// An import keeps the highest version of an item, so these supersede the stored ones.
Status write_record_versions(const pb::Write& write, LineWriter& writer) {
  for (int index = 0; const std::uint64_t id : record::list_versioned_ids(write)) {
    RETURN_IF_ERROR(write_version(import_file::kVersionKindNames[record::get_version_kind(write)],
                                  id, write.versions(index++),
                                  /*age_hours=*/0, writer));
  }
  return {};
}

// The log serves only its current state, so this reads the state first, chooses the position
// afterwards, and applies the records in between. Returns no plan if one of them imports versions,
// whose effect depends on versions that the scan has not seen.
Result<std::optional<pb::ExportPlan>> try_export_state(log_client::LogClient& client,
                                                       backup::ManifestPin& pin,
                                                       const StatePaths& paths) {
  ASSIGN_OR_RETURN(log_client::LogState state, client.get_state(make_deadline(kStateReadTimeout)));
  ASSIGN_OR_RETURN(const DelistedScan scan,
                   scan_delisted_products(client, state.position, paths.delistings));
  LineWriter versions;
  RETURN_IF_ERROR(versions.open_file(paths.versions));
  RETURN_IF_ERROR(write_stored_versions(client, state, versions));
  ASSIGN_OR_RETURN(const pb::ManifestResponse pinned, pin.pin_manifest());
  if (pinned.manifest().has_pending_import() ||
      pinned.manifest().import_id() != state.manifest->import_id() ||
      pinned.manifest().unused_position_count() != state.manifest->unused_position_count()) {
    return absl::FailedPreconditionError("a bulk import is in progress; export after it commits");
  }
  if (state.position < pinned.manifest().expired_position()) return std::nullopt;
  ListingChanges changes;
  bool has_imported_versions = false;
  const auto apply_record = [&](const pb::Record& record) {
    has_imported_versions |= record.write().has_import_versions();
    add_listing_changes(record.write(), changes);
    RETURN_IF_ERROR(write_record_versions(record.write(), versions));
    return state.apply_record(record);
  };
  RETURN_IF_ERROR(client.read_records({.after_position = state.position,
                                       .through_position = pinned.commit_position(),
                                       .with_vectors = false},
                                      apply_record));
  if (has_imported_versions) return std::nullopt;
  if (pinned.manifest().has_snapshot_version()) {
    RETURN_IF_ERROR(write_version(import_file::kSnapshotVersionName, /*id=*/0,
                                  pinned.manifest().snapshot_version(), /*age_hours=*/0, versions));
  }
  RETURN_IF_ERROR(versions.finish_file());
  RETURN_IF_ERROR(write_rules(*state.rules, paths.rules));
  RETURN_IF_ERROR(write_delisted_products(scan, changes, paths.delistings));
  RETURN_IF_ERROR(write_merchant_attributes(state, paths.merchant_attributes));
  pb::ExportPlan plan;
  *plan.mutable_schema() = state.schema->get_message();
  plan.set_position(pinned.commit_position());
  // The records of a restored cluster can be ahead of its log's clock.
  plan.set_time_ms(std::max(pinned.log_time_ms(), state.time_ms));
  *plan.mutable_manifest() = pinned.manifest();
  return plan;
}

}  // namespace

Result<pb::ExportPlan> export_state(log_client::LogClient& client, backup::ManifestPin& pin,
                                    const StatePaths& paths) {
  while (true) {
    ASSIGN_OR_RETURN(auto plan, try_export_state(client, pin, paths));
    if (plan) return *std::move(plan);
  }
}

}  // namespace kestrel::catalog_export
