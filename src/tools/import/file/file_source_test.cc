#include "tools/import/file/file_source.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <zlib.h>

#include "base/bytes.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "tools/import/local_workspace.h"
#include "tools/import/row_ranking.h"

namespace kestrel::import_file {
namespace {

using testing::HasSubstr;
using Rows = std::vector<ImageRow>;
using Replacements = std::vector<std::pair<std::string, std::string>>;

constexpr TimeMs kTimeMs = 1'700'000'000'000;  // 2023-11-14T22:13:20Z
constexpr ImageId kLargestId = ~ImageId{0};
constexpr const char* kCsv =
    "image_id,product_id,merchant_id,uploaded_at\n"
    "18446744073709551615,70,80,2023-11-14T22:13:21Z\n"
    "66,71,81,2023-11-14T22:13:20Z\n";

Vector make_axis_vector(std::size_t axis) {
  Vector vector{};
  vector[axis % kDimension] = 1;
  return vector;
}

ImageRow make_row(ImageId image_id, std::size_t row_index, TimeMs time_ms) {
  return {image_id,
          70 + row_index,
          80 + row_index,
          0,
          time_ms,
          0,
          0,
          0,
          encode_half_vector(make_axis_vector(row_index))};
}

std::string make_json_line(ImageId image_id, std::size_t row_index, std::string_view extra_fields) {
  return fmt::format(
      R"({{"image_id": {}, "product_id": "{}", "merchant_id": {}, {}"vector": [{}]}})"
      "\n",
      image_id, 70 + row_index, 80 + row_index, extra_fields,
      fmt::join(make_axis_vector(row_index), ","));
}

std::string compress_member(std::string text) {
  z_stream stream{};
  deflateInit2(&stream, 1, Z_DEFLATED, 16 + MAX_WBITS, 8, Z_DEFAULT_STRATEGY);
  std::string member(deflateBound(&stream, text.size()), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(text.data());
  stream.avail_in = text.size();
  stream.next_out = reinterpret_cast<Bytef*>(member.data());
  stream.avail_out = member.size();
  EXPECT_EQ(deflate(&stream, Z_FINISH), Z_STREAM_END);
  member.resize(stream.total_out);
  deflateEnd(&stream);
  return member;
}

class FileSourceTest : public testing::Test {
 protected:
  std::string write_input(const char* name, std::string_view bytes) {
    EXPECT_OK(write_file_atomically(directory.get_path() / name, bytes));
    return directory.get_path() / name;
  }

  // Returns the distinct rows by rank, and sets `fingerprint`.
  Result<Rows> load_rows(const FileSourceOptions& source_options) {
    ASSIGN_OR_RETURN(const auto source, open_file_source(source_options));
    ASSIGN_OR_RETURN(const auto workspace, bulk_import::LocalWorkspace::create(
                                               *source, {.thread_count = 3}, kTimeMs + 5000));
    const bulk_import::ImportContext& context = workspace->get_context();
    ASSIGN_OR_RETURN(const auto scan, scan_input(context));
    ASSIGN_OR_RETURN(const auto distinct, deduplicate_rows(context, scan, {}));
    ASSIGN_OR_RETURN(const auto ranks,
                     rank_rows(context, scan, distinct, {"rank", scan.get_row_count()}));
    fingerprint = bulk_import::format_fingerprint(distinct.row_count, distinct.row_checksum);
    ignored_fields = scan.ignored_fields;
    Rows rows(distinct.row_count);
    bulk_import::RankedRowReader reader(context, scan, ranks);
    RETURN_IF_ERROR(reader.load_ranks(0, 1));
    const auto store_rows = [&](std::size_t, std::span<const ImageRow> block,
                                const AttributeTable&) {
      for (const ImageRow& row : block) {
        if (row.position != bulk_import::kNoRank) (rows[row.position] = row).position = 0;
      }
    };
    RETURN_IF_ERROR(reader.read_batch(0, store_rows).status());
    return rows;
  }

  // Adds a column to kCsv.
  Result<Rows> load_csv_column(const std::string& name, const std::string& first_value,
                               const std::string& second_value) {
    return load_csv(absl::StrReplaceAll(kCsv, {{"_at\n", "_at," + name + "\n"},
                                               {"21Z", "21Z," + first_value},
                                               {"20Z", "20Z," + second_value}}));
  }

  Result<Rows> load_csv(const std::string& text, std::uint32_t vector_count = 2) {
    std::string vectors(view_array_bytes(std::array<std::uint32_t, 2>{vector_count, kDimension}));
    for (std::size_t index = 0; index < vector_count; ++index)
      vectors += view_array_bytes(make_axis_vector(index));
    return load_rows({{}, {write_input("a.csv", text)}, {write_input("a.fbin", vectors)}, parsing});
  }

  Result<Rows> load_json(const std::string& text) {
    return load_rows({{write_input("a.jsonl", text)}, {}, {}, parsing});
  }

  TemporaryDirectory directory;
  ParseOptions parsing;
  std::string fingerprint;
  std::vector<std::string> ignored_fields;
  const Rows expected_rows = {make_row(66, 1, kTimeMs), make_row(kLargestId, 0, kTimeMs + 1000)};
  const std::string json = make_json_line(kLargestId, 0, R"("uploaded_at": 1700000001, )") +
                           make_json_line(66, 1, R"("uploaded_at": "2023-11-14T22:13:20Z", )");
};

TEST_F(FileSourceTest, CsvVariantsGiveTheSameRowsInTimeOrder) {
  const std::string time = "2023-11-14T22:13:20Z";
  parsing.ignored_names = {"name"};
  for (const Replacements& replacements : std::vector<Replacements>{
           {},
           {{"image_id", "\xEF\xBB\xBFImage ID"}, {"\n", "\r\n"}, {",", ";"}},
           {{"\n", "\r"}, {",", "\t"}, {"uploaded_at", "uploadedAt"}},
           {{"\n", "\n\n , ,,\n"}, {",", " , "}, {"71", "71.0"}},
           {{"image_id", "sep=,\nCatalog export\n\nimage_id"}},
           {{"_at\n", "_at,name\n"},
            {"21Z", "21Z,32\" jeans"},
            {"20Z", "20Z,\"a,\"\"b\"\"\n1,2\""}},
           {{"\n66", "\nimage_id,product_id,merchant_id,uploaded_at\n\"66\""}, {"20Z\n", "20Z"}},
           {{time, "2023-11-14 23:13:20.000+01"}},
           {{time, "2023-11-14 22:13:20 UTC"}},
           {{time, "1700000000000"}},
       }) {
    const std::string text = absl::StrReplaceAll(kCsv, replacements);
    const Result<Rows> rows = load_csv(text);
    ASSERT_OK(rows) << text;
    EXPECT_EQ(*rows, expected_rows) << text;
  }
}

TEST_F(FileSourceTest, CsvErrorsNameFileRowAndField) {
  for (const auto& [original, replacement, expected_message] :
       std::vector<std::array<const char*, 3>>{
           {"\n66", "\n1.23457E+17", "row 3: image_id: \"1.23457E+17\""},
           {"\n66", "\n9007199254740992.0", "row 3: image_id"},
           {"\n66", "\n1.000", "row 3: image_id"},
           {"615,", "616,", "row 2: image_id"},
           {",71,", ",-1,", "row 3: product_id"},
           {",81,", ",,", "row 3: merchant_id: missing"},
           {",81,", ",81,5,", "row 3: has 5 cells"},
           {",81,", ",\"81,", "row 3: cell 3 has no closing quote"},
           {"2023-11-14T22:13:20Z", "01/02/2024", "row 3: uploaded_at"},
           {"2023-11-14T22:13:20Z", "202601311900", "row 3: uploaded_at: \"202601311900\""},
           {"2023-11-14T22:13:20Z", "310120231900", "row 3: uploaded_at"},
           {"2023-11-14T22:13:20Z", "20230131190000", "row 3: uploaded_at"},
           {"2023-11-14T22:13:20Z", "2023013119", "row 3: uploaded_at"},
           {"2023-11-14T22:13:20Z", "20230131", "row 3: uploaded_at"},
           {"2023-11-14T22:13:20Z", "45244.9", "row 3: uploaded_at"},
           {"2023-11-14T22:13:20Z", "0", "row 3: uploaded_at"},
           {"2023-11-14T22:13:20Z", "1970-01-20T16:13:20Z", "row 3: uploaded_at"},
           {"2023-11-14T22:13:20Z", "", "row 3: uploaded_at: missing"},
           {"11-14", "02-30", "row 2: uploaded_at"},
           {"2023-", "2923-", "row 2: uploaded_at"},
           {"uploaded_at", "created", "row 1: unknown field \"created\""},
           {"merchant_id", "seller", "row 1: merchant_id"},
           {"merchant_id", "PRODUCT_ID", "row 1: product_id: appears twice"},
           {"20Z\n", "20Z\n1,2,3,1700000000\n", "has 3 data rows"},
       }) {
    EXPECT_THAT(
        get_message(load_csv(absl::StrReplaceAll(kCsv, {{original, replacement}})).status()),
        HasSubstr(std::string("a.csv: ") + expected_message));
  }
}

TEST_F(FileSourceTest, TimeWithoutOffsetNeedsATimeZone) {
  const std::string text = absl::StrReplaceAll(kCsv, {{"T22", " 23"}, {"Z", ""}});
  EXPECT_THAT(get_message(load_csv(text).status()), HasSubstr("--time-zone"));
  parsing.time_zone = absl::FixedTimeZone(3600);
  EXPECT_EQ(load_csv(text).value(), expected_rows);
}

TEST_F(FileSourceTest, LocalTimeAtAnOffsetChangeNeedsAnOption) {
  ASSERT_TRUE(absl::LoadTimeZone("Europe/Berlin", &parsing.time_zone.emplace()));
  const auto load_time = [&](const char* time) {
    return load_csv(absl::StrReplaceAll(kCsv, {{"2023-11-14T22:13:20Z", time}}));
  };
  EXPECT_THAT(get_message(load_time("2023-10-29 02:30").status()), HasSubstr("occurs twice"));
  EXPECT_THAT(get_message(load_time("2023-03-26 02:30").status()), HasSubstr("does not exist"));
  parsing.allows_ambiguous_times = true;
  EXPECT_EQ(load_time("2023-10-29 02:30:00.25").value()[0].uploaded_at_ms, 1'698'539'400'250);
}

TEST_F(FileSourceTest, EveryGzipMemberIsRead) {
  const std::string members = compress_member(json.substr(0, 100)) + compress_member("") +
                              compress_member(json.substr(100) + std::string(300'000, '\n'));
  EXPECT_EQ(load_json(members).value(), expected_rows);
}

TEST_F(FileSourceTest, DamagedGzipIsRejected) {
  const std::string first = compress_member(json);
  const std::string second = compress_member(make_json_line(7, 0, R"("uploaded_at": 1700000000,)"));
  for (std::size_t size = 1; size < second.size(); ++size) {
    ASSERT_THAT(get_message(load_json(first + second.substr(0, size)).status()), HasSubstr("gzip"))
        << size;
  }
  for (const std::string& suffix : {json, std::string(512, '\0'), "\n" + second}) {
    EXPECT_THAT(get_message(load_json(first + suffix).status()),
                HasSubstr(fmt::format("a.jsonl: the gzip data ends at byte {}", first.size())));
  }
  std::string corrupt = first;
  corrupt[first.size() - 6] ^= 1;
  EXPECT_THAT(get_message(load_json(corrupt).status()), HasSubstr("corrupt gzip"));
  EXPECT_FALSE(load_json(json + second).ok());
}

TEST_F(FileSourceTest, BinaryFormatsAreNamed) {
  const std::string parquet("PAR1\x15\x04\x15\0PAR1", 12);
  EXPECT_THAT(get_message(load_json(parquet).status()), HasSubstr("a.jsonl: is a Parquet file"));
  EXPECT_THAT(get_message(load_csv(compress_member(parquet)).status()), HasSubstr("Parquet"));
  EXPECT_THAT(get_message(load_csv("PK\3\4abc").status()), HasSubstr(".xlsx"));
  EXPECT_THAT(
      get_message(
          load_rows({{}, {write_input("a.csv", kCsv)}, {write_input("v", parquet)}}).status()),
      HasSubstr("v: is a Parquet file"));
  EXPECT_OK(load_csv(std::string("ORCHID catalog\n") + kCsv));
}

TEST_F(FileSourceTest, CategoryIsOptional) {
  Rows expected = expected_rows;
  expected[0].category_id = 65535;
  EXPECT_EQ(load_csv_column("Category ID", "", "65535").value(), expected);
  EXPECT_EQ(
      load_json(absl::StrReplaceAll(json, {{": 66,", R"(: 66, "category_id": 65535,)"}})).value(),
      expected);
  for (const char* value : {"65536", "-1", "1.5", "shirts"}) {
    EXPECT_THAT(get_message(load_csv_column("category_id", "1", value).status()),
                HasSubstr("row 3: category_id"));
  }
}

TEST_F(FileSourceTest, UnknownFieldIsRejectedUnlessItIsIgnored) {
  const std::string text =
      absl::StrReplaceAll(json, {{": 66,", R"(: 66, "Is Listed": {"shop": [null]},)"}});
  EXPECT_THAT(get_message(load_json(text).status()),
              HasSubstr(R"(a.jsonl: row 2: unknown field "Is Listed")"));
  EXPECT_THAT(get_message(load_csv_column("Is Listed", "", "").status()),
              HasSubstr(R"(a.csv: row 1: unknown field "Is Listed")"));
  parsing.ignored_names = {"is_listed"};
  EXPECT_EQ(load_json(text).value(), expected_rows);
  EXPECT_EQ(load_csv_column("Is Listed", "1", "0").value(), expected_rows);
  EXPECT_THAT(ignored_fields, testing::ElementsAre(R"("Is Listed")"));
  EXPECT_OK(load_csv_column("is_listed.shop", "1", "0"));
  EXPECT_FALSE(load_csv_column("is_listed_shop", "1", "0").ok());
}

TEST_F(FileSourceTest, RowNumbersStayExactWhenCrlfSpansReadBuffers) {
  std::string text = "image_id,product_id,merchant_id\r\n";
  for (int index = 0; index < 70'000; ++index) text += "1,2,3\r\n";
  EXPECT_THAT(get_message(load_csv(text + "x,2,3\r\n", 70'001).status()),
              HasSubstr("row 70002: image_id"));
}

TEST_F(FileSourceTest, JsonVariantsGiveTheSameRows) {
  EXPECT_EQ(load_json(json).value(), expected_rows);
  parsing.ignored_names = {"tags"};
  const Replacements replacements = {{"\n", " \r\n\r\n"},
                                     {"\"image_id\"", R"("tags": {"a": [1]}, "imageId")"}};
  EXPECT_EQ(load_json("\xEF\xBB\xBF" + absl::StrReplaceAll(json, replacements)).value(),
            expected_rows);
}

TEST_F(FileSourceTest, JsonErrorsNameFileRowAndField) {
  for (const auto& [original, replacement, expected_message] :
       std::vector<std::array<const char*, 3>>{
           {"[0,1,", "[NaN,1,", "row 2: vector"},
           {"[0,1,", "[1,", "row 2: vector: expected 64 numbers, got 63"},
           {"[0,1,", "[0,0,", "row 2: vector: norm is zero"},
           {"vector", "embedding", "row 1: vector: missing"},
           {": 81", ": null", "row 2: merchant_id: missing"},
           {": 81", ": [81]", "row 2: merchant_id"},
           {"product_id", "image_id", "row 1: image_id: appears twice"},
           {"\"uploaded_at\": 1700000001, ", "", "row 2: uploaded_at: present"},
           {"}\n{", "}{", "row 1: expected one complete JSON object"},
           {"{", "[{", "row 1: starts with \"[{"},
           {"}\n", "},\n", "row 1: ends with a comma"},
           {"0]}", "0", "row 1: expected one complete JSON object"},
       }) {
    EXPECT_THAT(
        get_message(load_json(absl::StrReplaceAll(json, {{original, replacement}})).status()),
        HasSubstr(std::string("a.jsonl: ") + expected_message));
  }
}

TEST_F(FileSourceTest, RowsWithoutTimesGetTheStartTime) {
  EXPECT_EQ(load_json(make_json_line(5, 0, "")).value(), Rows{make_row(5, 0, kTimeMs + 5000)});
}

TEST_F(FileSourceTest, NewestRowOfAnImageWinsAndDeterminesTheFingerprint) {
  const FileSourceOptions single{{write_input("a.jsonl", json)}};
  const std::string older_row = make_json_line(66, 9, R"("uploaded_at": 1600000000, )");
  const FileSourceOptions repeated{
      {single.json_lines_paths[0], write_input("b.jsonl", json + older_row)}};
  EXPECT_EQ(load_rows(repeated).value(), expected_rows);
  const std::string repeated_fingerprint = fingerprint;
  ASSERT_OK(load_rows(single));
  EXPECT_EQ(fingerprint, repeated_fingerprint);
}

TEST_F(FileSourceTest, ConflictingRowsWithOneTimeAreRejected) {
  EXPECT_THAT(get_message(load_json(make_json_line(5, 0, "") + make_json_line(5, 1, "")).status()),
              testing::ContainsRegex("row 2: image_id: 5 .*a.jsonl: row 1"));
}

TEST_F(FileSourceTest, ChangedStateFileIsAnError) {
  for (const auto& [paths, line] :
       {std::pair(&FileSourceOptions::delisted_paths, R"({"product_id": 1})"),
        std::pair(&FileSourceOptions::rules_paths, R"({"merchant_id": 1, "mode": "public"})"),
        std::pair(&FileSourceOptions::version_paths,
                  R"({"type": "rules", "id": 1, "version": 1})")}) {
    FileSourceOptions options;
    options.*paths = {write_input("state.jsonl", line)};
    const auto source = open_file_source(options);
    ASSERT_OK(source.status());
    EXPECT_OK((*source)->check_files_unmodified());
    write_input("state.jsonl", fmt::format("{0}\n{0}", line));
    EXPECT_THAT(get_message((*source)->check_files_unmodified()),
                HasSubstr("state.jsonl: changed"));
  }
}

TEST_F(FileSourceTest, VersionsBeyondTheLimitAreRefusedBeforeTheirEnd) {
  const auto open_versions = [&](int item_count, int line_count, std::string_view last_line) {
    std::string lines;
    for (int index = 0; index < line_count; ++index) {
      lines += fmt::format(R"({{"type": "images", "id": {}, "version": {}}})"
                           "\n",
                           index % item_count, index);
    }
    FileSourceOptions options;
    options.version_paths = {write_input("versions.jsonl", lines.append(last_line))};
    options.max_version_count = 100;
    return open_file_source(options).status();
  };
  EXPECT_OK(open_versions(100, 1000, ""));
  EXPECT_THAT(get_message(open_versions(101, 101, "")), HasSubstr("--snapshot-version"));
  EXPECT_THAT(get_message(open_versions(200, 200, "invalid")), HasSubstr("--snapshot-version"));
}

}  // namespace
}  // namespace kestrel::import_file
