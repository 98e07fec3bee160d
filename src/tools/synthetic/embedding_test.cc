#include "tools/synthetic/embedding.h"

#include <gtest/gtest.h>
#include <simdjson.h>

#include <fstream>
#include <string>

namespace kestrel::synthetic {
namespace {

void expect_vector_near(const Vector& actual, simdjson::dom::array expected) {
  ASSERT_EQ(expected.size(), kDimension);
  std::size_t axis = 0;
  for (const double component : expected) EXPECT_NEAR(actual[axis++], component, 1e-7);
}

void expect_embeddings(const char* path, Corpus corpus) {
  std::ifstream input(path);
  simdjson::dom::parser parser;
  int line_count = 0;
  for (std::string line; std::getline(input, line); ++line_count) {
    const simdjson::dom::element expected = parser.parse(line);
    const ImageId image_id = std::stoull(expected["image_id"].get_c_str().value());
    EXPECT_EQ(get_merchant_id(image_id), std::stoull(expected["merchant_id"].get_c_str().value()));
    expect_vector_near(embed_image(image_id, corpus), expected["vector"]);
    expect_vector_near(embed_query(image_id, expected["query_id"], corpus),
                       expected["query_vector"]);
    EXPECT_EQ(embed_product(get_product_id(image_id), corpus)[image_id % kImagesPerProduct],
              embed_image(image_id, corpus));
  }
  EXPECT_GE(line_count, 10);
}

TEST(EmbeddingTest, ReproducesReferenceEmbeddings) {
  expect_embeddings(KESTREL_TEST_DATA "/expected_embeddings.jsonl", Corpus::kReference);
}

TEST(EmbeddingTest, ReproducesTrainedEmbeddings) {
  expect_embeddings(KESTREL_TEST_DATA "/expected_trained_embeddings.jsonl", Corpus::kTrained);
}

}  // namespace
}  // namespace kestrel::synthetic
