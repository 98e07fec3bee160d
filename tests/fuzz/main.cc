// Usage: KESTREL_FUZZ_TARGET=NAME fuzz CORPUS_DIRECTORY|INPUT_FILE [libFuzzer flags]
// Lists the targets if the variable is unset.
#include <google/protobuf/stubs/logging.h>
#include <spdlog/spdlog.h>

#include "fuzz/targets.h"

namespace {

kestrel::fuzz::Target selected_target;

}  // namespace

extern "C" int LLVMFuzzerInitialize(const int* argument_count, char*** arguments) {
  spdlog::set_level(spdlog::level::critical);
  google::protobuf::SetLogHandler(nullptr);
  const kestrel::fuzz::Targets targets = kestrel::fuzz::make_targets();
  const char* name = std::getenv("KESTREL_FUZZ_TARGET");
  if (name == nullptr || !targets.contains(name)) {
    for (const auto& [known_name, target] : targets) fmt::print("{}\n", known_name);
    std::exit(name == nullptr ? 0 : 2);
  }
  selected_target = targets.at(name);
  if (*argument_count < 2 || !std::filesystem::is_directory((*arguments)[1])) return 0;
  for (std::size_t index = 0; index < selected_target.seeds.size(); ++index) {
    kestrel::fuzz::write_input_file(fmt::format("{}/seed-{}", (*arguments)[1], index),
                                    selected_target.seeds[index]);
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  selected_target.decode_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
