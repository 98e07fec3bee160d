#include "simulation/simulated_file_system.h"

#include <utility>

namespace kestrel::simulation {
namespace {

// An overwrite of one sector is atomic.
constexpr std::size_t kSectorBytes = 512;

std::string get_name(const Path& path) {
  return path.native().substr(path.native().rfind('/') + 1);
}

}  // namespace

class SimulatedFileSystem::Handle final : public replica::FileHandle {
 public:
  Handle(SimulatedFileSystem& file_system, std::shared_ptr<Inode> inode)
      : file_system_(file_system), inode_(std::move(inode)) {}

  Status read_at(std::uint64_t offset, void* buffer, std::size_t size) const override {
    if (offset + size > inode_->cached_bytes.size()) return absl::DataLossError("end of file");
    if (file_system_.should_fail_read(std::string_view(inode_->cached_bytes).substr(offset, size)))
      return absl::UnknownError("input/output error");
    inode_->cached_bytes.copy(static_cast<char*>(buffer), size, offset);
    return {};
  }

  Status write_at(std::uint64_t offset, std::string_view bytes) override {
    if (file_system_.is_full && offset + bytes.size() > inode_->cached_bytes.size()) {
      ++file_system_.scheduler_.counters["writes_to_full_disks"];
      if (bytes.size() > kSectorBytes)
        add_change({offset, std::string(bytes, 0, bytes.size() / 2)});
      return absl::ResourceExhaustedError("the disk is full");
    }
    if (!bytes.empty()) add_change({offset, std::string(bytes)});
    return {};
  }

  Status truncate(std::uint64_t size) override {
    add_change({size, ""});
    return {};
  }

  Status sync() override {
    file_system_.count_change();
    const bool fails = std::exchange(file_system_.should_fail_next_sync, false);
    for (const Change& change : std::exchange(inode_->unsynced_changes, {})) {
      if (!fails || change.bytes.empty()) change.apply_to(inode_->durable_bytes);
    }
    if (!fails) return {};
    ++file_system_.scheduler_.counters["failed_syncs"];
    return absl::UnknownError("input/output error");
  }

  Result<std::uint64_t> get_size() const override { return inode_->cached_bytes.size(); }

 private:
  void add_change(Change change) {
    file_system_.count_change();
    change.apply_to(inode_->cached_bytes);
    inode_->unsynced_changes.push_back(std::move(change));
  }

  SimulatedFileSystem& file_system_;
  const std::shared_ptr<Inode> inode_;
};

void SimulatedFileSystem::Change::apply_to(std::string& contents) const {
  if (bytes.empty() || contents.size() < offset) contents.resize(offset);
  contents.replace(offset, bytes.size(), bytes);
}

Result<replica::FilePointer> SimulatedFileSystem::open_file(const Path& path, int flags) {
  if ((flags & O_CREAT) != 0 && !files_.contains(get_name(path))) {
    count_change();
    files_[get_name(path)] = std::make_shared<Inode>();
  }
  ASSIGN_OR_RETURN(const auto file, find_file(path));
  auto handle = std::make_unique<Handle>(*this, file->second);
  if ((flags & O_TRUNC) != 0) RETURN_IF_ERROR(handle->truncate(0));
  return handle;
}

Status SimulatedFileSystem::allocate_file(const Path& path, std::uint64_t) {
  return open_file(path, O_CREAT).status();
}

Result<std::uint64_t> SimulatedFileSystem::get_file_size(const Path& path) {
  ASSIGN_OR_RETURN(const auto file, find_file(path));
  return file->second->cached_bytes.size();
}

Status SimulatedFileSystem::remove_file(const Path& path) { return unlink_file(path).status(); }

Status SimulatedFileSystem::rename_durably(const Path& source, const Path& target) {
  ASSIGN_OR_RETURN(auto inode, unlink_file(source));
  files_[get_name(target)] = std::move(inode);
  return sync_directory({});
}

Result<std::vector<std::string>> SimulatedFileSystem::list_file_names(const Path&) {
  std::vector<std::string> names;
  for (const auto& [name, inode] : files_) names.push_back(name);
  return names;
}

Status SimulatedFileSystem::sync_directory(const Path&) {
  count_change();
  durable_files_ = files_;
  return {};
}

Result<std::uint64_t> SimulatedFileSystem::get_free_bytes(const Path& path) {
  RETURN_IF_ERROR(find_file(path).status());
  return is_full ? 0 : std::uint64_t{1} << 40;
}

void SimulatedFileSystem::lose_power() {
  if (scheduler_.draw_percent(50)) durable_files_ = files_;
  files_ = durable_files_;
  for (const auto& [name, inode] : files_) {
    for (Change& change : std::exchange(inode->unsynced_changes, {})) {
      if (scheduler_.draw_percent(30)) break;
      const bool is_torn = change.bytes.size() > 1 && scheduler_.draw_percent(50) &&
                           change.offset + change.bytes.size() > kSectorBytes;
      if (is_torn) change.bytes.resize(scheduler_.draw_between(1, change.bytes.size() - 1));
      change.apply_to(inode->durable_bytes);
      scheduler_.counters["torn_writes"] += is_torn;
      if (is_torn) break;
    }
    inode->cached_bytes = inode->durable_bytes;
  }
}

void SimulatedFileSystem::load_image(const DiskImage& image) {
  files_.clear();
  for (const auto& [name, bytes] : image)
    files_[name] = std::make_shared<Inode>(Inode{bytes, bytes});
  durable_files_ = files_;
}

DiskImage SimulatedFileSystem::copy_image() const {
  DiskImage image;
  for (const auto& [name, inode] : durable_files_) image[name] = inode->durable_bytes;
  return image;
}

void SimulatedFileSystem::visit_durable_files(
    std::string_view extension, const std::function<void(std::string_view)>& visit) const {
  for (const auto& [name, inode] : durable_files_) {
    if (name.ends_with(extension)) visit(inode->durable_bytes);
  }
}

void SimulatedFileSystem::count_change() {
  if (!changes_before_crash || (*changes_before_crash)-- > 0) return;
  changes_before_crash.reset();
  ++scheduler_.counters["crashes_between_file_changes"];
  throw ProcessCrash();
}

auto SimulatedFileSystem::find_file(const Path& path) -> Result<Directory::iterator> {
  const auto file = files_.find(get_name(path));
  if (file == files_.end()) return absl::NotFoundError(path.native());
  return file;
}

auto SimulatedFileSystem::unlink_file(const Path& path) -> Result<std::shared_ptr<Inode>> {
  ASSIGN_OR_RETURN(const auto file, find_file(path));
  if (changes_after_rename_or_removal) {
    changes_before_crash = std::exchange(changes_after_rename_or_removal, std::nullopt);
  }
  count_change();
  return std::move(files_.extract(file).mapped());
}

}  // namespace kestrel::simulation
