#include "tools/import/import_files.h"

#include <gmock/gmock.h>

#include <future>

#include "cluster/manifest/reservation.h"
#include "cluster/routing/router.h"
#include "support/import_rows.h"
#include "support/intercepted_store.h"
#include "support/row_sets.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "tools/import/synthetic_source.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::bulk_import {
namespace {

using Rows = std::vector<ImageRow>;

constexpr TimeMs kDayMs = 86'400'000;
constexpr TimeMs kStartTimeMs = 20'000 * kDayMs;
constexpr LogPosition kReservedCount = 10'000;
// Of 4,000 rows.
constexpr LogPosition kFirstPosition = 6001;

class MemorySource final : public RowSource {
 public:
  std::vector<std::uint64_t> get_file_sizes() const override {
    std::vector<std::uint64_t> sizes(files.size());
    std::ranges::transform(files, sizes.begin(), &Rows::size);
    return sizes;
  }
  std::uint64_t get_signature() const override { return 1; }
  Result<std::unique_ptr<BlockReader>> open_file(std::size_t file_index, TimeMs) const override {
    ++open_count;
    return std::make_unique<Reader>(files[file_index]);
  }
  std::string describe_row(RowLocation location) const override {
    return fmt::format("file {} row {}", location / kMaxRowsPerFile, location % kMaxRowsPerFile);
  }
  const CatalogState& get_catalog_state() const override { return state; }

  CatalogState state;
  std::vector<Rows> files;
  mutable std::atomic<std::size_t> open_count = 0;

 private:
  class Reader final : public BlockReader {
   public:
    explicit Reader(std::span<const ImageRow> rows) : rows_(rows) {}
    Result<RowBlock> read_block(std::size_t max_row_count) override {
      const auto block = rows_.first(std::min({max_row_count, rows_.size(), std::size_t{100}}));
      rows_ = rows_.subspan(block.size());
      return RowBlock{block.size(), [block](std::span<ImageRow> output, AttributeTable&) {
                        std::ranges::copy(block, output.begin());
                        return Status();
                      }};
    }

   private:
    std::span<const ImageRow> rows_;
  };
};

Status read_no_records(const log_client::RecordRange&,
                       const log_client::LogClient::RecordVisitor&) {
  return {};
}

class ImportFilesTest : public testing::Test {
 protected:
  ImportFilesTest() {
    manifest::reserve_import_positions(current, kReservedCount);
    current.set_partition_max_rows(1000);
    current.set_hot_capacity_rows(1'000'000);
  }

  ImportContext make_context(const RowSource& source, std::uint64_t shard_index = 0,
                             std::uint64_t shard_count = 1) {
    return {source,
            *store,
            {.shard_index = shard_index,
             .shard_count = shard_count,
             .thread_count = 3,
             .max_keys_per_task = 1000,
             .max_rows_per_batch = 700},
            "work-",
            kStartTimeMs,
            3};
  }

  Status import_source(const RowSource& source) {
    ASSIGN_OR_RETURN(current, write_test_import(make_context(source), current, kReservedCount + 1,
                                                read_no_records));
    return {};
  }

  Status import_synthetic(const std::string& id_range) {
    ASSIGN_OR_RETURN(const auto source, make_synthetic_source(id_range, 600));
    return import_source(*source);
  }

  // Fills 9 uneven files with 6,000 rows of 4,000 IDs. Returns each ID's newest row, in the order
  // and with the positions that an import must give them.
  Rows make_repeated_rows() {
    std::map<ImageId, ImageRow> newest_rows;
    memory.files.resize(9);
    for (std::uint64_t index = 0; index < 6000; ++index) {
      // Many IDs share a time, but no two rows of one ID do.
      const TimeMs time_ms = kStartTimeMs - (mix_bits(index) % 300 * 2 + index / 4000) * kDayMs;
      ImageRow row = synthetic::make_image_row(index, 0, time_ms);
      row.image_id = mix_bits(index % 4000);
      row.category_id = index;
      memory.files[mix_bits(~index) % 64 % 7 * 4 / 3].push_back(row);
      ImageRow& newest = newest_rows.emplace(row.image_id, row).first->second;
      if (row.uploaded_at_ms > newest.uploaded_at_ms) newest = row;
    }
    Rows rows;
    for (const auto& [image_id, row] : newest_rows) rows.push_back(row);
    std::ranges::stable_sort(rows, {}, &ImageRow::uploaded_at_ms);
    for (std::size_t index = 0; index < rows.size(); ++index) {
      rows[index].position = kFirstPosition + index;
    }
    return rows;
  }

  // Also checks each row's tier and partition.
  Rows read_imported_rows() {
    const pb::Job& job = current.jobs(0);
    Rows rows;
    for (const Tier tier : kTiers) {
      const pb::TierLayout& layout = manifest::get_staged_layout(job, tier);
      const auto router = routing::Router::create(layout.routing()).value();
      pb::RowSet row_set = manifest::get_import_files(job.import_plan(), tier);
      for (const pb::Partition& partition : layout.partitions()) {
        row_set.set_section_id(partition.id());
        const Rows partition_rows = read_all_rows(*store, row_set).value();
        for (const ImageRow& row : partition_rows) {
          EXPECT_EQ(router->assign_partition(row.vector), partition.id());
          EXPECT_EQ(row.position < current.pending_import().first_position() +
                                       job.import_plan().cold_row_count(),
                    tier == Tier::kCold);
          rows.push_back(row);
        }
      }
    }
    std::ranges::sort(rows, {}, &ImageRow::position);
    return rows;
  }

  TemporaryDirectory directory;
  std::shared_ptr<store::ObjectStore> store =
      *store::open_object_store({.url = directory.get_path()});
  pb::Manifest current = manifest::make_initial_manifest();
  MemorySource memory;
};

TEST_F(ImportFilesTest, NewestQuarterOfTwentyMonthsIsHotAndPositionsFollowImageIds) {
  ASSERT_OK(import_synthetic("5000:9000"));
  EXPECT_EQ(current.jobs(0).import_plan().cold_row_count(), 3000);
  EXPECT_EQ(current.jobs(0).staged_cold().partitions_size(), 4);
  EXPECT_EQ(current.jobs(0).staged_hot().partitions_size(), 2);
  const Rows rows = read_imported_rows();
  ASSERT_EQ(rows.size(), 4000);
  for (const ImageRow& row : rows) ASSERT_EQ(row.position - kFirstPosition, row.image_id - 5000);
}

TEST_F(ImportFilesTest, RecentRowsBeyondHotCapacityAreCold) {
  current.set_hot_capacity_rows(500);
  ASSERT_OK(import_synthetic("0:4000"));
  EXPECT_EQ(current.jobs(0).import_plan().cold_row_count(), 3750);
  EXPECT_EQ(current.jobs(0).import_plan().watermark_time_ms(),
            read_imported_rows().at(3749).uploaded_at_ms);
}

TEST_F(ImportFilesTest, NoUploadTimeIsLaterThanTheStartOfTheImport) {
  memory.files = {{synthetic::make_image_row(1, 0, kStartTimeMs + kDayMs),
                   synthetic::make_image_row(2, 0, kStartTimeMs - 1)}};
  ASSERT_OK(import_source(memory));
  EXPECT_THAT(read_imported_rows(),
              testing::ElementsAre(testing::Field(&ImageRow::uploaded_at_ms, kStartTimeMs - 1),
                                   testing::Field(&ImageRow::uploaded_at_ms, kStartTimeMs)));
  EXPECT_EQ(current.pending_import().last_time_ms(), kStartTimeMs);
}

TEST_F(ImportFilesTest, RejectsMalformedIdRanges) {
  for (const char* id_range : {"", "5", "5:5", "9:3", "-1:4", "1:2:3", "a:b", "0:999999999999"}) {
    EXPECT_EQ(import_synthetic(id_range).code(), StatusCode::kInvalidArgument) << id_range;
  }
}

TEST_F(ImportFilesTest, AbortedImportAllowsAnother) {
  ASSERT_OK(import_synthetic("0:100"));
  EXPECT_EQ(import_synthetic("0:100").code(), StatusCode::kFailedPrecondition);
  ASSERT_OK(remove_import(current));
  EXPECT_OK(import_synthetic("0:100"));
}

TEST_F(ImportFilesTest, NewestRowOfEachIdGetsItsRankAcrossFiles) {
  const Rows expected_rows = make_repeated_rows();
  ASSERT_OK(import_source(memory));
  EXPECT_TRUE(read_imported_rows() == expected_rows);
}

TEST_F(ImportFilesTest, ShardsDivideTheFilesAndWriteTheSameRows) {
  const Rows expected_rows = make_repeated_rows();
  const auto run_shards = [&](const auto& run_shard) {
    auto other = std::async(std::launch::async, run_shard, make_context(memory, 1, 2));
    const auto result = run_shard(make_context(memory, 0, 2));
    EXPECT_OK(other.get());
    return result.value();
  };
  const InputScan scan = run_shards(scan_input);
  EXPECT_EQ(memory.open_count, memory.files.size());
  const DistinctRows rows = run_shards([&](const ImportContext& context) {
    return deduplicate_rows(context, scan, {kStartTimeMs - 150 * kDayMs});
  });
  add_import_job(
      prepare_import(make_context(memory), scan, rows, {current, 0, read_no_records}).value(),
      current);
  *current.mutable_jobs(0)->mutable_import_plan() = run_shards([&](const ImportContext& context) {
    return write_import_files(context, scan, rows, current);
  });
  EXPECT_TRUE(read_imported_rows() == expected_rows);
}

TEST_F(ImportFilesTest, ResumedRunRepeatsOnlyUnfinishedTasks) {
  const Rows expected_rows = make_repeated_rows();
  ImportContext context = make_context(memory, 0, 3);
  int check_count = 0;
  context.check_active = [&] { return ++check_count > 1 ? absl::CancelledError("") : Status(); };
  ASSERT_TRUE(absl::IsCancelled(scan_input(context).status()));
  ASSERT_GT(memory.open_count, 0);
  ASSERT_OK(scan_input(make_context(memory)));
  EXPECT_EQ(memory.open_count, memory.files.size());
  ASSERT_OK(import_source(memory));
  EXPECT_TRUE(read_imported_rows() == expected_rows);
}

TEST_F(ImportFilesTest, ConflictBetweenTheFilesOfTwoTasksIsRejected) {
  make_repeated_rows();
  memory.files[8].push_back(memory.files[0][5]);
  ++memory.files[8].back().product_id;
  EXPECT_THAT(get_message(import_source(memory)),
              testing::ContainsRegex("file 8 row .* has other values in file 0 row 5"));
}

TEST_F(ImportFilesTest, InputThatChangesAfterTheScanIsRejected) {
  make_repeated_rows();
  ASSERT_OK(scan_input(make_context(memory)));
  std::swap(memory.files[0][1], memory.files[0][2]);
  EXPECT_THAT(get_message(import_source(memory)), testing::HasSubstr("files changed"));
}

TEST_F(ImportFilesTest, RecentRowsStayHotIfThePartitionLimitPrecedesTheBuilder) {
  make_repeated_rows();
  current.set_partition_max_rows(1'000'000);
  const ImportContext context = make_context(memory);
  const InputScan scan = scan_input(context).value();
  const DistinctRows rows = deduplicate_rows(context, scan, {0}).value();
  const ClusterState cluster{
      .manifest = current, .read_records = read_no_records, .build_budget_bytes = 100'000};
  EXPECT_EQ(prepare_import(context, scan, rows, cluster).value().plan.cold_row_count(), 0);
}

TEST_F(ImportFilesTest, CorruptIntermediateObjectIsDataLoss) {
  make_repeated_rows();
  const std::string key = scan_input(make_context(memory)).value().image_keys[0].key();
  std::string bytes = store->get_object(key).value();
  bytes[bytes.size() / 2] ^= 1;
  ASSERT_OK(store->put_object(key, bytes));
  EXPECT_TRUE(absl::IsDataLoss(import_source(memory)));
}

TEST_F(ImportFilesTest, StalledRunWithChangedInputReplacesNoRowFile) {
  const Rows expected_rows = make_repeated_rows();
  const ImportContext context = make_context(memory);
  const InputScan scan = scan_input(context).value();
  const DistinctRows rows = deduplicate_rows(context, scan, {kStartTimeMs - 150 * kDayMs}).value();
  add_import_job(prepare_import(context, scan, rows, {current, 0, read_no_records}).value(),
                 current);
  pb::ImportPlan plan;
  bool is_writing = false;
  InterceptedStore observed(store, "work-write", [&] { is_writing = true; });
  const auto stall_first_task = [&] {
    if (!is_writing || plan.are_files_written()) return Status();
    plan = write_import_files(context, scan, rows, current).value();
    for (Rows& file : memory.files) {
      for (ImageRow& row : file) ++row.product_id;
    }
    return Status();
  };
  const ImportContext stalled{memory,          observed,
                              context.options, context.key_prefix,
                              kStartTimeMs,    context.scan_task_count,
                              stall_first_task};
  EXPECT_THAT(get_message(write_import_files(stalled, scan, rows, current).status()),
              testing::HasSubstr("files changed"));
  EXPECT_EQ(plan.cold_files().file_checksums_size(), plan.cold_files().file_count());
  *current.mutable_jobs(0)->mutable_import_plan() = plan;
  EXPECT_TRUE(read_imported_rows() == expected_rows);
}

}  // namespace
}  // namespace kestrel::bulk_import
