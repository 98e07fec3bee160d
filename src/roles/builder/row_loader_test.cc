#include "roles/builder/row_loader.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/bytes.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/update.h"
#include "index/common/row_costs.h"
#include "support/attribute_writes.h"
#include "support/temporary_directory.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::builder {
namespace {

constexpr int kLoadedRowCount = 500;

bool is_in_scratch_file(const void* pointer) {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    std::size_t length = 0;
    const std::uintptr_t begin = std::stoull(line, &length, 16);
    const std::uintptr_t end = std::stoull(line.substr(length + 1), nullptr, 16);
    const auto address = reinterpret_cast<std::uintptr_t>(pointer);
    if (begin <= address && address < end) return line.find("/scratch-") != std::string::npos;
  }
  return false;
}

// Image i has the price i. The second record changes that of image 0 to -1.
std::vector<pb::Record> make_priced_records() {
  std::vector<pb::Record> records(2);
  records[0].set_first_position(1);
  records[0].set_last_position(kLoadedRowCount);
  pb::ImageUpload& upload = *records[0].mutable_write()->mutable_upload_images();
  for (int id = 0; id < kLoadedRowCount; ++id) {
    upload.add_image_ids(id);
    upload.add_product_ids(id);
    upload.add_merchant_ids(1);
    upload.mutable_vectors()->append(
        view_object_bytes(encode_half_vector(synthetic::embed_image(id))));
    *upload.add_attributes()->add_values() = attributes::make_integer_value(0, id);
  }
  records[1].set_first_position(kLoadedRowCount + 1);
  records[1].set_last_position(kLoadedRowCount + 1);
  *records[1].mutable_write() = attributes::make_attribute_write(
      pb::ATTRIBUTE_TARGET_PRODUCT,
      {attributes::make_attribute_change(0, {attributes::make_integer_value(0, -1)})});
  return records;
}

TEST(RowLoaderTest, AttributesBeyondTheirShareOfTheBudgetAreInScratchFiles) {
  const TemporaryDirectory directory;
  const auto store = store::open_object_store({.url = directory.get_path()}).value();
  const std::vector<pb::Record> records = make_priced_records();
  ChangeCache change_cache(0);
  std::mutex compute_mutex;
  TaskContext context{.store = *store,
                      .change_cache = change_cache,
                      .check_assignment = [] { return Status(); },
                      .compute_mutex = compute_mutex,
                      .temporary_directory = directory.get_path() / "temporary"};
  context.read_records = [&](const auto& /*range*/, const auto& visit) {
    RETURN_IF_ERROR(visit(records[0]));
    return visit(records[1]);
  };
  context.state.position = records[1].last_position();
  context.state.manifest = std::make_shared<pb::Manifest>(manifest::make_initial_manifest());
  context.task.mutable_build()->set_is_hot(true);
  context.task.mutable_build()->set_partition_id(context.state.manifest->hot().partitions(0).id());
  for (const bool is_full : {false, true}) {
    context.memory_budget_bytes =
        is_full ? kLoadedRowCount * index::kInMemoryHotBuildBytesPerRow : 1 << 30;
    simd::ScratchSpace memory;
    const LoadedRows loaded = load_rows(
                                  context, [](auto&) { return true; }, memory)
                                  .value();
    ASSERT_EQ(loaded.rows.size(), kLoadedRowCount);
    EXPECT_EQ(is_in_scratch_file(loaded.attributes.get_values(1).data()), is_full);
    for (const ImageRow& row : loaded.rows) {
      EXPECT_EQ(loaded.attributes.get_values(row)[0].bits,
                row.image_id == 0 ? UINT32_MAX : row.image_id);
    }
  }
}

}  // namespace
}  // namespace kestrel::builder
