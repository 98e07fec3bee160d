#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/file.h"

namespace kestrel {

// Creates an empty directory and removes it, with its contents, on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string pattern = std::filesystem::temp_directory_path() / "kestrel-test-XXXXXX";
    KESTREL_CHECK(::mkdtemp(pattern.data()) != nullptr, "pattern={}", pattern);
    path_ = pattern;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const Path& get_path() const { return path_; }

 private:
  Path path_;
};

}  // namespace kestrel
