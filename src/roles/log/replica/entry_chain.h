// A lost or misplaced disk write can leave valid frames of entries that were truncated. Entries
// with one term and index are equal, so their terms show whether adjacent entries belong to one
// log.
#pragma once

#include "roles/log/raft/types.h"

namespace kestrel::replica {

// Whether `entry` was appended after an entry of `previous_term`, which is 0 if it is unknown.
inline bool follows_term(const raft::wire::Entry& entry, raft::Term previous_term) {
  if (previous_term == 0) return true;
  if (entry.previous_term() != 0) return entry.previous_term() == previous_term;
  const bool may_begin_term = entry.payload_case() == raft::wire::Entry::PAYLOAD_NOT_SET;
  return may_begin_term ? entry.term() >= previous_term : entry.term() == previous_term;
}

}  // namespace kestrel::replica
