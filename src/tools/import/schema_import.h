// An import encodes values with a schema that extends the cluster's, and stores that extension once
// its input has been checked.
#pragma once

#include "cluster/attributes/schema.h"
#include "cluster/log_client/log_client.h"

namespace kestrel::bulk_import {

Result<attributes::SharedSchema> fetch_schema(log_client::LogClient& client);

// Returns `schema` with the declarations and tags of `addition` that it lacks. Returns an error if
// a name has another declaration, or a limit is exceeded.
Result<attributes::SharedSchema> merge_schema(const attributes::SharedSchema& schema,
                                              const pb::AttributeSchema& addition);

// Appends what the cluster lacks of `planned`. Returns kFailedPrecondition if the cluster has
// meanwhile given one of its indexes to another attribute or tag. Repeating a call changes nothing.
Status store_schema(log_client::LogClient& client, const attributes::Schema& planned);

}  // namespace kestrel::bulk_import
