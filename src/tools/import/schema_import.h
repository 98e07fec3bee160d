// An import first encodes values with a schema of its own. Once its input has been checked, it adds
// that to the cluster's, whose indexes it then uses.
#pragma once

#include "cluster/attributes/schema.h"
#include "cluster/log_client/log_client.h"

namespace kestrel::bulk_import {

Result<attributes::SharedSchema> fetch_schema(log_client::LogClient& client);

// Returns `schema` with the declarations and tags of `addition` that it lacks. Returns an error if
// a name has another declaration, or a limit is exceeded.
Result<attributes::SharedSchema> merge_schema(const attributes::SharedSchema& schema,
                                              const pb::AttributeSchema& addition);

// Appends what the cluster lacks of `planned`, and returns the cluster's schema, which may number
// it differently. Repeating a call changes nothing.
Result<attributes::SharedSchema> store_schema(log_client::LogClient& client,
                                              const attributes::SharedSchema& planned);

}  // namespace kestrel::bulk_import
