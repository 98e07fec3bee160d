// Exports a data set and its exact results for the peer comparison. Each file is a row-major matrix
// after two uint32 values, its row count and its column count:
//   base.fbin, queries.fbin  float32 vectors
//   products.u64bin          the product ID of each base row
//   truth_products.u64bin    the 10 nearest products of each query
//   truth_scores.fbin        their scores
#include <CLI/CLI.hpp>
#include <fstream>
#include <thread>

#include "base/bytes.h"
#include "base/file.h"
#include "dataset/ground_truth.h"

namespace kestrel::dataset {
namespace {

constexpr std::size_t kLimit = 10;

// `convert_item` returns one matrix row as a std::array.
template <typename Item, typename Convert>
Status write_matrix(const Path& path, const std::vector<Item>& items, Convert convert_item) {
  std::ofstream stream(path, std::ios::binary);
  stream << view_object_bytes<std::uint32_t>(items.size())
         << view_object_bytes<std::uint32_t>(std::tuple_size_v<decltype(convert_item(items[0]))>);
  for (const Item& item : items) stream << view_array_bytes(convert_item(item));
  return stream.flush() ? Status() : make_file_error(errno, "write", path);
}

template <typename Field>
auto make_field_converter(Field index::Hit::*field) {
  return [field](const std::vector<index::Hit>& hits) {
    std::array<Field, kLimit> values{};
    std::ranges::transform(hits, values.begin(), field);
    return values;
  };
}

Status export_dataset(const DatasetOptions& options, const Path& directory) {
  ASSIGN_OR_RETURN(const Dataset dataset, make_dataset(options));
  const SearchResults truth = search_exactly(dataset, options.thread_count, kLimit);
  RETURN_IF_ERROR(create_directories_durably(directory));
  RETURN_IF_ERROR(write_matrix(directory / "base.fbin", dataset.rows,
                               [](const ImageRow& row) { return decode_half_vector(row.vector); }));
  RETURN_IF_ERROR(write_matrix(directory / "products.u64bin", dataset.rows,
                               [](const ImageRow& row) { return std::array{row.product_id}; }));
  RETURN_IF_ERROR(write_matrix(directory / "queries.fbin", dataset.queries,
                               [](const Vector& query) { return query; }));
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
  CLI::App app("Exports a data set and its exact results");
  app.add_option("--dataset", options.name);
  app.add_option("--rows", options.row_count);
  app.add_option("--queries", options.query_count);
  app.add_option("--query-seed", options.query_seed);
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--output-directory", output_directory)->required();
  CLI11_PARSE(app, argc, argv);
  const kestrel::Status status = kestrel::dataset::export_dataset(options, output_directory);
  if (!status.ok()) fmt::print(stderr, "{}\n", kestrel::get_message(status));
  return status.ok() ? 0 : 1;
}
