#pragma once

#include "tools/import/stage_runner.h"

namespace kestrel::bulk_import {

// Lets one process run all tasks of an import's stages without a cluster. The intermediate objects
// are in a temporary directory, which destruction removes. `source` must outlive it.
class LocalWorkspace {
 public:
  static Result<std::unique_ptr<LocalWorkspace>> create(const RowSource& source,
                                                        ImportOptions options,
                                                        TimeMs start_time_ms);
  LocalWorkspace(const LocalWorkspace&) = delete;
  LocalWorkspace& operator=(const LocalWorkspace&) = delete;
  ~LocalWorkspace();

  const ImportContext& get_context() const { return *context_; }

 private:
  LocalWorkspace() = default;

  Path directory_;
  std::shared_ptr<store::ObjectStore> store_;
  std::unique_ptr<ImportContext> context_;
};

}  // namespace kestrel::bulk_import
