// Sends an import's rules, delistings and versions to the log, as older than every write in it.
#pragma once

#include "cluster/log_client/log_client.h"
#include "tools/import/version_conflicts.h"

namespace kestrel::bulk_import {

// Returns kInvalidArgument if one of the rows' merchants would have no mode after the import.
Status check_merchant_modes(log_client::LogClient& client, const CatalogState& state,
                            std::span<const MerchantId> merchant_ids);

struct ImportRun {
  std::uint64_t import_id = 0;
  LogPosition base_position = 0;  // The files reflect the records through this position.
  // CatalogState::keeps_existing_rules looks for the modes at this position, or at the start of the
  // ImportPreparation with `preparation_id` if that is not 0. With a base_position, it takes the
  // current ones.
  LogPosition start_position = UINT64_MAX;
  std::uint64_t preparation_id = 0;
  LogPosition overwritten_position = 0;
  std::uint64_t source_checksum = 0;  // See pb::ImportOrigin.
  InputReader read_input = [](const auto&) { return Status(); };
};

// Stages the state for the pending import with `import_id`, or applies it at once if that is 0.
// Returns kInvalidArgument, before any write, if an earlier import stored rules that these lack.
// Also returns it for VersionConflicts with the writes after `overwritten_position`.
// Applying it at once includes supersede_older_writes. Repeating a call changes nothing.
Status append_catalog_state(log_client::LogClient& client, const CatalogState& state,
                            std::span<const MerchantId> merchant_ids, const ImportRun& run);

bool has_product_versions(const CatalogState& state);

// Lets the files' higher versions of products' images win over clients' writes: raises the stored
// versions, and deletes VersionConflicts::get_obsolete_images. Returns the products whose rows the
// caller must then upload, because those writes mask or change them in a bulk import. Returns
// kFailedPrecondition if any record has expired.
Result<absl::flat_hash_set<ProductId>> supersede_older_writes(log_client::LogClient& client,
                                                              const CatalogState& state,
                                                              const InputReader& read_input);

}  // namespace kestrel::bulk_import
