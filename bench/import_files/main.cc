// Writes the synthetic corpus as .npy and CSV files, to measure `kestrel import` on users' files.
//
// Every shard of an import needs every file's size and ends, but reads only its own share. So with
// --shard-count, the other files are sparse, and the corpus can exceed one machine's disk.
#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/parallel_tasks.h"
#include "tools/export/part_writer.h"
#include "tools/synthetic/embedding.h"

namespace kestrel {
namespace {

constexpr TimeMs kDayMs = 86'400'000;
constexpr TimeMs kSpanMs = 600 * kDayMs;
// What a sparse file keeps of each end. An import compares 4 KB.
constexpr std::uint64_t kEndBytes = 8192;
constexpr std::uint64_t kEndRowCount = kEndBytes / sizeof(HalfVector);
// An import's second pass divides the rows at batch boundaries, not between files.
constexpr std::uint64_t kMarginRowCount = 6'000'000;

struct Options {
  std::string output_directory;
  std::uint64_t image_count = 0;
  std::uint64_t rows_per_file = 1'000'000;
  TimeMs end_time_ms = get_wall_time_ms() / kDayMs * kDayMs;
  std::uint64_t shard_index = 0;
  std::uint64_t shard_count = 1;
  std::size_t thread_count = std::thread::hardware_concurrency();
};

Status remove_middle(const Path& path) {
  ASSIGN_OR_RETURN(const File file, File::open(path, O_WRONLY));
  ASSIGN_OR_RETURN(const std::uint64_t size, file.get_size());
  if (size <= 2 * kEndBytes ||
      ::fallocate(file.get_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, kEndBytes,
                  size - 2 * kEndBytes) == 0)
    return {};
  return make_file_error(errno, "fallocate", path);
}

Status write_part(const Options& options, std::size_t file_index) {
  const ImageId begin = file_index * options.rows_per_file;
  const ImageId end = std::min(begin + options.rows_per_file, options.image_count);
  const std::uint64_t share = options.image_count / options.shard_count;
  const bool is_read = end + kMarginRowCount > share * options.shard_index &&
                       begin < share * (options.shard_index + 1) + kMarginRowCount;
  const Path stem = Path(options.output_directory) / fmt::format("images-{:05}", file_index);
  const catalog_export::AttributeColumns columns{pb::AttributeSchema()};
  catalog_export::PartWriter writer(stem, columns);
  for (ImageId id = begin; id < end; ++id) {
    const TimeMs time_ms =
        options.end_time_ms -
        static_cast<TimeMs>(1.0 * kSpanMs * (options.image_count - id) / options.image_count);
    const bool has_vector = is_read || id < begin + kEndRowCount || id + kEndRowCount >= end;
    const ImageRow row = has_vector ? synthetic::make_image_row(id, 0, time_ms)
                                    : ImageRow{id, synthetic::get_product_id(id),
                                               synthetic::get_merchant_id(id), 0, time_ms};
    RETURN_IF_ERROR(writer.add_rows({.rows = {row}}));
  }
  RETURN_IF_ERROR(writer.finish_files().status());
  for (const char* extension : {".npy", ".csv"}) {
    const Path path = stem.string() + extension;
    RETURN_IF_ERROR(rename_durably(catalog_export::make_temporary_path(path), path));
    if (!is_read) RETURN_IF_ERROR(remove_middle(path));
  }
  return {};
}

Status write_parts(const Options& options) {
  RETURN_IF_ERROR(create_directories_durably(options.output_directory));
  return run_parallel_tasks(options.thread_count,
                            (options.image_count - 1) / options.rows_per_file + 1,
                            std::bind_front(write_part, options));
}

}  // namespace
}  // namespace kestrel

int main(int argc, char** argv) {
  kestrel::Options options;
  CLI::App app("Writes synthetic images as .npy and CSV files");
  app.add_option("--output-directory", options.output_directory)->required();
  app.add_option("--images", options.image_count)->required()->check(CLI::PositiveNumber);
  app.add_option("--rows-per-file", options.rows_per_file)->check(CLI::PositiveNumber);
  app.add_option("--end-time-ms", options.end_time_ms,
                 "Equal in all shards. Default: today at 00:00 UTC");
  app.add_option("--shard-index", options.shard_index);
  app.add_option("--shard-count", options.shard_count)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const kestrel::Status status = kestrel::write_parts(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", kestrel::get_message(status));
  return status.ok() ? 0 : 1;
}
