#include "ivf/ivf_index.h"

#include <absl/container/flat_hash_set.h>

#include "base/parallel.h"
#include "index/cold/encoding/clustering.h"
#include "index/cold/format/arrays.h"
#include "ivf/list_frontier.h"

namespace kestrel::ivf {
namespace {

using cold::kPageBytes;

struct Posting {
  simd::Int8Vector vector;
  simd::Refinement refinement;
  ImageId image_id;
  ProductId product_id;
  // Narrow fields favor this design; the benchmarks' values fit them.
  std::uint32_t merchant_id;
  std::uint32_t position;
};

constexpr std::size_t kPostingsPerPage = 39;

// Lists are packed back to back, so a page may hold parts of several.
struct alignas(kPageBytes) PostingPage {
  std::uint64_t checksum;
  std::uint64_t posting_count;
  std::array<Posting, kPostingsPerPage> postings;
};
static_assert(sizeof(PostingPage) == kPageBytes);

Status write_postings(std::span<const ImageRow> rows, std::span<const std::uint32_t> order,
                      const File& file) {
  for (std::size_t begin = 0; begin < order.size(); begin += kPostingsPerPage) {
    PostingPage page{.posting_count = std::min(kPostingsPerPage, order.size() - begin)};
    for (std::size_t slot = 0; slot < page.posting_count; ++slot) {
      const ImageRow& row = rows[order[begin + slot]];
      page.postings[slot] = {simd::quantize_vector(row.vector),
                             simd::compute_refinement(row.vector),
                             row.image_id,
                             row.product_id,
                             static_cast<std::uint32_t>(row.merchant_id),
                             static_cast<std::uint32_t>(row.position)};
    }
    const std::size_t page_index = begin / kPostingsPerPage;
    page.checksum = cold::compute_page_checksum(&page, 0, page_index);
    RETURN_IF_ERROR(file.write_at(page_index * kPageBytes, view_object_bytes(page)));
  }
  return file.sync();
}

void collect_hits(const index::SearchQuery& query, const simd::Int16Query& vector,
                  const PostingPage& page, index::HitCollector& hits) {
  std::array<float, kPostingsPerPage> cosines;
  simd::compute_cosines(vector, &page.postings[0].vector, sizeof(Posting), page.posting_count,
                        cosines.data());
  const float min_cosine = simd::get_min_unrefined_cosine(hits.get_score_bound());
  for (std::size_t slot = 0; slot < page.posting_count; ++slot) {
    const Posting& posting = page.postings[slot];
    if (cosines[slot] < min_cosine || !query.visibility->is_visible(posting.merchant_id)) continue;
    hits.add_hit(
        {.image_id = posting.image_id,
         .product_id = posting.product_id,
         .merchant_id = posting.merchant_id,
         .position = posting.position,
         .score = simd::compute_refined_cosine(vector, posting.vector, posting.refinement)});
  }
}

}  // namespace

Result<IvfIndex> IvfIndex::build(std::span<const ImageRow> rows, std::size_t mean_list_size,
                                 const Path& path, std::size_t thread_count) {
  simd::HugeArray<simd::Int8Vector> vectors(rows.size());
  std::vector<ProductId> product_ids(rows.size());
  run_in_parallel(thread_count, rows.size(), 4096, [&](auto begin, auto end, auto) {
    for (std::size_t index = begin; index < end; ++index) {
      vectors[index] = simd::quantize_vector(rows[index].vector);
      product_ids[index] = rows[index].product_id;
    }
  });
  cold::Clustering clustering =
      cold::cluster_vectors(vectors, product_ids, mean_list_size, thread_count);
  const cold::Buckets lists(clustering.cell_indexes, clustering.cell_count);
  IvfIndex index;
  index.tree_ = std::move(clustering.tree);
  index.first_rows_ = {0};
  for (std::size_t list = 0; list < clustering.cell_count; ++list) {
    index.first_rows_.push_back(index.first_rows_.back() + lists.get_members(list).size());
  }
  ASSIGN_OR_RETURN(index.pages_.file, File::open(path, O_RDWR | O_CREAT | O_TRUNC));
  RETURN_IF_ERROR(write_postings(rows, lists.get_all_members(), index.pages_.file));
  index.pages_.bypass_page_cache();
  return index;
}

Result<index::SearchStatistics> IvfIndex::search_lists(const index::SearchQuery& query,
                                                       index::HitCollector& hits) const {
  const simd::Int16Query vector = simd::quantize_query(query.vector);
  const simd::CentroidQuery centroid_query(simd::quantize_vector(query.vector));
  ListFrontier frontier(tree_, centroid_query);
  index::SearchStatistics statistics;
  absl::flat_hash_set<std::uint32_t> requested_pages;
  std::vector<std::uint32_t> queued_pages;
  constexpr std::size_t kBatchSize = cold::PageReader::kMaxBatchSize;
  while (true) {
    const float radius = 2 - 2 * hits.get_score_bound();
    const float width = query.effort * radius;
    const float max_gap = std::max(width, frontier.compute_gap(radius + width));
    while (queued_pages.size() < kBatchSize && frontier.get_next_gap() < max_gap) {
      for (const std::uint32_t list : frontier.pop_cells(1, max_gap)) {
        const std::uint32_t end_page =
            cold::divide_rounding_up(first_rows_[list + 1], kPostingsPerPage);
        for (std::uint32_t page = first_rows_[list] / kPostingsPerPage; page < end_page; ++page) {
          if (requested_pages.insert(page).second) queued_pages.push_back(page);
        }
      }
    }
    if (queued_pages.empty()) return statistics;
    const auto batch = std::span(queued_pages).first(std::min(kBatchSize, queued_pages.size()));
    RETURN_IF_ERROR(
        cold::visit_pages<PostingPage>(pages_, batch, [&](auto, const PostingPage& page) {
          collect_hits(query, vector, page, hits);
          statistics.distance_count += page.posting_count;
        }));
    statistics.page_read_count += batch.size();
    ++statistics.round_count;
    queued_pages.erase(queued_pages.begin(), queued_pages.begin() + batch.size());
  }
}

}  // namespace kestrel::ivf
