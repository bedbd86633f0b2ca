#include "io/real/disk.h"

#include <fcntl.h>
#include <sanitizer/linux_syscall_hooks.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <cstring>
#include <filesystem>

#include "io/real/descriptor.h"
#include "io/real/ring.h"
#include "io/tasks/task.h"

namespace spillway::io {
namespace {

namespace fs = std::filesystem;

constexpr mode_t owner_only = 0600;
constexpr size_t max_bytes_read_in_place = 8 * block_size;

// `result` is a count, or an errno negated.
Status check(int result, std::string_view action, const std::string& path) {
  if (result >= 0) return {};
  Code code = Code::io_error;
  if (result == -ENOSPC || result == -EDQUOT) code = Code::disk_full;
  if (result == -EMFILE || result == -ENFILE) code = Code::overloaded;
  if (result == -ENOENT) code = Code::not_found;
  return error(code, "{} {}: {}", action, path, std::strerror(-result));
}

template <typename Prepare>
int perform(Prepare prepare) {
  return Ring::of_this_task().perform(prepare);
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
  RealFile(Descriptor file, std::string path, bool is_temporary = false)
      : file_(std::move(file)), path_(std::move(path)), is_temporary_(is_temporary) {}

  // Closing a removed file frees its blocks, which takes too long to do on a worker.
  ~RealFile() override {
    if (!in_task()) return;
    // The sanitizer does not see the ring, and would take the descriptor's next life for a race with this
    // one.
    if constexpr (__has_feature(thread_sanitizer)) __sanitizer_syscall_pre_close(file_.number());
    Ring::of_this_task().queue(nullptr, [&](io_uring_sqe* entry) {
      io_uring_prep_close(entry, file_.release());
      io_uring_sqe_set_flags(entry, IOSQE_ASYNC);
    });
  }

  Status read(uint64_t offset, std::span<char> buffer) override {
    if (is_temporary_ && buffer.size() <= max_bytes_read_in_place && read_from_kernel_cache(offset, buffer))
      return {};
    while (!buffer.empty()) {
      const int result = perform([&](io_uring_sqe* entry) {
        io_uring_prep_read(entry, file_.number(), buffer.data(), buffer.size(), offset);
      });
      RETURN_IF_ERROR(check(result, "reading", path_));
      if (result == 0) return error(Code::corrupt, "{} ends before byte {}", path_, offset);
      offset += result;
      buffer = buffer.subspan(result);
    }
    return {};
  }

  Status read_many(std::span<const ReadRequest> requests) override {
    std::vector<Completion> completions(requests.size());
    for (size_t i = 0; i < requests.size(); ++i) {
      const auto& [offset, buffer] = requests[i];
      Ring::of_this_task().queue(&completions[i], [&](io_uring_sqe* entry) {
        io_uring_prep_read(entry, file_.number(), buffer.data(), buffer.size(), offset);
      });
    }
    for (Completion& completion : completions) completion.arrived.wait_ignoring_cancellation();
    for (size_t i = 0; i < requests.size(); ++i) {
      const int count = completions[i].result;
      RETURN_IF_ERROR(check(count, "reading", path_));
      RETURN_IF_ERROR(read(requests[i].offset + count, requests[i].buffer.subspan(count)));
    }
    return {};
  }

  Status write(uint64_t offset, Bytes bytes) override { return write_all(offset, bytes, 0); }

  // One request wakes one thread. A write and then a sync wake four (journal/log-on-disk.md).
  Status write_durably(uint64_t offset, Bytes bytes) override { return write_all(offset, bytes, RWF_DSYNC); }

  Status sync() override {
    const auto prepare = [&](io_uring_sqe* entry) {
      io_uring_prep_fsync(entry, file_.number(), IORING_FSYNC_DATASYNC);
    };
    return check(perform(prepare), "syncing", path_);
  }

  Status allocate(uint64_t offset, uint64_t bytes) override {
    const auto prepare = [&](io_uring_sqe* entry) {
      io_uring_prep_fallocate(entry, file_.number(), 0, static_cast<off_t>(offset),
                              static_cast<off_t>(bytes));
    };
    return check(perform(prepare), "allocating", path_);
  }

  Status punch_hole(uint64_t offset, uint64_t bytes) override {
    const auto prepare = [&](io_uring_sqe* entry) {
      io_uring_prep_fallocate(entry, file_.number(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                              static_cast<off_t>(offset), static_cast<off_t>(bytes));
    };
    return check(perform(prepare), "punching a hole in", path_);
  }

  Status truncate(uint64_t size) override {
    return check(ftruncate(file_.number(), static_cast<off_t>(size)) == 0 ? 0 : -errno, "truncating", path_);
  }

  Result<uint64_t> size() override {
    struct stat facts{};
    RETURN_IF_ERROR(check(fstat(file_.number(), &facts) == 0 ? 0 : -errno, "measuring", path_));
    return static_cast<uint64_t>(facts.st_size);
  }

 private:
  Status write_all(uint64_t offset, Bytes bytes, int flags) {
    while (!bytes.empty()) {
      const int result = perform([&](io_uring_sqe* entry) {
        io_uring_prep_write(entry, file_.number(), bytes.data(), bytes.size(), offset);
        entry->rw_flags = flags;
      });
      RETURN_IF_ERROR(check(result == 0 ? -EIO : result, "writing", path_));
      offset += result;
      bytes.remove_prefix(result);
    }
    return {};
  }

  // A system call costs far less than the turn of a busy worker that the ring would take.
  bool read_from_kernel_cache(uint64_t offset, std::span<char> buffer) {
    const iovec part{buffer.data(), buffer.size()};
    return preadv2(file_.number(), &part, 1, static_cast<off_t>(offset), RWF_NOWAIT) == std::ssize(buffer);
  }

  Descriptor file_;
  const std::string path_;
  const bool is_temporary_;
};

Result<Descriptor> open_path(const std::string& path, int flags) {
  const mode_t mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE ? owner_only : 0;
  const int result = perform([&](io_uring_sqe* entry) {
    io_uring_prep_openat(entry, AT_FDCWD, path.c_str(), flags | O_CLOEXEC, mode);
  });
  RETURN_IF_ERROR(check(result, "opening", path));
  return Descriptor(result);
}

class FileSystemDisk final : public Disk {
 public:
  Result<std::unique_ptr<File>> open(const std::string& path, OpenOptions options) override {
    const int flags = (options.read_only ? O_RDONLY : O_RDWR) | (options.create ? O_CREAT : 0) |
                      (options.direct ? O_DIRECT : 0);
    ASSIGN_OR_RETURN(Descriptor file, open_path(path, flags));
    return std::make_unique<RealFile>(std::move(file), path);
  }

  Result<std::unique_ptr<File>> open_temporary(const std::string& directory) override {
    ASSIGN_OR_RETURN(Descriptor file, open_path(directory, O_RDWR | O_TMPFILE));
    return std::make_unique<RealFile>(std::move(file), "a temporary file in " + directory, true);
  }

  Status rename(const std::string& from, const std::string& to) override {
    const auto prepare = [&](io_uring_sqe* entry) { io_uring_prep_rename(entry, from.c_str(), to.c_str()); };
    return check(perform(prepare), "renaming", from);
  }

  Status remove(const std::string& path) override {
    const auto prepare = [&](io_uring_sqe* entry) { io_uring_prep_unlink(entry, path.c_str(), 0); };
    return check(perform(prepare), "removing", path);
  }

  // Syncs the parent even if the directory exists: whoever made it may have died before doing so.
  Status create_directories(const std::string& directory) override {
    std::error_code failure;
    const fs::path parent = (fs::absolute(directory, failure) / "..").lexically_normal();
    if (!fs::exists(parent, failure)) RETURN_IF_ERROR(create_directories(parent));
    fs::create_directory(directory, failure);
    RETURN_IF_ERROR(check(-failure.value(), "creating", directory));
    return sync_directory(parent);
  }

  Status remove_directory(const std::string& directory) override {
    const auto prepare = [&](io_uring_sqe* entry) {
      io_uring_prep_unlink(entry, directory.c_str(), AT_REMOVEDIR);
    };
    return check(perform(prepare), "removing", directory);
  }

  Status sync_directory(const std::string& directory) override {
    ASSIGN_OR_RETURN(const Descriptor opened, open_path(directory, O_RDONLY | O_DIRECTORY));
    const auto prepare = [&](io_uring_sqe* entry) { io_uring_prep_fsync(entry, opened.number(), 0); };
    return check(perform(prepare), "syncing", directory);
  }

  Result<std::vector<std::string>> list(const std::string& directory) override {
    std::error_code failure;
    std::vector<std::string> names;
    for (fs::directory_iterator entry(directory, failure), end; !failure && entry != end;
         entry.increment(failure)) {
      if (!is_link_to_neighbour(*entry)) names.push_back(entry->path().filename());
    }
    RETURN_IF_ERROR(check(-failure.value(), "listing", directory));
    std::ranges::sort(names);
    return names;
  }

  bool is_link(const std::string& path) override {
    std::error_code failure;
    return fs::is_symlink(path, failure);
  }

  Result<uint64_t> free_bytes(const std::string& directory) override {
    std::error_code failure;
    const fs::space_info space = fs::space(directory, failure);
    RETURN_IF_ERROR(check(-failure.value(), "measuring", directory));
    return space.available;
  }
};

}  // namespace

std::unique_ptr<Disk> make_file_system_disk() { return std::make_unique<FileSystemDisk>(); }

}  // namespace spillway::io
