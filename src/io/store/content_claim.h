// Fences the runs of a command that write to one location.
//
// A run can stall before any write, and resume after its successor has finished, so no check before
// a write is enough. Instead, a run first claims the contents that it will write, in an object that
// is never replaced. Runs with equal claims write equal bytes, and every other run writes nothing.
#pragma once

#include "io/store/object_store.h"

namespace kestrel::store {

// Stores `claim` at `key` unless that object exists. Returns kAlreadyExists if it holds
// another claim. Idempotent, also after a lost response.
Status claim_contents(ObjectStore& store, const std::string& key, std::string_view claim);

}  // namespace kestrel::store
