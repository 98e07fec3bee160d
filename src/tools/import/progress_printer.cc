#include "tools/import/progress_printer.h"

#include <fmt/core.h>

namespace kestrel::bulk_import {

ProgressPrinter::ProgressPrinter(std::string label, std::uint64_t initial_count,
                                 std::uint64_t total_count)
    : label_(std::move(label)),
      initial_count_(initial_count),
      total_count_(total_count),
      completed_count_(initial_count) {
  if (total_count > 0) fmt::print(stderr, "{}: {}/{}\n", label_, initial_count, total_count);
}

void ProgressPrinter::add_progress(std::uint64_t added_count) {
  constexpr std::chrono::seconds kPrintInterval(3);
  if (added_count == 0) return;
  const std::lock_guard lock(mutex_);
  completed_count_ += added_count;
  const Clock::time_point now = Clock::now();
  if (completed_count_ < total_count_ && now - print_time_ < kPrintInterval) return;
  print_time_ = now;
  const double elapsed_s = std::chrono::duration<double>(now - start_time_).count();
  const double remaining_s =
      elapsed_s * (total_count_ - completed_count_) / (completed_count_ - initial_count_);
  fmt::print(stderr, "{}: {}/{} in {:.0f} s{}\n", label_, completed_count_, total_count_, elapsed_s,
             remaining_s > 0 ? fmt::format(", about {:.0f} s left", remaining_s) : "");
}

}  // namespace kestrel::bulk_import
