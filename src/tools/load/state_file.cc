#include "tools/load/state_file.h"

#include <sys/file.h>

#include <array>
#include <cstring>
#include <random>

#include "base/bytes.h"

namespace kestrel::load {
namespace {

constexpr std::array<char, 8> kMagic = {'K', 'S', 'T', 'B', 'E', 'N', 'C', 'H'};
constexpr std::uint32_t kVersion = 1;
constexpr std::size_t kBlockBytes = 32;

struct HeaderBlock {
  std::array<char, 8> magic;
  std::uint64_t imported_image_count;
  std::uint64_t nonce;
  std::uint32_t version;
  std::uint32_t checksum;
};

struct WriteBlock {
  std::uint64_t subject;
  std::uint64_t argument;
  LogPosition outcome;
  WriteKind kind;
  std::uint16_t clears_flag;
  std::uint32_t checksum;
};

template <typename Block>
std::uint32_t compute_block_checksum(const Block& block, std::size_t block_index) {
  static_assert(sizeof(Block) == kBlockBytes);
  return compute_checksum(view_object_bytes(block).substr(0, offsetof(Block, checksum)),
                          block_index);
}

template <typename Block>
Status write_block(const File& file, std::size_t block_index, Block block) {
  block.checksum = compute_block_checksum(block, block_index);
  return file.write_at(block_index * kBlockBytes, view_object_bytes(block));
}

template <typename Block>
Result<Block> parse_block(const Path& path, std::string_view contents, std::size_t block_index) {
  Block block{};
  contents.copy(reinterpret_cast<char*>(&block), kBlockBytes, block_index * kBlockBytes);
  if (block.checksum == compute_block_checksum(block, block_index)) return block;
  return make_error(StatusCode::kDataLoss, "not an intact bench state file: path={} offset={}",
                    path.string(), block_index * kBlockBytes);
}

}  // namespace

Result<StateFile> StateFile::open(const Path& path, std::uint64_t imported_image_count) {
  StateFile state;
  ASSIGN_OR_RETURN(state.writer_->file, File::open(path, O_RDWR | O_CREAT));
  if (::flock(state.writer_->file.get_descriptor(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(StatusCode::kFailedPrecondition, "another run uses state file {}",
                      path.string());
  }
  ASSIGN_OR_RETURN(const std::string contents, read_file(path));
  if (contents.empty()) {
    state.nonce_ = mix_bits(get_wall_time_ms()) ^ std::random_device()();
    RETURN_IF_ERROR(write_block(state.writer_->file, 0,
                                HeaderBlock{kMagic, imported_image_count, state.nonce_, kVersion}));
  } else {
    RETURN_IF_ERROR(state.read_contents(contents, imported_image_count));
  }
  return state;
}

Status StateFile::read_contents(std::string_view contents, std::uint64_t imported_image_count) {
  const Path& path = writer_->file.get_path();
  ASSIGN_OR_RETURN(const auto header, parse_block<HeaderBlock>(path, contents, 0));
  if (header.magic != kMagic || header.version != kVersion) {
    return make_error(StatusCode::kFailedPrecondition, "state file {} has version={}, expected {}",
                      path.string(), header.version, kVersion);
  }
  if (header.imported_image_count != imported_image_count) {
    return make_error(StatusCode::kFailedPrecondition,
                      "state file {} was created with --images {}, not {}", path.string(),
                      header.imported_image_count, imported_image_count);
  }
  nonce_ = header.nonce;
  for (std::size_t index = 1; index < contents.size() / kBlockBytes; ++index) {
    ASSIGN_OR_RETURN(const auto block, parse_block<WriteBlock>(path, contents, index));
    writes_.push_back(
        {{block.kind, block.subject, block.argument, block.clears_flag != 0}, block.outcome});
  }
  return {};
}

std::size_t StateFile::add_write(const CatalogWrite& write) {
  writes_.push_back({write});
  set_outcome(writes_.size() - 1, kOutcomeUnknown);
  return writes_.size() - 1;
}

void StateFile::set_outcome(std::size_t write_index, LogPosition outcome) {
  writes_[write_index].outcome = outcome;
  const CatalogWrite& write = writes_[write_index].write;
  const WriteBlock block{write.subject, write.argument, outcome, write.kind, write.clears_flag};
  writer_->loop.post_task([writer = writer_.get(), write_index, block] {
    writer->status.Update(write_block(writer->file, write_index + 1, block));
  });
}

Status StateFile::flush_changes() {
  writer_->loop.run_and_wait([] {});
  return writer_->status;
}

std::string StateFile::get_idempotency_key(std::size_t write_index) const {
  return fmt::format("bench-{:016x}-{}", nonce_, write_index);
}

}  // namespace kestrel::load
