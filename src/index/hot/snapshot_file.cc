#include "index/hot/snapshot_file.h"

#include "index/common/format_version.h"
#include "index/hot/block_stream.h"
#include "index/hot/calibration.h"
#include "index/hot/snapshot_v1.h"

namespace kestrel::hot {
namespace {

constexpr std::array<char, 8> kMagic = {'K', 'S', 'T', 'R', 'L', 'H', 'O', 'T'};
constexpr std::uint32_t kVersion = index::kFormatVersion[Tier::kHot];

struct Header {
  std::array<char, 8> magic;
  std::uint32_t version;
  std::uint32_t item_bits;  // Of a hash link. 0 in version 2, and a flag in version 1.
  float neighbor_distance;
};

// Checks the version before the checksum, whose position a later version may change.
Status read_header(const ByteSource& source, BlockReader& stream, Header& header) {
  RETURN_IF_ERROR(stream.read_prefix(&header, offsetof(Header, item_bits)));
  if (header.magic != kMagic) return stream.make_corruption_error("wrong magic number");
  if (header.version >= 1 && header.version <= kVersion)
    return stream.read_bytes(&header, sizeof(header));
  return make_error(StatusCode::kUnimplemented, "hot snapshot {} has version={}, expected 1 to {}",
                    source.name, header.version, kVersion);
}

Result<Calibration> read_calibration(BlockReader& stream, const Header& header) {
  if (header.version == 2) {
    TwoPointCalibration points;
    RETURN_IF_ERROR(stream.read_bytes(&points, sizeof(points)));
    return points.convert_to_bins();
  }
  Calibration calibration{};
  RETURN_IF_ERROR(stream.read_bytes(&calibration, sizeof(calibration)));
  return calibration;
}

Status read_arrays(BlockReader& stream, const Header& header, IndexData& data) {
  ASSIGN_OR_RETURN(const Calibration calibration, read_calibration(stream, header));
  data.calibration.store(calibration);
  Status status;
  data.visit_arrays([&](auto& array) {
    if (status.ok()) status = stream.read_array(array);
  });
  return status;
}

// The result borrows `file`.
Result<ByteSource> make_file_source(const File& file) {
  ASSIGN_OR_RETURN(const std::uint64_t size_bytes, file.get_size());
  return ByteSource{file.get_path().string(), size_bytes,
                    [&file, offset = std::uint64_t{0}](void* buffer, std::size_t size) mutable {
                      return file.read_at(std::exchange(offset, offset + size), buffer, size);
                    }};
}

}  // namespace

Status write_snapshot_file(IndexData& data, const Path& path) {
  simd::GrowingArray<std::uint32_t> delisted_rows(data.rows.size());
  for (std::uint32_t row_index = 0; row_index < data.rows.size(); ++row_index) {
    if (!data.states.is_searchable(row_index, 0)) delisted_rows.push_back(row_index);
  }
  data.rehash_tables(kStoredHashSeed);
  ASSIGN_OR_RETURN(const File file, File::open(path, O_WRONLY | O_CREAT | O_TRUNC));
  BlockWriter stream(file);
  Status status = stream.write_bytes(
      view_object_bytes(Header{kMagic, kVersion, HashChains::kItemBits, data.neighbor_distance}));
  if (status.ok()) status = stream.write_bytes(view_object_bytes(data.calibration.load()));
  data.visit_arrays([&](auto& array) {
    if (status.ok()) status = stream.move_array(array);
  });
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(stream.move_array(delisted_rows));
  return file.sync();
}

Status read_snapshot(const ByteSource& source, IndexData& data, std::size_t thread_count) {
  BlockReader stream(source);
  Header header{};
  RETURN_IF_ERROR(read_header(source, stream, header));
  data.neighbor_distance = header.neighbor_distance;
  RETURN_IF_ERROR(header.version == 1 ? convert_v1_arrays(stream, data)
                                      : read_arrays(stream, header, data));
  data.finish_load();
  data.rehash_tables(kProcessHashSeed);

  simd::GrowingArray<std::uint32_t> delisted_rows(data.rows.size());
  RETURN_IF_ERROR(stream.read_array(delisted_rows));
  for (const std::uint32_t row_index : delisted_rows.get_span())
    data.states.initialize_delisted(row_index);
  RETURN_IF_ERROR(stream.verify_end_of_file());
  if (delisted_rows.size() > index::kMaxCalibratedDelistedShare * data.rows.size())
    calibrate_index(data, thread_count);
  return {};
}

Status read_snapshot_file(const Path& path, IndexData& data, std::size_t thread_count) {
  ASSIGN_OR_RETURN(const File file, File::open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const ByteSource source, make_file_source(file));
  return read_snapshot(source, data, thread_count);
}

Result<std::uint64_t> verify_snapshot_file(const Path& path) {
  ASSIGN_OR_RETURN(const File file, File::open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const ByteSource source, make_file_source(file));
  BlockReader stream(source);
  Header header{};
  RETURN_IF_ERROR(read_header(source, stream, header));
  RETURN_IF_ERROR(read_calibration(stream, header).status());
  // Its arrays get their sizes but no contents.
  const auto data = std::make_unique<IndexData>();
  Status status;
  data->visit_arrays([&](auto& array) {
    if (status.ok()) status = stream.skip_array(array);
  });
  RETURN_IF_ERROR(status);
  simd::GrowingArray<std::uint32_t> delisted_rows(data->rows_by_image.size());
  RETURN_IF_ERROR(stream.skip_array(delisted_rows));
  RETURN_IF_ERROR(stream.verify_end_of_file());
  return data->rows_by_image.size();
}

}  // namespace kestrel::hot
