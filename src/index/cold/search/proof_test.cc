// The exact goals equal brute force for random queries, filters and earlier hits.
#include <numeric>

#include "index/cold/format/arrays.h"
#include "support/cold_segment_fixture.h"

namespace kestrel::cold {
namespace {

using index::SearchGoal;

constexpr std::size_t kCategoryCount = 7;

class ProofTest : public ColdSegmentFixture {
 protected:
  // Adds outliers, photos that differ along one axis, copies, a tight cluster and a large product.
  std::vector<ImageRow> make_irregular_rows(std::size_t row_count) {
    std::vector<ImageRow> rows = make_rows(row_count);
    for (ImageRow& row : rows) {
      Vector vector = decode_half_vector(row.vector);
      const std::uint64_t kind = mix_bits(row.product_id) % 40;
      if (kind == 0) vector = perturb_vector({}, 1, generator_());
      if (kind == 1) vector[5] += std::normal_distribution<float>()(generator_);
      if (kind == 2) vector = synthetic::embed_image(generator_() % 8);
      if (kind == 3) vector = perturb_vector(synthetic::embed_image(8), 0.02, generator_());
      if (kind == 4) std::tie(row.product_id, row.merchant_id) = std::pair(row_count, 1);
      normalize_in_place(vector);
      row.vector = encode_half_vector(vector);
      row.category_id = generator_() % kCategoryCount;
    }
    return rows;
  }

  void check_random_searches(std::size_t search_count) {
    ColdSegment& segment = *segments_.at(0);
    const SegmentFile& file = segment.get_file();
    std::vector<LookupEntry> entries;
    columns::AttributeStore attributes(file.get_row_count());
    for (std::uint32_t row = 0; row < file.get_row_count(); ++row) {
      const AttributeWord word{0, AttributeKind::kInteger, 0, get_price(row)};
      attributes.append_row(false, {&word, 1});
      if (!file.resident.is_padding(file.resident.get_tag(row))) entries.push_back({0, row});
    }
    std::vector<StoredRow> rows = file.read_rows(entries).value();
    std::vector<ImageId> deleted_ids;
    for (std::size_t rank = 0; rank < rows.size(); ++rank) {
      rows[rank].hit.row_index = entries[rank].row_index;
      if (is_deleted(rows[rank].hit)) deleted_ids.push_back(rows[rank].hit.image_id);
    }
    ASSERT_OK(segment.apply_changes(RowChange::kMaskImage, deleted_ids, rows.size() + 1));
    std::vector<simd::FineVector> vectors(rows.size());
    ASSERT_OK(read_fine_vectors(file, entries, vectors));
    for (std::size_t seed = 0; seed < search_count; ++seed) {
      SCOPED_TRACE(seed);
      check_random_search({.index = &segment, .attributes = &attributes}, rows, vectors);
    }
  }

 private:
  static std::uint32_t get_price(std::uint32_t row_index) { return mix_bits(row_index) % 1000; }
  static bool is_deleted(const index::Hit& hit) { return mix_bits(hit.image_id) % 5 == 0; }
  bool draw_event(std::uint64_t interval) { return generator_() % interval == 0; }

  // The scores of a version 1 file follow from its codes, and not from their decoded vectors.
  static Status read_fine_vectors(const SegmentFile& file, std::span<const LookupEntry> entries,
                                  std::span<simd::FineVector> vectors) {
    const RowFormat& format = file.header.row_format;
    std::vector<std::uint32_t> pages(file.get_row_count() / format.rows_per_page);
    std::iota(pages.begin(), pages.end(), 1);
    std::size_t rank = 0;
    return visit_pages<RowPage>(file.pages, pages, [&](std::size_t index, const RowPage& page) {
      for (; rank < entries.size() && entries[rank].row_index / format.rows_per_page == index;
           ++rank)
        vectors[rank] =
            format.read_fine_vector(page, entries[rank].row_index % format.rows_per_page);
    });
  }

  void check_random_search(index::SearchTarget target, std::span<const StoredRow> rows,
                           std::span<const simd::FineVector> vectors) {
    const auto draw_row = [&]() -> const StoredRow& { return rows[generator_() % rows.size()]; };
    Vector vector =
        perturb_vector(decode_half_vector(draw_row().vector),
                       std::array{1e-4, 0.1, 0.5, 1.0, 9.0}[generator_() % 5], generator_());
    if (draw_event(5)) vector[5] += 3;
    normalize_in_place(vector);
    const std::uint64_t divisor = std::array{1, 1, 10, 300}[generator_() % 4];
    MerchantFilter visibility = MerchantFilter::select_merchants(
        [&](MerchantId id) { return id == 1 || mix_bits(id) % divisor == 0; });
    index::SearchQuery query{
        .vector = vector,
        .goal = draw_event(2) ? SearchGoal::kExactHits : SearchGoal::kExactFirstHit,
        .limit = draw_event(4) ? 30U : 10U,
        .group_by_product = !draw_event(4),
        .visibility = &visibility};
    std::vector<MerchantId> merchant_ids(draw_event(5) ? 1 + generator_() % 300 : 0);
    for (MerchantId& id : merchant_ids) id = draw_row().hit.merchant_id;
    std::ranges::sort(merchant_ids);
    merchant_ids.erase(std::unique(merchant_ids.begin(), merchant_ids.end()), merchant_ids.end());
    if (!merchant_ids.empty()) visibility.restrict_to(query.merchant_ids = merchant_ids);
    const CategoryId category_id = draw_row().hit.category_id;
    if (draw_event(5)) query.category_ids = {&category_id, 1};
    const ProductId product_id = draw_row().hit.product_id;
    if (draw_event(3)) query.excluded_product_ids = {&product_id, 1};
    if (draw_event(5)) query.min_uploaded_at_ms = draw_row().hit.uploaded_at_ms;
    if (draw_event(5)) query.max_uploaded_at_ms = draw_row().hit.uploaded_at_ms;
    if (draw_event(8)) query.min_score = 0.6F;
    const columns::Condition condition{.max = draw_event(2) ? 5 : 400};
    if (draw_event(4)) query.conditions = {&condition, 1};

    index::HitCollector expected(query.limit, query.group_by_product);
    index::HitCollector actual = expected;
    // Arbitrary rows stand for an earlier search that has missed the near ones.
    const bool has_earlier_hits = !draw_event(3);
    const index::RowFilter filter(query, target);
    const index::Scorer scorer(query.vector);
    for (std::size_t rank = 0; rank < rows.size(); ++rank) {
      index::Hit hit = rows[rank].hit;
      hit.score = scorer.compute_score(vectors[rank]);
      if (is_deleted(hit) || !passes_merchant_filters(query, hit.merchant_id) ||
          !filter.passes_hit(hit) || !filter.passes_attributes(hit.row_index)) {
        continue;
      }
      expected.add_hit(hit);
      if (has_earlier_hits && rank % 3 == 0) actual.add_hit(hit);
    }
    search_segments(query, {&target, 1}, actual);
    EXPECT_OK(target.status);
    EXPECT_TRUE(target.is_proved);
    EXPECT_EQ(actual.get_best_score(), expected.get_best_score());
    if (query.goal == SearchGoal::kExactHits) {
      EXPECT_EQ(get_image_ids(actual.get_hits()), get_image_ids(expected.get_hits()));
    }
  }

  std::mt19937_64 generator_{1};
};

TEST_F(ProofTest, ExactGoalsEqualBruteForce) {
  add_segment(make_irregular_rows(40'000));
  check_random_searches(150);
}

TEST_F(ProofTest, ExactGoalsEqualBruteForceWithOnePhotoPerProduct) {
  std::vector<ImageRow> rows = make_irregular_rows(8000);
  for (ImageRow& row : rows) row.product_id = row.image_id;
  add_segment(rows);
  check_random_searches(300);
}

TEST_F(ProofTest, ExactGoalsEqualBruteForceInOlderFiles) {
  for (const char* name : {"cold_segment_v1.bin", "cold_segment_v2_cells.bin"}) {
    segments_.clear();
    segments_.push_back(ColdSegment::open(Path(KESTREL_TEST_DATA) / name).value());
    check_random_searches(300);
  }
}

TEST_F(ProofTest, OnlyASmallSegmentProvesACalibratedSearch) {
  const std::vector<ImageRow> rows = make_rows(36'000);
  add_segment(std::span(rows).first(2000));
  add_segment(std::span(rows).subspan(2000));
  search_index(make_query(synthetic::embed_query(0, 0)));
  EXPECT_TRUE(targets_[0].is_proved);
  EXPECT_FALSE(targets_[1].is_proved);
}

TEST_F(ProofTest, StoppedSearchClaimsNoProof) {
  add_segment(make_rows(2000));
  index::WorkBudget budget = index::make_limited_budget(30'000);
  index::SearchQuery query = make_query(perturb_vector({}, 1, 1));
  query.goal = SearchGoal::kExactHits;
  query.budget = &budget;
  search_unchecked(query);
  EXPECT_TRUE(index::is_work_limit_error(targets_[0].status));
  EXPECT_FALSE(targets_[0].is_proved);
}

}  // namespace
}  // namespace kestrel::cold
