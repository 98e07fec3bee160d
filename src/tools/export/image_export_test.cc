#include "tools/export/image_export.h"

#include <gmock/gmock.h>

#include <fstream>
#include <map>

#include "support/log_writes.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "tools/export/part_writer.h"

namespace kestrel::catalog_export {
namespace {

class ImageExportTest : public testing::Test {
 protected:
  // Image i has position i + 1. The cold tier holds [0, 100), and hot row files [50, 200).
  ImageExportTest() {
    plan.set_position(200);
    pb::Manifest& manifest = *plan.mutable_manifest();
    manifest.set_watermark(100);
    *manifest.mutable_cold()->add_partitions()->add_segments() = write_segment("cold", 0, 100);
    *manifest.mutable_hot()->add_partitions()->add_segments() = write_segment("hot", 50, 200);
  }

  pb::Segment write_segment(const std::string& name, LogPosition after_position,
                            LogPosition through_position) {
    row_file::RowSetWriter writer(*store, name, 30);
    for (ImageId id = after_position; id < through_position; ++id) {
      EXPECT_TRUE(writer.add_row({.image_id = id, .product_id = id, .position = id + 1}, 0).ok());
    }
    pb::Segment segment;
    segment.set_after_position(after_position);
    segment.set_through_position(through_position);
    segment.set_row_count(1'000'000);  // Makes each file a part.
    *segment.add_row_sets() = writer.finish_files().value();
    segment.mutable_row_sets(0)->set_reflected_position(200);
    return segment;
  }

  void add_record(const pb::Write& write, std::uint64_t position_count) {
    pb::Record& record = records.emplace_back();
    record.set_first_position(plan.position() + 1);
    plan.set_position(plan.position() + position_count);
    record.set_last_position(plan.position());
    *record.mutable_write() = write;
  }

  void export_shard(ExportOptions options, std::vector<ImageId>& image_ids) {
    const auto read_records = [&](const log_client::RecordRange& range, const auto& visit) {
      for (const pb::Record& record : records) {
        if (record.last_position() > range.after_position &&
            record.first_position() <= range.through_position)
          RETURN_IF_ERROR(visit(record));
      }
      return Status();
    };
    options.output_directory = directory.get_path();
    const auto parts = export_images(plan, *store, read_records, options);
    ASSERT_OK(parts.status());
    for (const import_file::ExportPart& part : *parts) {
      std::ifstream csv(make_temporary_path(directory.get_path() / (part.name + ".csv")));
      std::string line;
      for (std::getline(csv, line); std::getline(csv, line);) {
        image_ids.push_back(std::stoull(line));
        last_cells[image_ids.back()] = line.substr(line.rfind(',') + 1);
      }
    }
  }

  TemporaryDirectory directory;
  std::shared_ptr<store::ObjectStore> store =
      store::open_object_store({.url = directory.get_path()}).value();
  pb::ExportPlan plan;
  std::vector<pb::Record> records;
  std::map<ImageId, std::string> last_cells;
};

TEST_F(ImageExportTest, EveryUndeletedImageIsWrittenOnceWithAnyShardAndPassCount) {
  add_record(make_upload_write(190, 30), 30);
  pb::Write deletion;
  std::vector<ImageId> expected_ids;
  for (ImageId id = 0; id < 220; ++id) {
    id % 3 == 0 ? deletion.mutable_delete_images()->add_ids(id) : expected_ids.push_back(id);
  }
  add_record(deletion, deletion.delete_images().ids_size());

  for (const std::uint64_t max_masks_per_pass : {1000, 40}) {
    for (const std::uint64_t shard_count : {1, 3, 20}) {
      std::vector<ImageId> image_ids;
      for (std::uint64_t shard_index = 0; shard_index < shard_count; ++shard_index) {
        export_shard({.shard_index = shard_index,
                      .shard_count = shard_count,
                      .thread_count = 2,
                      .max_masks_per_pass = max_masks_per_pass},
                     image_ids);
      }
      std::ranges::sort(image_ids);
      EXPECT_EQ(image_ids, expected_ids) << max_masks_per_pass << ' ' << shard_count;
    }
  }
}

TEST_F(ImageExportTest, EveryImageHasItsLastValueWithAnyPassCount) {
  plan.mutable_schema()->add_attributes()->set_name("price");
  pb::Write write;
  for (ProductId id = 0; id < 300; ++id) {
    pb::AttributeChange& change = *write.mutable_change_product_attributes()->add_changes();
    change.set_id(id % 200);
    change.add_values()->set_integer(-static_cast<int>(id));
  }
  add_record(write, 300);
  add_record(make_upload_write(1000, 250), 250);
  for (const std::uint64_t max_masks_per_pass : {10'000, 400}) {
    std::vector<ImageId> image_ids;
    export_shard({.max_masks_per_pass = max_masks_per_pass}, image_ids);
    EXPECT_EQ(image_ids.size(), 450);
    for (int id = 0; id < 200; ++id)
      EXPECT_EQ(last_cells.at(id), std::to_string(id < 100 ? -200 - id : -id));
    EXPECT_EQ(std::exchange(last_cells, {}).at(1000), "");
  }
}

}  // namespace
}  // namespace kestrel::catalog_export
