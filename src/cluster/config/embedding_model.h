#pragma once

#include "base/status.h"

namespace kestrel::config {

// Compares the embedding.model that `source_name`, an export or backup, has recorded with the
// cluster's. An empty name matches any.
inline Status check_embedding_model(std::string_view source_name, std::string_view recorded_model,
                                    std::string_view cluster_model) {
  if (recorded_model.empty() || cluster_model.empty() || recorded_model == cluster_model) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "the {} has vectors of model \"{}\", but the cluster's embedding.model is "
                    "\"{}\"; pass --allow-other-model if the vectors fit the cluster's queries",
                    source_name, recorded_model, cluster_model);
}

}  // namespace kestrel::config
