// Differences between protobuf messages, and immutable messages that share their unchanged parts.
// Pure functions, which find the fields by reflection.
#pragma once

#include <memory>

#include "base/status.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {

using SharedMessage = std::shared_ptr<const google::protobuf::Message>;

// Both messages have the same type. Elements of a repeated field are matched by their first field,
// which is an ID or a name, or else by their order.
pb::MessageDelta compute_delta(const google::protobuf::Message& base,
                               const google::protobuf::Message& next);

// Copies the fields that MessageDelta.scalars would hold.
void copy_scalars(const google::protobuf::Message& source, google::protobuf::Message& target);

// An unchanged submessage of the result is the same object as in `base`, so equal addresses imply
// equal contents. The cost is the size of `delta`, plus a pointer for each direct submessage of a
// changed message. Returns kFailedPrecondition if `delta` does not fit `base`.
Result<SharedMessage> apply_delta(const SharedMessage& base, const pb::MessageDelta& delta);

// Fills the empty `message` with what a valid `delta` shows without its base: the added
// submessages, and the scalars of the changed ones.
void read_changed_parts(const pb::MessageDelta& delta, google::protobuf::Message& message);

}  // namespace kestrel::manifest
