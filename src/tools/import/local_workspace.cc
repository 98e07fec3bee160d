#include "tools/import/local_workspace.h"

#include "base/secrets.h"
#include "tools/import/input_scan.h"

namespace kestrel::bulk_import {

Result<std::unique_ptr<LocalWorkspace>> LocalWorkspace::create(const RowSource& source,
                                                               ImportOptions options,
                                                               TimeMs start_time_ms) {
  std::unique_ptr<LocalWorkspace> workspace(new LocalWorkspace());
  workspace->directory_ =
      std::filesystem::temp_directory_path() / ("kestrel-import-" + generate_random_token(8));
  RETURN_IF_ERROR(create_directories_durably(workspace->directory_));
  ASSIGN_OR_RETURN(workspace->store_, store::open_object_store({.url = workspace->directory_}));
  options.shard_index = 0;
  options.shard_count = 1;
  workspace->context_ = std::make_unique<ImportContext>(ImportContext{
      source, *workspace->store_, options, "", start_time_ms, count_scan_tasks(source, 1)});
  return workspace;
}

LocalWorkspace::~LocalWorkspace() {
  std::error_code ignored_error;
  std::filesystem::remove_all(directory_, ignored_error);
}

}  // namespace kestrel::bulk_import
