#include "io/real/temporary_files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <optional>

#include "base/check.h"
#include "base/units.h"
#include "io/real/descriptor.h"
#include "io/real/disk_call.h"
#include "io/real/system_calls.h"

namespace spillway::io {
namespace {

constexpr size_t most_threads_for_temporary_files = 32;
constexpr size_t most_bytes_at_once = 256 * KiB;
// Long enough that a hiccup of the disk does not cost a sort of hours.
constexpr Duration patience = std::chrono::seconds(30);

// `call` returns as a system call does: a count, or -1 with errno set.
template <typename Call>
Result<int64_t> perform(BlockingCalls& calls, std::string_view action, const std::string& path, Call call) {
  const auto result = std::make_shared<int64_t>();
  const Status waited = calls.run_or_give_up(patience, [result, call = std::move(call)]() mutable {
    *result = retry_until_attempted([&] {
      const int64_t returned = call();
      return returned < 0 ? -errno : returned;
    });
  });
  if (!waited.ok()) return waited.with_context(fmt::format("{} {}", action, path));
  RETURN_IF_ERROR(check_disk_call(*result, action, path));
  return *result;
}

class TemporaryFile final : public File {
 public:
  TemporaryFile(BlockingCalls& calls, FileUpkeep& upkeep, Descriptor file, std::string name,
                bool is_in_memory)
      : calls_(calls),
        upkeep_(upkeep),
        file_(std::make_shared<Descriptor>(std::move(file))),
        name_(std::move(name)),
        read_flags_(is_in_memory ? 0 : RWF_NOWAIT) {}

  // Closing it frees its blocks, which takes too long to do on a worker.
  ~TemporaryFile() override {
    upkeep_.dispose_of(file_, written_end_);
    calls_.start([file = std::move(file_)] {});
  }

  Status read(uint64_t offset, std::span<char> buffer) override {
    while (!buffer.empty()) {
      ASSIGN_OR_RETURN(const size_t count,
                       read_some(offset, buffer.first(std::min(buffer.size(), most_bytes_at_once))));
      if (count == 0) return error(Code::corrupt, "{} ends before byte {}", name_, offset);
      offset += count;
      buffer = buffer.subspan(count);
    }
    return {};
  }

  Status read_many(std::span<const ReadRequest> requests) override {
    for (const auto& [offset, buffer] : requests) RETURN_IF_ERROR(read(offset, buffer));
    return {};
  }

  Status write(uint64_t offset, Bytes bytes) override {
    while (!bytes.empty()) {
      auto write_copy = [offset, copy = std::string(bytes.substr(0, most_bytes_at_once))](int file) {
        return pwrite(file, copy.data(), copy.size(), static_cast<off_t>(offset));
      };
      ASSIGN_OR_RETURN(const int64_t count, change("writing", std::move(write_copy)));
      if (count == 0) return check_disk_call(-EIO, "writing", name_);
      upkeep_.note_write(file_, offset, count);
      offset += count;
      written_end_ = std::max(written_end_.load(), offset);
      bytes.remove_prefix(count);
    }
    return {};
  }

  // No crash leaves anything of it.
  Status write_durably(uint64_t offset, Bytes bytes) override { return write(offset, bytes); }
  Status sync() override { return {}; }

  Status allocate(uint64_t offset, uint64_t bytes) override { return change_range(0, offset, bytes); }
  Status punch_hole(uint64_t offset, uint64_t bytes) override {
    return change_range(FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, bytes);
  }
  Status truncate(uint64_t size) override {
    return change("truncating", [=](int file) { return ftruncate(file, static_cast<off_t>(size)); }).status();
  }

  Result<uint64_t> size() override {
    ASSIGN_OR_RETURN(const int64_t end, use("measuring", [](int file) { return lseek(file, 0, SEEK_END); }));
    return static_cast<uint64_t>(end);
  }

  Result<bool> has_its_name() override { return false; }
  Result<bool> has_other_writer() override { return false; }

 private:
  template <typename Call>
  Result<int64_t> use(std::string_view action, Call call) {
    return perform(calls_, action, name_,
                   [file = file_, call = std::move(call)] { return call(file->number()); });
  }

  template <typename Call>
  Result<int64_t> change(std::string_view action, Call call) {
    if (has_late_change_) return error(Code::io_error, "{} has been given up", name_);  // TF2.
    const auto has_returned = std::make_shared<std::atomic<bool>>(false);
    Result<int64_t> result = use(action, [has_returned, call = std::move(call)](int file) {
      const auto outcome = call(file);
      *has_returned = true;
      return outcome;
    });
    if (!*has_returned) has_late_change_ = true;
    return result;
  }

  Status change_range(int mode, uint64_t offset, uint64_t bytes) {
    const auto call = [=](int file) {
      return fallocate(file, mode, static_cast<off_t>(offset), static_cast<off_t>(bytes));
    };
    return change("allocating", call).status();
  }

  Result<size_t> read_some(uint64_t offset, std::span<char> buffer) {
    // What the kernel has in its cache comes without a wait, and costs far less than a turn of another
    // thread.
    const iovec part{buffer.data(), buffer.size()};
    const ssize_t cached = preadv2(file_->number(), &part, 1, static_cast<off_t>(offset), read_flags_);
    if (cached > 0) return static_cast<size_t>(cached);

    const auto copy = std::make_shared<std::string>(buffer.size(), '\0');
    const auto read_copy = [copy, offset](int file) {
      return pread(file, copy->data(), copy->size(), static_cast<off_t>(offset));
    };
    ASSIGN_OR_RETURN(const int64_t count, use("reading", read_copy));
    copy_bytes(buffer.data(), Bytes(*copy).substr(0, count));
    return static_cast<size_t>(count);
  }

  BlockingCalls& calls_;
  FileUpkeep& upkeep_;
  std::shared_ptr<Descriptor> file_;
  const std::string name_;
  const int read_flags_;  // A tmpfs refuses RWF_NOWAIT, and has no disk to wait for.
  std::atomic<uint64_t> written_end_ = 0;
  std::atomic<bool> has_late_change_ = false;
};

}  // namespace

TemporaryFiles::TemporaryFiles() : calls_(most_threads_for_temporary_files) {}

Result<std::unique_ptr<File>> TemporaryFiles::open(const std::string& directory) {
  const std::string name = "a temporary file in " + directory;
  const auto file = std::make_shared<std::optional<Descriptor>>();
  const auto facts = std::make_shared<struct statfs>();
  const auto call = [file, facts, directory] {
    const int number =
        file->emplace(::open(directory.c_str(), O_RDWR | O_TMPFILE | O_CLOEXEC, 0600)).number();
    return number < 0 ? number : fstatfs(number, facts.get());
  };
  RETURN_IF_ERROR(perform(calls_, "opening", name, call).status());
  CHECK(file->has_value());
  return std::make_unique<TemporaryFile>(calls_, upkeep_, std::move(**file), name,
                                         facts->f_type == TMPFS_MAGIC);
}

Result<uint64_t> TemporaryFiles::free_bytes(const std::string& directory) {
  const auto call = [directory] {
    struct statvfs facts{};
    return statvfs(directory.c_str(), &facts) == 0 ? static_cast<int64_t>(facts.f_bavail * facts.f_frsize)
                                                   : -1;
  };
  ASSIGN_OR_RETURN(const int64_t bytes, perform(calls_, "measuring", directory, call));
  return static_cast<uint64_t>(bytes);
}

}  // namespace spillway::io
