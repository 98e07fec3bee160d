// The rules that only feature level 3 has. Replicas replay the commands of that level with them, so
// they must not change.
#pragma once

#include "roles/log/state/deduplication.h"
#include "roles/log/state/product_set.h"
#include "roles/log/state/version_table.h"

namespace kestrel::log::level_3 {

// Returns pb::Write.kept_products for a write without stale items, or kResourceExhausted.
Result<record::KeptProductLists> find_kept_products(const VersionTable& table,
                                                    const pb::Write& write);

// Returns the position of the latest equal write with the command's idempotency key whose owner
// `manifest` has revoked, unless the command is known to change nothing.
std::optional<LogPosition> find_revoked_write(const pb::LogCommand& command,
                                              const pb::Manifest& manifest, const KeyTable& keys,
                                              const VersionTable& versions,
                                              const ProductSet& delisted_products);

}  // namespace kestrel::log::level_3
