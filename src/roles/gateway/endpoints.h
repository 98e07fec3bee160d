// The handler of each endpoint. docs/api.md describes them; routes.cc maps paths to them.
#pragma once

#include "cluster/summary/erasure_summary.h"
#include "roles/gateway/call.h"

namespace kestrel::gateway {

// search_endpoint.cc
void handle_search(const Call& call);

// write_endpoints.cc
void handle_upload_images(const Call& call);
void handle_replace_product_images(const Call& call);
void handle_delete_images(const Call& call);
void handle_delete_products(const Call& call);
void handle_delete_merchants(const Call& call);
void handle_delist_products(const Call& call);
void handle_relist_products(const Call& call);
void handle_change_visibility(const Call& call);
void handle_replace_visibility(const Call& call);
void handle_declare_attribute(const Call& call);
void handle_change_product_attributes(const Call& call);
void handle_change_merchant_attributes(const Call& call);
void handle_request_erasure(const Call& call);

// erasure_endpoint.cc
void handle_get_erasure(const Call& call);
// Writes the value of the field `erasures` of the status.
void write_erasure_progress(const Services& services, const summary::ErasureView& view,
                            http::JsonWriter& writer);

// catalog_endpoints.cc
void handle_get_image(const Call& call);
void handle_list_images(const Call& call);
void handle_list_product_images(const Call& call);
void handle_get_visibility(const Call& call);
void handle_get_merchant_attributes(const Call& call);
void handle_count_images(const Call& call);

// admin_endpoints.cc
void handle_request_handoff(const Call& call);
void handle_request_rebuild(const Call& call);
void handle_list_attributes(const Call& call);
void handle_list_keys(const Call& call);
http::Response render_keys(const Services& services, Deadline deadline);
void handle_create_key(const Call& call);
void handle_rotate_key(const Call& call);
void handle_retire_secrets(const Call& call);
void handle_delete_key(const Call& call);

// status_endpoints.cc
void handle_get_status(const Call& call);
http::Response render_status(const Services& services, Deadline deadline);
void handle_get_liveness(const Call& call);
void handle_get_readiness(const Call& call);

// console_endpoint.cc
void handle_get_console_file(const Call& call);

// metrics_endpoint.cc
void handle_get_metrics(const Call& call);
http::Response render_metrics(const Services& services, Deadline deadline);

}  // namespace kestrel::gateway
