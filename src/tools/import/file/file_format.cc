#include "tools/import/file/file_format.h"

#include <utility>

namespace kestrel::import_file {

std::optional<std::string_view> find_binary_format(std::string_view prefix) {
  static constexpr std::pair<std::string_view, std::string_view> kFormats[] = {
      {"PAR1", "a Parquet file"},
      {"ARROW1", "an Arrow or Feather file"},
      {"\xFF\xFF\xFF\xFF", "an Arrow stream"},
      {"ORC", "an ORC file"},
      {"Obj\x01", "an Avro file"},
      {"\x89HDF", "an HDF5 file"},
      {"SQLite format 3", "an SQLite database"},
      {"PK\x03\x04", "a ZIP, .npz, .xlsx or PyTorch archive"},
      {"\xD0\xCF\x11\xE0", "an .xls workbook"},
      {"\x80\x04\x95", "a Python pickle"},
      {"\x80\x05\x95", "a Python pickle"},
      {kNpyMagic, "a .npy matrix"},
      {kGzipMagic, "a gzip file"},
      {"\x28\xB5\x2F\xFD", "a Zstandard file"},
      {"\xFD\x37zXZ", "an xz file"},
      {"BZh", "a bzip2 file"},
      {"\x04\x22\x4D\x18", "an LZ4 file"},
  };
  for (const auto& [magic, name] : kFormats) {
    if (prefix.starts_with(magic)) return name;
  }
  return std::nullopt;
}

}  // namespace kestrel::import_file
