#include "cluster/row_file/row_file.h"

#include "support/row_sets.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::row_file {
namespace {

ImageRow make_row(std::uint64_t index) {
  ImageRow row{100 + index,
               200 + index,
               300,
               index + 1,
               5000 + static_cast<TimeMs>(index),
               static_cast<std::uint16_t>(index % 2),
               {}};
  row.vector[index % kDimension] = 0x3C00;
  return row;
}

Result<std::vector<ImageRow>> read_rows(store::ObjectStore& store, const std::string& key_prefix,
                                        std::uint64_t file_count, std::uint64_t section_id) {
  pb::RowSet row_set;
  row_set.set_key_prefix(key_prefix);
  row_set.set_file_count(file_count);
  row_set.set_section_id(section_id);
  return read_all_rows(store, row_set);
}

class RowFileTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
  std::shared_ptr<store::ObjectStore> store =
      *store::open_object_store({.url = directory.get_path()});
};

TEST_F(RowFileTest, SectionSpansFilesInOrder) {
  RowSetWriter writer(*store, "set", 16);
  std::vector<ImageRow> expected_rows;
  for (std::uint64_t index = 0; index < 200; ++index) {
    ASSERT_OK(writer.add_row(make_row(index), index % 25));
    if (index % 25 == 3) expected_rows.push_back(make_row(index));
  }
  ASSERT_EQ(writer.finish_files()->file_count(), 13);
  EXPECT_EQ(*read_rows(*store, "set", 13, 3), expected_rows);
  EXPECT_TRUE(read_rows(*store, "set", 13, 25)->empty());
}

TEST_F(RowFileTest, ReaderOfASortedSetOpensNoFileFarBeyondItsLastRow) {
  RowSetWriter writer(*store, "set", 2);
  for (std::uint64_t index = 0; index < 20; ++index) ASSERT_OK(writer.add_row(make_row(index), 0));
  RowSets row_sets;
  pb::RowSet& row_set = *row_sets.Add() = writer.finish_files().value();
  row_set.set_file_count(1000);
  std::size_t row_count = 0;
  const auto read_first_rows = [&] {
    row_count = 0;
    const auto count_rows = [&](std::span<const ImageRow> rows, const AttributeTable&) {
      row_count += rows.size();
      return Status();
    };
    return read_row_sets(*store, row_sets, count_rows, [](const Section& section) {
      return section.min_position < make_row(4).position ? SectionChoice::kRead
                                                         : SectionChoice::kSkipRest;
    });
  };
  EXPECT_TRUE(absl::IsDataLoss(read_first_rows()));
  row_set.set_is_sorted(true);
  for (const std::uint32_t max_section_count : {0, 1}) {
    row_set.set_max_section_count(max_section_count);
    EXPECT_OK(read_first_rows());
    EXPECT_EQ(row_count, 4);
  }
}

TEST_F(RowFileTest, EveryFlippedByteAndTruncationIsDataLoss) {
  const std::string bytes =
      encode_row_file(std::vector{make_row(0)}, std::vector<std::uint64_t>{7});
  const Result<File> file =
      File::open(directory.get_path() / "set-000000.rows", O_CREAT | O_WRONLY);
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string corrupt_bytes = bytes;
    corrupt_bytes[offset] ^= 1;
    ASSERT_OK(file->write_at(0, corrupt_bytes));
    ASSERT_TRUE(absl::IsDataLoss(read_rows(*store, "set", 1, 7).status())) << offset;
    ASSERT_OK(file->truncate(offset));
    ASSERT_TRUE(absl::IsDataLoss(read_rows(*store, "set", 1, 7).status())) << offset;
  }
}

TEST_F(RowFileTest, MissingFileIsDataLoss) {
  EXPECT_TRUE(absl::IsDataLoss(read_rows(*store, "set", 1, 7).status()));
}

TEST_F(RowFileTest, ReadsGoldenFile) {
  const auto golden_store = *store::open_object_store({.url = KESTREL_TEST_DATA});
  const auto rows = read_rows(*golden_store, "row_file_v1", 1, 7);
  ASSERT_OK(rows);
  EXPECT_EQ(*rows, (std::vector{make_row(0), make_row(2)}));
}

TEST_F(RowFileTest, MatchesGoldenFileWithAttributes) {
  const AttributeValues price = {{0, AttributeKind::kInteger, 0, 990}};
  const AttributeValues tags = {{2, AttributeKind::kTags, 0, 5}, {2, AttributeKind::kTags, 7, 1}};
  RowSetWriter writer(*store, "set", 16);
  ASSERT_OK(writer.add_row(make_row(0), 7));
  ASSERT_OK(writer.add_row(make_row(1), 9, price));
  ASSERT_OK(writer.add_row(make_row(2), 7, tags));
  pb::RowSet row_set = writer.finish_files().value();
  const std::string bytes = store->get_object("set-000000.rows").value();
  EXPECT_EQ(bytes, read_file(KESTREL_TEST_DATA "/row_file_v2-000000.rows").value());

  row_set.set_section_id(7);
  row_set.set_max_section_count(2);
  const RowBatch batch = read_file_rows(*store, row_set, 0).value();
  ASSERT_EQ(batch.rows.size(), 2);
  EXPECT_EQ(batch.rows[0], make_row(0));
  EXPECT_TRUE(std::ranges::equal(batch.attributes.get_values(batch.rows[1]), tags));
  std::string corrupt_bytes = bytes;
  corrupt_bytes.back() ^= 1;
  row_set.set_section_id(9);
  EXPECT_OK(verify_file_rows(bytes, row_set, 0));
  EXPECT_TRUE(absl::IsDataLoss(verify_file_rows(corrupt_bytes, row_set, 0)));
}

TEST_F(RowFileTest, ValidFileWithOtherRowsIsDataLoss) {
  RowSetWriter writer(*store, "set", 1);
  for (const int index : {0, 1}) ASSERT_OK(writer.add_row(make_row(index), 0));
  const pb::RowSet row_set = writer.finish_files().value();
  ASSERT_OK(read_all_rows(*store, row_set));
  const std::string first_file = store->get_object("set-000000.rows").value();
  ASSERT_OK(verify_file_rows(first_file, row_set, 0));
  const std::string other_section =
      encode_row_file(std::vector{make_row(1)}, std::vector<std::uint64_t>{7});
  for (const std::string& bytes : {first_file, other_section}) {
    ASSERT_OK(store->put_object("set-000001.rows", bytes));
    EXPECT_TRUE(absl::IsDataLoss(read_all_rows(*store, row_set).status()));
    EXPECT_TRUE(absl::IsDataLoss(verify_file_rows(bytes, row_set, 1)));
  }
}

}  // namespace
}  // namespace kestrel::row_file
