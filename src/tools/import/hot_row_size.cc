#include "tools/import/hot_row_size.h"

#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/file.h"
#include "index/common/row_costs.h"
#include "index/hot/hot_index.h"
#include "index/hot/snapshot_builder.h"

namespace kestrel::bulk_import {
namespace {

// With fewer rows, the fixed costs of an index dominate.
constexpr std::size_t kMinRowCount = 10'000;
// A partition has other numbers of rows per merchant and category than the sample, so the admission
// adds their cost.
constexpr MerchantId kMerchantCount = 256;
constexpr CategoryId kCategoryMask = 0xAAAA;  // Leaves 256 values, and about their bit width.

}  // namespace

Result<std::uint32_t> measure_hot_bytes_per_row(std::vector<ImageRow> product_sample,
                                                std::size_t thread_count) {
  if (product_sample.size() < kMinRowCount) return index::kResidentBytesPerRow[Tier::kHot];
  std::ranges::sort(product_sample, {}, [](const ImageRow& row) {
    return std::pair(row.uploaded_at_ms, row.image_id);
  });
  LogPosition position = 0;
  for (ImageRow& row : product_sample) {
    row.position = ++position;
    row.merchant_id = 1 + mix_bits(row.merchant_id) % kMerchantCount;
    row.category_id &= kCategoryMask;
  }
  const int descriptor = ::memfd_create("kestrel-import", MFD_CLOEXEC);
  if (descriptor < 0) return make_file_error(errno, "memfd_create", "kestrel-import");
  const absl::Cleanup close_file = [&] { ::close(descriptor); };
  const Path path = fmt::format("/proc/self/fd/{}", descriptor);
  RETURN_IF_ERROR(hot::build_snapshot(product_sample, path, thread_count));
  ASSIGN_OR_RETURN(const auto index, hot::HotIndex::load_snapshot(path));
  return std::min(index->get_usage().memory_bytes / product_sample.size(),
                  index::kMaxHotBytesPerRow);
}

}  // namespace kestrel::bulk_import
