#include "tools/import/schema_import.h"

#include "cluster/attributes/values.h"
#include "tools/import/log_upload.h"

namespace kestrel::bulk_import {
namespace {

using attributes::SharedSchema;

constexpr auto kSchemaQueryTimeout = std::chrono::seconds(60);

// Returns the write that adds `addition` to `schema`.
Result<pb::Write> make_schema_write(const SharedSchema& schema,
                                    const pb::AttributeSchema& addition) {
  pb::Write write;
  *write.mutable_declare_attributes() = addition;
  for (pb::Attribute& declaration : *write.mutable_declare_attributes()->mutable_attributes())
    declaration.clear_tags();
  ASSIGN_OR_RETURN(const SharedSchema declared, attributes::extend_schema(schema, write));
  attributes::TagEncoder encoder(declared);
  for (const pb::Attribute& attribute : addition.attributes()) {
    const attributes::AttributeIndex index = declared->find_attribute(attribute.name()).value_or(0);
    for (const std::string& tag : attribute.tags()) {
      std::string bitmap;
      if (const Status status = encoder.add_tag(index, tag, bitmap); !status.ok()) {
        return make_error(status.code(), "attribute {}: tag {:?}: {}", attribute.name(), tag,
                          get_message(status));
      }
    }
  }
  *write.mutable_new_tags() = encoder.get_new_tags();
  return write;
}

}  // namespace

Result<SharedSchema> fetch_schema(log_client::LogClient& client) {
  ASSIGN_OR_RETURN(const pb::ManifestResponse response,
                   client.get_manifest(make_deadline(kSchemaQueryTimeout)));
  return std::make_shared<const attributes::Schema>(response.schema());
}

Result<SharedSchema> merge_schema(const SharedSchema& schema, const pb::AttributeSchema& addition) {
  ASSIGN_OR_RETURN(const pb::Write write, make_schema_write(schema, addition));
  return attributes::extend_schema(schema, write);
}

Result<SharedSchema> store_schema(log_client::LogClient& client, const SharedSchema& planned) {
  if (planned->get_size() == 0) return planned;
  Status status;
  for (SharedSchema previous;;) {
    ASSIGN_OR_RETURN(const SharedSchema stored, fetch_schema(client));
    ASSIGN_OR_RETURN(const pb::Write write, make_schema_write(stored, planned->get_message()));
    if (attributes::extend_schema(stored, write).value_or(nullptr) == stored) return stored;
    // A write fails if another has taken its indexes, which happens a bounded number of times.
    if (!status.ok() &&
        previous->get_message().ByteSizeLong() == stored->get_message().ByteSizeLong())
      return status;
    previous = stored;
    status = append_write(client, write);
  }
}

}  // namespace kestrel::bulk_import
