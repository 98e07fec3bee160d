// Exports a data set as the files of directory.h, and its exact results as two more matrices:
//   truth_products.u64bin    the 10 nearest products of each query
//   truth_scores.fbin        their scores
#include <CLI/CLI.hpp>
#include <thread>

#include "dataset/directory.h"
#include "dataset/ground_truth.h"
#include "dataset/matrix_file.h"

namespace kestrel::dataset {
namespace {

constexpr std::size_t kLimit = 10;

template <typename Field>
auto make_field_converter(Field index::Hit::*field) {
  return [field](const std::vector<index::Hit>& hits) {
    std::array<Field, kLimit> values{};
    std::ranges::transform(hits, values.begin(), field);
    return values;
  };
}

Status export_dataset(const DatasetOptions& options, const Path& directory, bool with_truth) {
  ASSIGN_OR_RETURN(const Dataset dataset, make_dataset(options));
  RETURN_IF_ERROR(save_dataset(dataset, directory));
  if (!with_truth) return {};
  const SearchResults truth = search_exactly(dataset, options.thread_count, kLimit);
  RETURN_IF_ERROR(write_matrix(directory / "truth_products.u64bin", truth,
                               make_field_converter(&index::Hit::product_id)));
  return write_matrix(directory / "truth_scores.fbin", truth,
                      make_field_converter(&index::Hit::score));
}

}  // namespace
}  // namespace kestrel::dataset

int main(int argc, char** argv) {
  kestrel::dataset::DatasetOptions options{.query_seed = 1,
                                           .thread_count = std::thread::hardware_concurrency()};
  std::string output_directory;
  bool with_truth = true;
  CLI::App app("Exports a data set and its exact results");
  app.add_option("--dataset", options.name);
  app.add_option("--rows", options.row_count);
  app.add_option("--queries", options.query_count);
  app.add_option("--query-seed", options.query_seed);
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--output-directory", output_directory)->required();
  app.add_flag("!--no-truth", with_truth);
  CLI11_PARSE(app, argc, argv);
  const kestrel::Status status =
      kestrel::dataset::export_dataset(options, output_directory, with_truth);
  if (!status.ok()) fmt::print(stderr, "{}\n", kestrel::get_message(status));
  return status.ok() ? 0 : 1;
}
