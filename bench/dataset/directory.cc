#include "dataset/directory.h"

#include "dataset/matrix_file.h"

namespace kestrel::dataset {
namespace {

constexpr std::array<std::pair<const char*, std::uint64_t ImageRow::*>, 3> kIdColumns = {
    {{"image_ids.u64bin", &ImageRow::image_id},
     {"products.u64bin", &ImageRow::product_id},
     {"merchants.u64bin", &ImageRow::merchant_id}}};

}  // namespace

Status save_dataset(const Dataset& dataset, const Path& directory) {
  RETURN_IF_ERROR(create_directories_durably(directory));
  for (const auto& column : kIdColumns) {
    RETURN_IF_ERROR(write_matrix(directory / column.first, dataset.rows, [&](const ImageRow& row) {
      return std::array{row.*column.second};
    }));
  }
  RETURN_IF_ERROR(write_matrix(directory / "base.fbin", dataset.rows,
                               [](const ImageRow& row) { return decode_unit_vector(row.vector); }));
  return write_matrix(directory / "queries.fbin", dataset.queries,
                      [](const Vector& query) { return query; });
}

Result<Dataset> load_dataset(const DatasetOptions& options) {
  const Path directory = options.name;
  Dataset dataset;
  RETURN_IF_ERROR(read_matrix<Vector>(
      directory / "base.fbin", options.row_count, [&](std::size_t index, const Vector& vector) {
        dataset.rows.push_back({.position = index + 1,
                                .uploaded_at_ms = static_cast<TimeMs>(index),
                                .vector = encode_half_vector(vector)});
      }));
  using IdRow = std::array<std::uint64_t, 1>;
  for (const auto& column : kIdColumns) {
    RETURN_IF_ERROR(read_matrix<IdRow>(
        directory / column.first, dataset.rows.size(),
        [&](std::size_t index, const IdRow& id) { dataset.rows[index].*column.second = id[0]; }));
  }
  const std::size_t first_index = options.query_seed * options.query_count;
  RETURN_IF_ERROR(read_matrix<Vector>(directory / "queries.fbin", first_index + options.query_count,
                                      [&](std::size_t index, const Vector& query) {
                                        if (index >= first_index) dataset.queries.push_back(query);
                                      }));
  return dataset;
}

}  // namespace kestrel::dataset
