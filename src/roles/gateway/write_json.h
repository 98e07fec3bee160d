// The request bodies of writes.
#pragma once

#include "base/types.h"
#include "cluster/proto/record.pb.h"
#include "roles/gateway/attribute_json.h"

namespace kestrel::gateway {

void read_image_upload(const http::JsonValue& body, AttributeReader& attributes,
                       pb::ImageUpload& upload);
// A replacement without images becomes a delete of the product. With keep_unchanged, it has
// pb::KeptImages for keep_unchanged_images() to complete.
void read_product_replacement(const http::JsonValue& body, ProductId product_id,
                              AttributeReader& attributes, pb::Write& write);
void read_attribute_changes(const http::JsonValue& body, pb::AttributeTarget target,
                            AttributeReader& attributes, pb::AttributeChanges& changes);
void read_id_list(const http::JsonValue& body, std::string_view field_name,
                  pb::IdList* (pb::Write::*get_list)(), pb::Write& write);
void read_erasure(const http::JsonValue& body, pb::Write& write);
void read_visibility_changes(const http::JsonValue& body, pb::Write& write);
void read_visibility_replacement(const http::JsonValue& body, MerchantId merchant_id,
                                 pb::Write& write);
// Reads rules in the form that GET /v1/merchants/{id}/visibility returns, as additions.
void read_merchant_rules(const http::JsonValue& body, pb::VisibilityChange& change);

}  // namespace kestrel::gateway
