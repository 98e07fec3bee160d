#include "roles/gateway/query/id_directory.h"

#include <gmock/gmock.h>

#include "support/fake_search_cluster.h"

namespace kestrel::query {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// Each source starts with one image, whose ID is that of its partition.
class IdDirectoryTest : public testing::Test, public FakeSearchCluster {
 protected:
  IdDirectoryTest() : FakeSearchCluster(make_fake_manifest(8)) {
    apply_manifest();
    for (const IdDirectory::Source& source : directory.list_stale_sources()) {
      directory.start_fetch(source);
      finish_fetch(source);
    }
    add_images = [](const pb::ReadRequest& request, pb::ReadResponse& response) {
      for (const pb::SegmentTarget& target : request.targets()) {
        if (target.segment_id() == request.lookup().image_id()) response.add_images();
      }
    };
  }

  void apply_manifest() {
    version.topology =
        Topology::create(std::make_shared<pb::Manifest>(manifest), version.topology.get()).value();
    directory.apply_record(version, {});
  }

  // Uploads to the hot partition on `axis`.
  void upload_image(ImageId image_id, ProductId product_id, int axis) {
    Vector vector = {};
    vector[axis] = 1;
    ImageRow row{.image_id = image_id, .product_id = product_id};
    row.vector = encode_half_vector(vector);
    ++version.position;
    directory.apply_record(version, {&row, 1});
  }

  void finish_fetch(const IdDirectory::Source& source, std::size_t byte_count = 4096) {
    IdFilter filter(byte_count, 1);
    filter.add_key(make_image_key(source.partition_id));
    directory.finish_fetch(source, std::move(filter), 1, version.position);
  }

  std::vector<PartitionId> list_candidates(Tier tier, std::uint64_t key) const {
    return directory.list_candidates(*version.topology, tier, key, version.position);
  }

  Result<ReadResult> look_up_image(ImageId image_id) {
    ReadSpec spec{.id_directory = &directory};
    spec.request.mutable_lookup()->set_image_id(image_id);
    return run_read(spec);
  }

  pb::Manifest manifest = make_fake_manifest(8);
  IdDirectory::Version version{.position = 1};
  IdDirectory directory;
};

TEST_F(IdDirectoryTest, LookupAsksOnlyThePartitionOfItsImage) {
  for (const Tier tier : kTiers) {
    const Result<ReadResult> result = look_up_image(get_fake_segment_id(tier, 3));
    EXPECT_EQ(result->images.at(0).tier, tier);
    EXPECT_EQ(result->statistics.attempt_count, 1);
  }
}

TEST_F(IdDirectoryTest, ImageIsAbsentOnlyIfEveryPartitionSaysSo) {
  EXPECT_EQ(look_up_image(7)->statistics.partition_count, 2 * kFakePartitionCount);
  for (const char* name : {"cold-4", "cold-5"}) nodes[name].is_down = true;
  EXPECT_TRUE(look_up_image(7)->coverage.is_partial());
}

TEST_F(IdDirectoryTest, ProductListAsksOnlyThePartitionsOfItsUploads) {
  for (const int axis : {2, 9}) upload_image(axis, 77, axis);
  EXPECT_THAT(list_candidates(kHot, make_product_key(77)), ElementsAre(102, 109));
  EXPECT_THAT(list_candidates(kHot, make_image_key(77)), IsEmpty());
  ReadSpec spec{.id_directory = &directory};
  spec.request.mutable_list()->set_product_id(77);
  const Result<ReadResult> result = run_read(spec);
  EXPECT_TRUE(result->coverage.is_full());
  EXPECT_EQ(result->statistics.partition_count, 2);
}

TEST_F(IdDirectoryTest, UploadDuringAFetchReachesTheNewFilter) {
  directory.start_fetch({kHot, 102});
  upload_image(5, 1, 2);
  finish_fetch({kHot, 102});
  EXPECT_THAT(list_candidates(kHot, make_image_key(5)), ElementsAre(102));
}

TEST_F(IdDirectoryTest, ConcurrentFetchesEachKeepTheirUploads) {
  for (const PartitionId id : {102, 103, 104}) directory.start_fetch({kHot, id});
  upload_image(5, 1, 2);
  upload_image(6, 1, 3);
  directory.abandon_fetch({kHot, 104});
  for (const PartitionId id : {103, 102}) finish_fetch({kHot, id});
  EXPECT_THAT(list_candidates(kHot, make_image_key(5)), ElementsAre(102));
  EXPECT_THAT(list_candidates(kHot, make_image_key(6)), ElementsAre(103));
}

TEST_F(IdDirectoryTest, OversizedFiltersAreDroppedLargestFirst) {
  for (const PartitionId id : {102, 103}) {
    directory.start_fetch({kHot, id});
    finish_fetch({kHot, id}, 100 * id);
  }
  const auto get_expected_bytes = [](std::uint64_t row_count) { return 5000.0 * row_count; };
  EXPECT_TRUE(directory.drop_oversized_filter(get_expected_bytes));
  EXPECT_THAT(directory.list_stale_sources(), ElementsAre(IdDirectory::Source{kHot, 103}));
  EXPECT_TRUE(directory.drop_oversized_filter(get_expected_bytes));
  EXPECT_FALSE(directory.drop_oversized_filter(get_expected_bytes));
  EXPECT_THAT(list_candidates(kHot, 7), ElementsAre(102, 103));
}

TEST_F(IdDirectoryTest, HotFilterExcludesNothingBeforeItsPosition) {
  directory.start_fetch({kHot, 102});
  upload_image(5, 1, 0);
  finish_fetch({kHot, 102});
  EXPECT_THAT(list_candidates(kHot, 7), IsEmpty());
  EXPECT_THAT(directory.list_candidates(*version.topology, kHot, 7, version.position - 1),
              ElementsAre(102));
}

TEST_F(IdDirectoryTest, FullHotFilterStaysInUseUntilItIsReplaced) {
  for (ImageId image_id = 1000; image_id < 2100; ++image_id) upload_image(image_id, 1, 2);
  EXPECT_THAT(directory.list_stale_sources(), ElementsAre(IdDirectory::Source{kHot, 102}));
  EXPECT_EQ(directory.get_usage().missing_filter_count, 0);
  EXPECT_THAT(list_candidates(kHot, 2099), ElementsAre(102));
}

TEST_F(IdDirectoryTest, NewSegmentsAndPartitionsCanHoldAnyId) {
  manifest.mutable_cold()->mutable_partitions(1)->add_segments()->set_id(999);
  pb::TierLayout& hot = *manifest.mutable_hot();
  pb::RoutingNode& split = *hot.mutable_routing()->add_nodes();
  split.set_id(100);
  for (const PartitionId child_id : {501, 502}) {
    split.add_child_ids(child_id);
    pb::Partition& child = child_id == 501 ? *hot.mutable_partitions(0) : *hot.add_partitions();
    child.set_id(child_id);
    child.add_segments()->set_id(child_id);
  }
  apply_manifest();
  EXPECT_THAT(list_candidates(kCold, 7), ElementsAre(201));
  EXPECT_THAT(list_candidates(kHot, 7), ElementsAre(501, 502));
  EXPECT_THAT(directory.list_stale_sources(), SizeIs(3));

  // After a join, the old filter lacks the uploads to the children.
  manifest = make_fake_manifest(8);
  apply_manifest();
  EXPECT_THAT(list_candidates(kHot, 7), testing::Contains(100));
}

TEST_F(IdDirectoryTest, ImportDropsHotFiltersAndTheFetchInProgress) {
  directory.start_fetch({kHot, 102});
  manifest.set_imported_through_position(500);
  apply_manifest();
  finish_fetch({kHot, 102});
  EXPECT_THAT(list_candidates(kHot, 7), SizeIs(kFakePartitionCount));
  EXPECT_THAT(list_candidates(kCold, 7), IsEmpty());
}

// Returns the share of absent keys that a filter matches, after checking every present one.
double measure_false_positives(double bytes_per_row, bool is_dense) {
  constexpr std::uint64_t kRowCount = 100'000;
  const auto get_id = [&](std::uint64_t index) { return is_dense ? index : mix_bits(~index); };
  IdFilter filter(bytes_per_row * kRowCount, kRowCount);
  pb::IdPage page;
  for (std::uint64_t index = 0; index < kRowCount; ++index) {
    const std::uint64_t delta = get_id(index) - (index > 0 ? get_id(index - 1) : 0);
    page.add_image_id_deltas(delta);
    if (index < kRowCount / 4) page.add_product_id_deltas(delta);
  }
  filter.add_page(page);
  std::size_t missing_count = 0;
  double false_count = 0;
  for (std::uint64_t index = 0; index < kRowCount; ++index) {
    missing_count += !filter.may_contain(make_image_key(get_id(index)));
    missing_count += !filter.may_contain(make_product_key(get_id(index / 4)));
    false_count += filter.may_contain(make_image_key(get_id(kRowCount + index)));
  }
  EXPECT_EQ(missing_count, 0);
  return false_count / kRowCount;
}

TEST(IdFilterTest, HasNoFalseNegativesAndFewFalsePositivesForDenseAndRandomIds) {
  for (const bool is_dense : {false, true}) EXPECT_LT(measure_false_positives(2, is_dense), 0.005);
}

TEST(IdFilterTest, ExcludesMostPartitionsWithLittleMemory) {
  EXPECT_LT(measure_false_positives(1, /*is_dense=*/true), 0.055);
  EXPECT_LT(measure_false_positives(0.3, /*is_dense=*/true), 0.42);
}

}  // namespace
}  // namespace kestrel::query
