#include "index/simd/instruction_set.h"

#include <atomic>

#include "base/status.h"

namespace kestrel::simd {
namespace {

std::atomic<InstructionSet>& get_selection() {
  static std::atomic<InstructionSet> selection = get_supported_instruction_sets().back();
  return selection;
}

}  // namespace

std::vector<InstructionSet> get_supported_instruction_sets() {
  std::vector<InstructionSet> supported = {InstructionSet::kPortable};
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") &&
      __builtin_cpu_supports("bmi2")) {
    supported.push_back(InstructionSet::kAvx2);
  }
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
      __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512vnni")) {
    supported.push_back(InstructionSet::kAvx512);
  }
  return supported;
}

InstructionSet get_instruction_set() { return get_selection().load(std::memory_order_relaxed); }

void set_instruction_set(InstructionSet instruction_set) {
  KESTREL_CHECK(instruction_set <= get_supported_instruction_sets().back(),
                "this CPU does not support instruction_set={}",
                get_instruction_set_name(instruction_set));
  get_selection().store(instruction_set, std::memory_order_relaxed);
}

std::string_view get_instruction_set_name(InstructionSet instruction_set) {
  if (instruction_set == InstructionSet::kAvx512) return "avx512";
  return instruction_set == InstructionSet::kAvx2 ? "avx2" : "portable";
}

}  // namespace kestrel::simd
