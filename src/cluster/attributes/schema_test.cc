#include <gmock/gmock.h>

#include "support/attribute_writes.h"

namespace kestrel::attributes {
namespace {

using testing::ElementsAre;

class SchemaTest : public testing::Test {
 protected:
  SchemaTest() {
    extend(make_declaration("price", pb::ATTRIBUTE_TYPE_INTEGER));
    extend(make_declaration("colors", pb::ATTRIBUTE_TYPE_TAGS));
  }

  StatusCode extend(const pb::Write& write) {
    const Result<SharedSchema> next = extend_schema(schema_, write);
    if (next.ok()) schema_ = *next;
    return next.status().code();
  }

  // Encodes with the current schema.
  pb::Write encode_colors(const std::vector<std::string>& tags) const {
    TagEncoder encoder(schema_);
    pb::AttributeValue value = make_unset_value(1);
    for (const std::string& tag : tags)
      EXPECT_TRUE(encoder.add_tag(1, tag, *value.mutable_tags()).ok());
    pb::Write write =
        make_attribute_write(pb::ATTRIBUTE_TARGET_PRODUCT, {make_attribute_change(7, {value})});
    *write.mutable_new_tags() = encoder.get_new_tags();
    return write;
  }

  SharedSchema schema_ = std::make_shared<Schema>();
};

TEST_F(SchemaTest, EqualDeclarationChangesNothingAndAnotherConflicts) {
  const SharedSchema before = schema_;
  EXPECT_EQ(extend(make_declaration("price", pb::ATTRIBUTE_TYPE_INTEGER)), StatusCode::kOk);
  EXPECT_EQ(extend(make_declaration("price", pb::ATTRIBUTE_TYPE_BOOLEAN)),
            StatusCode::kFailedPrecondition);
  EXPECT_EQ(
      extend(make_declaration("price", pb::ATTRIBUTE_TYPE_INTEGER, pb::ATTRIBUTE_TARGET_MERCHANT)),
      StatusCode::kFailedPrecondition);
  EXPECT_EQ(schema_, before);
}

TEST_F(SchemaTest, RejectsInvalidNamesAndTooManyAttributes) {
  for (const std::string& name :
       {std::string(), std::string("Price"), std::string("1a"), std::string("a.b"),
        std::string(33, 'a'), std::string("vector")}) {
    EXPECT_EQ(extend(make_declaration(name, pb::ATTRIBUTE_TYPE_TAGS)), StatusCode::kInvalidArgument)
        << name;
  }
  while (schema_->get_size() < kMaxAttributeCount) {
    const std::string name = fmt::format("a{:031}", schema_->get_size());
    ASSERT_EQ(extend(make_declaration(name, pb::ATTRIBUTE_TYPE_TAGS)), StatusCode::kOk);
  }
  EXPECT_EQ(extend(make_declaration("b", pb::ATTRIBUTE_TYPE_TAGS)),
            StatusCode::kFailedPrecondition);
}

TEST_F(SchemaTest, ConcurrentWritesConflictOnlyIfTheyNumberTagsDifferently) {
  const pb::Write first = encode_colors({"red", "blue"});
  const pb::Write longer = encode_colors({"red", "blue", "green"});
  const pb::Write reordered = encode_colors({"blue"});
  const pb::Write other = encode_colors({"Red"});
  EXPECT_EQ(extend(first), StatusCode::kOk);
  EXPECT_EQ(extend(longer), StatusCode::kOk);
  EXPECT_EQ(extend(reordered), StatusCode::kAborted);
  EXPECT_EQ(extend(other), StatusCode::kAborted);
  const pb::Write retry = encode_colors({"green", "Red", "blue", "green"});
  EXPECT_EQ(extend(retry), StatusCode::kOk);
  EXPECT_THAT(decode_tags(schema_->get_attribute(1),
                          retry.change_product_attributes().changes(0).values(0).tags()),
              ElementsAre("Red", "blue", "green"));
}

TEST_F(SchemaTest, EncoderRejectsInvalidTagsAndOneBeyondTheLimit) {
  std::string bitmap;
  for (const std::string& tag : {std::string(), std::string(33, 'a'), std::string("\xFF")})
    EXPECT_FALSE(TagEncoder(schema_).add_tag(1, tag, bitmap).ok());
  std::vector<std::string> tags;
  while (tags.size() < kMaxTagCount) tags.push_back(std::to_string(tags.size()));
  ASSERT_EQ(extend(encode_colors(tags)), StatusCode::kOk);
  EXPECT_FALSE(TagEncoder(schema_).add_tag(1, "256", bitmap).ok());
  EXPECT_TRUE(TagEncoder(schema_).add_tag(1, "255", bitmap).ok());
  EXPECT_THAT(list_tags(bitmap), ElementsAre(255));
}

TEST_F(SchemaTest, ValuesMustFitTheSchema) {
  extend(encode_colors({"red"}));
  const auto is_valid = [&](const std::vector<pb::AttributeValue>& values,
                            pb::AttributeTarget target = pb::ATTRIBUTE_TARGET_PRODUCT) {
    return check_values(*schema_, make_attribute_write(target, {make_attribute_change(1, values)}))
        .ok();
  };
  EXPECT_TRUE(is_valid({make_integer_value(0, -5), make_tag_value(1, {0})}));
  EXPECT_TRUE(is_valid({make_unset_value(1)}));
  EXPECT_FALSE(is_valid({make_tag_value(1, {0}), make_integer_value(0, -5)}));
  EXPECT_FALSE(is_valid({make_integer_value(1, 5)}));
  EXPECT_FALSE(is_valid({make_tag_value(0, {0})}));
  EXPECT_FALSE(is_valid({make_tag_value(1, {1})}));
  EXPECT_FALSE(is_valid({make_unset_value(2)}));
  EXPECT_FALSE(is_valid({make_integer_value(0, 5)}, pb::ATTRIBUTE_TARGET_MERCHANT));
}

}  // namespace
}  // namespace kestrel::attributes
