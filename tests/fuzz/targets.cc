#include "fuzz/targets.h"

#include <cstring>

namespace kestrel::fuzz {
namespace {

constexpr std::size_t kBlockBytes = 4096;

struct Edit {
  std::uint32_t offset;
  std::uint16_t argument;
  std::uint16_t kind;
};

}  // namespace

Targets make_targets() {
  Targets targets;
  add_log_targets(targets);
  add_index_targets(targets);
  add_request_targets(targets);
  return targets;
}

void write_input_file(const Path& path, std::string_view bytes) {
  const File file = File::open(path, O_WRONLY | O_CREAT).value();
  KESTREL_CHECK(file.write_at(0, bytes).ok() && file.truncate(bytes.size()).ok(), "path={}",
                path.string());
}

std::string damage_bytes(std::string bytes, std::string_view script) {
  for (Edit edit{}; script.size() >= sizeof(edit) && !bytes.empty();
       script.remove_prefix(sizeof(edit))) {
    std::memcpy(&edit, script.data(), sizeof(edit));
    const std::size_t offset = edit.offset % bytes.size();
    switch (edit.kind % 4) {
      case 0:
        bytes[offset] ^= 1 << (edit.argument % 8);
        break;
      case 1:
        bytes.replace(offset, edit.argument, edit.argument, '\0');
        break;
      case 2:
        bytes.replace(offset - offset % kBlockBytes, kBlockBytes,
                      bytes.substr(edit.argument * kBlockBytes % bytes.size(), kBlockBytes));
        break;
      default:
        bytes.resize(offset);
    }
  }
  return bytes;
}

}  // namespace kestrel::fuzz
