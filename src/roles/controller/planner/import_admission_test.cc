#include "roles/controller/planner/import_admission.h"

#include "support/sized_cluster_fixture.h"

namespace kestrel::planner {
namespace {

class ImportAdmissionTest : public SizedClusterFixture {
 protected:
  ImportAdmissionTest() {
    add_machines(2, {.core_count = 3, .memory_gib = 11.6, .disk_gb = 500});
    run_for_seconds(5);
  }
};

TEST_F(ImportAdmissionTest, RowsWithAMerchantEachFitTheHotTier) {
  constexpr std::uint64_t kRowCount = 50'000'000;
  constexpr std::uint64_t kMeasuredBytesPerRow = 345;
  const ImportLimits limits =
      compute_import_limits(current, kRowCount, kRowCount, 236, {{kRowCount, 1}});
  EXPECT_LT(limits.max_hot_row_count * kMeasuredBytesPerRow, current.memory_capacity().hot_bytes());
}

TEST_F(ImportAdmissionTest, ColdRowsAreRefusedOnlyIfTheirMerchantsDoNotFit) {
  constexpr std::uint64_t kRowCount = 300'000'000;
  const auto check_import = [&](const ImportKeys& keys) {
    const ImportLimits limits = compute_import_limits(current, kRowCount, 0, 236, keys);
    return check_cold_capacity(current, kRowCount, limits.bytes_per_row[kCold]).code();
  };
  EXPECT_EQ(check_import({{40'000, 1000}}), StatusCode::kOk);
  EXPECT_EQ(check_import({{kRowCount, 1000}}), StatusCode::kResourceExhausted);
  EXPECT_EQ(check_import({.counts = {200'000, 1000}, .partition_counts = {0, 1000}}),
            StatusCode::kResourceExhausted);
}

}  // namespace
}  // namespace kestrel::planner
