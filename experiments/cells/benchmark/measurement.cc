#include "cells/benchmark/measurement.h"

#include <numeric>

#include "base/bytes.h"
#include "base/parallel.h"
#include "base/thread_cpu_time.h"
#include "index/cells/prefetch.h"
#include "index/cells/vector_math.h"

namespace kestrel::cells {
namespace {

constexpr std::size_t kLineBytes = 64;

template <typename Body>
float measure_microseconds(Body body) {
  const auto start_time = read_thread_cpu_time();
  body();
  return std::chrono::duration<float, std::micro>(read_thread_cpu_time() - start_time).count();
}

simd::HugeArray<char> allocate_resident_bytes(std::size_t byte_count) {
  simd::HugeArray<char> bytes(byte_count);
  std::ranges::fill(bytes, 1);
  return bytes;
}

void read_lines(std::span<const char> bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += kLineBytes)
    static_cast<const volatile char*>(bytes.data())[offset];
}

void flush_caches() {
  static const auto bytes = allocate_resident_bytes(64 << 20);
  read_lines(bytes);
}

}  // namespace

void print_header() {
  fmt::print("{:<52} {:>7} {:>7} {:>7} {:>8} {:>8} {:>8} {:>7} {:>8} {:>7} {:>7} {:>7}\n",
             "design mode class", "queries", "recall", "miss_%", "cpu_us", "p99_us", "KB",
             "centers", "codes", "nodes", "photos", "pages");
}

std::vector<index::HitCollector> measure_class(const std::string& label,
                                               const dataset::Dataset& data,
                                               const QueryClass& query_class,
                                               const CaseSearch& search,
                                               std::vector<index::HitCollector> hits,
                                               const MeasurementOptions& options) {
  const std::size_t count = std::min(options.max_query_count, query_class.cases.size());
  const std::size_t timed_count = std::min(options.timed_count, count);
  std::vector<SetCounts> counts(count);
  std::vector<float> times_us(count);
  const auto run_search = [&](std::size_t rank) {
    times_us[rank] = measure_microseconds([&] { counts[rank] = search(rank, hits[rank]); });
  };
  for (std::size_t rank = 0; rank < timed_count; ++rank) {
    flush_caches();
    run_search(rank);
  }
  run_in_parallel(options.thread_count, count - timed_count, 1,
                  [&](auto rank, auto, auto) { run_search(timed_count + rank); });
  if (timed_count > 0) times_us.resize(timed_count);

  double expected_count = 0;
  double found_count = 0;
  double miss_count = 0;
  for (std::size_t rank = 0; rank < count; ++rank) {
    const QueryCase& query = query_class.cases[rank];
    const Scores scores = compute_scores(data, query.vector, hits[rank]);
    const auto hit_count =
        std::ranges::count_if(query.expected_scores, [](float score) { return score > -1; });
    expected_count += hit_count;
    for (const float score : std::span(scores).first(hit_count))
      found_count += score >= query.expected_scores[hit_count - 1] - 1e-5F;
    miss_count += scores[0] < query.expected_scores[0] - 1e-4F;
  }
  const auto get_mean = [&](std::uint64_t SetCounts::*field) {
    double sum = 0;
    for (const SetCounts& element : counts) sum += element.*field;
    return sum / count;
  };
  const double mean_us = std::reduce(times_us.begin(), times_us.end()) / times_us.size();
  fmt::print(
      "{:<52} {:>7} {:>7.4f} {:>7.2f} {:>8.0f} {:>8.0f} {:>8.0f} {:>7.0f} {:>8.0f} {:>7.0f} "
      "{:>7.0f} {:>7.1f}\n",
      label + " " + query_class.name, count, expected_count > 0 ? found_count / expected_count : 1,
      100 * miss_count / count, mean_us, find_quantile(times_us, 0.99),
      get_mean(&SetCounts::byte_count) / 1000, get_mean(&SetCounts::center_count),
      get_mean(&SetCounts::code_count), get_mean(&SetCounts::node_count),
      get_mean(&SetCounts::photo_count), get_mean(&SetCounts::page_count));
  std::fflush(stdout);
  return hits;
}

void measure_bandwidth() {
  const auto bytes = allocate_resident_bytes(std::size_t{1} << 29);
  for (const std::size_t run_bytes : {std::size_t{64}, std::size_t{2048}, std::size_t{1} << 20}) {
    const std::size_t run_count = bytes.size() / run_bytes;
    const std::size_t prefetch_distance = 8192 / run_bytes;
    const auto get_run = [&](std::size_t rank) {
      return std::span(&bytes[(mix_bits(rank) & (run_count - 1)) * run_bytes], run_bytes);
    };
    const float time_us = measure_microseconds([&] {
      for (std::size_t rank = 0; rank < run_count; ++rank) {
        if (prefetch_distance > 0)
          prefetch_elements(get_run(rank + prefetch_distance).data(), run_bytes);
        read_lines(get_run(rank));
      }
    });
    fmt::print("# bandwidth: run_bytes={} GB/s={:.1f}\n", run_bytes, bytes.size() / time_us / 1000);
  }
}

}  // namespace kestrel::cells
