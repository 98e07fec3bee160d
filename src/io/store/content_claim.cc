#include "io/store/content_claim.h"

namespace kestrel::store {

Status claim_contents(ObjectStore& store, const std::string& key, std::string_view claim) {
  Result<std::string> stored = store.get_object(key);
  if (absl::IsNotFound(stored.status())) {
    if (Status status = store.create_object(key, claim); !absl::IsAlreadyExists(status)) {
      return status;
    }
    stored = store.get_object(key);
  }
  RETURN_IF_ERROR(stored.status());
  if (*stored == claim) return store.sync_object(key);
  return make_error(StatusCode::kAlreadyExists, "another run has written key={} in url={}", key,
                    store.get_url());
}

}  // namespace kestrel::store
