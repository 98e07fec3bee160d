// One directory in memory, with a page cache that a power loss or a failed sync does not write.
#pragma once

#include <map>
#include <optional>

#include "roles/log/replica/file_system.h"
#include "simulation/scheduler.h"

namespace kestrel::simulation {

// The durable contents of each file, by name.
using DiskImage = std::map<std::string, std::string>;

// Thrown in place of a file operation, to end the process there.
struct ProcessCrash {};

class SimulatedFileSystem final : public replica::FileSystem {
 public:
  explicit SimulatedFileSystem(Scheduler& scheduler) : scheduler_(scheduler) {}

  Result<replica::FilePointer> open_file(const Path& path, int flags) override;
  Status allocate_file(const Path& path, std::uint64_t size) override;
  Result<std::uint64_t> get_file_size(const Path& path) override;
  Status remove_file(const Path& path) override;
  Status rename_durably(const Path& source, const Path& target) override;
  Status create_directory_durably(const Path&) override { return {}; }
  Result<std::vector<std::string>> list_file_names(const Path& directory) override;
  Status sync_directory(const Path& directory) override;
  Result<std::uint64_t> get_free_bytes(const Path& path) override;

  // The next two require that no file is open.
  // Keeps a random prefix of each file's unsynced changes.
  void lose_power();
  void load_image(const DiskImage& image);

  DiskImage copy_image() const;
  // Calls visit(bytes) for each durable file whose name ends with `extension`, in name order.
  void visit_durable_files(std::string_view extension,
                           const std::function<void(std::string_view)>& visit) const;

  // If set, this many more changes succeed, and the next one throws ProcessCrash.
  std::optional<std::int64_t> changes_before_crash;
  // If set, becomes changes_before_crash at the next rename or removal, since those are rare.
  std::optional<std::int64_t> changes_after_rename_or_removal;
  // Like Linux, the failed sync leaves the written bytes readable and never writes them.
  bool should_fail_next_sync = false;
  bool is_full = false;
  // Gets the bytes of each read, which fails with an I/O error if it returns true.
  std::function<bool(std::string_view bytes)> should_fail_read = [](auto) { return false; };

 private:
  class Handle;

  struct Change {
    std::uint64_t offset = 0;
    // Truncates the file to `offset` if empty.
    std::string bytes;

    void apply_to(std::string& contents) const;
  };
  struct Inode {
    std::string cached_bytes;
    std::string durable_bytes;
    std::vector<Change> unsynced_changes;
  };
  using Directory = std::map<std::string, std::shared_ptr<Inode>>;

  void count_change();
  Result<Directory::iterator> find_file(const Path& path);
  Result<std::shared_ptr<Inode>> unlink_file(const Path& path);

  Scheduler& scheduler_;
  Directory files_;
  Directory durable_files_;
};

}  // namespace kestrel::simulation
