#include <gmock/gmock.h>

#include <set>

#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {
namespace {

void collect_message_fields(const google::protobuf::Descriptor& type,
                            std::set<std::string>& names) {
  for (int index = 0; index < type.field_count(); ++index) {
    const google::protobuf::FieldDescriptor& field = *type.field(index);
    if (field.message_type() != nullptr && names.insert(type.name() + "." + field.name()).second)
      collect_message_fields(*field.message_type(), names);
  }
}

// A log replica keeps unknown scalar fields, but rejects a delta of an unknown field of message
// type, and so diverges from newer replicas. Set such a field only from a feature level on, and
// then list it here.
TEST(FeatureLevelTest, EveryNewMessageFieldOfTheManifestHasALevel) {
  const std::set<std::string> level_1_names = {"ImportPlan.cold_files",
                                               "ImportPlan.earlier_uploads",
                                               "ImportPlan.hot_files",
                                               "Job.import_plan",
                                               "Job.staged_cold",
                                               "Job.staged_hot",
                                               "Job.tasks",
                                               "Manifest.api_keys",
                                               "Manifest.cold",
                                               "Manifest.earlier_uploads",
                                               "Manifest.handoff_requests",
                                               "Manifest.hot",
                                               "Manifest.import_preparation",
                                               "Manifest.jobs",
                                               "Manifest.members",
                                               "Manifest.memory_capacity",
                                               "Manifest.nodes",
                                               "Manifest.pending_import",
                                               "Manifest.pins",
                                               "Manifest.recall_request",
                                               "Manifest.revoked_certificates",
                                               "Partition.segments",
                                               "RoutingTree.nodes",
                                               "Segment.index_file",
                                               "Segment.row_sets",
                                               "ShuffleSpec.request",
                                               "Task.build",
                                               "Task.result",
                                               "Task.row_sets",
                                               "Task.shuffle",
                                               "TaskResult.partitions",
                                               "TaskResult.routing_node",
                                               "TierLayout.partitions",
                                               "TierLayout.routing"};
  std::set<std::string> names;
  collect_message_fields(*pb::Manifest::descriptor(), names);
  std::erase_if(names, [&](const std::string& name) { return level_1_names.contains(name); });
  EXPECT_THAT(names, testing::UnorderedElementsAre(
                         // kImportLevel
                         "ImportPlan.overlap", "Manifest.import_overlap",
                         // kPoolSizesLevel
                         "MemoryCapacity.cold_disk", "MemoryCapacity.cold_memory",
                         "MemoryCapacity.hot_memory",
                         // kAttributeLevel
                         "Segment.attribute_file",
                         // Erasures and appending imports, at level 4.
                         "Manifest.erasure", "AppendedImport.counts", "ImportPlan.append_counts",
                         "Manifest.appended_imports"));
}

}  // namespace
}  // namespace kestrel::manifest
