#include <gmock/gmock.h>

#include "support/search_node_fixture.h"

namespace kestrel::search_node {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

// The segment was built without attributes. Attribute 0 is a price.
class ProductAttributeTest : public SearchNodeFixture, public testing::WithParamInterface<Tier> {
 protected:
  ProductAttributeTest() : SearchNodeFixture(GetParam()) {
    options.checkpoint_interval = 1;
    options.delta_interval = 4;
    start_node();
  }

  LogPosition set_price(ProductId product_id, int price) {
    return append_write(
        fmt::format("change_product_attributes {{ changes {{ id: {} values {{ integer: {} }} }} }}",
                    product_id, price));
  }

  std::vector<ImageId> search_price(int price, LogPosition position) const {
    pb::ReadRequest request = make_search(500, position);
    *request.mutable_search()->mutable_product_filter() = parse_text<pb::AttributeFilter>(
        fmt::format("conditions {{ range {{ min: {0} max: {0} }} }}", price));
    const pb::ReadResponse response = read_completely(request);
    EXPECT_EQ(response.hit_attributes_size(), response.images_size());
    for (const pb::AttributeValues& hit : response.hit_attributes())
      EXPECT_EQ(hit.values(0).integer(), price);
    return read_image_ids(request);
  }

  std::optional<int> find_price(ImageId image_id, LogPosition position) const {
    const pb::ReadResponse response =
        read_completely(make_request(fmt::format("lookup {{ image_id: {} }}", image_id), position));
    const auto& values = response.images(0).attributes().values();
    return values.empty() ? std::nullopt : std::optional(values[0].integer());
  }
};

TEST_P(ProductAttributeTest, ReadsSeeTheValuesOfTheirPosition) {
  const LogPosition unset_position = state.position;
  const LogPosition first_position = set_price(7, 10);
  const LogPosition second_position = set_price(7, -70'000);
  EXPECT_THAT(search_price(10, unset_position), IsEmpty());
  EXPECT_THAT(search_price(10, first_position), UnorderedElementsAre(28, 29, 30, 31));
  EXPECT_THAT(search_price(10, second_position), IsEmpty());
  EXPECT_EQ(find_price(30, unset_position), std::nullopt);
  EXPECT_EQ(find_price(30, first_position), 10);
  EXPECT_EQ(find_price(30, second_position), -70'000);
  EXPECT_EQ(find_price(32, second_position), std::nullopt);
}

TEST_P(ProductAttributeTest, RestartTakesTheValuesFromItsCheckpointOrDeltas) {
  const LogPosition changed_position = set_price(7, 10);
  // Image 800 follows a change of its product, and does not inherit it.
  set_price(200, 10);
  append_upload({800});
  for (int price = 0; price < 12; ++price) set_price(8, 100 + price);
  const auto is_saved = [&] {
    if (GetParam() == Tier::kHot) return options.store->list_objects("index.")->size() >= 3;
    const Result<std::string> bytes = options.store->get_object("index.masks");
    return bytes.ok() && decode_checkpoint(*bytes)->position >= changed_position;
  };
  ASSERT_TRUE(wait_until(is_saved));
  node.reset();
  // The saved files become the only source of the change.
  std::ranges::find(records, changed_position, &pb::Record::last_position)->clear_write();
  start_node();
  EXPECT_THAT(search_price(10, state.position), UnorderedElementsAre(28, 29, 30, 31));
  EXPECT_EQ(find_price(32, state.position), 111);
}

// Filters return the same hits without the summary, so no read shows whether it exists. The load
// applies no record, which would also build it in the hot tier.
TEST_P(ProductAttributeTest, LoadBuildsTheAttributeSummary) {
  node.reset();
  get_layout().mutable_partitions(0)->mutable_segments(0)->set_reflected_position(state.position);
  SegmentTable table(options);
  table.bootstrap(state);
  SegmentManager manager(options, table);
  manager.set_manifest(std::make_shared<pb::Manifest>(manifest));
  ASSERT_TRUE(wait_until([&] { return table.get_state().segments->contains(1); }));
  const columns::NodeSummary& summary =
      table.get_state().segments->at(1)->get_attributes()->get_summary();
  EXPECT_TRUE(summary.is_published());
  EXPECT_GE(summary.get_row_count(), kRowCount);
}

TEST_P(ProductAttributeTest, RejectsAConditionOnAnUnknownAttribute) {
  pb::ReadRequest request = make_search(500, state.position);
  request.mutable_search()->mutable_product_filter()->add_conditions()->set_attribute(32);
  EXPECT_TRUE(absl::IsInvalidArgument(submit_read(request).get().status()));
}

INSTANTIATE_TEST_SUITE_P(Tiers, ProductAttributeTest, testing::Values(Tier::kHot, Tier::kCold));

}  // namespace
}  // namespace kestrel::search_node
