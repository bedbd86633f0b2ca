#include "io/real/disk.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <filesystem>

#include "io/real/descriptor.h"
#include "io/real/disk_call.h"
#include "io/real/ring.h"
#include "io/real/system_calls.h"
#include "io/real/temporary_files.h"
#include "io/real/writer_mark.h"
#include "io/tasks/task.h"

namespace spillway::io {
namespace {

namespace fs = std::filesystem;

constexpr mode_t owner_only = 0600;
constexpr size_t most_threads = 64;

int perform(const BlockingOperation& operation) {
  const DiskCall counted;
  int result = Ring::of_this_task().perform(operation);
  if (!was_not_attempted(result)) return result;
  // Asking the ring again would fail for as long as the process is at its limit of threads.
  static BlockingCalls second_attempts(most_threads);
  second_attempts.run(
      [&] { result = static_cast<int>(retry_until_attempted([&] { return call_and_wait(operation); })); });
  return result;
}

// For what the ring cannot do. On the worker, a hung disk would stop all its tasks, whatever they are about.
void perform_aside(BlockingCalls& calls, absl::FunctionRef<void()> call) {
  const DiskCall counted;
  calls.run(call);
}

Status lack_of(std::string_view feature, const std::string& path) {
  return error(Code::io_error, "the file system of {} does not offer {}; use ext4, XFS or btrfs", path,
               feature);
}

// Larger sectors would not only refuse our writes. A power cut could also tear what lies beside them (A2).
Status check_sectors_of(int file, const std::string& path) {
  struct statx facts{};
  const bool is_known =
      statx(file, "", AT_EMPTY_PATH, STATX_DIOALIGN, &facts) == 0 && (facts.stx_mask & STATX_DIOALIGN) != 0;
  if (!is_known || facts.stx_dio_offset_align <= block_size) return {};
  return error(Code::io_error,
               "the file system of {} has sectors of {} bytes; use one with sectors of at most {}", path,
               facts.stx_dio_offset_align, block_size);
}

bool is_link_to_neighbour(const fs::directory_entry& entry) {
  std::error_code failure;
  if (!entry.is_symlink(failure) || !entry.exists(failure)) return false;
  const fs::path directory = entry.path().parent_path();
  fs::path target = directory / fs::read_symlink(entry.path(), failure);
  if (!target.has_filename()) target = target.parent_path();  // It ended with a slash.
  return fs::equivalent(target.parent_path(), directory, failure);
}

class RealFile final : public File {
 public:
  RealFile(BlockingCalls& calls, WriterMark mark, Descriptor file, std::string path)
      : calls_(calls), mark_(mark), file_(std::move(file)), path_(std::move(path)) {}

  // Closing a removed file frees its blocks, which takes too long to do on a worker.
  ~RealFile() override {
    if (is_marked_) mark_.take_off(file_);
    if (in_task()) Ring::of_this_task().start(operation::Close{file_.release()}, nullptr);
  }

  Status mark_as_written_directly() {
    int result = 0;
    perform_aside(calls_, [&] { result = mark_.put_on(file_); });
    is_marked_ = result == 0;
    return check_disk_call(result, "locking", path_);
  }

  // btrfs takes the attribute only while the file is empty. Without it, a write may have to wait for room.
  void turn_off_copy_on_write() {
    perform_aside(calls_, [&] {
      struct statfs file_system{};
      struct stat facts{};
      int flags = 0;
      if (fstatfs(file_.number(), &file_system) != 0 || file_system.f_type != BTRFS_SUPER_MAGIC) return;
      if (fstat(file_.number(), &facts) != 0 || facts.st_size != 0) return;
      if (ioctl(file_.number(), FS_IOC_GETFLAGS, &flags) != 0) return;
      flags = (flags & ~(FS_COMPR_FL | FS_NOCOMP_FL)) | FS_NOCOW_FL;
      ioctl(file_.number(), FS_IOC_SETFLAGS, &flags);
    });
  }

  Status read(uint64_t offset, std::span<char> buffer) override {
    while (!buffer.empty()) {
      const int result = perform(operation::Read{file_.number(), offset, buffer});
      RETURN_IF_ERROR(check_disk_call(result, "reading", path_));
      if (result == 0) return error(Code::corrupt, "{} ends before byte {}", path_, offset);
      offset += result;
      buffer = buffer.subspan(result);
    }
    return {};
  }

  Status read_many(std::span<const ReadRequest> requests) override {
    const DiskCall counted;
    std::vector<Completion> completions(requests.size());
    for (size_t i = 0; i < requests.size(); ++i) {
      const auto& [offset, buffer] = requests[i];
      Ring::of_this_task().start(operation::Read{file_.number(), offset, buffer}, &completions[i]);
    }
    // Unbounded: D4.
    for (Completion& completion : completions) completion.arrived.wait_ignoring_cancellation();
    for (size_t i = 0; i < requests.size(); ++i) {
      const int count = was_not_attempted(completions[i].result) ? 0 : completions[i].result;
      RETURN_IF_ERROR(check_disk_call(count, "reading", path_));
      RETURN_IF_ERROR(read(requests[i].offset + count, requests[i].buffer.subspan(count)));
    }
    return {};
  }

  Status write(uint64_t offset, Bytes bytes) override { return write_all(offset, bytes, 0); }

  // One request wakes one thread. A write and then a sync wake four (journal/log-on-disk.md).
  Status write_durably(uint64_t offset, Bytes bytes) override { return write_all(offset, bytes, RWF_DSYNC); }

  Status sync() override {
    return check_disk_call(perform(operation::Sync{.file = file_.number(), .is_only_data = true}), "syncing",
                           path_);
  }

  Status allocate(uint64_t offset, uint64_t bytes) override {
    const int result = perform(operation::Allocate{file_.number(), 0, offset, bytes});
    if (result == -EOPNOTSUPP) return lack_of("fallocate", path_);
    // A full XFS or btrfs refuses even a range that is reserved already.
    if (result == -ENOSPC && has_no_hole_before(offset + bytes)) return {};
    return check_disk_call(result, "allocating", path_);
  }

  Status punch_hole(uint64_t offset, uint64_t bytes) override {
    return check_disk_call(perform(operation::Allocate{
                               file_.number(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, bytes}),
                           "punching a hole in", path_);
  }

  Status truncate(uint64_t size) override {
    int result = 0;
    perform_aside(calls_,
                  [&] { result = ftruncate(file_.number(), static_cast<off_t>(size)) == 0 ? 0 : -errno; });
    return check_disk_call(result, "truncating", path_);
  }

  Result<uint64_t> size() override {
    struct stat facts{};
    int result = 0;
    perform_aside(calls_, [&] { result = fstat(file_.number(), &facts) == 0 ? 0 : -errno; });
    RETURN_IF_ERROR(check_disk_call(result, "measuring", path_));
    return static_cast<uint64_t>(facts.st_size);
  }

  Result<bool> has_its_name() override {
    struct stat own{};
    struct stat named{};
    int result = 0;
    perform_aside(calls_, [&] {
      result = fstat(file_.number(), &own) == 0 && stat(path_.c_str(), &named) == 0 ? 0 : -errno;
    });
    if (result == -ENOENT) return false;
    RETURN_IF_ERROR(check_disk_call(result, "looking up", path_));
    return own.st_dev == named.st_dev && own.st_ino == named.st_ino;
  }

  Result<bool> has_other_writer() override {
    int result = 0;
    perform_aside(calls_, [&] { result = mark_.find_other_on(file_); });
    RETURN_IF_ERROR(check_disk_call(result, "looking for locks on", path_));
    return result > 0;
  }

 private:
  bool has_no_hole_before(uint64_t end) {
    struct stat facts{};
    perform_aside(calls_, [&] { fstat(file_.number(), &facts); });
    return static_cast<uint64_t>(facts.st_size) >= end && facts.st_blocks * S_BLKSIZE >= facts.st_size;
  }

  Status write_all(uint64_t offset, Bytes bytes, int flags) {
    while (!bytes.empty()) {
      const int result = perform(operation::Write{file_.number(), offset, bytes, flags});
      RETURN_IF_ERROR(check_disk_call(result == 0 ? -EIO : result, "writing", path_));
      offset += result;
      bytes.remove_prefix(result);
    }
    return {};
  }

  BlockingCalls& calls_;
  const WriterMark mark_;
  Descriptor file_;
  const std::string path_;
  bool is_marked_ = false;
};

Result<Descriptor> open_path(const std::string& path, int flags) {
  const mode_t mode = (flags & O_CREAT) != 0 ? owner_only : 0;
  const int result = perform(operation::Open{path.c_str(), flags | O_CLOEXEC, mode});
  if (result == -EINVAL && (flags & O_DIRECT) != 0) return lack_of("direct I/O", path);
  RETURN_IF_ERROR(check_disk_call(result, "opening", path));
  return Descriptor(result);
}

class FileSystemDisk final : public Disk {
 public:
  explicit FileSystemDisk(uint64_t random) : mark_(random) {}

  Result<std::unique_ptr<File>> open_temporary(const std::string& directory) override {
    return temporary_files_.open(directory);
  }

  Status rename(const std::string& from, const std::string& to) override {
    return check_disk_call(perform(operation::Rename{from.c_str(), to.c_str()}), "renaming", from);
  }

  Status remove(const std::string& path) override {
    return check_disk_call(perform(operation::Unlink{path.c_str(), 0}), "removing", path);
  }

  // Syncs the parent even if the directory exists: whoever made it may have died before doing so.
  Status create_directories(const std::string& directory) override {
    std::error_code failure;
    const fs::path parent = (fs::absolute(directory, failure) / "..").lexically_normal();
    bool has_parent = false;
    perform_aside(calls_, [&] { has_parent = fs::exists(parent, failure); });
    if (!has_parent) RETURN_IF_ERROR(create_directories(parent));
    // On a file system that is frozen, making a directory waits even if it is there already.
    perform_aside(calls_, [&] {
      if (!fs::is_directory(directory, failure)) fs::create_directory(directory, failure);
    });
    RETURN_IF_ERROR(check_disk_call(-failure.value(), "creating", directory));
    return sync_directory(parent);
  }

  Status remove_directory(const std::string& directory) override {
    return check_disk_call(perform(operation::Unlink{directory.c_str(), AT_REMOVEDIR}), "removing",
                           directory);
  }

  Status sync_directory(const std::string& directory) override {
    ASSIGN_OR_RETURN(const Descriptor opened, open_path(directory, O_RDONLY | O_DIRECTORY));
    return check_disk_call(perform(operation::Sync{.file = opened.number(), .is_only_data = false}),
                           "syncing", directory);
  }

  Result<std::vector<std::string>> list(const std::string& directory) override {
    std::error_code failure;
    std::vector<std::string> names;
    perform_aside(calls_, [&] {
      for (fs::directory_iterator entry(directory, failure), end; !failure && entry != end;
           entry.increment(failure)) {
        if (!is_link_to_neighbour(*entry)) names.push_back(entry->path().filename());
      }
    });
    RETURN_IF_ERROR(check_disk_call(-failure.value(), "listing", directory));
    std::ranges::sort(names);
    return names;
  }

  bool is_link(const std::string& path) override {
    std::error_code failure;
    bool is_link = false;
    perform_aside(calls_, [&] { is_link = fs::is_symlink(path, failure); });
    return is_link;
  }

  Result<uint64_t> free_bytes(const std::string& directory) override {
    return temporary_files_.free_bytes(directory);
  }

 private:
  Result<std::unique_ptr<File>> open_at_once(const std::string& path, OpenOptions options) override {
    const int flags = (options.read_only ? O_RDONLY : O_RDWR) | (options.create ? O_CREAT : 0) |
                      (options.direct ? O_DIRECT : 0);
    ASSIGN_OR_RETURN(Descriptor opened, open_path(path, flags));
    Status suits;
    if (options.direct) perform_aside(calls_, [&] { suits = check_sectors_of(opened.number(), path); });
    RETURN_IF_ERROR(suits);
    auto file = std::make_unique<RealFile>(calls_, mark_, std::move(opened), path);
    if (options.create && (options.direct || options.in_place)) file->turn_off_copy_on_write();
    if (options.direct && !options.read_only) RETURN_IF_ERROR(file->mark_as_written_directly());
    return file;
  }

  const WriterMark mark_;
  BlockingCalls calls_{most_threads};
  TemporaryFiles temporary_files_;
};

}  // namespace

Status check_sectors(const std::string& directory) {
  std::error_code failure;
  fs::path existing = fs::absolute(directory, failure);
  while (existing.has_relative_path() && !fs::exists(existing, failure)) existing = existing.parent_path();
  // No sector is larger than a block. That spares nearly all disks the write below, which a frozen one never ends.
  struct statvfs facts{};
  if (statvfs(existing.c_str(), &facts) != 0 || facts.f_bsize <= block_size) return {};
  // The kernel says it only of a file.
  const int file = open(existing.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, owner_only);
  return file < 0 ? Status() : check_sectors_of(Descriptor(file).number(), directory);
}

std::unique_ptr<Disk> make_file_system_disk(uint64_t random) {
  return std::make_unique<FileSystemDisk>(random);
}

}  // namespace spillway::io
