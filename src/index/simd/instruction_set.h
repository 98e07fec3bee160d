// Run-time selection of the instruction set that every kernel uses. Thread-safe.
#pragma once

#include <string_view>
#include <vector>

namespace kestrel::simd {

// kAvx2 is x86-64-v3. kAvx512 is x86-64-v4 with VNNI.
enum class InstructionSet { kPortable, kAvx2, kAvx512 };

// Returns the sets that this CPU supports, slowest first.
std::vector<InstructionSet> get_supported_instruction_sets();
// Returns the fastest supported set, unless set_instruction_set selected another.
InstructionSet get_instruction_set();
// For tests and benchmarks. Requires a supported set.
void set_instruction_set(InstructionSet instruction_set);
// Returns "portable", "avx2" or "avx512".
std::string_view get_instruction_set_name(InstructionSet instruction_set);

// Returns the argument that corresponds to get_instruction_set().
template <typename Kernel>
Kernel select_kernel(Kernel portable, Kernel avx2, Kernel avx512) {
  const InstructionSet instruction_set = get_instruction_set();
  if (instruction_set == InstructionSet::kAvx512) return avx512;
  return instruction_set == InstructionSet::kAvx2 ? avx2 : portable;
}

}  // namespace kestrel::simd
