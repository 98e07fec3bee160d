// A damaged file must either fail or give the answers of the undamaged one.
#include "base/bytes.h"
#include "cluster/row_file/row_file.h"
#include "fuzz/targets.h"
#include "index/cold/search/segment_search.h"
#include "index/hot/hot_index.h"
#include "support/temporary_directory.h"

namespace kestrel::fuzz {
namespace {

using Answers = std::vector<Result<std::string>>;

Result<std::string> search_and_look_up(const index::SegmentIndex& segment,
                                       index::SearchFunction search, std::uint32_t limit) {
  const auto visibility = MerchantFilter::make_unrestricted();
  index::SearchQuery query{.limit = limit, .group_by_product = false, .visibility = &visibility};
  query.vector[limit % kDimension] = 1;
  index::SearchTarget target{&segment};
  index::HitCollector hits(query.limit, query.group_by_product);
  search(query, {&target, 1}, hits);
  RETURN_IF_ERROR(target.status);
  std::string answer = std::to_string(segment.count_images({}));
  for (const index::Hit& hit : hits.get_hits()) {
    ASSIGN_OR_RETURN(const auto row, segment.find_image(hit.image_id, {}));
    ASSIGN_OR_RETURN(const auto page, segment.list_merchant_images(hit.merchant_id, 0, 10, {}));
    answer += fmt::format(" {},{},{},{},{}", hit.image_id, hit.product_id, hit.score,
                          row ? row->position : 0, page.size());
  }
  return answer;
}

Answers query_index(const index::SegmentIndex& segment, index::SearchFunction search) {
  Answers answers;
  for (const std::uint32_t limit : {1, 2, 3, 30}) {
    answers.push_back(search_and_look_up(segment, search, limit));
  }
  return answers;
}

Result<Answers> read_hot_snapshot(const Path& path) {
  ASSIGN_OR_RETURN(const auto segment, hot::HotIndex::load_snapshot(path));
  return query_index(*segment, hot::search_indexes);
}

Result<Answers> read_cold_segment(const Path& path) {
  ASSIGN_OR_RETURN(const auto segment, cold::ColdSegment::open(path));
  return query_index(*segment, cold::search_segments);
}

Result<Answers> read_row_file(const Path& path) {
  ASSIGN_OR_RETURN(const auto store, store::open_object_store({.url = path.parent_path()}));
  const store::RangeReader read_range =
      std::bind_front(&store::ObjectStore::get_object_range, store, path.filename().string());
  ASSIGN_OR_RETURN(const auto sections, row_file::read_directory(read_range, path.filename()));
  Answers answers;
  for (const row_file::Section& section : sections) {
    const auto rows = row_file::read_section(read_range, path.filename(), section);
    if (rows.ok()) {
      answers.emplace_back(fmt::format("{}{}{}", view_object_bytes(section),
                                       view_array_bytes(rows->rows), rows->attributes.encode()));
    } else {
      answers.emplace_back(rows.status());
    }
  }
  return answers;
}

Target make_damage_target(const char* golden_name, Result<Answers> (*read_answers)(const Path&)) {
  const Path golden_path = Path(KESTREL_TEST_DATA) / golden_name;
  auto decode_input = [read_answers, golden_bytes = read_file(golden_path).value(),
                       expected = read_answers(golden_path).value()](std::string_view script) {
    const TemporaryDirectory directory;
    const Path path = directory.get_path() / "damaged";
    write_input_file(path, damage_bytes(golden_bytes, script));
    const Result<Answers> actual = read_answers(path);
    if (!actual.ok()) return false;
    const auto is_correct = [](const auto& answer, const auto& expected_answer) {
      return !answer.ok() || answer == expected_answer;
    };
    KESTREL_CHECK(
        std::equal(actual->begin(), actual->end(), expected.begin(), expected.end(), is_correct),
        "a damaged file gave a wrong answer");
    return *actual == expected;
  };
  return {std::move(decode_input), {"no edit"}};
}

}  // namespace

void add_index_targets(Targets& targets) {
  targets["hot_snapshot"] = make_damage_target("hot_snapshot_v2.bin", read_hot_snapshot);
  targets["hot_snapshot_v1"] = make_damage_target("hot_snapshot_v1.bin", read_hot_snapshot);
  targets["cold_segment"] = make_damage_target("cold_segment_v3.bin", read_cold_segment);
  targets["cold_segment_v2"] = make_damage_target("cold_segment_v2.bin", read_cold_segment);
  targets["cold_segment_v1"] = make_damage_target("cold_segment_v1.bin", read_cold_segment);
  targets["row_file"] = make_damage_target("row_file_v1-000000.rows", read_row_file);
}

}  // namespace kestrel::fuzz
