#include "tools/load/state_file.h"

#include <gmock/gmock.h>

#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::load {
namespace {

const RecordedWrite kUpload{{WriteKind::kUpload, 1000, 4}, 1234};
const RecordedWrite kUnblock{{WriteKind::kBlockBuyer, 3, 7, true}, kOutcomeUnknown};

class StateFileTest : public testing::Test {
 protected:
  StateFileTest() { std::filesystem::copy_file(KESTREL_TEST_DATA "/bench_state_v1.bin", path); }

  TemporaryDirectory directory;
  const Path path = directory.get_path() / "bench.state";
};

TEST_F(StateFileTest, ExtendsGoldenFile) {
  const CatalogWrite deletion{WriteKind::kDelete, 42};
  {
    Result<StateFile> state = StateFile::open(path, 1000);
    ASSERT_OK(state);
    state->set_outcome(state->add_write(deletion), kOutcomeRejected);
    ASSERT_OK(state->flush_changes());
  }
  const Result<StateFile> state = StateFile::open(path, 1000);
  ASSERT_OK(state);
  EXPECT_THAT(state->get_writes(),
              testing::ElementsAre(kUpload, kUnblock, RecordedWrite{deletion, kOutcomeRejected}));
  EXPECT_EQ(state->get_idempotency_key(1), "bench-0123456789abcdef-1");
}

TEST_F(StateFileTest, RefusesOtherImageCount) {
  EXPECT_TRUE(absl::IsFailedPrecondition(StateFile::open(path, 2000).status()));
}

TEST_F(StateFileTest, RefusesConcurrentRun) {
  const Result<StateFile> first = StateFile::open(path, 1000);
  EXPECT_TRUE(absl::IsFailedPrecondition(StateFile::open(path, 1000).status()));
}

TEST_F(StateFileTest, IgnoresTornTail) {
  std::filesystem::resize_file(path, 80);
  EXPECT_THAT(StateFile::open(path, 1000).value().get_writes(), testing::ElementsAre(kUpload));
}

TEST_F(StateFileTest, DetectsCorruption) {
  ASSERT_OK(File::open(path, O_WRONLY).value().write_at(40, "x"));
  EXPECT_TRUE(absl::IsDataLoss(StateFile::open(path, 1000).status()));
}

TEST_F(StateFileTest, LeavesUnrelatedFileUnchanged) {
  ASSERT_OK(write_file_atomically(path, "notes"));
  EXPECT_FALSE(StateFile::open(path, 1000).ok());
  EXPECT_EQ(read_file(path).value(), "notes");
}

}  // namespace
}  // namespace kestrel::load
