#pragma once

#include "io/store/object_store.h"

namespace kestrel::store {

Result<std::shared_ptr<ObjectStore>> open_s3_store(const StoreOptions& options);

}  // namespace kestrel::store
