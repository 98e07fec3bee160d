#include "dataset/fashion_mnist.h"

#include <zlib.h>

#include <Eigen/Eigenvalues>
#include <memory>

#include "base/file.h"

namespace kestrel::dataset {
namespace {

constexpr int kPixelCount = 28 * 28;
constexpr int kHeaderBytes = 16;

// Returns one column per image.
Result<Eigen::MatrixXf> read_images(const std::string& file_name, int image_count) {
  const Path path = Path("/usr/share/datasets/fashion-mnist") / file_name;
  const std::unique_ptr<gzFile_s, decltype(&gzclose)> file(gzopen(path.c_str(), "rb"), gzclose);
  if (!file) return make_file_error(errno, "open", path);
  Eigen::MatrixX<std::uint8_t> pixels(kPixelCount, image_count);
  if (gzseek(file.get(), kHeaderBytes, SEEK_SET) != kHeaderBytes ||
      gzread(file.get(), pixels.data(), pixels.size()) != pixels.size()) {
    return make_error(StatusCode::kDataLoss, "{} has fewer than {} images", path.string(),
                      image_count);
  }
  return Eigen::MatrixXf(pixels.cast<float>());
}

}  // namespace

Result<Dataset> load_fashion_mnist(const DatasetOptions& options) {
  ASSIGN_OR_RETURN(const Eigen::MatrixXf images, read_images("train-images-idx3-ubyte.gz", 60'000));
  ASSIGN_OR_RETURN(const Eigen::MatrixXf queries, read_images("t10k-images-idx3-ubyte.gz", 10'000));
  const Eigen::VectorXf mean = images.rowwise().mean();
  const Eigen::MatrixXf sample = images.leftCols(10'000).colwise() - mean;
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXf> solver(sample * sample.transpose());
  const Eigen::MatrixXf projection = solver.eigenvectors().rightCols(kDimension).transpose();
  const auto project_image = [&](const Eigen::VectorXf& pixels) {
    Vector vector;
    Eigen::Map<Eigen::VectorXf>(vector.data(), kDimension) =
        (projection * (pixels - mean)).normalized();
    return vector;
  };

  Dataset dataset;
  for (ImageId id = 0; id < std::min<std::size_t>(options.row_count, images.cols()); ++id) {
    dataset.rows.push_back({.image_id = id,
                            .product_id = id,
                            .merchant_id = 1 + id % 1000,
                            .position = id + 1,
                            .uploaded_at_ms = static_cast<TimeMs>(id),
                            .vector = encode_half_vector(project_image(images.col(id)))});
  }
  for (std::size_t index = 0; index < options.query_count; ++index) {
    const std::size_t column = (options.query_seed * options.query_count + index) % queries.cols();
    dataset.queries.push_back(project_image(queries.col(column)));
  }
  return dataset;
}

}  // namespace kestrel::dataset
