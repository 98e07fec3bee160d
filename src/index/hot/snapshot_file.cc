#include "index/hot/snapshot_file.h"

#include "index/hot/block_stream.h"
#include "index/hot/calibration.h"
#include "index/hot/snapshot_v1.h"

namespace kestrel::hot {
namespace {

constexpr std::array<char, 8> kMagic = {'K', 'S', 'T', 'R', 'L', 'H', 'O', 'T'};
constexpr std::uint32_t kVersion = index::kFormatVersion[Tier::kHot];
constexpr std::uint32_t kFirstCellVersion = 4;

struct Header {
  std::array<char, 8> magic;
  std::uint32_t version;
  std::uint32_t item_bits;  // Of a hash link. 0 in version 2, and a flag in version 1.
  float neighbor_distance;
};

// Follows the delisted rows. The arrays of the cells follow it, unless it has no group.
struct CellHeader {
  float max_refinement_distance;
  cells::CellCounts counts;
  CellCalibration calibration;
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

// Version 3 has an upper layer to scan in place of each flag, and walks for far queries too.
Calibration convert_to_version_3(Calibration calibration) {
  constexpr std::uint8_t kScannedLayer = 2;
  constexpr float kMinFarMargin = 0.28F;
  const float far_bin = Calibration::convert_to_bin(calibration.near_distance);
  for (std::size_t bin = 0; bin < Calibration::kBinCount; ++bin) {
    std::uint8_t& flag = calibration.scan_flags[bin];
    flag = flag != 0 ? kScannedLayer : graph::kLayerCount;
    if (calibration.near_distance > 0 && bin > far_bin + 2)
      calibration.margins[bin] = std::max(calibration.margins[bin], kMinFarMargin);
  }
  return calibration;
}

// Calls transfer(array) for each array of `owner`, until one fails.
Status transfer_arrays(auto& owner, const auto& transfer) {
  Status status;
  owner.visit_arrays([&](auto& array) {
    if (status.ok()) status = transfer(array);
  });
  return status;
}

// Reads the calibration of version 2 or later. Only that of the current version is used.
Status read_calibration(BlockReader& stream, const Header& header, IndexData& data) {
  constexpr std::size_t kVersion2Bytes = 24;
  Calibration calibration{};
  RETURN_IF_ERROR(
      stream.read_bytes(&calibration, header.version == 2 ? kVersion2Bytes : sizeof(calibration)));
  if (header.version == kVersion) data.calibration.store(calibration);
  return {};
}

// Returns null if the file has no cells.
Result<std::unique_ptr<cells::CellIndex>> read_cell_arrays(BlockReader& stream, CellHeader& header,
                                                           const auto& read_array) {
  RETURN_IF_ERROR(stream.read_bytes(&header, sizeof(header)));
  if (header.counts.group_count == 0) return nullptr;
  auto index = std::make_unique<cells::CellIndex>(header.counts, NodeCells::get_options());
  RETURN_IF_ERROR(transfer_arrays(*index, read_array));
  return index;
}

Status read_cells(BlockReader& stream, IndexData& data) {
  CellHeader header{};
  ASSIGN_OR_RETURN(auto index, read_cell_arrays(stream, header, [&](auto& array) {
                     return stream.read_array(array);
                   }));
  data.max_refinement_distance = header.max_refinement_distance;
  if (!index) return {};
  RETURN_IF_ERROR(index->finish_load(data.get_bottom_layer().nodes.size()));
  const auto cells = std::make_shared<NodeCells>(std::move(index), data.rows.size());
  cells->calibration = header.calibration;
  data.set_cells(cells);
  return {};
}

Status write_cells(BlockWriter& stream, IndexData& data) {
  const std::shared_ptr<NodeCells> cells = data.get_cells();
  const CellHeader header{data.max_refinement_distance,
                          cells ? cells->get_index().get_counts() : cells::CellCounts{},
                          cells ? cells->calibration : CellCalibration()};
  RETURN_IF_ERROR(stream.write_bytes(view_object_bytes(header)));
  if (!cells) return {};
  return transfer_arrays(cells->get_index(), [&](auto& array) { return stream.move_array(array); });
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

void derive_search_data(IndexData& data, std::size_t thread_count, std::uint32_t version) {
  calibrate_index(data, thread_count);
  if (version < kFirstCellVersion) return;
  for (std::uint32_t row_index = 0; row_index < data.rows.size(); ++row_index)
    data.measure_refinement(row_index);
  rebuild_cells(data, thread_count);
}

Status write_snapshot_file(IndexData& data, const Path& path, std::uint32_t version) {
  KESTREL_CHECK(version == kVersion || version == index::kPreviousHotFormatVersion, "version={}",
                version);
  simd::GrowingArray<std::uint32_t> delisted_rows(data.rows.size());
  for (std::uint32_t row_index = 0; row_index < data.rows.size(); ++row_index) {
    if (!data.states.is_searchable(row_index, 0)) delisted_rows.push_back(row_index);
  }
  data.rehash_tables(kStoredHashSeed);
  ASSIGN_OR_RETURN(const File file, File::open(path, O_WRONLY | O_CREAT | O_TRUNC));
  BlockWriter stream(file);
  RETURN_IF_ERROR(stream.write_bytes(
      view_object_bytes(Header{kMagic, version, HashChains::kItemBits, data.neighbor_distance})));
  const Calibration calibration = data.calibration.load();
  RETURN_IF_ERROR(stream.write_bytes(
      view_object_bytes(version == kVersion ? calibration : convert_to_version_3(calibration))));
  RETURN_IF_ERROR(transfer_arrays(data, [&](auto& array) { return stream.move_array(array); }));
  RETURN_IF_ERROR(stream.move_array(delisted_rows));
  if (version >= kFirstCellVersion) RETURN_IF_ERROR(write_cells(stream, data));
  return file.sync();
}

Status read_snapshot(const ByteSource& source, IndexData& data, std::size_t thread_count) {
  BlockReader stream(source);
  Header header{};
  RETURN_IF_ERROR(read_header(source, stream, header));
  data.neighbor_distance = header.neighbor_distance;
  if (header.version == 1) {
    RETURN_IF_ERROR(convert_v1_arrays(stream, data));
  } else {
    RETURN_IF_ERROR(read_calibration(stream, header, data));
    RETURN_IF_ERROR(transfer_arrays(data, [&](auto& array) { return stream.read_array(array); }));
  }
  data.finish_load();
  data.rehash_tables(kProcessHashSeed);

  simd::GrowingArray<std::uint32_t> delisted_rows(data.rows.size());
  RETURN_IF_ERROR(stream.read_array(delisted_rows));
  for (const std::uint32_t row_index : delisted_rows.get_span())
    data.states.initialize_delisted(row_index);
  if (header.version >= kFirstCellVersion) RETURN_IF_ERROR(read_cells(stream, data));
  RETURN_IF_ERROR(stream.verify_end_of_file());
  if (header.version < kVersion) derive_search_data(data, thread_count, kVersion);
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
  // Its arrays get their sizes but no contents.
  const auto data = std::make_unique<IndexData>();
  const auto skip_array = [&](auto& array) { return stream.skip_array(array); };
  RETURN_IF_ERROR(read_calibration(stream, header, *data));
  RETURN_IF_ERROR(transfer_arrays(*data, skip_array));
  simd::GrowingArray<std::uint32_t> delisted_rows(data->rows_by_image.size());
  RETURN_IF_ERROR(stream.skip_array(delisted_rows));
  if (CellHeader cell_header{}; header.version >= kFirstCellVersion)
    RETURN_IF_ERROR(read_cell_arrays(stream, cell_header, skip_array).status());
  RETURN_IF_ERROR(stream.verify_end_of_file());
  return data->rows_by_image.size();
}

}  // namespace kestrel::hot
