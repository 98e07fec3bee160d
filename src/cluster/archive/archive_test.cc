#include "cluster/archive/archive.h"

#include <gtest/gtest.h>

#include "cluster/archive/log_marker.h"
#include "cluster/archive/markers.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::archive {
namespace {

pb::RecordList make_chunk(LogPosition first_position, LogPosition last_position) {
  pb::RecordList chunk;
  for (LogPosition position = first_position; position <= last_position; ++position) {
    pb::Record& record = *chunk.add_records();
    record.set_first_position(position);
    record.set_last_position(position);
    record.mutable_write()->mutable_delete_images()->add_ids(40 + position);
  }
  return chunk;
}

class ArchiveTest : public testing::Test {
 protected:
  void put_golden_file(const std::string& key, const char* name) {
    ASSERT_OK(store->put_object(key, read_file(Path(KESTREL_TEST_DATA) / name).value()));
  }

  TemporaryDirectory directory;
  std::shared_ptr<store::ObjectStore> store =
      *store::open_object_store({.url = directory.get_path()});
  Archive archive{store};
};

TEST_F(ArchiveTest, LogMarkerAdmitsOnlyTheFirstOpenLog) {
  EXPECT_TRUE(match_log_marker(*store, 41, /*is_open=*/false).value());
  EXPECT_TRUE(match_log_marker(*store, 42, /*is_open=*/true).value());
  EXPECT_EQ(store->get_object(kLogMarkerKey).value(),
            read_file(KESTREL_TEST_DATA "/log-marker-v1.bin").value());
  EXPECT_FALSE(match_log_marker(*store, 41, /*is_open=*/false).value());
  EXPECT_TRUE(match_log_marker(*store, 42, /*is_open=*/true).value());
}

TEST_F(ArchiveTest, OpenLogDoesNotAdoptARestoredStore) {
  ASSERT_OK(write_descriptor(*store, kRestoreMarkerKey, {}));
  EXPECT_TRUE(match_log_marker(*store, 42, /*is_open=*/false).value());
  EXPECT_FALSE(match_log_marker(*store, 42, /*is_open=*/true).value());
}

TEST_F(ArchiveTest, OnlyAnUpgradedLogAdoptsTheStoreOfAnEarlierRelease) {
  ASSERT_OK(store->put_object(kOwnerMarkerKey, "cluster"));
  ASSERT_OK(store->put_object(kCreationMarkerKey, "cluster"));
  EXPECT_FALSE(match_log_marker(*store, 41, /*is_open=*/true).value());
  EXPECT_TRUE(match_log_marker(*store, 42, /*is_open=*/true, /*is_upgraded_log=*/true).value());
}

TEST_F(ArchiveTest, NewChunkReplacesNoObjectAndHasNoGap) {
  ASSERT_OK(archive.create_chunk(make_chunk(1, 2)));
  EXPECT_EQ(archive.create_chunk(make_chunk(1, 2)).code(), StatusCode::kAlreadyExists);
  pb::RecordList chunk = make_chunk(3, 4);
  chunk.MergeFrom(make_chunk(6, 7));
  EXPECT_EQ(archive.write_chunk(chunk).status().code(), StatusCode::kInternal);
}

TEST_F(ArchiveTest, FindsOverlappingChunksOfAnotherWriterAndReportsGaps) {
  for (const auto& chunk : {make_chunk(1, 8), make_chunk(3, 5), make_chunk(11, 12)}) {
    ASSERT_OK(Archive(store).write_chunk(chunk));
  }
  EXPECT_EQ(get_range(*archive.load_chunk_at(2).value()), (ChunkRange{8, 0}));
  EXPECT_EQ(get_range(*archive.load_chunk_at(11).value()), (ChunkRange{12, 10}));
  EXPECT_EQ(archive.load_chunk_at(10).status().code(), StatusCode::kNotFound);
  EXPECT_EQ(archive.list_gaps(8), std::vector<ChunkRange>());
  EXPECT_EQ(archive.list_gaps(9), (std::vector<ChunkRange>{{9, 8}}));
  ASSERT_OK(archive.delete_chunk({8, 0}));
  EXPECT_EQ(archive.list_gaps(20), (std::vector<ChunkRange>{{2, 0}, {10, 5}, {20, 12}}));
}

TEST_F(ArchiveTest, DetectsEveryCorruptByteAndTruncation) {
  const std::string key = archive.write_chunk(make_chunk(1, 1)).value().key();
  const std::string bytes = store->get_object(key).value();
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string corrupt_bytes = bytes;
    corrupt_bytes[offset] ^= 1;
    for (const std::string& damaged_bytes : {corrupt_bytes, bytes.substr(0, offset)}) {
      ASSERT_OK(store->put_object(key, damaged_bytes));
      EXPECT_EQ(archive.read_chunk({1, 0}).status().code(), StatusCode::kDataLoss) << offset;
    }
  }
}

TEST_F(ArchiveTest, RejectsAChunkUnderAnotherKey) {
  put_golden_file(ChunkRange{4, 2}.get_key(), "log-chunk-v1.bin");
  EXPECT_EQ(archive.read_chunk({4, 2}).status().code(), StatusCode::kDataLoss);
}

TEST_F(ArchiveTest, ReadsGoldenFiles) {
  put_golden_file("log/chunks/00000000000000000001-00000000000000000002", "log-chunk-v1.bin");
  EXPECT_EQ(archive.load_chunk_at(1).value()->DebugString(), make_chunk(1, 2).DebugString());
  put_golden_file("backup", "backup-descriptor-v1.bin");
  EXPECT_EQ(read_descriptor(*store, "backup").value().ShortDebugString(),
            "cluster_id: \"golden\" position: 2");
}

}  // namespace
}  // namespace kestrel::archive
