#include "roles/log/admission/write_pacer.h"

#include <gtest/gtest.h>

#include "support/attribute_writes.h"
#include "support/log_writes.h"

namespace kestrel::log {
namespace {

using namespace std::chrono_literals;

constexpr auto kStep = 10ms;
const WriteCost kUpload{1000, Priority::kLow, /*is_upload=*/true};
const WriteCost kBulkEdit{.work = 4000,
                          .priority = Priority::kMedium,
                          .rule_work = 20'000,
                          .rule_priority = Priority::kLow};

// A log that commits at once, with one position per unit of work, and nodes of a fixed speed.
class WritePacerTest : public testing::Test {
 protected:
  struct Node {
    std::string role;
    std::uint64_t work_per_s;
    bool is_serving = true;
    bool is_paused = false;
    std::uint64_t unlinked_row_count = 0;
    std::uint64_t retained_row_change_count = 0;
    LogPosition position = 0;
    SegmentId hot_segment_id = 1;
  };

  struct Client {
    WriteCost cost;
    bool is_waiting = false;
    std::size_t admitted_count = 0;
    std::size_t refused_count = 0;
    std::size_t prompt_count = 0;  // Admitted within 500 ms.
  };

  void submit_write(Client& client) {
    client.is_waiting = true;
    const auto decide = [this, &client, start_time = now_](bool is_admitted) {
      client.prompt_count += is_admitted && now_ - start_time <= 500ms;
      client.is_waiting = false;
      ++(is_admitted ? client.admitted_count : client.refused_count);
      if (is_admitted) pacer_.finish_write(client.cost, position_ += client.cost.work, now_);
    };
    pacer_.submit_write(client.cost, decide, now_);
  }

  void send_heartbeat(std::size_t node_index) {
    const Node& node = nodes_[node_index];
    pb::NodeStatus status;
    status.set_name(std::to_string(node_index));
    status.set_role(node.role);
    status.set_applied_position(node.position);
    (*status.mutable_metrics())["unlinked_rows"] = node.unlinked_row_count;
    (*status.mutable_metrics())["retained_row_changes"] = node.retained_row_change_count;
    if (node.role == "gateway") return pacer_.record_heartbeat(status, now_);
    pb::SegmentStatus& segment = *status.add_segments();
    segment.set_segment_id(node.role == "hot" ? node.hot_segment_id : 2);
    segment.set_is_ready(node.is_serving);
    pb::Manifest manifest;
    manifest.mutable_hot()->add_partitions()->add_segments()->set_id(1);
    manifest.mutable_cold()->add_partitions()->add_segments()->set_id(2);
    pacer_.record_heartbeat(remove_unserved_segments(status, manifest), now_);
  }

  // Each client sends its next write in the step after the decision. Sets max_backlog_.
  void run_clients(Clock::duration duration) {
    for (int step = 0; step < duration / kStep; ++step, now_ += kStep) {
      for (std::size_t index = 0; index < nodes_.size(); ++index) {
        Node& node = nodes_[index];
        if (node.is_paused) continue;
        node.position = std::min(position_, node.position + node.work_per_s / (1s / kStep));
        if (step % 10 == 0) send_heartbeat(index);
      }
      pacer_.decide_waiting_writes(now_);
      for (Client& client : clients_) {
        if (!client.is_waiting) submit_write(client);
      }
      max_backlog_ = std::max(max_backlog_, position_ - nodes_[0].position);
    }
  }

  bool try_listing_write(ProductId product_id, bool is_listed) {
    const WriteCost cost = estimate_write_cost(make_listing_write(product_id, is_listed));
    if (!pacer_.try_admit_write(cost, now_)) return false;
    pacer_.finish_write(cost, ++position_, now_);
    return true;
  }

  std::size_t count_refusals() const {
    std::size_t refused_count = 0;
    for (const Client& client : clients_) refused_count += client.refused_count;
    return refused_count;
  }

  WritePacer pacer_;
  Clock::time_point now_ = Clock::time_point(1h);
  LogPosition position_ = 0;
  std::uint64_t max_backlog_ = 0;  // Of the first node.
  std::vector<Node> nodes_;
  std::deque<Client> clients_;
};

TEST_F(WritePacerTest, BurstRunsAtTheSpeedOfTheNodesWithBoundedLag) {
  nodes_ = {{"hot", 0}, {"hot", 0}};
  clients_.resize(200, {kUpload});
  for (const std::uint64_t work_per_s : {5'000, 20'000, 100'000}) {
    nodes_[0].work_per_s = nodes_[1].work_per_s = work_per_s;
    const LogPosition start_position = position_;
    run_clients(20s);
    EXPECT_LE(max_backlog_, work_per_s);
    EXPECT_GT(position_ - start_position, 0.9 * 20 * work_per_s);
  }
  EXPECT_GT(count_refusals(), 0);
}

TEST_F(WritePacerTest, SequentialUploadsAreDelayedAndNotRefused) {
  nodes_ = {{"hot", 2'000}};
  clients_ = {{kUpload}};
  run_clients(20s);
  EXPECT_LE(max_backlog_, ApplyBacklog::kMinWindow + kUpload.work);
  EXPECT_EQ(count_refusals(), 0);
}

TEST_F(WritePacerTest, SmallWritesAndRemovalsPassABurstOfUploads) {
  nodes_ = {{"hot", 10'000}};
  clients_.resize(100, {kUpload});
  const Client& small_upload = clients_.emplace_back(Client{{6, Priority::kLow}});
  const Client& small_removal = clients_.emplace_back(Client{{1, Priority::kHigh}});
  const Client& large_removal = clients_.emplace_back(Client{{2000, Priority::kMedium}});
  run_clients(10s);
  EXPECT_GT(count_refusals(), 0);
  EXPECT_GT(small_upload.admitted_count, 50);
  EXPECT_EQ(small_removal.admitted_count, 10s / kStep);
  EXPECT_GE(large_removal.admitted_count, 3);
  EXPECT_EQ(small_upload.refused_count + large_removal.refused_count, 0);
}

class KeyShareTest : public WritePacerTest {
 protected:
  KeyShareTest() {
    manifest_.set_hot_capacity_rows(1'000'000);
    manifest_.set_upload_limit(1'000'000);
  }

  // Returns nothing if the upload is refused.
  std::optional<WriteCost> prioritize_upload(std::uint64_t key_owner, std::uint64_t image_count) {
    WriteCost cost{image_count, Priority::kLow, /*is_upload=*/true};
    if (!pacer_.prioritize_write(cost, key_owner, manifest_, uploaded_count_, now_)) return {};
    return cost;
  }

  bool try_upload(std::uint64_t key_owner, std::uint64_t image_count) {
    const std::optional<WriteCost> cost = prioritize_upload(key_owner, image_count);
    if (!cost || !pacer_.try_admit_write(*cost, now_)) return false;
    pacer_.finish_write(*cost, position_ += image_count, now_);
    return true;
  }

  pb::Manifest manifest_;
  std::uint64_t uploaded_count_ = 0;
};

TEST_F(KeyShareTest, BackfillDelaysNoUploadOfAnotherKeyWhateverItsBatchSize) {
  nodes_ = {{"hot", 10'000}};
  run_clients(kStep);
  for (const std::uint64_t batch_size : {1000, 4}) {
    for (int step = 0; step < 200; ++step) {
      while (try_upload(1, batch_size)) {
      }
      ASSERT_TRUE(try_upload(2, 15)) << "batch_size=" << batch_size << " step=" << step;
      run_clients(kStep);
    }
  }
}

TEST_F(KeyShareTest, LightKeyHasAReserveOfUnlinkedRowsAndLeavesThatOfRemovals) {
  nodes_ = {{.role = "hot", .work_per_s = 0, .unlinked_row_count = 60'000}};
  run_clients(kStep);
  for (int index = 0; index < 100; ++index) ASSERT_FALSE(try_upload(1, 1000));
  while (try_upload(2, 1000)) {
  }
  EXPECT_EQ(position_, 7000);
  EXPECT_TRUE(pacer_.try_admit_write({1, Priority::kHigh}, now_));
}

TEST_F(KeyShareTest, HeavyKeyLeavesTheLastRowsOfTheHotTierWhileAnotherKeyUploads) {
  uploaded_count_ = 985'000;
  for (int index = 0; index < 5; ++index) EXPECT_TRUE(prioritize_upload(1, 1000));
  EXPECT_TRUE(prioritize_upload(2, 1000));
  EXPECT_FALSE(prioritize_upload(1, 1000));
  EXPECT_TRUE(prioritize_upload(1, 100));
  now_ += 11min;
  EXPECT_TRUE(prioritize_upload(1, 1000));
}

TEST_F(WritePacerTest, OneSlowReplicaOrALoadingNodeDelaysNothing) {
  nodes_ = {
      {"hot", 1'000'000}, {"hot", 100}, {.role = "cold", .work_per_s = 0, .is_serving = false}};
  clients_ = {{{100, Priority::kLow}}};
  run_clients(10s);
  EXPECT_EQ(clients_[0].admitted_count, 10s / kStep);
}

TEST_F(WritePacerTest, PausedTierCausesNoRefusalAlsoWhileItCatchesUp) {
  nodes_ = {{"hot", 50'000}, {"hot", 50'000}};
  clients_ = {{{300, Priority::kLow}}};
  run_clients(1s);
  nodes_[0].is_paused = nodes_[1].is_paused = true;
  run_clients(4s);
  const std::size_t admitted_count = clients_[0].admitted_count;
  EXPECT_GT(admitted_count, 3s / kStep);
  nodes_[0].is_paused = nodes_[1].is_paused = false;
  run_clients(2s);
  EXPECT_EQ(clients_[0].admitted_count - admitted_count, 2s / kStep);
  EXPECT_EQ(count_refusals(), 0);
}

TEST_F(WritePacerTest, StuckNodeStopsCounting) {
  nodes_ = {{"hot", 0}};
  clients_ = {{kUpload}};
  run_clients(4s);
  clients_[0].admitted_count = 0;
  run_clients(10s);
  EXPECT_EQ(clients_[0].admitted_count, 10s / kStep);
}

TEST_F(WritePacerTest, SlowColdTierLimitsBurstsButNotTheEveningPeak) {
  nodes_ = {{"cold", 100}};
  clients_ = {{kUpload}};
  run_clients(20s);
  EXPECT_NEAR(position_ / 20.0, ApplyBacklog::kMinWindow, 500);
  EXPECT_EQ(count_refusals(), 0);
}

TEST_F(WritePacerTest, UnlinkedRowsStopOnlyUploads) {
  nodes_ = {{.role = "hot", .work_per_s = 1'000'000, .unlinked_row_count = 100'000}};
  clients_ = {{kUpload}, {{1000, Priority::kMedium}}};
  run_clients(2s);
  EXPECT_GT(clients_[1].admitted_count, 50);
  EXPECT_EQ(clients_[0].admitted_count, 0);
  EXPECT_EQ(clients_[0].refused_count, 1);
}

TEST_F(WritePacerTest, FloodOfLargeRemovalsHasBoundedLagAndRefusesNoSmallerOne) {
  nodes_ = {{"hot", 20'000}};
  clients_.resize(1500, {{1000, Priority::kMedium}});
  const Client& small_removal = clients_.emplace_back(Client{{1, Priority::kHigh}});
  const Client& medium_removal = clients_.emplace_back(Client{{100, Priority::kMedium}});
  run_clients(20s);
  EXPECT_LE(max_backlog_, 1.5 * 20'000);
  EXPECT_GT(position_, 0.9 * 20 * 20'000);
  EXPECT_EQ(small_removal.admitted_count, 20s / kStep);
  EXPECT_EQ(medium_removal.refused_count, 0);
}

TEST_F(WritePacerTest, FloodOfSmallRemovalsHasBoundedLagAndDelaysNoManifestUpdate) {
  nodes_ = {{"hot", 20'000}};
  clients_.resize(500, {{10, Priority::kHigh}});
  const Client& manifest_update = clients_.emplace_back();
  run_clients(20s);
  EXPECT_LE(max_backlog_, 1.5 * 20'000);
  EXPECT_EQ(count_refusals(), 0);
  EXPECT_EQ(manifest_update.admitted_count, 20s / kStep);
}

TEST_F(WritePacerTest, FloodOfUploadsRefusesNoBulkEdit) {
  nodes_ = {{"hot", 10'000}};
  clients_.resize(1000, {kUpload});
  const Client& bulk_edit = clients_.emplace_back(Client{kBulkEdit});
  run_clients(20s);
  EXPECT_GE(bulk_edit.admitted_count, 10);
  EXPECT_EQ(bulk_edit.refused_count, 0);
}

TEST_F(WritePacerTest, SlowestGatewayPacesBulkEditsAndNoSuspensionWaits) {
  nodes_ = {{"gateway", 4'000}, {"gateway", 1'000'000}, {"hot", 1'000'000}};
  clients_.resize(30, {kBulkEdit});
  const Client& suspension = clients_.emplace_back(Client{{.work = 1, .rule_work = 1}});
  run_clients(20s);
  EXPECT_LE(max_backlog_, 2 * kBulkEdit.work + 100);
  EXPECT_GT(position_, 0.9 * 20 * 4'000);
  EXPECT_EQ(suspension.admitted_count, 20s / kStep);
}

TEST_F(WritePacerTest, CheapWritesDoNotWidenTheWindowOfBulkEdits) {
  nodes_ = {{"hot", 100'000'000}};
  clients_.resize(100, {{1000, Priority::kMedium}});
  run_clients(5s);
  for (int index = 0; index < 30; ++index) submit_write(clients_.emplace_back(Client{kBulkEdit}));
  EXPECT_EQ(std::count_if(clients_.begin() + 100, clients_.end(),
                          [](const Client& client) { return client.admitted_count > 0; }),
            1);
}

TEST_F(WritePacerTest, TogglesWaitForEarlierOnesAndForHistoryToExpire) {
  nodes_ = {{"hot", 1'000'000}, {"cold", 0}};
  clients_ = {{estimate_write_cost(make_listing_write(1, true))},
              {estimate_write_cost(make_listing_write(1, false))}};
  constexpr std::size_t kExpectedCount = 1 + ToggleTracker::kMaxUnappliedToggleCount;
  run_clients(6s);
  EXPECT_EQ(clients_[0].admitted_count, kExpectedCount);
  nodes_[1].work_per_s = 1'000'000;
  nodes_[1].retained_row_change_count = ApplyBacklog::kMaxRetainedRowChangeCount;
  run_clients(6s);
  EXPECT_EQ(clients_[0].admitted_count, kExpectedCount);
  EXPECT_GT(clients_[0].refused_count, 0);
  nodes_[1].retained_row_change_count = 0;
  run_clients(2s);
  EXPECT_GT(clients_[0].admitted_count, 60);
  EXPECT_EQ(clients_[1].admitted_count, 14s / kStep);
}

TEST_F(WritePacerTest, OnlyARelistingAfterARecentRelistingAndADelistingIsAToggle) {
  nodes_ = {{.role = "hot",
             .work_per_s = 1000,
             .retained_row_change_count = ApplyBacklog::kMaxRetainedRowChangeCount}};
  run_clients(1s);
  EXPECT_TRUE(try_listing_write(1, false));
  for (int attempt = 0; attempt < 10; ++attempt) EXPECT_TRUE(try_listing_write(1, true));
  EXPECT_TRUE(try_listing_write(1, false));
  EXPECT_TRUE(try_listing_write(2, true));
  // Refused attempts do not extend the period.
  for (int second = 0; second < 20; ++second) {
    EXPECT_FALSE(try_listing_write(1, true)) << second;
    run_clients(1s);
  }
  EXPECT_TRUE(try_listing_write(1, true));
}

TEST_F(WritePacerTest, TogglesOfDifferentProductsDoNotWaitForEachOther) {
  nodes_ = {{"hot", 0}};
  run_clients(1s);
  for (ProductId product_id = 0; product_id < 300; ++product_id) {
    for (const bool is_listed : {true, false, true})
      ASSERT_TRUE(try_listing_write(product_id, is_listed)) << product_id;
  }
}

TEST_F(WritePacerTest, RepeatedChangesOfAProductWaitForEarlierOnesAndDelayNoOtherWrite) {
  const auto make_cost = [](ProductId id) {
    const pb::AttributeChange change = attributes::make_attribute_change(id, {});
    return estimate_write_cost(
        attributes::make_attribute_write(pb::ATTRIBUTE_TARGET_PRODUCT, {change, change}));
  };
  nodes_ = {{"hot", 1'000'000}, {"cold", 0}};
  clients_ = {{make_cost(1)}, {estimate_write_cost(make_listing_write(1, false))}};
  run_clients(6s);
  EXPECT_EQ(clients_[0].admitted_count, 2 * ChangeTracker::kRunLength);
  EXPECT_EQ(clients_[1].admitted_count, 6s / kStep);
  clients_.push_back({make_cost(2)});
  run_clients(1s);
  // Behind a waiting write, each is admitted one step after its submission.
  EXPECT_EQ(clients_[2].admitted_count, 1s / kStep - 1);
  nodes_[1].work_per_s = 1'000'000;
  run_clients(4s);
  EXPECT_GE(clients_[2].admitted_count, 5s / kStep - 1);
  EXPECT_GT(clients_[0].admitted_count, 2 * ChangeTracker::kRunLength + 350);
}

TEST_F(WritePacerTest, OverloadAdmitsWritesBeforeAShortClientTimeout) {
  nodes_ = {{"hot", 10'000}};
  for (const WriteCost& cost : {kUpload, WriteCost{1000, Priority::kMedium}}) {
    std::deque<Client> attempts;  // Five times the capacity, as from clients that time out.
    for (int step = 0; step < 200; ++step) {
      for (int index = 0; index < 5; ++index) submit_write(attempts.emplace_back(Client{cost}));
      run_clients(100ms);
    }
    run_clients(5s);
    std::size_t prompt_count = 0;
    for (std::size_t index = 500; index < 1000; ++index)
      prompt_count += attempts[index].prompt_count;
    EXPECT_GE(prompt_count, 90);  // The node applies 100 writes in these 10 s.
  }
}

TEST_F(WritePacerTest, RemovalsAndRuleChangesOutrankUploadsAndRelistings) {
  EXPECT_EQ(estimate_write_cost(make_upload_write(1, 1)).priority, Priority::kLow);
  EXPECT_EQ(estimate_write_cost(make_delete_write(1)).priority, Priority::kHigh);
  pb::Write write;
  for (const auto get_list :
       {&pb::Write::mutable_delete_images, &pb::Write::mutable_delete_products,
        &pb::Write::mutable_delete_merchants, &pb::Write::mutable_delist_products,
        &pb::Write::mutable_relist_products}) {
    (write.*get_list)()->mutable_ids()->Resize(1000, 1);
    EXPECT_EQ(estimate_write_cost(write).priority,
              write.has_relist_products() ? Priority::kLow : Priority::kMedium);
  }
  auto& blocked_ids = *write.mutable_change_visibility()->add_changes()->mutable_block_buyers();
  blocked_ids.Resize(499, 1);
  EXPECT_EQ(estimate_write_cost(write).rule_priority, Priority::kHigh);
  blocked_ids.Resize(10'000, 1);
  EXPECT_EQ(estimate_write_cost(write).rule_priority, Priority::kMedium);
  blocked_ids.Add(1);
  EXPECT_EQ(estimate_write_cost(write).rule_priority, Priority::kLow);
  EXPECT_EQ(estimate_write_cost(write).priority, Priority::kMedium);
  write.mutable_update_manifest();
  EXPECT_EQ(estimate_write_cost(write).work, 0);
}

TEST_F(WritePacerTest, SmallRelistingsDoNotStarveALargerDelete) {
  nodes_ = {{"hot", 10'000}};
  pb::Write relisting;
  for (ProductId id = 0; id < 10; ++id) relisting.mutable_relist_products()->add_ids(id);
  clients_.resize(500, {estimate_write_cost(relisting)});
  run_clients(3s);
  const Client& remover = clients_.emplace_back(Client{{1000, Priority::kMedium}});
  run_clients(10s);
  EXPECT_GT(remover.admitted_count, 2);
  EXPECT_EQ(remover.refused_count, 0);
}

TEST_F(WritePacerTest, LaggingReplicaOfAReplacedSegmentDelaysNothing) {
  nodes_ = {{"hot", 1'000'000}, {.role = "hot", .work_per_s = 100, .hot_segment_id = 3}};
  clients_.resize(1, {kUpload});
  run_clients(10s);
  EXPECT_EQ(count_refusals(), 0);
}

}  // namespace
}  // namespace kestrel::log
