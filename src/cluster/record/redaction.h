// Replaces erased data in the writes that precede an erasure. Pure and idempotent functions.
//
// A vector becomes zeros, which no upload can have, and decode_rows omits its image. An attribute
// value or a buyer ID becomes the lowest one with the same encoded size. IDs, versions and the
// length of every list stay. Two properties follow:
//
// - A redacted command has the size of the original, so either can repair the other in place.
// - It has the same outcome, so a replay reaches the same positions and, from the erasure on, the
//   same state. No rule of the log may therefore depend on a vector or a value.
#pragma once

#include "cluster/attributes/values.h"
#include "cluster/record/erasure_set.h"

namespace kestrel::record {

void redact_value(pb::AttributeValue& value);

// Each returns whether its argument has erased data, or their replacements.
bool redact_write(const ErasureSet& erasures, LogPoint point, pb::Write& write);
bool redact_rules(const ErasureSet& erasures, LogPoint point, pb::VisibilityChanges& rules);
// `kind` is that of the changes' IDs.
bool redact_attribute_changes(const ErasureSet& erasures, LogPoint point, ErasureSet::Kind kind,
                              pb::AttributeChanges& changes);
// Also sets Record.is_redacted.
bool redact_record(const ErasureSet& erasures, pb::Record& record);

// Whether the two are equal, apart from what a redaction of either may have replaced.
bool are_same_record(const pb::Record& left, const pb::Record& right);

}  // namespace kestrel::record
