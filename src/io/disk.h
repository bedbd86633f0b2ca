// Files. Any number of tasks, on any workers, may use one file at once.
//   D1. Nothing is durable until it is synced: content and size by File::sync(), and a new, renamed
//       or removed name by sync_directory(). A crash keeps any mixture of the unsynced sectors.
//   D2. A sync covers the writes that had returned before it was called.
//   D3. After a failed sync the file's content is unknown, and a later success means nothing.
//   D4. Disk operations have no deadline and ignore cancellation, since the device owns the buffer
//       until it has finished. A full disk is reported as disk_full, a missing file as not_found.
//   D5. But what can be done without is not waited for. open_temporary(), free_bytes() and the calls of a
//       temporary file may fail when the task is cancelled or interrupted, and as io_error if the disk hangs.
//   D6. A disk that hangs holds up only the tasks that call it, and never their workers.
//   D7. A direct write may land after its process has died. So open() gives a file for writing only once no
//       other process, living or dead, can still write to it directly. All other calls end with their
//       process.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "io/aligned_buffer.h"

namespace spillway::io {

struct OpenOptions {
  bool create = false;     // If it is missing.
  bool direct = false;     // Bypasses the kernel's cache; everything must be aligned to block_size.
  bool read_only = false;  // Then the file system may be so too.
  // Overwriting a new file then takes no room, even where the file system would copy on write. Implied by
  // `direct`.
  bool in_place = false;
};

struct ReadRequest {
  uint64_t offset = 0;
  std::span<char> buffer;
};

class File {
 public:
  virtual ~File() = default;

  // Fills the whole buffer. A file that ends too early is reported as corrupt.
  virtual Status read(uint64_t offset, std::span<char> buffer) = 0;
  // The same for several places, all under way at once.
  virtual Status read_many(std::span<const ReadRequest> requests) = 0;

  virtual Status write(uint64_t offset, Bytes bytes) = 0;
  // These bytes are durable on return. Unlike sync(), it promises nothing about earlier writes.
  virtual Status write_durably(uint64_t offset, Bytes bytes) = 0;
  virtual Status sync() = 0;

  // Reserves a range that is not empty, and grows the file to hold it. New space reads as zeros. The first
  // write to each block still changes metadata, so write a log's zeros out to make its syncs cheap.
  // The kernel walks the whole range, what is reserved already too, and may keep a core meanwhile.
  virtual Status allocate(uint64_t offset, uint64_t bytes) = 0;
  // Gives a range of whole blocks back to the file system. It then reads as zeros. The file keeps its size.
  virtual Status punch_hole(uint64_t offset, uint64_t bytes) = 0;
  virtual Status truncate(uint64_t size) = 0;
  virtual Result<uint64_t> size() = 0;
  // Whether the path by which it was opened still leads to it. If not, it works until it is closed.
  virtual Result<bool> has_its_name() = 0;
  // Whether another process can still write to it directly (D7).
  virtual Result<bool> has_other_writer() = 0;
};

class Disk {
 public:
  virtual ~Disk() = default;

  // It waits for as long as D7 takes, unless the task is cancelled.
  Result<std::unique_ptr<File>> open(const std::string& path, OpenOptions options);
  // A buffered file without a name, which vanishes when closed or in a crash. Use it through
  // io/scratch_file.h: nothing checks its content, and if it is encrypted it takes only whole sectors.
  virtual Result<std::unique_ptr<File>> open_temporary(const std::string& directory) = 0;

  // Replaces `to` atomically.
  virtual Status rename(const std::string& from, const std::string& to) = 0;
  // Whoever has the file open can go on using it.
  virtual Status remove(const std::string& path) = 0;

  // With any missing parents, and durably. It is no error if it exists.
  virtual Status create_directories(const std::string& directory) = 0;
  // It must be empty.
  virtual Status remove_directory(const std::string& directory) = 0;
  virtual Status sync_directory(const std::string& directory) = 0;
  // Names without the directory, sorted. A symbolic link to another of them is left out, so that nothing is
  // listed twice.
  virtual Result<std::vector<std::string>> list(const std::string& directory) = 0;
  // Whether the last name in the path is that of a symbolic link.
  virtual bool is_link(const std::string& path) = 0;
  virtual Result<uint64_t> free_bytes(const std::string& directory) = 0;

  // For small files.
  Result<std::string> read_file(const std::string& path);
  // Atomic and durable. It goes through `path` + ".new".
  Status replace_file(const std::string& path, Bytes content);

  // Durably. It fails as already_exists unless the file ends at `offset`. At zero it makes the file, with any
  // missing directories.
  static constexpr uint64_t wherever_it_ends = UINT64_MAX;
  Status append(const std::string& path, uint64_t offset, Bytes bytes);

 private:
  virtual Result<std::unique_ptr<File>> open_at_once(const std::string& path, OpenOptions options) = 0;
};

}  // namespace spillway::io
