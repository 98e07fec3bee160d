#pragma once

#include <ctime>

namespace kestrel {

// The CPU time of all threads, which other processes barely affect. Compare it only with another
// such value, to test how a cost scales.
template <typename Function>
double measure_cpu_seconds(Function function) {
  const std::clock_t start = std::clock();
  function();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

}  // namespace kestrel
