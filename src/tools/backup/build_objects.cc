#include "tools/backup/build_objects.h"

#include <map>

#include "cluster/manifest/layout.h"
#include "cluster/manifest/retention.h"
#include "cluster/row_file/row_set.h"

namespace kestrel::backup {

std::vector<pb::ObjectReference> list_build_objects(const pb::Manifest& pinned) {
  std::map<std::string, pb::ObjectReference> index_files;
  for (const pb::Partition* partition : manifest::list_partitions(pinned)) {
    for (const pb::Segment& segment : partition->segments()) {
      for (const pb::ObjectReference* file : manifest::list_served_files(segment))
        index_files[file->key()] = *file;
    }
  }
  std::vector<pb::ObjectReference> objects;
  for (const std::string& key : manifest::list_referenced_keys(pinned)) {
    objects.emplace_back(index_files[key]).set_key(key);
  }
  return objects;
}

// Partitions share the files of an import, so a section that no segment uses may stay damaged.
Status verify_used_sections(const pb::Manifest& pinned, const std::string& key,
                            std::string_view bytes) {
  for (const pb::Partition* partition : manifest::list_partitions(pinned)) {
    for (const pb::Segment& segment : partition->segments()) {
      for (const pb::RowSet& row_set : segment.row_sets()) {
        if (!key.starts_with(row_set.key_prefix())) continue;
        for (std::uint64_t index = 0; index < row_set.file_count(); ++index) {
          if (manifest::make_row_file_key(row_set.key_prefix(), index) != key) continue;
          RETURN_IF_ERROR(row_file::verify_file_rows(bytes, row_set, index));
        }
      }
    }
  }
  return {};
}

}  // namespace kestrel::backup
