#include "index/cells/cell_search.h"

#include <gmock/gmock.h>

#include <thread>

#include "index/cells/test_nodes.h"
#include "index/simd/instruction_set.h"

namespace kestrel::cells {
namespace {

using NodePredicate = std::function<bool(std::uint32_t)>;

constexpr std::uint32_t kNodeCount = 1500;

// Clusters of very different spreads, with equal vectors, isolated nodes and widely spread photos.
TestNodes make_uneven_nodes(std::size_t node_count, std::uint64_t seed) {
  std::mt19937_64 generator(seed);
  std::vector<Vector> centers(12);
  std::ranges::generate(centers, [&] { return draw_unit_vector(generator); });
  centers[1] = Vector{1};
  TestNodes nodes;
  while (nodes.shapes.size() < node_count) {
    const std::size_t cluster = generator() % centers.size();
    const float spread = generator() % 50 == 0 ? 5 : 0.01F * static_cast<float>(cluster * cluster);
    const Vector garment = add_noise(centers[cluster], spread, generator);
    const float photo_spread = generator() % 100 == 0 ? 2 : spread / 3;
    std::vector<Vector> photos(1 + generator() % 3);
    std::ranges::generate(photos, [&] { return add_noise(garment, photo_spread, generator); });
    nodes.add_node(photos);
  }
  return nodes;
}

// A stored photo, its opposite, or a vector at any distance from it.
Vector draw_query(const TestNodes& nodes, std::mt19937_64& generator) {
  const Vector& photo = nodes.shapes[generator() % nodes.shapes.size()].photos.back();
  const int kind = generator() % 10;
  if (kind == 0) return photo;
  if (kind == 1) return convert_to_vector(-view_column(photo));
  return add_noise(photo, std::ldexp(1.0F, kind - 7), generator);
}

std::vector<float> list_scores(const index::HitCollector& hits) {
  std::vector<float> scores;
  for (const index::Hit& hit : hits.get_hits()) scores.push_back(hit.score);
  return scores;
}

std::vector<float> search_by_brute_force(const TestNodes& nodes, const Vector& query,
                                         const NodePredicate& is_present) {
  index::HitCollector hits(10, true);
  for (std::uint32_t node = 0; node < nodes.shapes.size(); ++node) {
    if (is_present(node))
      hits.add_hit({.product_id = node, .position = node, .score = nodes.get_score(query, node)});
  }
  return list_scores(hits);
}

// Returns the nodes that the scan has passed on.
std::vector<std::uint32_t> run_scan(const CellIndex& index, const TestNodes& nodes,
                                    const CellQuery& query, const StopRule& rule,
                                    index::HitCollector& hits) {
  TestScorer scorer(nodes, query.vector, rule, hits);
  ScanStatistics statistics;
  EXPECT_TRUE(scan_cells(index, query, scorer, statistics).ok());
  return scorer.scored_nodes;
}

void expect_exact_results(const CellIndex& index, const TestNodes& nodes,
                          const NodePredicate& is_present, const NodeFilter& filter = {}) {
  std::mt19937_64 generator(nodes.shapes.size());
  for (int trial = 0; trial < 30; ++trial) {
    const CellQuery query{draw_query(nodes, generator), filter};
    const std::vector<float> expected = search_by_brute_force(nodes, query.vector, is_present);
    index::HitCollector hits(10, true);
    auto scored_nodes = run_scan(index, nodes, query, {.last_hit = kExactRule}, hits);
    ASSERT_EQ(list_scores(hits), expected) << "trial=" << trial;
    ASSERT_TRUE(std::ranges::all_of(scored_nodes, is_present)) << "trial=" << trial;
    std::ranges::sort(scored_nodes);
    ASSERT_EQ(std::ranges::adjacent_find(scored_nodes), scored_nodes.end()) << "trial=" << trial;
    if (expected.empty()) continue;

    // The tightest ball that holds the first hit.
    index::HitCollector first_hit(1, true);
    first_hit.raise_best_score(expected[0]);
    run_scan(index, nodes, query, {.first_hit = kExactRule}, first_hit);
    ASSERT_THAT(list_scores(first_hit), testing::ElementsAre(expected[0])) << "trial=" << trial;
  }
}

bool accept_node(std::uint32_t /*node*/) { return true; }

TEST(CellSearchTest, ExactRuleEqualsBruteForceAtAnySize) {
  for (const std::size_t node_count : {1, 2, 16, 17, 300, 1500}) {
    SCOPED_TRACE(node_count);
    const TestNodes nodes = make_uneven_nodes(node_count, node_count);
    expect_exact_results(*nodes.build_index(node_count), nodes, accept_node);
    // Cells of several extents.
    expect_exact_results(*nodes.build_index(node_count, 600), nodes, accept_node);
  }
}

TEST(CellSearchTest, ExactRuleEqualsBruteForceAfterAppendsAndRemovals) {
  const TestNodes nodes = make_uneven_nodes(kNodeCount, 1);
  for (const std::uint32_t built_count : {0U, 1U, kNodeCount / 2}) {
    SCOPED_TRACE(built_count);
    const auto index = nodes.build_index(built_count);
    expect_exact_results(*index, nodes, [&](std::uint32_t node) { return node < built_count; });
    for (std::uint32_t node = built_count; node < kNodeCount; ++node) {
      const std::uint32_t slot = index->append_node(node, nodes.shapes[node]);
      ASSERT_EQ(index->get_node(slot), node);
    }
    expect_exact_results(*index, nodes, accept_node);

    const auto is_removed = [](std::uint32_t node) { return node % 3 == 0; };
    index->remove_nodes(is_removed, 0, 100);
    index->remove_nodes(is_removed, 100);
    EXPECT_EQ(index->get_node_count(), kNodeCount * 2 / 3);
    expect_exact_results(*index, nodes, std::not_fn(is_removed));

    const std::size_t slot_count = index->get_slot_count();
    for (std::uint32_t node = 0; node < kNodeCount; node += 3)
      index->append_node(node, nodes.shapes[node]);
    EXPECT_LE(index->get_slot_count(), slot_count * 21 / 20) << "the free slots are not reused";
    expect_exact_results(*index, nodes, accept_node);
  }
}

class EvenNodeFilter final : public SlotFilter {
 public:
  explicit EvenNodeFilter(const CellIndex& index) : index_(index) {}
  void filter_tiles(std::span<TileMatches> tiles) const override {
    for (TileMatches& tile : tiles) {
      for (std::size_t rank = 0; rank < kTileSize; ++rank)
        tile.slot_mask &= ~(index_.get_node(tile.tile * kTileSize + rank) % 2 << rank);
    }
  }

 private:
  const CellIndex& index_;
};

TEST(CellSearchTest, SelectivityDoesNotChangeTheResultOfFilters) {
  const TestNodes nodes = make_uneven_nodes(kNodeCount, 3);
  const auto index = nodes.build_index(kNodeCount);
  std::vector<std::uint8_t> owners(kOwnerCount);
  for (std::size_t owner = 0; owner < owners.size(); owner += 7) owners[owner] = 200;
  const auto is_visible = [&](std::uint32_t node) { return nodes.shapes[node].owner % 7 == 0; };
  const auto is_even = [](std::uint32_t node) { return node % 2 == 0; };
  const EvenNodeFilter even_filter(*index);
  for (const float selectivity : {0.5F, 0.01F, 0.001F}) {
    SCOPED_TRACE(selectivity);
    expect_exact_results(*index, nodes, is_visible, {owners, nullptr, selectivity});
    expect_exact_results(*index, nodes, is_even, {{}, &even_filter, selectivity});
    expect_exact_results(*index, nodes,
                         [&](auto node) { return is_visible(node) && is_even(node); },
                         {owners, &even_filter, selectivity});
  }
}

TEST(CellSearchTest, ExactRuleHoldsForAnyCentroidsAndSignsOfATier) {
  TestNodes nodes = make_uneven_nodes(kNodeCount, 4);
  std::mt19937_64 generator(4);
  for (NodeShape& shape : nodes.shapes) shape.signs = generator();
  for (const bool holds_outliers : {false, true}) {
    std::vector<GroupLayout> layout;
    for (std::uint32_t node = 0; node < kNodeCount;) {
      if (node == 0 || generator() % 3 == 0) layout.push_back({.holds_outliers = holds_outliers});
      CellLayout& cell = layout.back().cells.emplace_back(CellLayout{nodes.shapes[node].vector});
      cell.nodes.resize(std::min<std::size_t>(1 + generator() % 300, kNodeCount - node));
      std::iota(cell.nodes.begin(), cell.nodes.end(), node);
      node += cell.nodes.size();
    }
    const auto index = CellIndex::build(layout, nodes.make_reader(),
                                        {.has_node_ranges = true, .has_owners = false})
                           .value();
    expect_exact_results(*index, nodes, accept_node);
    const graph::Cluster& first_cell = layout[0].cells[0].nodes;
    EXPECT_EQ(index->get_signs(index->get_slot(0, first_cell.back())),
              nodes.shapes[first_cell.back()].signs);
    EXPECT_LT(index->get_memory_bytes(), 11 * kNodeCount);
  }
}

TEST(CellSearchTest, SearchFindsEveryNodeAddedBeforeItWhileAWriterAppendsAndRemoves) {
  constexpr std::uint32_t kBuiltCount = 300;
  const TestNodes nodes = make_uneven_nodes(kNodeCount, 5);
  const auto index = nodes.build_index(kBuiltCount);
  const auto is_transient = [](std::uint32_t node) { return node % 5 == 0; };
  std::atomic<std::uint32_t> added_count = kBuiltCount;
  std::atomic<std::uint32_t> search_count = 0;
  const std::jthread writer([&] {
    for (std::uint32_t node = kBuiltCount; node < kNodeCount; ++node) {
      while (search_count < (node - kBuiltCount) / 8) std::this_thread::yield();
      index->append_node(node, nodes.shapes[node]);
      if (node % 100 == 0) index->remove_nodes(is_transient);
      added_count = node + 1;
    }
  });
  std::mt19937_64 generator(5);
  for (std::uint32_t count = 0; count < kNodeCount; ++search_count) {
    count = added_count;
    const CellQuery query{add_noise(nodes.shapes[count - 1].photos[0], 0.2F, generator)};
    index::HitCollector hits(1, true);
    run_scan(*index, nodes, query, {.first_hit = kExactRule}, hits);
    const auto is_certain = [&](std::uint32_t node) { return node < count && !is_transient(node); };
    EXPECT_GE(hits.get_best_score(), search_by_brute_force(nodes, query.vector, is_certain)[0]);
  }
}

// Copies `index` as a file would, after `damage` has changed the copy.
Result<std::unique_ptr<CellIndex>> reload_index(CellIndex& index,
                                                const std::function<void(CellIndex&)>& damage) {
  std::vector<std::string> sections;
  index.visit_arrays([&](const auto& array) {
    sections.emplace_back(reinterpret_cast<const char*>(array.data()), array.get_memory_bytes());
  });
  auto copy = std::make_unique<CellIndex>(index.get_counts(),
                                          CellOptions{.max_appended_count = kNodeCount});
  auto section = sections.begin();
  copy->visit_arrays([&](auto& array) {
    array.resize(section->size() / sizeof(array[0]));
    std::ranges::copy(*section++, reinterpret_cast<char*>(array.data()));
  });
  damage(*copy);
  RETURN_IF_ERROR(copy->finish_load(kNodeCount));
  return copy;
}

TEST(CellSearchTest, LoadedIndexSearchesAndTakesAppends) {
  const TestNodes nodes = make_uneven_nodes(kNodeCount, 6);
  const auto copy = reload_index(*nodes.build_index(1000), [](CellIndex&) {}).value();
  EXPECT_EQ(copy->get_node_count(), 1000);
  for (std::uint32_t node = 1000; node < kNodeCount; ++node)
    copy->append_node(node, nodes.shapes[node]);
  expect_exact_results(*copy, nodes, accept_node);
}

TEST(CellSearchTest, LoadRejectsInconsistentArrays) {
  const auto index = make_uneven_nodes(kNodeCount, 7).build_index(kNodeCount);
  const std::function<void(CellIndex&)> damages[] = {
      [](CellIndex& copy) { copy.slot_nodes[3] = kNodeCount; },
      [](CellIndex& copy) { ++copy.groups[1].cell_count; },
      [](CellIndex& copy) { copy.extents[2].next_extent = 2; },
      [](CellIndex& copy) { copy.extents[2].first_tile = copy.tiles.size(); },
      [](CellIndex& copy) { copy.cell_centroids[1].max_radius = NAN; },
      [](CellIndex& copy) { copy.slot_owners.resize(5); }};
  for (const auto& damage : damages)
    EXPECT_EQ(reload_index(*index, damage).status().code(), StatusCode::kDataLoss);
}

TEST(CellSearchTest, BuildReturnsTheErrorOfItsReader) {
  const TestNodes nodes = make_uneven_nodes(100, 8);
  const auto layout = arrange_cells(nodes.vectors, graph::make_full_cluster(100), {});
  const auto index =
      CellIndex::build(layout, [](auto, auto) { return absl::DataLossError("page"); }, {});
  EXPECT_EQ(index.status(), absl::DataLossError("page"));
}

TEST(CellSearchTest, StoppedLayoutHasNoGroups) {
  std::stop_source source;
  source.request_stop();
  EXPECT_THAT(
      arrange_cells(make_uneven_nodes(kNodeCount, 8).vectors, graph::make_full_cluster(kNodeCount),
                    {.stop_token = source.get_token()}),
      testing::IsEmpty());
}

TEST(CellSearchTest, BudgetStopsTheScan) {
  const TestNodes nodes = make_uneven_nodes(kNodeCount, 9);
  index::WorkBudget budget = index::make_limited_budget(1);
  const CellQuery query{.vector = nodes.shapes[0].vector, .budget = &budget};
  const StopRule rule{.last_hit = kExactRule};
  index::HitCollector hits(10, true);
  TestScorer scorer(nodes, query.vector, rule, hits);
  ScanStatistics statistics;
  EXPECT_TRUE(index::is_work_limit_error(
      scan_cells(*nodes.build_index(kNodeCount), query, scorer, statistics)));
  EXPECT_THAT(scorer.scored_nodes, testing::IsEmpty());
}

TEST(CellSearchTest, InstructionSetsAdmitTheSameNodes) {
  const TestNodes nodes = make_uneven_nodes(kNodeCount, 10);
  const auto index = nodes.build_index(kNodeCount);
  const StopRule rule{HitRule::make_uniform({0.4F, 0.3F, 0.3F}),
                      HitRule::make_uniform({0.2F, 0.1F, 0.2F})};
  std::optional<std::vector<std::vector<std::uint32_t>>> expected;
  // The last one is the default.
  for (const simd::InstructionSet instruction_set : simd::get_supported_instruction_sets()) {
    simd::set_instruction_set(instruction_set);
    std::mt19937_64 generator(10);
    std::vector<std::vector<std::uint32_t>> actual(40);
    for (std::vector<std::uint32_t>& scored_nodes : actual) {
      index::HitCollector hits(10, true);
      scored_nodes = run_scan(*index, nodes, {draw_query(nodes, generator)}, rule, hits);
    }
    if (!expected) expected = actual;
    EXPECT_EQ(actual, expected) << simd::get_instruction_set_name(instruction_set);
  }
}

}  // namespace
}  // namespace kestrel::cells
