// Compares searches through the summary of attributes with brute force, while values change.
#include <gmock/gmock.h>

#include <thread>

#include "index/attributes/cold_attributes.h"
#include "index/attributes/hot_attributes.h"
#include "index/common/node_filter.h"
#include "index/hot/index_data.h"
#include "support/cold_segment_fixture.h"

namespace kestrel::index {
namespace {

enum Attribute : std::uint8_t { kPrice, kInStock, kColors };

// Lets the photos of a product share a hot node.
constexpr float kNeighborDistance = 1;

// The history of one row.
struct ModelRow {
  AttributeValues get_values(LogPosition position) const {
    return std::prev(values_by_position.upper_bound(position))->second;
  }
  bool passes(const SearchQuery& query) const {
    const LogPosition position = query.view.read_position;
    return contains_position(query.view, row.position) && position < mask_position &&
           columns::satisfies_conditions(get_values(position), query.conditions);
  }

  ImageRow row;
  std::map<LogPosition, AttributeValues> values_by_position;
  LogPosition mask_position = UINT64_MAX;
};

class FilteredSearchTest : public testing::Test {
 protected:
  // Neighboring values share a key.
  std::int32_t draw_price() { return (static_cast<int>(random_() % 400) - 100) * 101 + 1; }

  AttributeValues draw_values() {
    AttributeValues values;
    if (random_() % 8 != 0) {
      values.push_back({kPrice, AttributeKind::kInteger, 0,
                        static_cast<std::uint32_t>(draw_price() + random_() % 3)});
    }
    if (random_() % 8 != 0)
      values.push_back({kInStock, AttributeKind::kBoolean, 0, random_() % 2 == 0 ? 1U : 0U});
    if (const std::uint32_t tags = random_() % 32; tags != 0)
      values.push_back({kColors, AttributeKind::kTags, 0, tags});
    return values;
  }

  std::vector<columns::Condition> draw_conditions() {
    std::vector<columns::Condition> conditions;
    const std::uint32_t kinds = 1 + random_() % 15;
    if ((kinds & 9) != 0) {
      const std::int32_t min = draw_price();
      conditions.push_back({.attribute = kPrice, .min = min, .max = min + (1 << random_() % 17)});
      if (random_() % 4 == 0) conditions[0].values = {min - 101, min, min + 102, min + 2020};
    }
    if (const int value = static_cast<int>(random_() % 2); (kinds & 2) != 0)
      conditions.push_back({.attribute = kInStock, .min = value, .max = value});
    if ((kinds & 4) != 0) {
      columns::Condition& tags = conditions.emplace_back(columns::Condition{kColors, true});
      columns::TagSet* const sets[] = {&tags.any_tags, &tags.all_tags, &tags.excluded_tags};
      (*sets[random_() % 3])[0] = 1 + random_() % 31;
    }
    return conditions;
  }

  // Some products repeat the photos of one popular product, and others those of any.
  RowBatch make_products(std::size_t count, bool has_values = true) {
    RowBatch batch;
    while (count-- > 0) {
      const ProductId product_id = product_count_++;
      const std::uint32_t kind = random_() % 16;
      const ProductId design = kind == 0 ? 0 : kind == 1 ? random_() % product_count_ : product_id;
      AttributeValues values = has_values ? draw_values() : AttributeValues();
      for (ImageId photo = 0; photo < 2; ++photo) {
        if (has_values && random_() % 16 == 0) values = draw_values();
        ImageRow row = synthetic::make_image_row(4 * design + photo, ++position_, 0);
        row.image_id = rows_.size();
        row.product_id = product_id;
        row.attribute_id = batch.attributes.add_values(values);
        batch.rows.push_back(row);
        rows_.push_back({row, {{0, values}}});
      }
    }
    return batch;
  }

  // Half of the changes are those of recent products.
  AttributeChange make_change() {
    const ProductId age = random_() % (random_() % 2 == 0 ? 20 : product_count_);
    AttributeChange change{.product_id = product_count_ - 1 - age, .words = draw_values()};
    change.position = ++position_;
    if (change.words.size() == 3 && random_() % 4 == 0)
      change.words[0] = {kPrice, AttributeKind::kUnset, 0, 0};
    for (ModelRow& row : std::span(rows_).subspan(2 * change.product_id, 2)) {
      row.values_by_position[position_] =
          apply_attribute_change(row.get_values(position_), change.words);
    }
    return change;
  }

  struct Trial {
    SearchQuery get_query() const {
      SearchQuery result = query;
      result.conditions = conditions;
      return result;
    }

    SearchQuery query;
    std::vector<columns::Condition> conditions;
    std::vector<ImageId> passing_ids;
  };

  // Reads a position from `min_position` on.
  Trial draw_trial(LogPosition after_position, LogPosition min_position) {
    Trial trial{
        {.vector = decode_half_vector(rows_[random_() % rows_.size()].row.vector),
         .view = {after_position, min_position + random_() % (position_ - min_position + 1)},
         .goal = SearchGoal::kExactHits,
         .group_by_product = false,
         .visibility = &visibility_},
        draw_conditions()};
    if (random_() % 2 == 0) trial.query.limit = 400;
    const SearchQuery query = trial.get_query();
    for (const ModelRow& row : rows_) {
      if (row.passes(query)) trial.passing_ids.push_back(row.row.image_id);
    }
    return trial;
  }

  // Returns the scores of an exact search.
  std::vector<float> search_scores(SearchFunction search, SearchTarget target, const Trial& trial) {
    HitCollector hits(trial.query.limit, /*group_by_product=*/false);
    search(trial.get_query(), {&target, 1}, hits);
    EXPECT_OK(target.status);
    std::vector<float> scores;
    for (const Hit& hit : hits.get_hits()) {
      EXPECT_TRUE(std::ranges::binary_search(trial.passing_ids, hit.image_id));
      scores.push_back(hit.score);
    }
    return scores;
  }

  std::vector<float> compute_scores(const Trial& trial) const {
    const Scorer scorer(trial.query.vector);
    std::vector<float> scores;
    scores.reserve(trial.passing_ids.size());
    for (const ImageId id : trial.passing_ids)
      scores.push_back(scorer.compute_score(rows_[id].row.vector));
    std::ranges::sort(scores, std::greater());
    scores.resize(std::min<std::size_t>(scores.size(), trial.query.limit));
    return scores;
  }

  std::mt19937 random_{1};
  const MerchantFilter visibility_ = MerchantFilter::make_unrestricted();
  const TemporaryDirectory directory_;
  std::vector<ModelRow> rows_;  // By image ID.
  ProductId product_count_ = 0;
  LogPosition position_ = 0;
};

// Both uses of the filter must reach every passing row, whichever the planner selects. A row's
// index is its image ID.
void check_hot_filter(const hot::HotIndex& index, const columns::AttributeStore& store,
                      const SearchQuery& query, std::span<const ImageId> passing_ids) {
  const hot::IndexData& data = index.get_data();
  const hot::RowRange rows = data.find_rows(query.view);
  const std::optional<NodeFilter> filter = NodeFilter::create(query, &store, rows.end);
  ASSERT_TRUE(filter.has_value());
  const std::vector<std::uint32_t> listed =
      filter->list_nodes(data.get_bottom_layer().nodes.size());
  const std::vector<std::uint32_t> mixed_rows = filter->list_mixed_rows({rows.begin, rows.end});
  std::vector<std::uint32_t> changed = filter->list_changed_nodes();
  std::ranges::sort(changed);
  for (const ImageId row : passing_ids) {
    const std::uint32_t node = data.rows.read_field(row, hot::kNodeIndex);
    if (std::ranges::binary_search(changed, node)) continue;
    std::vector<std::uint32_t> admitted = {node};
    filter->filter_nodes(admitted, data.get_bottom_layer().nodes.size());
    ASSERT_EQ(admitted.size(), 1) << "row=" << row;
    ASSERT_TRUE(std::ranges::binary_search(listed, node) ||
                std::ranges::binary_search(mixed_rows, row))
        << "row=" << row;
  }
}

TEST_F(FilteredSearchTest, HotIndexEqualsBruteForceDuringUploadsChangesAndEvictions) {
  auto owned_data = std::make_unique<hot::IndexData>();
  hot::IndexData& data = *owned_data;
  data.neighbor_distance = kNeighborDistance;
  const auto index = std::make_unique<hot::HotIndex>(std::move(owned_data));
  const auto store = hot::create_attribute_store();
  hot::summarize_attributes(*index, 0, *store);
  const auto write_batch = [&](bool has_values) {
    for (int record = 0; record < 3; ++record) {
      const RowBatch batch = make_products(40, has_values && random_() % 4 != 0);
      ASSERT_OK(index->append_rows(batch.rows));
      hot::append_attributes(*index, batch.rows, batch.attributes, *store);
      for (int count = 0; has_values && count < 10; ++count) {
        hot::apply_change(*index, make_change(), *store);
        const ImageId id = rows_.size() - 1 - random_() % 80;
        ASSERT_OK(index->apply_changes(RowChange::kMaskImage, {&id, 1}, ++position_));
        rows_[id].mask_position = std::min(rows_[id].mask_position, position_);
      }
    }
    hot::summarize_attributes(*index, position_, *store);
  };
  write_batch(/*has_values=*/false);
  LogPosition watermark = 0;
  for (int step = 0; step < 12; ++step) {
    const LogPosition min_position = position_;
    write_batch(/*has_values=*/true);
    index->expire_history(min_position);
    store->expire_history(min_position);
    // The planner takes uncalibrated cells for free.
    if (step == 4) data.set_cells(hot::NodeCells::build(data, data.rows.size(), 1, {}));
    if (step % 4 == 2) {
      watermark = min_position / 2;
      ASSERT_TRUE(index->evict_rows(watermark));
      hot::release_attributes(*index, *store);
    }
    std::vector<std::pair<Trial, std::vector<float>>> trials(25);
    for (auto& [trial, scores] : trials) {
      trial = draw_trial(watermark, min_position);
      scores = compute_scores(trial);
      ASSERT_NO_FATAL_FAILURE(
          check_hot_filter(*index, *store, trial.get_query(), trial.passing_ids));
    }
    const std::jthread writer([&] { write_batch(/*has_values=*/true); });
    for (const auto& [trial, scores] : trials) {
      ASSERT_EQ(search_scores(hot::search_indexes,
                              {.index = index.get(), .attributes = store.get()}, trial),
                scores);
    }
  }
  EXPECT_GT(store->get_mixed_runs().get_entry_count(), 100);
}

TEST_F(FilteredSearchTest, ColdSegmentEqualsBruteForceDuringChanges) {
  const RowBatch batch = make_products(3000);
  const Path path = directory_.get_path() / "segment";
  ASSERT_OK(cold::build_segment(batch.rows, path, 1));
  const auto segment = cold::ColdSegment::open(path).value();
  const auto store = cold::create_attribute_store(*segment);
  ASSERT_OK(cold::store_segment_attributes(*segment, batch.rows, batch.attributes, *store));
  cold::summarize_attributes(*segment, *store);
  const auto write_changes = [&] {
    for (int count = 0; count < 300; ++count) {
      const AttributeChange change = make_change();
      ASSERT_OK(cold::apply_changes(*segment, std::array{&change}, *store));
    }
  };
  for (int step = 0; step < 4; ++step) {
    const LogPosition min_position = position_;
    write_changes();
    store->expire_history(min_position);
    std::vector<std::pair<Trial, std::vector<float>>> trials(25);
    for (auto& [trial, scores] : trials) {
      trial = draw_trial(0, min_position);
      scores = compute_scores(trial);
    }
    const std::jthread writer(write_changes);
    for (const auto& [trial, scores] : trials) {
      ASSERT_EQ(search_scores(cold::search_segments,
                              {.index = segment.get(), .attributes = store.get()}, trial),
                scores);
    }
  }
}

// With few changes, the planners list the nodes of a narrow range, and scan the cells for a wide
// one.
TEST_F(FilteredSearchTest, FindsRowsByTheValuesThatALaterChangeHasReplaced) {
  RowBatch batch = make_products(10'000, /*has_values=*/false);
  Trial trial = draw_trial(0, position_);
  // The first products surround the query. Those with the next prices are near too, and have
  // copies.
  constexpr int kMinPrice = 1500;
  trial.query.vector = cold::perturb_vector({}, 1, 0);
  const Vector neighbor = cold::perturb_vector(trial.query.vector, 0.3, 1);
  for (ImageId id = 0; id < 2 * (kMinPrice + 100); ++id) {
    const ImageId design = id >= 2 * (kMinPrice + 20) && id % 8 < 2 ? id - 2 : id;
    rows_[id].row.vector = batch.rows[id].vector = encode_half_vector(
        cold::perturb_vector(id < 2 * kMinPrice ? trial.query.vector : neighbor, 0.1, 2 + design));
  }
  // A product's price is the rank of its first photo's score.
  const Scorer scorer(trial.query.vector);
  std::vector<std::pair<float, ProductId>> ranking;
  for (ProductId id = 0; id < product_count_; ++id)
    ranking.emplace_back(-scorer.compute_score(batch.rows[2 * id].vector), id);
  std::ranges::sort(ranking);
  std::vector<std::uint32_t> prices(ranking.size());
  for (std::uint32_t rank = 0; rank < ranking.size(); ++rank) prices[ranking[rank].second] = rank;
  for (ImageRow& row : batch.rows) {
    const AttributeWord price{kPrice, AttributeKind::kInteger, 0, prices[row.product_id]};
    row.attribute_id = batch.attributes.add_values({&price, 1});
  }

  auto data = std::make_unique<hot::IndexData>();
  hot::IndexData& hot_data = *data;
  hot_data.neighbor_distance = kNeighborDistance;
  hot::HotIndex index(std::move(data));
  ASSERT_OK(index.append_rows(batch.rows));
  hot_data.set_cells(hot::NodeCells::build(hot_data, batch.rows.size(), 1, {}));
  const auto hot_store = hot::create_attribute_store();
  hot::append_attributes(index, batch.rows, batch.attributes, *hot_store);
  hot::summarize_attributes(index, position_, *hot_store);
  const Path path = directory_.get_path() / "segment";
  ASSERT_OK(cold::build_segment(batch.rows, path, 1));
  const auto segment = cold::ColdSegment::open(path).value();
  const auto cold_store = cold::create_attribute_store(*segment);
  ASSERT_OK(cold::store_segment_attributes(*segment, batch.rows, batch.attributes, *cold_store));
  cold::summarize_attributes(*segment, *cold_store);

  const auto select_prices = [&](int max_price) {
    trial.conditions = {{.attribute = kPrice, .min = kMinPrice, .max = max_price}};
    trial.passing_ids.clear();
    for (const ImageRow& row : batch.rows) {
      if (trial.conditions[0].accepts_number(prices[row.product_id]))
        trial.passing_ids.push_back(row.image_id);
    }
  };
  select_prices(INT32_MAX);
  trial.query.limit = 10;
  HitCollector hits(trial.query.limit, /*group_by_product=*/true);
  SearchTarget target{.index = &index, .attributes = hot_store.get()};
  hot::search_indexes(trial.get_query(), {&target, 1}, hits);
  std::vector<ProductId> changed_ids = {ranking[kMinPrice].second};
  for (const Hit& hit : hits.get_hits()) changed_ids.push_back(hit.product_id);
  for (const ProductId id : changed_ids) {
    const AttributeChange change{id, ++position_, {{kPrice, AttributeKind::kInteger, 0, 0}}};
    hot::apply_change(index, change, *hot_store);
    ASSERT_OK(cold::apply_changes(*segment, std::array{&change}, *cold_store));
  }
  for (const int max_price : {INT32_MAX, kMinPrice + 39}) {
    SCOPED_TRACE(max_price);
    select_prices(max_price);
    trial.query.limit = max_price < INT32_MAX ? 100 : 10;
    EXPECT_EQ(
        search_scores(hot::search_indexes, {.index = &index, .attributes = hot_store.get()}, trial),
        compute_scores(trial));
    EXPECT_EQ(search_scores(cold::search_segments,
                            {.index = segment.get(), .attributes = cold_store.get()}, trial),
              compute_scores(trial));
  }
}

}  // namespace
}  // namespace kestrel::index
