#include "tools/import/file/byte_stream.h"

#include "tools/import/file/file_format.h"

namespace kestrel::import_file {
namespace {

constexpr std::uint64_t kReadBytes = 64 << 10;
constexpr int kGzipWindowBits = 16 + MAX_WBITS;

}  // namespace

void ByteStream::destroy_inflater(z_stream* inflater) {
  ::inflateEnd(inflater);
  delete inflater;
}

Result<ByteStream> ByteStream::open(const Path& path) {
  ByteStream stream;
  ASSIGN_OR_RETURN(stream.file_, File::open(path, O_RDONLY));
  ASSIGN_OR_RETURN(stream.size_, stream.file_.get_size());
  if (stream.size_ == 0 && path.extension() == ".gz") {
    return absl::InvalidArgumentError("corrupt gzip data: the file has 0 bytes");
  }
  std::string prefix(std::min(stream.size_, kGzipMagic.size()), '\0');
  RETURN_IF_ERROR(stream.file_.read_at(0, prefix.data(), prefix.size()));
  if (prefix == kGzipMagic) {
    stream.inflater_.reset(new z_stream{});
    const int code = inflateInit2(stream.inflater_.get(), kGzipWindowBits);
    KESTREL_CHECK(code == Z_OK, "inflateInit2 returned {}", code);
  }
  return stream;
}

Result<bool> ByteStream::append_bytes(std::string& output) {
  if (inflater_) return append_inflated_bytes(output);
  if (offset_ == size_) return false;
  RETURN_IF_ERROR(append_file_bytes(output));
  return true;
}

Status ByteStream::append_file_bytes(std::string& output) {
  const std::size_t byte_count = std::min(kReadBytes, size_ - offset_);
  output.resize(output.size() + byte_count);
  offset_ += byte_count;
  return file_.read_at(offset_ - byte_count, output.data() + output.size() - byte_count,
                       byte_count);
}

Result<bool> ByteStream::append_inflated_bytes(std::string& output) {
  const std::size_t previous_size = output.size();
  while (output.size() == previous_size) {
    if (compressed_.size() < kGzipMagic.size()) RETURN_IF_ERROR(append_file_bytes(compressed_));
    if (!is_inside_member_ && compressed_.empty()) return false;
    if (!is_inside_member_ && !compressed_.starts_with(kGzipMagic)) {
      return make_error(StatusCode::kInvalidArgument,
                        "the gzip data ends at byte {} of {}, and what follows is not gzip data",
                        offset_ - compressed_.size(), size_);
    }
    output.resize(previous_size + kReadBytes);
    inflater_->next_in = reinterpret_cast<Bytef*>(compressed_.data());
    inflater_->avail_in = compressed_.size();
    inflater_->next_out = reinterpret_cast<Bytef*>(&output[previous_size]);
    inflater_->avail_out = kReadBytes;
    const int code = ::inflate(inflater_.get(), Z_NO_FLUSH);
    output.resize(output.size() - inflater_->avail_out);
    compressed_.erase(0, compressed_.size() - inflater_->avail_in);
    if (code != Z_OK && code != Z_STREAM_END) {
      return make_error(StatusCode::kInvalidArgument, "corrupt gzip data before byte {}: {}",
                        offset_ - compressed_.size(),
                        inflater_->msg != nullptr ? inflater_->msg : "unexpected end of file");
    }
    is_inside_member_ = code == Z_OK;
    if (!is_inside_member_) ::inflateReset(inflater_.get());
  }
  return true;
}

}  // namespace kestrel::import_file
