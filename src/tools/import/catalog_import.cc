#include "tools/import/catalog_import.h"

#include <fmt/format.h>

#include "cluster/attributes/values.h"
#include "cluster/manifest/append.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/layout.h"
#include "cluster/record/import_overrides.h"
#include "cluster/record/versions.h"
#include "tools/import/log_upload.h"
#include "tools/import/progress_printer.h"
#include "tools/import/schema_import.h"
#include "tools/import/version_conflicts.h"

namespace kestrel::bulk_import {
namespace {

using record::ImportedItem;

constexpr auto kStateQueryTimeout = std::chrono::seconds(60);
constexpr std::size_t kMerchantsPerWrite = 1000;

// The merchants that have a mode neither in `rules` nor in `state`.
std::vector<MerchantId> list_merchants_without_mode(const visibility::RuleSet& rules,
                                                    const CatalogState& state,
                                                    std::span<const MerchantId> merchant_ids) {
  absl::flat_hash_set<MerchantId> imported_ids;
  for (const pb::Write& write : state.writes) {
    for (const pb::VisibilityChange& change : write.change_visibility().changes()) {
      if (change.mode() != pb::MERCHANT_MODE_UNSPECIFIED) imported_ids.insert(change.merchant_id());
    }
  }
  std::vector<MerchantId> ids;
  std::ranges::copy_if(merchant_ids, std::back_inserter(ids), [&](MerchantId id) {
    return !rules.has_mode(id) && !imported_ids.contains(id);
  });
  return ids;
}

bool has_item(const visibility::MerchantRule& rule, pb::MerchantMode mode,
              const ImportedItem& item) {
  if (item.kind == ImportedItem::kMode) return rule.mode == mode;
  if (item.kind == ImportedItem::kExclusion) {
    return rule.excluded_regions.contains(visibility::Region(item.region));
  }
  return (item.kind == ImportedItem::kApproval ? rule.approved_buyers : rule.blocked_buyers)
      .contains(item.buyer_id);
}

bool are_equal(const visibility::MerchantRule& left, const visibility::MerchantRule& right) {
  return left.mode == right.mode &&
         left.approved_buyers.list_items() == right.approved_buyers.list_items() &&
         left.blocked_buyers.list_items() == right.blocked_buyers.list_items() &&
         left.excluded_regions.list_items() == right.excluded_regions.list_items();
}

// Returns those of `merchant_ids` whose rules in `stored` differ from the ones in `state`.
absl::flat_hash_set<MerchantId> find_differing_merchants(
    const visibility::RuleSet& stored, const CatalogState& state,
    absl::flat_hash_set<MerchantId> merchant_ids) {
  if (merchant_ids.empty()) return {};
  auto imported = std::make_shared<const visibility::RuleSet>();
  for (const pb::Write& write : state.writes)
    imported = imported->apply_changes(write.change_visibility());
  absl::erase_if(merchant_ids, [&](MerchantId id) {
    const visibility::MerchantRule* stored_rule = stored.find_rule(id);
    const visibility::MerchantRule* imported_rule = imported->find_rule(id);
    return stored_rule != nullptr && imported_rule != nullptr &&
           are_equal(*stored_rule, *imported_rule);
  });
  return merchant_ids;
}

// Returns the bytes of the merchant's value, or none if it is unset.
std::string serialize_merchant_value(const pb::AttributeChange& merchant,
                                     attributes::AttributeIndex index) {
  const pb::AttributeValue* value = attributes::find_value(merchant.values(), index);
  return value != nullptr && attributes::is_set(*value) ? value->SerializeAsString() : "";
}

bool stores_versions(const pb::Write& write) {
  return write.has_import_versions() ||
         std::ranges::any_of(write.change_merchant_attributes().changes(),
                             &pb::AttributeChange::has_version);
}

bool is_applied(const pb::Write& write, const log_client::LogState& log) {
  const std::uint64_t import_id = write.import_origin().import_id();
  return import_id == 0 || manifest::is_import_committed(*log.manifest, import_id);
}

Status make_version_error(std::string_view action) {
  return make_error(StatusCode::kInvalidArgument,
                    "this import cannot {} of an earlier one, so it cannot store versions of "
                    "products that may require that. Send these products through the API, or "
                    "import them without --versions; no image was imported",
                    action);
}

Result<absl::flat_hash_set<MerchantId>> find_merchants_with_mode(log_client::LogClient& client,
                                                                 const log_client::LogState& log,
                                                                 const ImportRun& run) {
  absl::flat_hash_set<MerchantId> ids;
  if (run.base_position > 0) {
    for (const auto& entry : log.rules->get_entries().list_items()) {
      if (log.rules->has_mode(entry.merchant_id)) ids.insert(entry.merchant_id);
    }
    return ids;
  }
  log_client::LogState replayed;
  replayed.rules = nullptr;
  const auto add_record = [&](const pb::Record& record) {
    // Log time can stand still, so it does not tell which records precede the start.
    if (run.preparation_id != 0) {
      if (replayed.manifest->import_preparation().id() == run.preparation_id) return Status();
      RETURN_IF_ERROR(replayed.apply_record(record));
    }
    if (!is_applied(record.write(), log)) return Status();
    for (const pb::VisibilityChange& change : record.write().change_visibility().changes()) {
      if (change.mode() != pb::MERCHANT_MODE_UNSPECIFIED) ids.insert(change.merchant_id());
    }
    return Status();
  };
  RETURN_IF_ERROR(client.read_records(
      {0, std::min(log.position, run.start_position), /*with_vectors=*/false}, add_record));
  return ids;
}

// Reads the records that precede the import, which cannot change. The log itself decides about the
// later ones.
class CatalogImport {
 public:
  CatalogImport(log_client::LogClient& client, const CatalogState& state,
                log_client::LogState initial, const ImportRun& run,
                absl::flat_hash_set<MerchantId> kept_merchant_ids, ImportStep step)
      : client_(client),
        state_(state),
        initial_(std::move(initial)),
        run_(run),
        step_(step),
        kept_merchant_ids_(std::move(kept_merchant_ids)),
        differing_merchant_ids_(
            find_differing_merchants(*initial_.rules, state, kept_merchant_ids_)),
        version_conflicts_(state, kept_merchant_ids_, step) {
    origin_.set_import_id(run.import_id);
    origin_.set_checked_position(run.base_position);
    for (const pb::Write& write : state.writes) {
      const auto& ids = write.delist_products().ids();
      product_ids_.insert(product_ids_.end(), ids.begin(), ids.end());
      if (write.has_change_visibility()) rules_ = rules_->apply_changes(select_rules(write));
    }
    std::ranges::sort(product_ids_);
  }

  Status append_writes(std::span<const MerchantId> merchant_ids) {
    RETURN_IF_ERROR(check_bulk_import());
    if (!state_.writes.empty()) RETURN_IF_ERROR(read_overrides());
    RETURN_IF_ERROR(version_conflicts_.check_conflicts(run_.read_input));
    if (!version_conflicts_.get_superseded_products().empty()) {
      const Status status =
          manifest::check_feature("superseding a lower version", manifest::kRepeatedImportLevel,
                                  initial_.manifest->feature_level());
      if (!status.ok()) return absl::InvalidArgumentError(status.message());
    }
    ASSIGN_OR_RETURN(const attributes::SharedSchema schema, store_schema(client_, state_.schema));
    ProgressPrinter progress("Sending rules and delistings", 0, state_.writes.size());
    bool has_checked_moves = false;
    for (pb::Write write : state_.writes) {
      if (write.has_change_visibility()) *write.mutable_change_visibility() = select_rules(write);
      if (write.has_change_merchant_attributes())
        attributes::translate_changes(*state_.schema, *schema,
                                      *write.mutable_change_merchant_attributes());
      if (stores_versions(write) || write.has_change_merchant_attributes()) {
        RETURN_IF_ERROR(read_overrides());
        // Only once, because it may read the input.
        if (write.has_import_versions() && !std::exchange(has_checked_moves, true))
          RETURN_IF_ERROR(version_conflicts_.check_moves(run_.read_input));
      }
      RETURN_IF_ERROR(append_imported_write(std::move(write)));
      progress.add_progress(1);
    }
    // The log accepts no lower version from here on.
    if (std::ranges::any_of(state_.writes, stores_versions)) {
      RETURN_IF_ERROR(read_overrides());
      RETURN_IF_ERROR(version_conflicts_.check_conflicts(run_.read_input));
      if (step_ == ImportStep::kUploads) RETURN_IF_ERROR(supersede_writes().status());
    }
    // No record overrides a mode, so these need no check.
    origin_.set_checked_position(std::max(origin_.checked_position(), initial_.position));
    const auto ids = list_merchants_without_mode(*initial_.rules, state_, merchant_ids);
    for (std::size_t begin = 0; begin < ids.size(); begin += kMerchantsPerWrite) {
      pb::Write write;
      for (std::size_t index = begin; index < std::min(begin + kMerchantsPerWrite, ids.size());
           ++index) {
        pb::VisibilityChange& change = *write.mutable_change_visibility()->add_changes();
        change.set_merchant_id(ids[index]);
        change.set_mode(state_.default_mode);
      }
      RETURN_IF_ERROR(append_imported_write(std::move(write)));
    }
    return {};
  }

  Result<absl::flat_hash_set<ProductId>> supersede_writes() {
    RETURN_IF_ERROR(find_superseded_writes());
    for (const pb::Write& write : state_.writes) {
      if (write.import_versions().kind() != pb::VERSION_KIND_IMAGES) continue;
      pb::Write raise;
      *raise.mutable_import_versions() = select_versions(write, /*are_superseded=*/true);
      raise.mutable_import_versions()->set_replaces_lower_versions(true);
      if (raise.import_versions().ids().empty()) continue;
      RETURN_IF_ERROR(append_checked_write(raise));
    }
    // The log accepts no lower version of these products from here on.
    RETURN_IF_ERROR(delete_obsolete_images());
    return version_conflicts_.get_superseded_products();
  }

 private:
  Status find_superseded_writes() {
    RETURN_IF_ERROR(read_overrides());
    return version_conflicts_.find_superseded_writes(run_.read_input);
  }

  // For a write that no later record can make wrong.
  Status append_checked_write(pb::Write write) {
    while (true) {
      *write.mutable_import_origin() = origin_;
      Status status = append_write(client_, write);
      if (!absl::IsOutOfRange(status)) return status;
      RETURN_IF_ERROR(read_overrides());
    }
  }

  // The log rejects a deletion if a client has written one of its images since the last check.
  Status delete_obsolete_images() {
    constexpr std::size_t kImagesPerWrite = 1000;
    RETURN_IF_ERROR(find_superseded_writes());
    const absl::flat_hash_set<ImageId>& obsolete_ids = version_conflicts_.get_obsolete_images();
    const std::vector<ImageId> ids(obsolete_ids.begin(), obsolete_ids.end());
    std::size_t deleted_count = 0;
    for (std::span remaining(ids); !remaining.empty();) {
      const auto batch = remaining.first(std::min(kImagesPerWrite, remaining.size()));
      pb::Write write;
      for (const ImageId id : batch) {
        if (obsolete_ids.contains(id)) write.mutable_delete_images()->add_ids(id);
      }
      *write.mutable_import_origin() = origin_;
      const Status status = write.has_delete_images() ? append_write(client_, write) : Status();
      if (absl::IsOutOfRange(status)) {
        RETURN_IF_ERROR(read_overrides());
        continue;
      }
      RETURN_IF_ERROR(status);
      deleted_count += write.delete_images().ids_size();
      remaining = remaining.subspan(batch.size());
    }
    if (deleted_count > 0) {
      fmt::print("Deleted {} images of lower versions that the files lack.\n", deleted_count);
    }
    return {};
  }

  pb::VisibilityChanges select_rules(const pb::Write& write) const {
    pb::VisibilityChanges rules = write.change_visibility();
    manifest::erase_matching(*rules.mutable_changes(), [&](const pb::VisibilityChange& change) {
      return kept_merchant_ids_.contains(change.merchant_id());
    });
    return rules;
  }

  // An import only adds. Its version of a product would make the event stale that removes what
  // `earlier`, a write of another import, has added.
  Status check_product_versions(const pb::Write& earlier) const {
    for (const ProductId id : earlier.delist_products().ids()) {
      if (version_conflicts_.has_version(pb::VERSION_KIND_LISTING, id) &&
          !std::ranges::binary_search(product_ids_, id)) {
        return make_version_error(fmt::format("relist product_id={}", id));
      }
    }
    if (earlier.import_origin().source_checksum() == run_.source_checksum) return {};
    for (const ProductId id : earlier.upload_images().product_ids()) {
      if (version_conflicts_.has_version(pb::VERSION_KIND_IMAGES, id)) {
        return make_version_error(fmt::format("delete images of product_id={}", id));
      }
    }
    for (const ImageId id : earlier.upload_images().image_ids()) {
      if (version_conflicts_.has_version(pb::VERSION_KIND_IMAGE_DELETION, id))
        return make_version_error(fmt::format("delete image_id={}", id));
    }
    for (const MerchantId id : earlier.upload_images().merchant_ids()) {
      if (version_conflicts_.has_version(pb::VERSION_KIND_MERCHANT_DELETION, id))
        return make_version_error(fmt::format("delete images of merchant_id={}", id));
    }
    return {};
  }

  // The log does not name the products of a bulk import.
  Status check_bulk_import() const {
    const auto has_image_versions = [](const pb::Write& write) {
      const pb::VersionKind kind = write.import_versions().kind();
      return write.has_import_versions() && kind != pb::VERSION_KIND_LISTING &&
             !record::is_rule_version(kind);
    };
    if (initial_.manifest->imported_through_position() == 0 ||
        std::ranges::none_of(state_.writes, has_image_versions))
      return {};
    return make_version_error("delete the images");
  }

  // The version of omitted rules would make the event that holds them stale. So would that of a
  // superseded product, if the command ended at the commit.
  pb::VersionList select_versions(const pb::Write& write, bool are_superseded = false) const {
    const pb::VersionList& list = write.import_versions();
    const auto is_selected = [&](std::uint64_t id) {
      if (list.kind() == pb::VERSION_KIND_IMAGES)
        return version_conflicts_.get_superseded_products().contains(id) == are_superseded;
      return !record::is_rule_version(list.kind()) || !differing_merchant_ids_.contains(id);
    };
    pb::VersionList selected;
    selected.set_kind(list.kind());
    for (int index = 0; index < list.ids_size(); ++index) {
      if (!is_selected(list.ids(index))) continue;
      selected.add_ids(list.ids(index));
      selected.add_versions(list.versions(index));
      selected.add_ages_hours(list.ages_hours(index));
    }
    return selected;
  }

  Status append_imported_write(pb::Write write) {
    while (true) {
      // A stored version makes the event stale that would resolve a conflict. The log rejects the
      // write if a conflict may have arisen after checked_position.
      if (stores_versions(write)) RETURN_IF_ERROR(version_conflicts_.check_items());
      if (write.has_import_versions()) *write.mutable_import_versions() = select_versions(write);
      // They would not apply, but the record would hold them.
      if (write.has_change_merchant_attributes()) {
        manifest::erase_matching(
            *write.mutable_change_merchant_attributes()->mutable_changes(),
            [&](const auto& change) { return erased_merchant_ids_.contains(change.id()); });
      }
      record::remove_imported_items(write,
                                    std::bind_front(&record::OverrideSet::contains, &overrides_));
      if (write.import_versions().ids().empty() && write.delist_products().ids().empty() &&
          write.change_visibility().changes().empty() &&
          write.change_merchant_attributes().changes().empty())
        return {};
      *write.mutable_import_origin() = origin_;
      Status status = append_write(client_, write);
      if (!absl::IsOutOfRange(status)) return status;
      RETURN_IF_ERROR(read_overrides());
    }
  }

  Status read_overrides() {
    if (merchant_values_ == nullptr) RETURN_IF_ERROR(collect_merchant_values());
    ASSIGN_OR_RETURN(const auto confirmation,
                     client_.confirm_commit(make_deadline(kStateQueryTimeout)));
    const LogPosition after_position = origin_.checked_position();
    origin_.set_checked_position(confirmation.commit_position());
    return client_.read_records(
        {after_position, confirmation.commit_position(), /*with_vectors=*/false},
        [&](const pb::Record& record) {
          add_overrides(record::extract_overrides(record.write()));
          const auto& erased_ids = record.write().erase().merchant_ids();
          erased_merchant_ids_.insert(erased_ids.begin(), erased_ids.end());
          if (record.last_position() > initial_.position) add_differing_merchants(record.write());
          // A committed import can no longer be refused.
          const bool may_refuse = step_ != ImportStep::kSupersession;
          if (may_refuse && record.write().has_import_origin() &&
              is_applied(record.write(), initial_)) {
            RETURN_IF_ERROR(check_product_versions(record.write()));
          }
          if (record.last_position() <= run_.overwritten_position) {
            version_conflicts_.add_overwritten_write(record.write());
          } else if (is_applied(record.write(), initial_)) {
            version_conflicts_.add_write(record.write());
            RETURN_IF_ERROR(version_conflicts_.compact_saved_images(run_.read_input));
          }
          return may_refuse && record.last_position() <= initial_.position
                     ? check_earlier_import(record.write())
                     : Status();
        });
  }

  // VersionConflicts ignores kept merchants, so an older write could precede their versions.
  void add_differing_merchants(const pb::Write& write) {
    if (write.versions().empty()) return;
    for (const pb::VisibilityChange& change : write.change_visibility().changes()) {
      if (kept_merchant_ids_.contains(change.merchant_id()))
        differing_merchant_ids_.insert(change.merchant_id());
    }
  }

  // Keeps only those that can concern this import, however long the log is.
  void add_overrides(pb::Write write) {
    if (write.has_relist_products()) {
      auto& ids = *write.mutable_relist_products()->mutable_ids();
      const auto is_unknown = [&](ProductId id) {
        return !std::ranges::binary_search(product_ids_, id);
      };
      ids.erase(std::remove_if(ids.begin(), ids.end(), is_unknown), ids.end());
    } else if (write.has_change_visibility()) {
      manifest::erase_matching(
          *write.mutable_change_visibility()->mutable_changes(),
          [&](const auto& change) { return !rules_->find_rule(change.merchant_id()); });
    }
    overrides_.add_write(write);
  }

  // An import only adds, so corrected files could not take back what earlier ones stored.
  Status check_earlier_import(const pb::Write& write) const {
    const bool is_applied_import = write.change_visibility().requires_no_mode() ||
                                   (write.has_import_origin() && is_applied(write, initial_));
    if (!is_applied_import) return {};
    for (const pb::VisibilityChange& change : write.change_visibility().changes()) {
      const visibility::MerchantRule* imported = rules_->find_rule(change.merchant_id());
      const visibility::MerchantRule* stored = initial_.rules->find_rule(change.merchant_id());
      if (imported == nullptr || stored == nullptr) continue;
      pb::Write earlier;
      *earlier.mutable_change_visibility()->add_changes() = change;
      const auto is_conflict = [&](const ImportedItem& item) {
        if (item.kind == ImportedItem::kMode && imported->mode == pb::MERCHANT_MODE_UNSPECIFIED)
          return false;
        return has_item(*stored, change.mode(), item) && !has_item(*imported, change.mode(), item);
      };
      if (record::remove_imported_items(earlier, is_conflict).empty()) continue;
      return make_error(StatusCode::kInvalidArgument,
                        "an earlier import gave merchant_id={} rules that the files do not have. "
                        "Replace its rules through the API, or pass --keep-existing-rules if the "
                        "cluster's are right; nothing was imported",
                        change.merchant_id());
    }
    return check_earlier_values(write.change_merchant_attributes());
  }

  // Encodes them as the cluster would at the start.
  Status collect_merchant_values() {
    ASSIGN_OR_RETURN(const auto schema,
                     merge_schema(initial_.schema, state_.schema->get_message()));
    merchant_values_ = std::make_shared<attributes::MerchantValues>();
    for (const pb::Write& write : state_.writes) {
      if (!write.has_change_merchant_attributes()) continue;
      pb::AttributeChanges changes = write.change_merchant_attributes();
      attributes::translate_changes(*state_.schema, *schema, changes);
      merchant_values_ = merchant_values_->apply_changes(changes, /*are_imported=*/true);
    }
    return {};
  }

  // The log keeps every stored value of a merchant, including those of an earlier import.
  Status check_earlier_values(const pb::AttributeChanges& changes) const {
    for (const pb::AttributeChange& earlier : changes.changes()) {
      const pb::AttributeChange* imported = merchant_values_->find_merchant(earlier.id());
      const pb::AttributeChange* stored = initial_.merchant_values->find_merchant(earlier.id());
      if (imported == nullptr || stored == nullptr) continue;
      for (const pb::AttributeValue& value : earlier.values()) {
        const std::string stored_value = serialize_merchant_value(*stored, value.attribute());
        if (stored_value != serialize_merchant_value(earlier, value.attribute()) ||
            stored_value == serialize_merchant_value(*imported, value.attribute())) {
          continue;
        }
        return make_error(StatusCode::kInvalidArgument,
                          "an earlier import gave merchant_id={} another value of attribute {} "
                          "than the files have. Send their value to POST /v1/merchants/attributes, "
                          "and run the command again; nothing was imported",
                          earlier.id(), initial_.schema->get_attribute(value.attribute()).name());
      }
    }
    return {};
  }

  log_client::LogClient& client_;
  const CatalogState& state_;
  const log_client::LogState initial_;
  const ImportRun run_;
  const ImportStep step_;
  const absl::flat_hash_set<MerchantId> kept_merchant_ids_;
  absl::flat_hash_set<MerchantId> differing_merchant_ids_;  // Kept, with other rules.
  absl::flat_hash_set<MerchantId> erased_merchant_ids_;
  VersionConflicts version_conflicts_;
  // What the import names.
  std::vector<ProductId> product_ids_;  // Sorted.
  std::shared_ptr<const visibility::RuleSet> rules_ = std::make_shared<visibility::RuleSet>();
  attributes::SharedMerchantValues merchant_values_;  // Null before read_overrides.
  pb::ImportOrigin origin_;
  record::OverrideSet overrides_;  // Up to origin_.checked_position.
};

}  // namespace

Status check_merchant_modes(log_client::LogClient& client, const CatalogState& state,
                            std::span<const MerchantId> merchant_ids) {
  constexpr std::size_t kMaxListedCount = 5;
  if (state.default_mode != pb::MERCHANT_MODE_UNSPECIFIED) return {};
  ASSIGN_OR_RETURN(const log_client::LogState log,
                   client.get_state(make_deadline(kStateQueryTimeout)));
  const std::vector<MerchantId> ids = list_merchants_without_mode(*log.rules, state, merchant_ids);
  if (ids.empty()) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "{} merchants have no visibility mode, so no buyer could find their images "
                    "(merchant_id={}{}). Set their modes, or pass --merchant-mode; nothing was "
                    "imported",
                    ids.size(),
                    fmt::join(std::span(ids).first(std::min(ids.size(), kMaxListedCount)), ", "),
                    ids.size() > kMaxListedCount ? ", ..." : "");
}

Status append_catalog_state(log_client::LogClient& client, const CatalogState& state,
                            std::span<const MerchantId> merchant_ids, const ImportRun& run) {
  ASSIGN_OR_RETURN(log_client::LogState initial,
                   client.get_state(make_deadline(kStateQueryTimeout)));
  absl::flat_hash_set<MerchantId> kept_merchant_ids;
  if (state.keeps_existing_rules) {
    ASSIGN_OR_RETURN(kept_merchant_ids, find_merchants_with_mode(client, initial, run));
  }
  return CatalogImport(client, state, std::move(initial), run, std::move(kept_merchant_ids),
                       run.import_id == 0 ? ImportStep::kUploads : ImportStep::kStaging)
      .append_writes(merchant_ids);
}

bool has_product_versions(const CatalogState& state) {
  return std::ranges::any_of(state.writes, [](const pb::Write& write) {
    return write.has_import_versions() && write.import_versions().kind() == pb::VERSION_KIND_IMAGES;
  });
}

Result<absl::flat_hash_set<ProductId>> supersede_older_writes(log_client::LogClient& client,
                                                              const CatalogState& state,
                                                              const InputReader& read_input) {
  ASSIGN_OR_RETURN(log_client::LogState initial,
                   client.get_state(make_deadline(kStateQueryTimeout)));
  if (const LogPosition position = initial.manifest->expired_position(); position > 0) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "the rows are imported, but the log has expired through position {}, so the command cannot "
        "find the products that clients wrote with a lower version than --versions has. Unless an "
        "earlier run succeeded, send the current state of the products that clients wrote before "
        "the import through the API",
        position);
  }
  return CatalogImport(client, state, std::move(initial), {.read_input = read_input}, {},
                       ImportStep::kSupersession)
      .supersede_writes();
}

}  // namespace kestrel::bulk_import
