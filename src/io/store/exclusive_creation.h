// ObjectStore::create_object for a store that cannot create an object atomically.
//
// A writer first stores its bytes as a proposal beside the key, and then lists the proposals. It
// writes the key only if all hold its bytes, and otherwise withdraws its own. Of two writers with
// different bytes, at least one sees the other, so the key only ever receives one value. No step
// depends on time, but reads and listings must show every finished write.
#pragma once

#include "io/store/object_store.h"

namespace kestrel::store {

// Returns a new key beside `key` for an object that is needed only while `key` is created.
std::string make_proposal_key(const std::string& key);
// Listings show such objects if a writer crashed, or may not delete.
bool is_proposal_key(std::string_view key);

// Returns kAlreadyExists if the key has, or receives, another writer's bytes. It receives those of
// a writer that stalled or crashed after its proposal. Returns kFailedPrecondition if several such
// writers disagree, because any of them may be about to write.
Status create_object_by_proposal(ObjectStore& store, const std::string& key,
                                 std::string_view bytes);

}  // namespace kestrel::store
