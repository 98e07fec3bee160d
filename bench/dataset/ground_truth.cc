#include "dataset/ground_truth.h"

#include <cmath>
#include <set>

#include "base/bytes.h"
#include "base/parallel.h"
#include "index/common/hit_collector.h"
#include "index/simd/quantization.h"

namespace kestrel::dataset {
namespace {

constexpr std::size_t kBlockSize = 512;

// 8-bit scores select the rows to score in float32. The selection is exact, because a score's error
// is at most the distance between the row and its decoded code.
void search_block(const Dataset& dataset, std::span<const simd::Int16Query> queries,
                  std::span<const ImageRow* const> rows,
                  std::span<index::HitCollector> collectors) {
  constexpr float kQueryError = 1e-3F;
  std::vector<Vector> vectors;
  std::vector<simd::Int8Vector> codes;
  float min_cosine = 1;
  for (const ImageRow* row : rows) {
    vectors.push_back(decode_unit_vector(row->vector));
    codes.push_back(simd::quantize_vector(vectors.back()));
    min_cosine = std::min(min_cosine,
                          simd::compute_cosine(simd::quantize_query(vectors.back()), codes.back()));
  }
  const float max_error = std::sqrt(2 - 2 * min_cosine) + kQueryError;
  std::array<float, kBlockSize> estimates;
  for (std::size_t query = 0; query < queries.size(); ++query) {
    simd::compute_cosines(queries[query], codes.data(), kDimension, codes.size(), estimates.data());
    const float threshold = collectors[query].get_score_bound() - max_error;
    for (std::size_t index = 0; index < rows.size(); ++index) {
      if (estimates[index] < threshold) [[likely]]
        continue;
      const ImageRow& row = *rows[index];
      collectors[query].add_hit({row.image_id, row.product_id, row.merchant_id, row.position,
                                 row.uploaded_at_ms,
                                 compute_dot_product(dataset.queries[query], vectors[index])});
    }
  }
}

}  // namespace

SearchResults search_exactly(const Dataset& dataset, std::size_t thread_count, std::uint32_t limit,
                             const RowPredicate& predicate) {
  std::vector<simd::Int16Query> queries(dataset.queries.size());
  std::ranges::transform(dataset.queries, queries.begin(), simd::quantize_query);
  std::vector collectors(thread_count,
                         std::vector(queries.size(), index::HitCollector(limit, true)));
  run_in_parallel(
      thread_count, dataset.rows.size(), kBlockSize, [&](auto begin, auto end, auto thread) {
        std::vector<const ImageRow*> rows;
        for (const ImageRow& row : std::span(dataset.rows).subspan(begin, end - begin)) {
          if (!predicate || predicate(row)) rows.push_back(&row);
        }
        search_block(dataset, queries, rows, collectors[thread]);
      });
  SearchResults results;
  for (std::size_t query = 0; query < queries.size(); ++query) {
    index::HitCollector merged(limit, true);
    for (const auto& thread_collectors : collectors) {
      for (const index::Hit& hit : thread_collectors[query].get_hits()) merged.add_hit(hit);
    }
    results.push_back(merged.get_hits());
  }
  return results;
}

double compute_recall(const Dataset& dataset, const SearchResults& expected,
                      const SearchResults& actual) {
  constexpr float kTieTolerance = 1e-5F;
  std::size_t expected_count = 0;
  std::size_t correct_count = 0;
  for (std::size_t query = 0; query < expected.size(); ++query) {
    if (expected[query].empty()) continue;
    std::set<ProductId> correct_products;
    for (const index::Hit& hit : actual[query]) {
      const ImageRow& row = dataset.rows[hit.position - 1];
      const float score =
          compute_dot_product(dataset.queries[query], decode_unit_vector(row.vector));
      if (score >= expected[query].back().score - kTieTolerance ||
          std::ranges::count(expected[query], row.product_id, &index::Hit::product_id) > 0) {
        correct_products.insert(row.product_id);
      }
    }
    expected_count += expected[query].size();
    correct_count += std::min(correct_products.size(), expected[query].size());
  }
  return expected_count == 0 ? 1 : static_cast<double>(correct_count) / expected_count;
}

SampledMerchantFilter::SampledMerchantFilter(double visible_share)
    : MerchantFilter(
          visible_share >= 1 ? make_unrestricted() : select_merchants([&](MerchantId id) {
            return static_cast<double>(mix_bits(id) >> 11) * 0x1p-53 < visible_share;
          })) {}

}  // namespace kestrel::dataset
