// Tells a log's records from those that a forced recovery gave up. Pure functions.
#pragma once

#include "base/types.h"
#include "cluster/proto/log_storage.pb.h"

namespace kestrel::archive {

using TermStarts = google::protobuf::RepeatedPtrField<pb::TermStart>;

std::uint64_t find_term(const TermStarts& starts, LogPosition position);
// Declares that the records from `position` on have `term`. Positions must ascend.
void add_term_start(LogPosition position, std::uint64_t term, TermStarts& starts);

// Returns the highest position up to which both histories have the same records.
LogPosition find_common_position(const pb::RecordHistory& left, const pb::RecordHistory& right);
pb::RecordHistory truncate_history(pb::RecordHistory history, LogPosition last_position);

}  // namespace kestrel::archive
