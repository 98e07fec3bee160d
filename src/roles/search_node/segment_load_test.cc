#include "roles/search_node/segment_load.h"

#include <gmock/gmock.h>

#include "roles/search_node/segment_slots.h"
#include "support/wait_until.h"

namespace kestrel::search_node {
namespace {

// Uploads add rows as fast as they are linked.
class BackloggedSegment final : public ServedSegment {
 public:
  BackloggedSegment() : ServedSegment({}, nullptr) {}

  std::size_t get_unlinked_row_count() const override { return 5000; }
  void link_rows(const std::stop_token& stop_token, std::size_t max_row_count) override {
    if (is_blocked || max_row_count == SIZE_MAX)
      wait_until([&] { return stop_token.stop_requested(); }, std::chrono::hours(1));
  }

  bool is_blocked = false;
};

class SegmentLoadTest : public testing::Test {
 protected:
  void load_segment() {
    const auto open_segment = [this](SegmentLoad& load, const std::stop_token&) {
      load.set_segment(segment_);
      return Status();
    };
    table_.bootstrap({});
    slot_.load = std::make_unique<SegmentLoad>(table_, open_segment, [] {});
    ASSERT_TRUE(wait_until([&] { return slot_.load->get_result() == Status(); }));
  }

  NodeOptions options_;
  SegmentTable table_{options_};
  const std::shared_ptr<BackloggedSegment> segment_ = std::make_shared<BackloggedSegment>();
  SegmentSlot slot_;
};

TEST_F(SegmentLoadTest, StopRequestAfterTheJoinCancelsTheLoad) {
  segment_->is_blocked = true;
  load_segment();
  slot_.load->request_stop();
  EXPECT_TRUE(absl::IsCancelled(slot_.load->get_result().value_or(Status())));
  SegmentSlots(table_).unload_segment(slot_);
  EXPECT_TRUE(table_.get_state().segments->empty());
}

TEST_F(SegmentLoadTest, SegmentBecomesReadyAlthoughUploadsOutpaceItsLoad) {
  load_segment();
  EXPECT_TRUE(wait_until([&] { return segment_->is_ready(); }));
}

}  // namespace
}  // namespace kestrel::search_node
