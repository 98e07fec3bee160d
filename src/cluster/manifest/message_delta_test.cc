#include "cluster/manifest/message_delta.h"

#include <gmock/gmock.h>

#include <random>

#include "cluster/manifest/layout.h"
#include "support/status_assertions.h"

namespace kestrel::manifest {
namespace {

class MessageDeltaTest : public testing::Test {
 protected:
  MessageDeltaTest() {
    for (int index = 0; index < 500; ++index) {
      pb::Partition& partition = *next.mutable_cold()->add_partitions();
      partition.set_id(allocate_ids(next));
      partition.add_replicas("cold-1");
      partition.add_segments()->set_id(allocate_ids(next));
    }
    for (int job_index = 0; job_index < 2; ++job_index) {
      pb::Job& job = *next.add_jobs();
      job.set_id(allocate_ids(next));
      for (int index = 0; index < 400; ++index)
        job.add_tasks()->mutable_build()->set_partition_id(index);
    }
    current = std::make_shared<pb::Manifest>(next);
  }

  // Returns the size of the delta.
  std::size_t commit_next() {
    const pb::MessageDelta delta = compute_delta(*current, next);
    current = std::static_pointer_cast<const pb::Manifest>(apply_delta(current, delta).value());
    EXPECT_TRUE(current->SerializeAsString() == next.SerializeAsString());
    return delta.ByteSizeLong();
  }

  std::shared_ptr<const pb::Manifest> current;
  pb::Manifest next;
};

TEST_F(MessageDeltaTest, TaskProgressCostsItsSizeAndSharesTheRest) {
  const auto previous = current;
  next.mutable_jobs(1)->mutable_tasks(200)->mutable_build()->set_first_segment_id(5);
  next.mutable_jobs(1)->mutable_tasks(200)->set_builder("builder-1");
  EXPECT_LT(commit_next(), 100);
  EXPECT_EQ(&current->cold(), &previous->cold());
  EXPECT_EQ(&current->jobs(0), &previous->jobs(0));
  EXPECT_EQ(&current->jobs(1).tasks(201), &previous->jobs(1).tasks(201));
  EXPECT_EQ(previous->jobs(1).tasks(200).builder(), "");
}

TEST_F(MessageDeltaTest, InsertionAndRemovalDoNotResendTheFollowingElements) {
  next.mutable_jobs()->DeleteSubrange(0, 1);
  next.mutable_jobs(0)->mutable_tasks(0)->set_attempt_id(9);
  auto& partitions = *next.mutable_cold()->mutable_partitions();
  partitions.Add()->set_id(allocate_ids(next));
  std::rotate(partitions.pointer_begin() + 3, partitions.pointer_end() - 1,
              partitions.pointer_end());
  EXPECT_LT(commit_next(), 120);
}

TEST_F(MessageDeltaTest, RandomEditsAreReproducedAndLeaveOlderVersionsIntact) {
  std::mt19937 random(1);
  std::vector<std::pair<std::shared_ptr<const pb::Manifest>, std::string>> versions;
  for (int step = 0; step < 1000; ++step) {
    auto& partitions = *next.mutable_cold()->mutable_partitions();
    const int index = random() % partitions.size();
    switch (random() % 9) {
      case 0:
        partitions.DeleteSubrange(index, 1);
        break;
      case 1:
        partitions.SwapElements(index, random() % partitions.size());
        break;
      case 2:
        *partitions.Add() = pb::Partition(partitions[index]);
        break;
      case 3:
        partitions[index].add_segments()->mutable_index_file();
        break;
      case 4:
        partitions[index].Clear();
        break;
      case 5:
        next.mutable_jobs(0)->mutable_tasks(index % 400)->mutable_shuffle();
        break;
      case 6:
        next.mutable_pending_import()->set_last_position(index % 2);
        break;
      case 7:
        next.clear_pending_import();
        break;
      default:
        next.set_import_start_position(index % 2);
    }
    if (random() % 3 != 0) continue;
    commit_next();
    if (random() % 10 == 0) versions.emplace_back(current, next.SerializeAsString());
  }
  current.reset();
  for (const auto& [version, bytes] : versions) EXPECT_TRUE(version->SerializeAsString() == bytes);
}

TEST_F(MessageDeltaTest, DeltaThatDoesNotFitIsRejected) {
  next.mutable_jobs(1)->set_partition_id(1);
  const pb::MessageDelta valid = compute_delta(*current, next);
  std::vector<pb::MessageDelta> deltas(7, valid);
  deltas[0].mutable_fields(0)->mutable_pieces(1)->set_base_index(2);
  deltas[1].mutable_fields(0)->mutable_pieces(1)->set_base_index(0);
  deltas[2].mutable_fields(0)->mutable_pieces(0)->set_added("\xff");
  deltas[3].mutable_fields(0)->set_number(pb::Manifest::kWatermarkFieldNumber);
  *deltas[4].add_fields() = valid.fields(0);
  deltas[5].set_scalars(next.SerializeAsString());
  pb::MessageDelta::Field& singular = *deltas[6].add_fields();
  singular.set_number(pb::Manifest::kHotFieldNumber);
  for (int count = 0; count < 2; ++count) singular.add_pieces()->set_added("");
  EXPECT_OK(apply_delta(current, valid));
  for (const pb::MessageDelta& delta : deltas) {
    EXPECT_EQ(apply_delta(current, delta).status().code(), StatusCode::kFailedPrecondition);
  }
}

}  // namespace
}  // namespace kestrel::manifest
