// A BlobStore holds the files of backups and archives: in a directory, or in a bucket. All that is above it
// is the same for both. Tasks on any worker may call it.
//   BB1. A blob that is made by create() gets its name only when all of it is durable. So after a crash, each
//        one that is listed is whole. The name itself is durable once the directory has been synced.
//   BB2. A missing blob or directory is not_found. A failure that may pass is unavailable or timed_out.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "io/disk.h"

namespace spillway::backup {

class BlobReader {
 public:
  virtual ~BlobReader() = default;

  // When it was opened.
  virtual uint64_t size() const = 0;
  // Fills all the buffers, whose places are in order. A blob that ends too early is reported as corrupt.
  virtual Status read_many(std::span<const io::ReadRequest> requests) = 0;

  Status read(uint64_t offset, std::span<char> buffer) {
    const io::ReadRequest request{offset, buffer};
    return read_many({&request, 1});
  }
};

// One task may call it. Nothing appears if it is destroyed unfinished.
class BlobWriter {
 public:
  virtual ~BlobWriter() = default;

  // Whole blocks, in aligned memory (io/aligned_buffer.h).
  virtual Status append(Bytes blocks) = 0;
  virtual Status finish() = 0;
};

class BlobStore {
 public:
  virtual ~BlobStore() = default;

  // Such a store has no locks, links or empty directories. Its blobs cannot grow, and are never cut short.
  virtual bool is_bucket() const = 0;
  // The Location of a path.
  virtual std::string describe(const std::string& path) const = 0;

  // Names without the directory, sorted.
  virtual Result<std::vector<std::string>> list(const std::string& directory) = 0;
  // For a blob that is never replaced: it may be the one that the last listing of its directory has shown.
  virtual Result<std::unique_ptr<BlobReader>> open(const std::string& path) = 0;
  virtual Result<std::string> read(const std::string& path) = 0;

  // It replaces any blob of that name. If `is_new`, a bucket fails as already_exists instead, also if the
  // name has been used and removed, or is used by another before finish().
  virtual Result<std::unique_ptr<BlobWriter>> create(const std::string& path, bool is_new) = 0;
  // An empty blob, unless there is one of that name. It is durable once the directory has been synced.
  virtual Status touch(const std::string& path) = 0;
  // As Disk::append(). A bucket takes only the offset zero.
  virtual Status append(const std::string& path, uint64_t offset, Bytes bytes) = 0;
  virtual Status sync(const std::string& path) = 0;
  virtual Status rename(const std::string& from, const std::string& to) = 0;

  // It is no error if the blob has gone already. remove() needs no right to delete, and so frees no room in a
  // bucket. Only expiry erases.
  virtual Status remove(const std::string& path) = 0;
  virtual Status erase(const std::string& path) = 0;
  // Frees the room of all that has been removed from the directory.
  virtual Status erase_removed(const std::string& directory) = 0;

  // As those of Disk.
  virtual Status create_directories(const std::string& directory) = 0;
  virtual Status sync_directory(const std::string& directory) = 0;
  virtual Status remove_directory(const std::string& directory) = 0;
  virtual bool is_link(const std::string& path) = 0;
};

inline bool may_pass(const Status& status) {
  return status.is(Code::unavailable) || status.is(Code::timed_out);
}

}  // namespace spillway::backup
