// Measures the plain inverted file in the terms of cold_benchmark.
#include "cold/measurement.h"
#include "ivf/ivf_index.h"

namespace kestrel::ivf {
namespace {

Status run_benchmark(const cold::BenchmarkOptions& options, std::size_t mean_list_size) {
  ASSIGN_OR_RETURN(const dataset::Dataset data, dataset::make_dataset(options.dataset));
  Result<IvfIndex> index;
  RETURN_IF_ERROR(cold::measure_build(data.rows.size(), [&] {
    index = IvfIndex::build(data.rows, mean_list_size, options.index_path,
                            options.dataset.thread_count);
    return index.status();
  }));
  const dataset::SampledMerchantFilter visibility;
  return cold::measure_searches("unfiltered", data, options, {.visibility = &visibility},
                                std::bind_front(&IvfIndex::search_lists, &*index));
}

}  // namespace
}  // namespace kestrel::ivf

int main(int argc, char** argv) {
  kestrel::cold::BenchmarkOptions options{.efforts = {0.3F, 0.35F, 0.4F, 0.5F}};
  std::size_t mean_list_size = 32;
  CLI::App app("Builds and measures a plain inverted file");
  add_benchmark_options(app, options);
  app.add_option("--list-size", mean_list_size, "Mean rows per list")->check(CLI::Range(16, 4096));
  CLI11_PARSE(app, argc, argv);
  return kestrel::cold::report_status(kestrel::ivf::run_benchmark(options, mean_list_size));
}
