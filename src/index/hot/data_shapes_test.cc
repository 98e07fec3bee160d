// Recall and scores on data that differs from the reference corpus.
#include <gmock/gmock.h>

#include <random>

#include "index/common/scorer.h"
#include "index/hot/graph_search.h"
#include "support/hot_index_fixture.h"

namespace kestrel::hot {
namespace {

class DataShapesTest : public HotIndexFixture {
 protected:
  Vector add_noise(const Vector& center, double noise_norm) {
    std::array<double, kDimension> components{};
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      components[axis] = center[axis] + noise_norm / 8 * normal_(generator_);
    }
    return *normalize_vector(components);
  }

  std::vector<Vector> draw_vectors(std::size_t count, const Vector& center = {},
                                   double noise_norm = 1) {
    std::vector<Vector> vectors(count);
    for (Vector& vector : vectors) vector = add_noise(center, noise_norm);
    return vectors;
  }

  const Vector& pick_vector(const std::vector<Vector>& vectors) {
    return vectors[generator_() % vectors.size()];
  }

  // Starts a new product unless `is_same_product`.
  void add_row(const Vector& vector, bool is_same_product = false) {
    const std::uint64_t index = data_.rows.size();
    data_.rows.push_back({.image_id = index,
                          .product_id = is_same_product ? data_.rows.back().product_id : index,
                          .position = index + 1,
                          .uploaded_at_ms = static_cast<TimeMs>(index),
                          .vector = encode_half_vector(vector)});
  }

  // Bypasses the planner wherever the calibration vouches for the walk. Its scan of so small an
  // index would hide the faults of the graph.
  void expect_recall(std::size_t built_count) {
    SCOPED_TRACE(testing::Message() << "built_count=" << built_count);
    create_index(built_count);
    EXPECT_GE(measure_graph_recall(index_->get_data().calibration.load()), 0.96);
  }

  std::vector<index::Hit> search_graph(const Vector& vector, const Calibration& calibration) {
    query_.vector = vector;
    index::HitCollector hits(query_.limit, query_.group_by_product);
    RowMatcher matcher(index_->get_data(), query_, hits);
    GraphSearch search(matcher, calibration, query_.effort);
    EXPECT_TRUE(search.run_until(UINT64_MAX));
    return search.needs_scan() ? search_vector(vector) : hits.get_hits();
  }

  double measure_graph_recall(const Calibration& calibration) {
    dataset::SearchResults actual;
    for (const Vector& vector : data_.queries) actual.push_back(search_graph(vector, calibration));
    return dataset::compute_recall(data_, dataset::search_exactly(data_, kThreadCount), actual);
  }

  std::mt19937 generator_;
  std::normal_distribution<> normal_;
};

TEST_F(DataShapesTest, FindsSeparateClustersFromAfarAndBetweenThem) {
  const std::vector<Vector> centers = draw_vectors(600);
  while (data_.rows.size() < 60'000) add_row(add_noise(pick_vector(centers), 0.5));
  while (data_.queries.size() < 200) {
    data_.queries.push_back(add_noise(pick_vector(centers), 1.2));
    Vector sum = pick_vector(centers);
    std::ranges::transform(sum, pick_vector(centers), sum.begin(), std::plus());
    data_.queries.push_back(add_noise(sum, 0.1));
  }
  expect_recall(data_.rows.size());
  expect_recall(0);
}

TEST_F(DataShapesTest, FindsRepostsOfOnePhotoInsideGroups) {
  for (const Vector& vector : draw_vectors(40'000)) add_row(vector);
  for (const Vector& item : draw_vectors(4)) {
    std::vector<Vector> photos = draw_vectors(6, item, 0.25);
    for (int seller = 0; seller < 300; ++seller) {
      std::ranges::shuffle(photos, generator_);
      for (int photo = 0; photo <= seller % 6; ++photo) {
        add_row(add_noise(photos[photo], seller % 50 == 0 ? 0 : 0.03), photo > 0);
      }
    }
    for (int index = 0; index < 30; ++index) {
      data_.queries.push_back(add_noise(pick_vector(photos), index % 2 == 0 ? 0.05 : 0.3));
    }
  }
  expect_recall(data_.rows.size());
  expect_recall(40'000);
}

// Each original has four photos, of which other products show edited copies of the first.
class OriginalsTest : public DataShapesTest {
 protected:
  static constexpr std::size_t kOrdinaryRowCount = 40'000;

  void add_product(const std::vector<Vector>& photos, double noise_norm = 0) {
    for (const Vector& photo : photos)
      add_row(add_noise(photo, noise_norm), &photo != photos.data());
  }

  void add_catalog(bool is_original_first) {
    while (data_.rows.size() < kOrdinaryRowCount)
      add_product(draw_vectors(4, add_noise({}, 1), 0.25));
    for (int item = 0; item < 24; ++item) {
      const std::vector<Vector> photos = draw_vectors(4, add_noise({}, 1), 0.25);
      if (is_original_first) add_product(photos);
      for (int seller = 0; seller < 200; ++seller) {
        const bool copies_all = item % 3 == 0 && seller < 50;
        add_product(copies_all ? photos : std::vector{photos[0]}, item % 2 == 0 ? 0.1 : 0.2);
      }
      if (!is_original_first) add_product(photos);
      data_.queries.push_back(add_noise(photos[0], 0.03));
    }
    query_.limit = 1;
  }

  double measure_best_match_share() {
    dataset::SearchResults actual;
    for (const Vector& vector : data_.queries)
      actual.push_back(search_graph(vector, index_->get_data().calibration.load()));
    return dataset::compute_recall(data_, dataset::search_exactly(data_, kThreadCount, 1), actual);
  }
};

TEST_F(OriginalsTest, FindsTheOriginalWhetherItIsBuiltOrUploadedBeforeOrAfterItsCopies) {
  for (const bool is_original_first : {true, false}) {
    data_ = {};
    add_catalog(is_original_first);
    for (const std::size_t built_count : {data_.rows.size(), kOrdinaryRowCount}) {
      create_index(built_count);
      EXPECT_EQ(measure_best_match_share(), 1) << is_original_first << " " << built_count;
      // Only the copied products lose their groups.
      EXPECT_LT(index_->get_data().get_bottom_layer().nodes.size(), 1.05 * (10'000 + 24 * 272));
    }
  }
}

TEST_F(OriginalsTest, FindsTheOriginalAfterEarlierRowsAreEvicted) {
  add_catalog(true);
  create_index(kOrdinaryRowCount);
  ASSERT_TRUE(index_->evict_rows(5000));
  EXPECT_EQ(measure_best_match_share(), 1);
}

TEST_F(DataShapesTest, RanksNearDuplicatesOfSeparateProducts) {
  const std::vector<Vector> photos = draw_vectors(100);
  while (data_.rows.size() < 30'000) add_row(add_noise(pick_vector(photos), 0.015));
  while (data_.queries.size() < 100) data_.queries.push_back(add_noise(pick_vector(photos), 0.3));
  expect_recall(data_.rows.size());
}

TEST_F(DataShapesTest, FindsTheNearestRowsOfRandomVectors) {
  generate_rows(400'000);
  data_.queries = draw_vectors(200);
  expect_recall(data_.rows.size());
}

// The calibration has no sample of some kinds of query, such as one at the center of a cluster.
TEST_F(DataShapesTest, ExtendsTheWalkIfTheMarginIsTooSmallForTheQuery) {
  generate_rows(200'000);
  create_index(data_.rows.size());
  for (Vector& query : data_.queries) query = add_noise(query, 0.9);
  const Calibration calibration = Calibration::make_uniform(0.01F);
  EXPECT_GE(measure_graph_recall(calibration), 0.96);
  query_.effort = 0.5F;  // Disables the extension. GraphSearch does not scale the margin.
  EXPECT_LT(measure_graph_recall(calibration), 0.94);
}

TEST_F(DataShapesTest, FindsTheOnlyRowWithinAnotherPartitionsBoundInUnstructuredData) {
  for (const Vector& vector : draw_vectors(40'000)) add_row(vector);
  data_.queries = draw_vectors(400);
  create_index(data_.rows.size());
  const dataset::SearchResults expected = dataset::search_exactly(data_, kThreadCount, 2);
  double found_count = 0;
  for (std::size_t rank = 0; rank < expected.size(); ++rank) {
    index::HitCollector hits(query_.limit, true);
    for (ProductId other = 0; other < query_.limit; ++other) {
      hits.add_hit({.product_id = data_.rows.size() + other, .score = expected[rank][1].score});
    }
    query_.vector = data_.queries[rank];
    RowMatcher matcher(index_->get_data(), query_, hits);
    ASSERT_TRUE(GraphSearch(matcher, index_->get_data().calibration.load()).run_until(UINT64_MAX));
    found_count += hits.get_hits()[0].product_id == expected[rank][0].product_id ? 1 : 0;
  }
  EXPECT_GE(found_count / expected.size(), 0.96);
}

TEST_F(DataShapesTest, ScoresEqualThoseOfTheCanonicalVectors) {
  // Copies this close often share an 8-bit code, but not a score.
  for (const Vector& design : draw_vectors(300)) {
    const std::vector<Vector> photos = draw_vectors(3, design, 0.1);
    for (int index = 0; index < 9; ++index) {
      add_row(add_noise(photos[index % 3], index < 6 ? 0 : 2e-4), index % 3 != 0);
    }
  }
  create_index(2000);
  query_.limit = 9;
  query_.group_by_product = false;
  for (const ImageRow& row : data_.rows) {
    const Vector query = add_noise(decode_half_vector(row.vector), 0.2);
    const std::vector<index::Hit> hits = search_vector(query);
    ASSERT_THAT(hits, testing::Contains(testing::Field(&index::Hit::image_id, row.image_id)));
    for (const index::Hit& hit : hits) {
      ASSERT_EQ(hit.score, index::Scorer(query).compute_score(data_.rows[hit.image_id].vector));
    }
  }
}

TEST_F(DataShapesTest, CopiesRankByUploadTimeEvenIfPositionsDisagree) {
  const Vector photo = add_noise({}, 1);
  while (data_.rows.size() < 50'000) add_row(photo);
  data_.rows[3].uploaded_at_ms = 1'000'000;
  create_index(data_.rows.size());
  query_.limit = 2;
  const auto has_id = [](ImageId id) { return testing::Field(&index::Hit::image_id, id); };
  EXPECT_THAT(search_vector(photo), testing::ElementsAre(has_id(3), has_id(49'999)));
}

}  // namespace
}  // namespace kestrel::hot
