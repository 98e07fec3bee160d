// Applies cluster/record/redaction.h to what a replica stores. Pure functions.
#pragma once

#include "cluster/record/erasure_set.h"
#include "roles/log/replica/state_machine.h"

namespace kestrel::log {

// Redacts the serialized pb::LogCommand of the entry `index`, and keeps its size. Returns
// kDataLoss, and changes nothing, if it cannot.
Status redact_command(const record::ErasureSet& erasures, replica::EntryIndex index,
                      std::string& command);

// Redacts the history that a block holds: recent overrides, and the values in the index.
void redact_snapshot_block(const record::ErasureSet& erasures, pb::LogSnapshotBlock& block);

}  // namespace kestrel::log
