#include "index/hot/snapshot_file.h"

#include "base/bytes.h"

namespace kestrel::hot {
namespace {

constexpr std::array<char, 8> kMagic = {'K', 'S', 'T', 'R', 'L', 'H', 'O', 'T'};
constexpr std::uint32_t kVersion = 1;
// A block is still in the CPU cache when its checksum is verified.
constexpr std::size_t kMaxBlockBytes = 1 << 20;

struct Header {
  std::array<char, 8> magic;
  std::uint32_t version;
  std::uint32_t is_time_ordered;
  float neighbor_distance;
};

// A sequence of blocks, each followed by its checksum, which is seeded with the block's offset.
class BlockStream {
 public:
  explicit BlockStream(const File& file) : file_(file) {}

  Status write_bytes(std::string_view bytes) {
    for (std::size_t begin = 0; begin < bytes.size(); begin += kMaxBlockBytes) {
      const std::string_view block = bytes.substr(begin, kMaxBlockBytes);
      const std::uint64_t checksum = compute_checksum(block, offset_);
      RETURN_IF_ERROR(file_.write_at(offset_, block));
      RETURN_IF_ERROR(file_.write_at(offset_ + block.size(), view_object_bytes(checksum)));
      offset_ += block.size() + sizeof(checksum);
    }
    return {};
  }

  Status read_bytes(void* buffer, std::size_t size) {
    for (std::size_t begin = 0; begin < size; begin += kMaxBlockBytes) {
      char* block = static_cast<char*>(buffer) + begin;
      const std::size_t block_size = std::min(size - begin, kMaxBlockBytes);
      std::uint64_t expected = 0;
      RETURN_IF_ERROR(file_.read_at(offset_, block, block_size));
      RETURN_IF_ERROR(file_.read_at(offset_ + block_size, &expected, sizeof(expected)));
      const std::uint64_t actual = compute_checksum({block, block_size}, offset_);
      if (actual != expected) {
        return make_corruption_error(
            fmt::format("checksum mismatch: expected={:#x} actual={:#x}", expected, actual));
      }
      offset_ += block_size + sizeof(expected);
    }
    return {};
  }

  template <typename T>
  Status write_array(const simd::GrowingArray<T>& array) {
    RETURN_IF_ERROR(write_bytes(view_object_bytes<std::uint64_t>(array.size())));
    return write_bytes(view_array_bytes(array));
  }

  template <typename T>
  Status read_array(simd::GrowingArray<T>& array) {
    std::uint64_t size = 0;
    RETURN_IF_ERROR(read_bytes(&size, sizeof(size)));
    if (size > array.capacity()) {
      return make_corruption_error(
          fmt::format("array size={} exceeds capacity={}", size, array.capacity()));
    }
    array.resize(size);
    return read_bytes(array.data(), size * sizeof(T));
  }

  Status verify_end_of_file() const {
    ASSIGN_OR_RETURN(const std::uint64_t size, file_.get_size());
    return size == offset_ ? Status() : make_corruption_error("unexpected trailing bytes");
  }

  Status make_corruption_error(std::string_view reason) const {
    return make_error(StatusCode::kDataLoss, "hot snapshot {} at offset={}: {}",
                      file_.get_path().string(), offset_, reason);
  }

 private:
  const File& file_;
  std::uint64_t offset_ = 0;
};

}  // namespace

Status write_snapshot_file(IndexData& data, const Path& path) {
  simd::GrowingArray<std::uint32_t> delisted_rows(data.rows.size());
  for (std::uint32_t row_index = 0; row_index < data.rows.size(); ++row_index) {
    if (!data.states.is_searchable(row_index, 0)) delisted_rows.push_back(row_index);
  }
  ASSIGN_OR_RETURN(const File file, File::open(path, O_WRONLY | O_CREAT | O_TRUNC));
  BlockStream stream(file);
  Status status = stream.write_bytes(
      view_object_bytes(Header{kMagic, kVersion, data.is_time_ordered, data.neighbor_distance}));
  data.visit_arrays([&](const auto& array) {
    if (status.ok()) status = stream.write_array(array);
  });
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(stream.write_array(delisted_rows));
  return file.sync();
}

Status read_snapshot_file(const Path& path, IndexData& data) {
  ASSIGN_OR_RETURN(const File file, File::open(path, O_RDONLY));
  BlockStream stream(file);
  Header header{};
  RETURN_IF_ERROR(stream.read_bytes(&header, sizeof(header)));
  if (header.magic != kMagic) return stream.make_corruption_error("wrong magic number");
  if (header.version != kVersion) {
    return make_error(StatusCode::kFailedPrecondition,
                      "hot snapshot {} has version={}, expected {}", path.string(), header.version,
                      kVersion);
  }
  data.is_time_ordered = header.is_time_ordered != 0;
  data.neighbor_distance = header.neighbor_distance;
  Status status;
  data.visit_arrays([&](auto& array) {
    if (status.ok()) status = stream.read_array(array);
  });
  RETURN_IF_ERROR(status);
  for (graph::Layer& layer : data.graph.layers) layer.linked_count = layer.nodes.size();

  simd::GrowingArray<std::uint32_t> delisted_rows(data.rows.size());
  RETURN_IF_ERROR(stream.read_array(delisted_rows));
  for (const std::uint32_t row_index : delisted_rows.get_span())
    data.states.initialize_delisted(row_index);
  return stream.verify_end_of_file();
}

}  // namespace kestrel::hot
