#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <random>

#include "index/cold/search/segment_search.h"
#include "index/cold/segment_builder.h"
#include "index/common/capped_search.h"
#include "index/common/row_filter.h"
#include "index/common/scorer.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::cold {

inline constexpr TimeMs kFirstTimeMs = 1'700'000'000'000;

// Image i has position i + 1 and is uploaded i seconds after kFirstTimeMs.
inline std::vector<ImageRow> make_rows(std::size_t row_count) {
  std::vector<ImageRow> rows;
  for (ImageId id = 0; id < row_count; ++id) {
    rows.push_back(synthetic::make_image_row(id, id + 1, kFirstTimeMs + id * 1000));
  }
  return rows;
}

// Returns a unit vector at about `distance` from `center`.
inline Vector perturb_vector(const Vector& center, double distance, std::uint64_t seed) {
  std::mt19937_64 generator(seed);
  std::normal_distribution<double> noise(0, distance / 8);
  std::array<double, kDimension> components;
  std::ranges::transform(center, components.begin(),
                         [&](float value) { return value + noise(generator); });
  return normalize_vector(components).value();
}

inline std::vector<ImageId> get_image_ids(const auto& images) {
  std::vector<ImageId> ids;
  ids.reserve(images.size());
  for (const auto& image : images) ids.push_back(image.image_id);
  return ids;
}

class ColdSegmentFixture : public testing::Test {
 protected:
  Path get_segment_path(std::size_t index) const {
    return directory_.get_path() / std::to_string(index);
  }

  ColdSegment& add_segment(std::span<const ImageRow> rows) {
    const Path path = get_segment_path(segments_.size());
    EXPECT_OK(build_segment(rows, path, 4));
    for (const ImageRow& row : rows) {
      rows_.push_back(row);
      vectors_.push_back(simd::quantize_vector(row.vector));
    }
    return *segments_.emplace_back(ColdSegment::open(path).value());
  }

  index::SearchQuery make_query(const Vector& vector) const {
    return {.vector = vector, .visibility = &visibility_};
  }

  // Restricts the visibility to the query's merchants, as a search node does. Sets targets_ and
  // statistics_.
  std::vector<index::Hit> search_unchecked(index::SearchQuery query,
                                           std::span<const index::Hit> initial_hits = {}) {
    MerchantFilter visibility = *query.visibility;
    if (!query.merchant_ids.empty()) visibility.restrict_to(query.merchant_ids);
    query.visibility = &visibility;
    targets_.clear();
    for (const auto& segment : segments_) targets_.push_back({segment.get()});
    index::HitCollector hits(query.limit, query.group_by_product, max_per_merchant_);
    for (const index::Hit& hit : initial_hits) hits.add_hit(hit);
    statistics_ = index::search_under_cap(search_segments, query, targets_, hits);
    return hits.get_hits();
  }

  std::vector<index::Hit> search_index(const index::SearchQuery& query) {
    std::vector<index::Hit> hits = search_unchecked(query);
    for (const index::SearchTarget& target : targets_) EXPECT_OK(target.status);
    return hits;
  }

  // Scores every listed row of rows_.
  std::vector<index::Hit> search_exactly(const index::SearchQuery& query) const {
    std::vector<float> scores(rows_.size());
    const index::Scorer scorer(query.vector);
    simd::compute_cosines(scorer.get_query(), vectors_.data(), kDimension, scores.size(),
                          scores.data());
    index::HitCollector hits(query.limit, query.group_by_product, max_per_merchant_);
    for (std::size_t index = 0; index < rows_.size(); ++index) {
      if (scores[index] < hits.get_score_bound() - 0.01F) continue;
      const ImageRow& row = rows_[index];
      // A result that a filter or the cap keeps short has no bound, and exact scores are expensive.
      if (row.is_delisted != 0 || !passes_merchant_filters(query, row.merchant_id) ||
          scores[index] < hits.get_score_bound(row.merchant_id) - 0.01F) {
        continue;
      }
      const index::Hit hit{row.image_id,   row.product_id,     row.merchant_id,
                           row.position,   row.uploaded_at_ms, scorer.compute_score(row.vector),
                           row.category_id};
      if (passes_row_filters(query, hit)) hits.add_hit(hit);
    }
    return hits.get_hits();
  }

  void expect_exact_result(const index::SearchQuery& query) {
    EXPECT_EQ(get_image_ids(search_index(query)), get_image_ids(search_exactly(query)));
  }

  // Inverts one byte of the first segment's file.
  void corrupt_byte(std::uint64_t offset) const {
    const File file = File::open(get_segment_path(0), O_RDWR).value();
    char byte = 0;
    ASSERT_OK(file.read_at(offset, &byte, 1));
    byte = static_cast<char>(~byte);
    ASSERT_OK(file.write_at(offset, {&byte, 1}));
  }

  TemporaryDirectory directory_;
  MerchantFilter visibility_ = MerchantFilter::make_unrestricted();
  std::uint32_t max_per_merchant_ = 0;
  std::vector<ImageRow> rows_;
  std::vector<simd::Int8Vector> vectors_;
  std::vector<std::unique_ptr<ColdSegment>> segments_;
  std::vector<index::SearchTarget> targets_;
  index::SearchStatistics statistics_;
};

}  // namespace kestrel::cold
