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

bool starts_with_schema(const attributes::Schema& schema, const attributes::Schema& prefix) {
  for (attributes::AttributeIndex index = 0; index < prefix.get_size(); ++index) {
    const pb::Attribute& attribute = prefix.get_attribute(index);
    if (schema.find_attribute(attribute.name()) != index) return false;
    for (attributes::TagIndex tag_index = 0; const std::string& tag : attribute.tags()) {
      if (schema.find_tag(index, tag) != tag_index++) return false;
    }
  }
  return true;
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

Status store_schema(log_client::LogClient& client, const attributes::Schema& planned) {
  if (planned.get_size() == 0) return {};
  // The second round finds nothing to add, and checks the indexes that the log has assigned.
  while (true) {
    ASSIGN_OR_RETURN(const SharedSchema stored, fetch_schema(client));
    ASSIGN_OR_RETURN(const pb::Write write, make_schema_write(stored, planned.get_message()));
    ASSIGN_OR_RETURN(const SharedSchema merged, attributes::extend_schema(stored, write));
    if (!starts_with_schema(*merged, planned)) {
      return absl::FailedPreconditionError(
          "another client has added attributes or tags since the import started; no image was "
          "imported. Run `kestrel import --abort`, and then the import again");
    }
    if (merged == stored) return {};
    RETURN_IF_ERROR(append_write(client, write));
  }
}

}  // namespace kestrel::bulk_import
