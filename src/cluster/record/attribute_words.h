// Converts attribute values between their messages and the form that rows and indexes have.
#pragma once

#include "base/attribute_values.h"
#include "cluster/proto/attributes.pb.h"

namespace kestrel::record {

using AttributeValueList = google::protobuf::RepeatedPtrField<pb::AttributeValue>;

// `values` must have passed attributes::check_values, as those of a record have.
AttributeValues pack_attributes(const AttributeValueList& values);
void unpack_attributes(AttributeSpan words, AttributeValueList& values);

}  // namespace kestrel::record
