#include "roles/log/archive/cached_record.h"

#include <gmock/gmock.h>

#include "cluster/record/decoding.h"
#include "roles/log/state/record_index.h"
#include "support/log_writes.h"

namespace kestrel::log {
namespace {

class CachedRecordTest : public testing::Test {
 protected:
  CachedRecordTest() {
    // Without centroids, a hash of the vector selects the child.
    pb::RoutingTree& tree = *manifest->mutable_hot()->mutable_routing();
    tree.set_root_id(1);
    tree.add_nodes()->set_id(1);
    for (const PartitionId id : {12, 11, 13}) tree.mutable_nodes(0)->add_child_ids(id);
    pb::ImageUpload& upload = *original.mutable_write()->mutable_upload_images();
    for (std::uint32_t index = 0; index < 60; ++index) {
      upload.add_category_ids(index);
      if (index % 2 == 0) upload.add_delisted_indexes(index);
    }
    pb::Record copy = original;
    cached.emplace(copy);
  }

  pb::Record read_record(const std::vector<PartitionId>& partition_ids, bool with_vectors = true) {
    pb::ReadRecordsRequest request;
    request.set_with_vectors(with_vectors);
    request.mutable_vector_filter()->mutable_partition_ids()->Assign(partition_ids.begin(),
                                                                     partition_ids.end());
    pb::Record record;
    EXPECT_TRUE(record.ParseFromString(
        cached->serialize_record(selector.select_vectors(request, manifest))));
    return record;
  }

  // The rows that are assigned to `partition_ids`.
  std::vector<std::string> describe_rows(const pb::Record& record,
                                         const std::vector<PartitionId>& partition_ids) const {
    const auto router = routing::Router::create(manifest->hot().routing()).value();
    const std::vector<ImageRow> rows = record::decode_rows(record).value().rows;
    std::vector<std::string> descriptions;
    for (const ImageRow& row : rows) {
      if (std::ranges::count(partition_ids, router->assign_partition(row.vector)) == 0) continue;
      descriptions.push_back(fmt::format(
          "{} {} {} {} {}", row.image_id, row.position, row.category_id, row.is_delisted,
          std::string_view(reinterpret_cast<const char*>(&row.vector), sizeof(row.vector))));
    }
    return descriptions;
  }

  std::shared_ptr<pb::Manifest> manifest = std::make_shared<pb::Manifest>();
  pb::Record original = make_record(make_upload_write(1, 60), {100}, 5);
  std::optional<CachedRecord> cached;
  VectorSelector selector;
};

TEST_F(CachedRecordTest, FilterKeepsEveryIdAndExactlyTheRowsOfItsPartitions) {
  const pb::Record record = read_record({13, 11});
  EXPECT_EQ(record.write().upload_images().image_ids_size(), 60);
  const std::vector<std::string> expected_rows = describe_rows(original, {11, 13});
  EXPECT_THAT(expected_rows.size(), testing::AllOf(testing::Gt(0), testing::Lt(60)));
  EXPECT_EQ(describe_rows(record, {11, 12, 13}), expected_rows);
  EXPECT_EQ(record::decode_rows(read_record({})).value().rows.size(), 0);
  EXPECT_EQ(read_record({11}, /*with_vectors=*/false).write().upload_images().vectors(), "");
}

TEST_F(CachedRecordTest, PartitionThatIsNoLeafSelectsEveryVector) {
  for (const PartitionId id : {1, 14}) {
    EXPECT_EQ(read_record({11, id}).SerializeAsString(), original.SerializeAsString());
  }
}

TEST_F(CachedRecordTest, RecordIsRoutedAgainAfterASplit) {
  read_record({11});
  manifest = std::make_shared<pb::Manifest>(*manifest);
  pb::RoutingNode& node = *manifest->mutable_hot()->mutable_routing()->add_nodes();
  node.set_id(11);
  for (const PartitionId id : {21, 22}) node.add_child_ids(id);
  EXPECT_THAT(describe_rows(original, {21}), testing::Not(testing::IsEmpty()));
  EXPECT_EQ(describe_rows(read_record({21}), {12, 13, 21, 22}), describe_rows(original, {21}));
}

}  // namespace
}  // namespace kestrel::log
